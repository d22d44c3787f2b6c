"""Where each row lies on the map, in meters, whatever unit the feeder's coordinates have, and if it has none."""

import numpy as np

from fairvolt.opendss.feeder import Feeder
from fairvolt.opendss.tree import Tree
from fairvolt.units import Array

_METERS_PER_DEGREE = 111_200.0
_STATED_WITHIN, _GUESSED_WITHIN = 1.25, 2.5
_LONGITUDE_FIRST, _LATITUDE_FIRST = "longitude and latitude", "latitude and longitude"
_SPAN_M = 100.0  # for a line of unknown length


def place_rows(feeder: Feeder, bus_of_row: Array, tree: Tree, lengths_are_stated: bool) -> Array:
    """(rows, 2). `bus_of_row` holds names."""
    given = {bus.Name().lower(): (bus.X(), bus.Y()) for bus in feeder.buses() if bus.Coorddefined()}
    points = np.array([given.get(name, (np.nan, np.nan)) for name in bus_of_row])
    points[~np.isfinite(points).all(axis=1)] = np.nan
    if len(given) > 1:
        points[(points == 0).all(axis=1) & _origin_is_stray(points)] = np.nan
    known = ~np.isnan(points[:, 0])
    if len(np.unique(points[known], axis=0)) < 2:
        feeder.notes.append(
            "The feeder has no coordinates, so the map and the radio links follow a drawing of its lines"
        )
        return _drawn(bus_of_row, tree)
    missing = list(dict.fromkeys(bus_of_row[~known]))
    feeder.note("Without coordinates, so placed with the next bus that has them", missing)
    points = _in_meters(feeder, points, tree, _STATED_WITHIN if lengths_are_stated else _GUESSED_WITHIN)
    children = tree.order[tree.parent[tree.order] >= 0]
    for rows, to, source in ((children, 0, 1), (children[::-1], 1, 0), (children, 0, 1)):
        for pair in zip(rows.tolist(), tree.parent[rows].tolist(), strict=True):
            if np.isnan(points[pair[to], 0]):
                points[pair[to]] = points[pair[source]]
    return np.nan_to_num(points - np.nanmin(points, axis=0)).round(2)


def _origin_is_stray(points: Array) -> bool:
    """Exports from a GIS put buses of unknown place at 0, 0."""
    others = np.unique(points[(points != 0).any(axis=1) & ~np.isnan(points[:, 0])], axis=0)
    return len(others) > 2 and bool(np.abs(others).min(axis=0).max() > 5 * np.ptp(others, axis=0).max())


def _in_meters(feeder: Feeder, points: Array, tree: Tree, within: float) -> Array:
    """The lines' lengths say what a unit of the coordinates is, to `within` a factor."""
    span = np.linalg.norm(points - points[tree.parent], axis=1)
    measured = (tree.length_m > 0) & (span > 0)
    scale = float(np.median(tree.length_m[measured] / span[measured])) if measured.any() else 1.0
    small = np.nanmax(np.abs(points)) <= 180 and np.nanmax(np.nanmax(points, axis=0) - np.nanmin(points, axis=0)) < 2
    if small and (scale > _METERS_PER_DEGREE / 4 or not measured.any()):
        return _from_degrees(feeder, points, tree, within)
    scale = next((unit_m for unit_m in (1.0, 0.3048) if 1 / within < scale / unit_m < within), scale)
    if scale != 1:
        feeder.notes.append(f"A unit of the coordinates is taken as {scale:.4g} m, to fit the lengths of the lines")
    return points * scale


def _from_degrees(feeder: Feeder, points: Array, tree: Tree, within: float) -> Array:
    """Longitude comes first, unless the other column cannot be a latitude or the lines' lengths say otherwise."""
    maps = {
        order: degrees * _METERS_PER_DEGREE * np.array([np.cos(np.radians(np.nanmean(degrees[:, 1]))), 1])
        for order, degrees in ((_LONGITUDE_FIRST, points), (_LATITUDE_FIRST, points[:, ::-1]))
        if np.nanmax(np.abs(degrees[:, 1])) <= 90
    } or {_LONGITUDE_FIRST: points * _METERS_PER_DEGREE}
    misfit = {order: _misfit(points_m, tree) for order, points_m in maps.items()}
    usual, order = next(iter(maps)), min(misfit, key=misfit.__getitem__)
    # Lines are longer than the crow flies, so a fit that is only somewhat better proves nothing.
    if misfit[usual] < max(2 * misfit[order], np.log(within) / 2):
        order = usual
    feeder.notes.append(f"Coordinates are read as {order}")
    if misfit[order] > np.log(_GUESSED_WITHIN):
        feeder.warnings.append(
            f"Read as {order}, the coordinates miss the lines' lengths by a factor of {np.exp(misfit[order]):.1f}, "
            "so the map and the radio links may be wrong"
        )
    return maps[order]


def _misfit(points_m: Array, tree: Tree) -> float:
    """The logarithm of the factor between a line's length and its span on the map, in the mean over their meters."""
    span_m = np.linalg.norm(points_m - points_m[tree.parent], axis=1)
    length_m, span_m = (each[(tree.length_m > 0) & (span_m > 0)] for each in (tree.length_m, span_m))
    return float(np.average(np.abs(np.log(length_m / span_m)), weights=length_m)) if len(span_m) else 0.0


def _drawn(bus_of_row: Array, tree: Tree) -> Array:
    """Each bus's subtree gets a wedge by its number of ends, and each line runs along the middle of its wedge."""
    above: dict[str, tuple[str | None, float]] = {}
    for row in tree.order.tolist():
        parent = bus_of_row[tree.parent[row]] if tree.parent[row] >= 0 else None
        if parent is None or parent in above:
            above.setdefault(bus_of_row[row], (parent, tree.length_m[row] or _SPAN_M))
    ends: dict[str | None, int] = {}
    for bus, (parent, _) in reversed(above.items()):
        ends[parent] = ends.get(parent, 0) + ends.setdefault(bus, 1)
    turn: dict[str | None, float] = {None: 0.0}
    spot: dict[str | None, complex] = {None: 0j}
    for bus, (parent, length_m) in above.items():
        turn[bus] = turn[parent]
        turn[parent] += ends[bus]
        spot[bus] = spot[parent] + length_m * np.exp(1j * np.pi * (turn[bus] + ends[bus] / 2) / ends[None])
    points = np.array([spot.get(bus, 0j) for bus in bus_of_row]).view(float).reshape(-1, 2)
    return (points - points.min(axis=0)).round(2)
