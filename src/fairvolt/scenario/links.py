"""The radio mesh as a graph: default links, and which radios relay for which zones."""

from collections.abc import Callable, Iterable
from dataclasses import replace

import numpy as np
import scipy
from scipy.sparse.csgraph import dijkstra

from fairvolt.scenario.graphs import (
    bridges,
    each_once,
    graph,
    nearest_pairs,
    pieces,
    rows_of_each,
    shortest_joins,
    spanning_candidates,
)
from fairvolt.scenario.model import Buses, Devices, Event, RadioSettings, Scenario, enrolled_later
from fairvolt.scenario.planned_mesh import planned_links
from fairvolt.scenario.tree import tops
from fairvolt.units import STEPPER, Array


def installed_links(buses: Buses, devices: Devices, radio: RadioSettings, events: Iterable[Event] = ()) -> Array:
    """The links of a scenario that lists none. A customer who never takes part has no radio."""
    rows = np.flatnonzero(devices.takes_part | enrolled_later(events, len(devices)))
    if radio.range_m:
        rows = rows[devices.kind[rows] != STEPPER]
        bus, zone = devices.bus[rows], devices.zone[rows].astype(int)
        place_m, source = (buses.x_m + 1j * buses.y_m)[bus], tops(buses.parent)[bus]
        return rows[planned_links(place_m, zone, source, radio.neighbors, radio.range_m)]
    devices = replace(devices, bus=devices.bus[rows], zone=devices.zone[rows])
    return rows[default_links(buses, devices, radio.neighbors)]


def default_links(buses: Buses, devices: Devices, neighbors: int = 8) -> Array:
    """Each device to its nearest `neighbors` in its zone, and the shortest links that make the zone one piece."""
    return _zone_meshes(buses, devices, lambda points: nearest_pairs(points, neighbors))


def long_range_links(buses: Buses, devices: Devices, range_m: float, rng: np.random.Generator, picks: int = 5) -> Array:
    """Each device to a few of its zone, drawn from all within range: as many links as the default, but fewer hops."""
    return _zone_meshes(buses, devices, lambda points: _drawn_in_range(points, range_m, picks, rng))


def _drawn_in_range(points: Array, range_m: float, picks: int, rng: np.random.Generator) -> Array:
    tree = scipy.spatial.KDTree(points)
    reached = (tree.query_ball_point(point, range_m, return_sorted=True) for point in points)
    picked = [np.take(near, rng.integers(len(near), size=picks)) for near in reached]
    return np.column_stack([np.repeat(np.arange(len(points)), picks), np.concatenate(picked)])


def hops_across(links: Array, zone: Array) -> Array:
    """For each zone that has devices, the hops across its first piece by two sweeps: a close lower bound."""
    mesh = graph(links[zone[links[:, 0]] == zone[links[:, 1]]], len(zone))
    members = rows_of_each(zone)
    ends = [rows[0] for rows in members]
    for _ in range(2):
        hops = np.nan_to_num(dijkstra(mesh, indices=ends, min_only=True), posinf=-1)
        ends = [rows[hops[rows].argmax()] for rows in members]
    return hops[ends].astype(int)


def _zone_meshes(buses: Buses, devices: Devices, choose: Callable[[Array], Array]) -> Array:
    places = np.column_stack([buses.x_m, buses.y_m])[devices.bus]
    found = [np.empty((0, 2), int)]
    for rows in (rows for rows in rows_of_each(devices.zone) if len(rows) > 1 and devices.kind[rows[0]] != STEPPER):
        points = places[rows] - places[rows].mean(axis=0)
        links = choose(points)
        found.append(rows[links])
        if (piece := pieces(links, len(rows))).any():
            candidates = spanning_candidates(points)
            length_m = np.linalg.norm(points[candidates[:, 0]] - points[candidates[:, 1]], axis=1)
            found.append(rows[candidates[shortest_joins(piece[candidates], length_m)]])
    return each_once(np.concatenate(found))


def relay_lanes(scenario: Scenario) -> tuple[Array, Array]:
    """Pairs of a device's row and a zone, not its own, whose frames it passes on; sorted by row, then zone.

    A radio relays for its neighbors' zones, and for a zone if it lies on a shortest path that joins two pieces of it.
    """
    zone, links = scenario.devices.zone.astype(int), scenario.links
    links = links[(scenario.devices.kind[links] != STEPPER).all(axis=1)]  # those carry only the sections' frames
    across = links[zone[links[:, 0]] != zone[links[:, 1]]]
    rows, zones = [across.ravel()], [zone[across[:, ::-1]].ravel()]
    if len(across):
        mesh = graph(links, len(zone))
        piece = pieces(links[zone[links[:, 0]] == zone[links[:, 1]]], len(zone))
        in_pieces = np.flatnonzero(np.bincount(zone[np.unique(piece, return_index=True)[1]]) > 1)
        for label in np.intersect1d(in_pieces, zones[0]):
            carries = zone == label
            carries[rows[0][zones[0] == label]] = True
            rows.append(bridges(mesh, links, carries))
            zones.append(np.full(len(rows[-1]), label))
    count = max(len(scenario.zones), 1)
    return np.divmod(np.unique(np.concatenate(rows) * count + np.concatenate(zones)), count)
