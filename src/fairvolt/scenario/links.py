"""The radio mesh as a graph: default links, and which radios relay for which zones."""

from collections.abc import Callable, Iterable
from dataclasses import replace
from itertools import combinations

import numpy as np
from scipy.sparse import coo_array, csr_array
from scipy.sparse.csgraph import connected_components, dijkstra, minimum_spanning_tree
from scipy.spatial import Delaunay, KDTree

from fairvolt import chance
from fairvolt.scenario.model import Buses, Devices, Event, RadioSettings, Scenario, enrolled_later
from fairvolt.units import SWITCH, Array

_TIE_BREAK_M = 1e-4


def graph(links: Array, size: int) -> csr_array:
    """The adjacency matrix, both ways."""
    both = np.concatenate([links, links[:, ::-1]]).astype(np.int32)
    return coo_array((np.ones(len(both)), tuple(both.T)), shape=(size, size)).tocsr()


def pieces(links: Array, size: int) -> Array:
    """A label for each node, equal for those that the links join."""
    one_way = coo_array((np.ones(len(links)), tuple(links.T.astype(np.int32))), shape=(size, size))
    return connected_components(one_way, directed=False)[1]


def rows_of_each(labels: Array) -> list[Array]:
    """The ascending rows that hold each label that occurs, in the labels' order."""
    order = np.argsort(labels, kind="stable")
    return np.split(order, np.flatnonzero(np.diff(labels[order])) + 1) if len(order) else []


def installed_links(buses: Buses, devices: Devices, radio: RadioSettings, events: Iterable[Event] = ()) -> Array:
    """The links of a scenario that lists none. A member who never takes part has no radio."""
    rows = np.flatnonzero(devices.takes_part | enrolled_later(events, len(devices)))
    devices = replace(devices, bus=devices.bus[rows], zone=devices.zone[rows])
    if radio.range_m:
        return rows[_links_in_range(buses, devices, radio.neighbors, radio.range_m)]
    return rows[default_links(buses, devices, radio.neighbors)]


