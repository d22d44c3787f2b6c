"""How far apart buses and devices are, electrically."""

import numpy as np

from fairvolt.array_types import DoubleTable
from fairvolt.compiled import Doubles, Indices, kernel
from fairvolt.grid.balanced import branch_pu
from fairvolt.grid.tree import Tree
from fairvolt.scenario.model import Scenario
from fairvolt.units import KVAR_SHARE, SENSOR, STEPPER, Array

_LEAST_ALLOWANCE_PU = 0.01
_LOAD_MULTIPLE = 3
_WITNESS_RANK = 3
_LEAST_LENGTH = 1e-15  # a sparse graph has no edge of length 0


def nearest_device(scenario: Scenario, present: Array) -> Array:
    """For each bus, the row of the electrically nearest present device; -1 if its source feeds none.

    Distance is in ohms along the tree: in per unit, one home's service would outweigh a whole feeder. Of several
    devices on one bus, the first counts.
    """
    return nearest_by(scenario, present, np.hypot(scenario.buses.r_ohm, scenario.buses.x_ohm))


def nearest_by(scenario: Scenario, present: Array, length: Array) -> Array:
    """As `nearest_device`, with this length for each bus's branch."""
    from scipy.sparse import csr_array  # hosts use the rest of this module, and import no SciPy
    from scipy.sparse.csgraph import dijkstra

    buses, rows = scenario.buses, np.flatnonzero(present & (scenario.devices.kind != STEPPER))
    if not len(rows):
        return np.full(len(buses), -1, np.intp)
    occupied, first = np.unique(scenario.devices.bus[rows], return_index=True)
    device = np.full(len(buses) + 1, -1, np.intp)
    device[occupied] = rows[first]
    child = np.flatnonzero(buses.parent >= 0).astype(np.int32)
    lengths = length[child] + _LEAST_LENGTH
    wires = csr_array((lengths, (child, buses.parent[child].astype(np.int32))), shape=(len(buses), len(buses)))
    _, _, origin = dijkstra(wires, directed=False, indices=occupied, min_only=True, return_predecessors=True)
    return device[np.maximum(origin, -1)]


def allowance_pu(scenario: Scenario) -> Array:
    """For each device, how far the wires let its voltage stray from those of its radio neighbors in its zone.

    That is the bound for its third-nearest neighbor, or the farthest of fewer; infinite if it has none.
    """
    devices, tree = scenario.devices, Tree(scenario.buses.parent)
    a, b = scenario.links[devices.zone[scenario.links[:, 0]] == devices.zone[scenario.links[:, 1]]].T
    from_source = np.r_[tree.above(largest_drop_pu(scenario, tree)), 0]
    place_a, place_b = tree.place[devices.bus[a]], tree.place[devices.bus[b]]
    apart = from_source[place_a] + from_source[place_b] - 2 * from_source[_common_ancestor(tree, place_a, place_b)]
    return np.maximum(nth_least(np.r_[apart, apart], np.r_[a, b], len(devices), _WITNESS_RANK), _LEAST_ALLOWANCE_PU)


def nth_least(values: Array, row: Array, rows: int, n: int) -> Array:
    """Of each row's values, or the greatest of fewer; infinite if it has none."""
    _keep_least(values.astype(float), row.astype(np.intp), least := np.full((rows, n), np.inf))
    return least[np.arange(rows), np.minimum(np.bincount(row, minlength=rows), n) - 1]


@kernel
def _keep_least(values: Doubles, row: Indices, least: DoubleTable) -> None:
    for at, value in enumerate(values):
        own = least[row[at]]
        for rank in range(len(own)):
            own[rank], value = min(own[rank], value), max(own[rank], value)


def shared_path(tree: Tree, length: Array, bus_a: Array, bus_b: Array) -> Array:
    """For each pair of buses, the total `length` of the branches that lie between both and their source."""
    return np.r_[tree.above(length[tree.bus]), 0][_common_ancestor(tree, tree.place[bus_a], tree.place[bus_b])]


def largest_drop_pu(scenario: Scenario, tree: Tree) -> Array:
    """Over the branch to each place, with the devices below it at their ratings or the loads at three times theirs."""
    buses, devices = scenario.buses, scenario.devices
    place, powered = tree.place[devices.bus], devices.kind < SENSOR
    ratings = (np.minimum(devices.kw, devices.kva), KVAR_SHARE * devices.kva)
    drop = np.zeros(len(buses))
    for per_unit, rating, load in zip(branch_pu(buses), ratings, (buses.load_kw, buses.load_kvar), strict=True):
        rated = tree.below(np.bincount(place, rating * powered, len(buses)))
        drop += abs(per_unit[tree.bus]) * np.maximum(rated, _LOAD_MULTIPLE * tree.below(abs(load[tree.bus])))
    return drop


def _common_ancestor(tree: Tree, a: Array, b: Array) -> Array:
    """The lowest place above both of each pair of places; -1 if they have different sources."""
    # Each place also has a long jump upward, as in a skew-binary list, so that any climb takes few steps.
    jump, depth, found = (
        np.full(len(tree.end) + 1, -1),
        np.zeros(len(tree.end) + 1, np.intp),
        np.minimum(a, b, order="C"),
    )
    above_all = np.r_[tree.parent, -1], np.r_[tree.end, len(tree.end)]  # place -1
    _climb(*above_all, jump, depth, np.maximum(a, b).ravel(), found.reshape(-1))
    return found


@kernel
def _climb(parent: Indices, end: Indices, jump: Indices, depth: Indices, last: Indices, found: Indices) -> None:
    for place in range(len(parent) - 1):
        above = parent[place]
        is_even = depth[above] - depth[jump[above]] == depth[jump[above]] - depth[jump[jump[above]]]
        jump[place], depth[place] = jump[jump[above]] if is_even else above, depth[above] + 1
    for at, place in enumerate(found):
        while end[place] <= last[at]:
            place = jump[place] if end[jump[place]] <= last[at] else parent[place]
        found[at] = place
