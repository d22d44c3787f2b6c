"""Links for radios of a known range: a few to the nearest, and the rest where they save the most hops."""

import math
from copy import copy

import numpy as np
from scipy.sparse.csgraph import dijkstra

from fairvolt.scenario.graphs import (
    bridges,
    each_once,
    graph,
    highest_of_each,
    nearest_pairs,
    pieces,
    rows_of_each,
    shortest_joins,
    spanning_candidates,
    untied,
)
from fairvolt.units import Array

_NEAR_SHARE = 3 / 8  # of its links: a controller checks its sensor against its third-nearest neighbor
_GAP = 1 / 3  # of the range: across a wider one few pairs reach, so they are linked before their budgets go elsewhere
_BESIDE_A_GAP = 6  # radios on each side
_RELAY_PATHS = 5
_SURVEY_LINKS = 8
_DRAFT_ROUNDS, _ROUNDS = 1, 8
_MENDINGS = 24
_OFFERS = 24
LENGTH_MERIT = 0.9  # under one hop, so length only breaks ties


class _Plan:
    def __init__(self, place_m: Array, zone: Array, neighbors: int, range_m: float) -> None:
        self.place_m, self.zone, self.neighbors, self.range_m = place_m, zone, neighbors, range_m
        self.links, self.spare = np.empty((0, 2), int), np.full(len(zone), neighbors)
        # A key runs along strips of the map, each one range high and of one zone, so that a search finds who is near.
        place = place_m / max(range_m, 1)
        x, strip = place.real - place.real.min(), np.unique(zone + 1j * np.floor(place.imag), return_inverse=True)[1]
        self.strip_width = x.max() + 3
        self.key = strip * self.strip_width + x
        self.by_key = np.argsort(self.key, kind="stable")

    def length_m(self, pairs: Array) -> Array:
        return abs(self.place_m[pairs[:, 0]] - self.place_m[pairs[:, 1]])

    def within_zones(self) -> Array:
        return self.links[self.zone[self.links[:, 0]] == self.zone[self.links[:, 1]]]

    def add(self, pairs: Array, room: Array | None = None) -> None:
        """The new ones that are in range; with `room`, in their order while both ends have some."""
        count = len(self.zone)
        pairs = np.sort(pairs[(self.length_m(pairs) <= self.range_m) & (pairs[:, 0] != pairs[:, 1])], axis=1)
        known = self.links[np.bincount(pairs[:, 0], minlength=count)[self.links[:, 0]] > 0]
        first = np.unique(np.r_[known, pairs] @ [count, 1], return_index=True)[1] - len(known)
        pairs = pairs[np.sort(first[first >= 0])]
        left = np.full(count, len(pairs)) if room is None else room
        while len(pairs := pairs[(left[pairs] > 0).all(axis=1)]):
            ends = pairs.ravel()
            order = np.argsort(ends, kind="stable")
            turn = np.empty_like(order)
            turn[order] = np.arange(len(ends)) - np.searchsorted(ends[order], ends[order])
            taken = (turn < left[ends]).reshape(-1, 2).all(axis=1)
            used = np.bincount(pairs[taken].ravel(), minlength=count)
            left, self.spare = left - used, self.spare - used
            self.links, pairs = np.r_[self.links, pairs[taken]], pairs[~taken]


def planned_links(place_m: Array, zone: Array, source: Array, neighbors: int, range_m: float) -> Array:
    """Places are x + iy. A radio has more than `neighbors` links only where that saves an island."""
    if not len(zone):
        return np.empty((0, 2), int)
    plan, rng = _Plan(place_m, zone, neighbors, range_m), np.random.default_rng(0)
    near_count = math.ceil(_NEAR_SHARE * neighbors)
    near, tree = _nearest_and_tree(place_m, zone, max(near_count + 1, _BESIDE_A_GAP))
    plan.add(tree)
    _relay_for_islands(plan, source)
    rows = np.tile(np.arange(len(zone)), near_count)
    plan.add(np.c_[rows, near[:, 1 : near_count + 1].T.ravel()], plan.spare)
    sides = near[tree[plan.length_m(tree) > _GAP * range_m], :_BESIDE_A_GAP]
    across = np.stack(np.broadcast_arrays(sides[:, 0, :, None], sides[:, 1, None]), axis=-1).reshape(-1, 2)
    plan.add(across[np.argsort(plan.length_m(across), kind="stable")], np.minimum(plan.spare, 2))
    # A first draft shows where the mesh is thin. The links that mend it then come before the shortcuts.
    draft = copy(plan)
    _add_shortcuts(draft, _DRAFT_ROUNDS, rng)
    for _ in range(_MENDINGS):
        mended = len(plan.links)
        plan.add(_mending_links(draft, plan.spare > 0, rng), plan.spare)
        draft.add(plan.links[mended:])
    _add_shortcuts(plan, _ROUNDS, rng)
    return each_once(plan.links)


def _nearest_and_tree(place_m: Array, zone: Array, count: int) -> tuple[Array, Array]:
    """For each radio `count` of its zone, from itself outward; and the shortest tree through each zone."""
    near, tree = np.arange(len(zone)).repeat(count).reshape(-1, count), [np.empty((0, 2), int)]
    for rows in (rows for rows in rows_of_each(zone) if len(rows) > 1):
        centered = place_m[rows] - place_m[rows].mean()
        points = np.c_[centered.real, centered.imag]
        nearest = nearest_pairs(points, count - 1)[:, 1].reshape(len(rows), -1)
        near[rows, 1 : 1 + nearest.shape[1]] = rows[nearest]
        points = untied(points)
        pairs = spanning_candidates(points)
        tree.append(rows[pairs[shortest_joins(pairs, np.linalg.norm(np.subtract(*points[pairs.T]), axis=1))]])
    return near, np.concatenate(tree)