def _links_in_range(buses: Buses, devices: Devices, neighbors: int, range_m: float) -> Array:
    """Half as many to the nearest, and a quarter as many drawn from all in range, which cuts the hops."""
    rng = np.random.default_rng(0)

    def choose(points: Array) -> Array:
        return np.r_[_nearest(points, (neighbors + 1) // 2), _drawn_in_range(points, range_m, neighbors // 4, rng)]

    links = _zone_meshes(buses, devices, choose)
    ends = (buses.x_m + 1j * buses.y_m)[devices.bus[links]]
    return links[np.abs(ends[:, 0] - ends[:, 1]) <= range_m]


def default_links(buses: Buses, devices: Devices, neighbors: int = 8) -> Array:
    """Each device to its nearest `neighbors` in its zone, and the shortest links that make the zone one piece."""
    return _zone_meshes(buses, devices, lambda points: _nearest(points, neighbors))


def long_range_links(buses: Buses, devices: Devices, range_m: float, rng: np.random.Generator, picks: int = 5) -> Array:
    """Each device to a few of its zone, drawn from all within range: as many links as the default, but fewer hops."""
    return _zone_meshes(buses, devices, lambda points: _drawn_in_range(points, range_m, picks, rng))


def _drawn_in_range(points: Array, range_m: float, picks: int, rng: np.random.Generator) -> Array:
    tree = KDTree(points)
    reached = (tree.query_ball_point(point, range_m, return_sorted=True) for point in points)
    picked = [np.take(near, rng.integers(len(near), size=picks)) for near in reached]
    return np.column_stack([np.repeat(np.arange(len(points)), picks), np.concatenate(picked)])


def each_once(links: Array) -> Array:
    """Sorted pairs, without repeats and without links of a device to itself."""
    low, high = np.minimum(*links.T).astype(int), np.maximum(*links.T)
    size = high.max(initial=0) + 1
    pairs = np.sort((low * size + high)[low != high])
    return np.column_stack(np.divmod(pairs[np.diff(pairs, prepend=-1) > 0], size))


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
    for rows in (rows for rows in rows_of_each(devices.zone) if len(rows) > 1 and devices.kind[rows[0]] != SWITCH):
        points = places[rows] - places[rows].mean(axis=0)
        links = choose(points)
        found.append(rows[links])
        if (piece := pieces(links, len(rows))).any():
            candidates = _spanning_candidates(points)
            length_m = np.linalg.norm(points[candidates[:, 0]] - points[candidates[:, 1]], axis=1)
            found.append(rows[candidates[_shortest_joins(piece[candidates], length_m)]])
    return each_once(np.concatenate(found))


def _nearest(points: Array, neighbors: int) -> Array:
    size = len(points)
    # Devices at one spot would all pick the same few as their nearest, and make hubs of them.
    apart = points + _TIE_BREAK_M * chance.uniform(chance.keys(0, "ties", np.arange(2 * size)), 0).reshape(size, 2)
    count = min(neighbors, size - 1)
    nearest = KDTree(apart).query(apart, k=count + 1)[1].reshape(size, -1)[:, 1:]
    return np.column_stack([np.repeat(np.arange(size), count), nearest.ravel()])


def _spanning_candidates(points: Array) -> Array:
    """Pairs among which the shortest spanning tree lies: a triangulation, and a chain at each shared spot."""
    spots, first, spot = np.unique(points, axis=0, return_index=True, return_inverse=True)
    order = np.argsort(spot.ravel(), kind="stable")
    chain = np.column_stack([order[:-1], order[1:]])
    if len(spots) < 5:
        pairs = np.array(list(combinations(range(len(spots)), 2)), int).reshape(-1, 2)
    else:
        pairs = Delaunay(spots, qhull_options="QJ Qbb").simplices[:, [0, 1, 1, 2, 2, 0]].reshape(-1, 2)
    return np.concatenate([chain, first[pairs]])


def _shortest_joins(ends: Array, length: Array) -> Array:
    """Which of these candidates, each between two pieces, form the shortest forest that joins the pieces."""
    order = np.argsort(length, kind="stable")
    order = order[ends[order, 0] != ends[order, 1]]
    if not len(order):
        return order
    pairs, rank = np.unique(np.sort(ends[order], axis=1).astype(np.int32), axis=0, return_index=True)
    size = ends.max() + 1
    forest = minimum_spanning_tree(coo_array((rank + 1.0, tuple(pairs.T)), shape=(size, size)))
    return order[forest.data.astype(int) - 1]


def relay_lanes(scenario: Scenario) -> tuple[Array, Array]:
    """Pairs of a device's row and a zone, not its own, whose frames it passes on; sorted by row, then zone.

    A radio relays for its neighbors' zones, and for a zone if it lies on a shortest path that joins two pieces of it.
    """
    zone, links = scenario.devices.zone.astype(int), scenario.links
    links = links[(scenario.devices.kind[links] != SWITCH).all(axis=1)]  # those carry only the sections' frames
    across = links[zone[links[:, 0]] != zone[links[:, 1]]]
    rows, zones = [across.ravel()], [zone[across[:, ::-1]].ravel()]
    if len(across):
        mesh = graph(links, len(zone))
        piece = pieces(links[zone[links[:, 0]] == zone[links[:, 1]]], len(zone))
        in_pieces = np.flatnonzero(np.bincount(zone[np.unique(piece, return_index=True)[1]]) > 1)
        for label in np.intersect1d(in_pieces, zones[0]):
            carries = zone == label
            carries[rows[0][zones[0] == label]] = True
            rows.append(_bridges(mesh, links, carries))
            zones.append(np.full(len(rows[-1]), label))
    count = max(len(scenario.zones), 1)
    return np.divmod(np.unique(np.concatenate(rows) * count + np.concatenate(zones)), count)


def _bridges(mesh: csr_array, links: Array, carries: Array) -> Array:
    """Other radios that join the carriers into as few pieces as the mesh allows (Mehlhorn's Steiner tree)."""
    carriers = np.flatnonzero(carries)
    count, label = connected_components(mesh[carriers][:, carriers], directed=False)
    if count == 1:
        return np.empty(0, int)
    hops, toward, nearest = dijkstra(mesh, indices=carriers, min_only=True, return_predecessors=True)
    links = links[nearest[links[:, 0]] >= 0]
    ends = label[np.searchsorted(carriers, nearest[links])]
    walkers = links[_shortest_joins(ends, hops[links].sum(axis=1))].ravel()
    on_path = np.zeros(len(carries), bool)
    while len(walkers := walkers[~carries[walkers]]):
        on_path[walkers] = True
        walkers = toward[walkers]
    return np.flatnonzero(on_path)
