"""Graphs as arrays of pairs: their pieces, and the links that join points or pieces."""

from itertools import combinations

import numpy as np
import scipy
from scipy.sparse import coo_array, csr_array
from scipy.sparse.csgraph import connected_components, dijkstra, minimum_spanning_tree

from fairvolt import chance
from fairvolt.array_types import GivenIndices, Int32s
from fairvolt.compiled import kernel
from fairvolt.units import Array

_TIE_BREAK_M = 1e-4


def graph(links: Array, size: int) -> csr_array:
    """The adjacency matrix, both ways."""
    both = np.concatenate([links, links[:, ::-1]]).astype(np.int32)
    return coo_array((np.ones(len(both)), tuple(both.T)), shape=(size, size)).tocsr()


def neighbors(links: Array, size: int) -> tuple[Array, Array]:
    """Where each node's neighbors begin, with one more for the end; and those, each once and in ascending order."""
    first, unsorted, ordered = (
        np.zeros(size + 1, np.int32),
        np.empty(links.size, np.int32),
        np.empty(links.size, np.int32),
    )
    _list_neighbors(np.ascontiguousarray(links, np.intp).ravel(), first, np.empty(size, np.int32), unsorted, ordered)
    return first, ordered[: first[-1]]


def simple_graph(links: Array, size: int) -> csr_array:
    """As `graph`, but a repeated link counts once."""
    first, others = neighbors(links, size)
    return csr_array((np.ones(len(others)), others, first), shape=(size, size))


@kernel
def _list_neighbors(ends: GivenIndices, first: Int32s, stop: Int32s, unsorted: Int32s, ordered: Int32s) -> None:
    """Two sorts by counting: each node in turn adds itself to its neighbors' lists."""
    for node in ends:
        first[node + 1] += 1
    for node in range(len(stop)):
        stop[node], first[node + 1] = first[node], first[node] + first[node + 1]
    for end, node in enumerate(ends):
        unsorted[stop[node]], stop[node] = ends[end ^ 1], stop[node] + 1
    for node in range(len(stop)):
        stop[node] = first[node]
    for node in range(len(stop)):
        for other in unsorted[first[node] : first[node + 1]]:
            ordered[stop[other]], stop[other] = node, stop[other] + 1
    count = start = 0
    for node in range(len(stop)):
        for other in ordered[start : stop[node]]:
            ordered[count], count = other, count + (count == first[node] or other != ordered[count - 1])
        start, first[node + 1] = stop[node], count


def pieces(links: Array, size: int) -> Array:
    """A label for each node, equal for those that the links join."""
    one_way = coo_array((np.ones(len(links)), tuple(links.T.astype(np.int32))), shape=(size, size))
    return connected_components(one_way, directed=False)[1]


def rows_of_each(labels: Array) -> list[Array]:
    """The ascending rows that hold each label that occurs, in the labels' order."""
    order = np.argsort(labels, kind="stable")
    return np.split(order, np.flatnonzero(np.diff(labels[order])) + 1) if len(order) else []


def highest_of_each(labels: Array, values: Array) -> Array:
    """For each label from 0 up, the last row with its highest value."""
    most, rows = np.full(labels.max() + 1, -np.inf), np.zeros(labels.max() + 1, np.intp)
    np.maximum.at(most, labels, values)
    highest = np.flatnonzero(values == most[labels])
    rows[labels[highest]] = highest
    return rows


def each_once(links: Array) -> Array:
    """Sorted pairs, without repeats and without links of a device to itself."""
    low, high = np.minimum(*links.T).astype(int), np.maximum(*links.T)
    size = high.max(initial=0) + 1
    pairs = np.sort((low * size + high)[low != high])
    return np.column_stack(np.divmod(pairs[np.diff(pairs, prepend=-1) > 0], size))


def untied(points: Array) -> Array:
    """Devices at one spot would all pick the same few as their nearest, and make hubs of them."""
    return points + _TIE_BREAK_M * chance.uniform(chance.keys(0, "ties", np.arange(points.size)), 0).reshape(-1, 2)


def nearest_pairs(points: Array, neighbors: int) -> Array:
    size, apart = len(points), untied(points)
    count = min(neighbors, size - 1)
    nearest = scipy.spatial.KDTree(apart).query(apart, k=count + 1)[1].reshape(size, -1)[:, 1:]
    return np.column_stack([np.repeat(np.arange(size), count), nearest.ravel()])


def spanning_candidates(points: Array) -> Array:
    """Pairs among which the shortest spanning tree lies: a triangulation, and a chain at each shared spot."""
    spots, first, spot = np.unique(points, axis=0, return_index=True, return_inverse=True)
    order = np.argsort(spot.ravel(), kind="stable")
    chain = np.column_stack([order[:-1], order[1:]])
    if len(spots) < 5:
        pairs = np.array(list(combinations(range(len(spots)), 2)), int).reshape(-1, 2)
    else:
        pairs = scipy.spatial.Delaunay(spots, qhull_options="QJ Qbb").simplices[:, [0, 1, 1, 2, 2, 0]].reshape(-1, 2)
    return np.concatenate([chain, first[pairs]])


def shortest_joins(ends: Array, length: Array) -> Array:
    """Which of these candidates, each between two pieces, form the shortest forest that joins the pieces."""
    order = np.argsort(length, kind="stable")
    order = order[ends[order, 0] != ends[order, 1]]
    if not len(order):
        return order
    pairs, rank = np.unique(np.sort(ends[order], axis=1).astype(np.int32), axis=0, return_index=True)
    size = ends.max() + 1
    forest = minimum_spanning_tree(coo_array((rank + 1.0, tuple(pairs.T)), shape=(size, size)))
    return order[forest.data.astype(int) - 1]


def bridges(mesh: csr_array, links: Array, carries: Array) -> Array:
    """Other radios that join the carriers into as few pieces as the mesh allows (Mehlhorn's Steiner tree)."""
    carriers = np.flatnonzero(carries)
    count, label = connected_components(mesh[carriers][:, carriers], directed=False)
    if count == 1:
        return np.empty(0, int)
    hops, toward, nearest = dijkstra(mesh, indices=carriers, min_only=True, return_predecessors=True)
    links = links[nearest[links[:, 0]] >= 0]
    ends = label[np.searchsorted(carriers, nearest[links])]
    walkers = links[shortest_joins(ends, hops[links].sum(axis=1))].ravel()
    on_path = np.zeros(len(carries), bool)
    while len(walkers := walkers[~carries[walkers]]):
        on_path[walkers] = True
        walkers = toward[walkers]
    return np.flatnonzero(on_path)