def _relay_for_islands(plan: _Plan, source: Array) -> None:
    """Joins a zone's pieces through radios of other zones on its source, by paths that share no radio."""
    count = len(plan.zone)
    first_of_piece = np.unique(pieces(plan.links, count), return_index=True)[1]
    in_pieces = np.flatnonzero(np.bincount(plan.zone[first_of_piece]) > 1)
    for rows in rows_of_each(source) if len(in_pieces) else ():
        zone, as_one = plan.zone[rows], np.zeros(len(rows), int)
        if np.ptp(zone) and len(parted := np.intersect1d(in_pieces, zone)):
            own = rows.searchsorted(plan.links[np.isin(plan.links, rows).all(axis=1)])
            air = np.r_[own, planned_links(plan.place_m[rows], as_one, as_one, _SURVEY_LINKS, plan.range_m)]
            plan.add(rows[np.concatenate([_relay_paths(air, zone == label) for label in parted])])


def _relay_paths(air: Array, in_zone: Array) -> Array:
    paths = [air[:0]]
    for _ in range(_RELAY_PATHS):
        relays = np.isin(np.arange(len(in_zone)), bridges(graph(air, len(in_zone)), air, in_zone))
        if not relays.any():
            break
        touching = relays[air].any(axis=1)
        paths.append(air[touching & (relays | in_zone)[air].all(axis=1)])
        air = air[~touching]
    return np.concatenate(paths)


def _mending_links(plan: _Plan, has_room: Array, rng: np.random.Generator) -> Array:
    """Loses a random third of the radios, and gives each piece that breaks off a link to another."""
    count, links = len(plan.zone), plan.within_zones()
    alive = rng.random(count) > 1 / 3
    piece = pieces(links[alive[links[:, 0]] & alive[links[:, 1]]], count)
    size, largest = np.bincount(piece)[piece], np.zeros(plan.zone.max() + 1, int)
    np.maximum.at(largest, plan.zone, size)
    asking = alive & has_room & (size < largest[plan.zone])
    if not asking.any():
        return np.empty((0, 2), int)
    a, b = _offers(plan, alive & has_room, asking, rng)
    pairs = np.c_[a.repeat(_OFFERS), b.ravel()]
    pairs = pairs[piece[pairs[:, 0]] != piece[pairs[:, 1]]]
    pairs = pairs[plan.length_m(pairs) <= plan.range_m]
    return pairs[shortest_joins(piece[pairs], -plan.length_m(pairs))]


def _add_shortcuts(plan: _Plan, rounds: int, rng: np.random.Generator) -> None:
    """In each round a radio gets an eighth of its links, to radios in range that are the most hops away."""
    most_each = math.ceil(plan.neighbors / 8)
    while (rounds := rounds - 1) >= 0 and (free := plan.spare > 0).any():
        a, b = _offers(plan, free, free, rng)
        length = abs(plan.place_m[a, None] - plan.place_m[b]) / plan.range_m
        merit = np.where(length <= 1, hops_apart(plan, a, b, rng) + LENGTH_MERIT * length, -1)
        best = np.argsort(-merit, axis=1, kind="stable")[:, : 3 * most_each]
        pairs = np.c_[a.repeat(best.shape[1]), np.take_along_axis(b, best, axis=1).ravel()]
        order = np.argsort(-np.take_along_axis(merit, best, axis=1).ravel(), kind="stable")
        plan.add(pairs[order], np.minimum(plan.spare, most_each))


def _offers(plan: _Plan, free: Array, asking: Array, rng: np.random.Generator) -> tuple[Array, Array]:
    """Each radio that asks, and a draw of the free ones of its zone from the three strips of the map around it."""
    rows = plan.by_key[free[plan.by_key]]
    key = plan.key[rows]
    askers, middle = rows[asking[rows]], key[asking[rows], None] + plan.strip_width * np.array([-1, 0, 1])
    start, end = key.searchsorted(middle - 1), key.searchsorted(middle + 1, "right")
    so_far = (end - start).cumsum(axis=1)
    nth = (rng.random((len(askers), _OFFERS)) * so_far[:, 2:]).astype(int)
    which = (nth >= so_far[:, :1]).astype(int) + (nth >= so_far[:, 1:2])
    others = rows[nth + np.take_along_axis(end - so_far, which, axis=1)]
    return askers, np.where(plan.zone[others] == plan.zone[askers, None], others, askers[:, None])


def hops_apart(plan: _Plan, a: Array, b: Array, rng: np.random.Generator) -> Array:
    """At least this many, as seen from a random radio of each piece and from both of its far ends."""
    count, links = len(plan.zone), plan.within_zones()
    mesh, piece = graph(links, count), pieces(links, count)
    hops, apart = np.zeros(count), np.zeros(b.shape)
    for _ in range(3):
        hops = dijkstra(mesh, indices=highest_of_each(piece, hops + rng.random(count)), min_only=True)
        apart = np.maximum(apart, abs(hops[a, None] - hops[b]))
    return apart
