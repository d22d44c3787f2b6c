"""Which controllers should not die together, as a matrix with a cost for each pair that shares a host."""

import numpy as np
from scipy.sparse import csr_array, diags_array, eye_array, vstack

from fairvolt.commissioning.radio import beacons
from fairvolt.grid.balanced import branch_pu
from fairvolt.grid.tree import Tree
from fairvolt.scenario.links import graph, pieces
from fairvolt.scenario.model import Scenario
from fairvolt.units import Array

_LOOKED_AT = 6  # devices on each side in depth-first order, among which the electrically nearest are sought
_NEAREST_COSTS = np.array([4.0, 2.0, 1.0, 0.5, 0.25])
_ONE_BUS_COST = 20.0
_WORST_COSTS = np.array([8.0, 5.0, 3.0, 1.0, 1.0])  # multiplied in pairs
_BEACON_COST = 2.0
_CUT_COST = 40.0
_NARROW_COST = 30.0
_LARGEST_SET = 12


def sensors_apart(scenario: Scenario) -> csr_array:
    """Devices that stand in for each other as sensors: those of a street, and those with a zone's worst voltages."""
    buses, devices, tree = scenario.buses, scenario.devices, Tree(scenario.buses.parent)
    company = 2 * devices.zone.astype(int) + scenario.enrolled_at_start
    r_pu, x_pu = (per_unit[tree.bus] for per_unit in branch_pu(buses))
    place = tree.place[devices.bus]
    rise = tree.above(r_pu * tree.below(np.bincount(place, devices.sun_kw(1.0), len(buses))))[place]
    sag = tree.above(r_pu * tree.below(buses.load_kw[tree.bus]) + x_pu * tree.below(buses.load_kvar[tree.bus]))[place]
    costs = _streets(scenario, tree, company)
    for strain in (rise, sag):
        order = np.lexsort((-strain, company))
        rank = np.arange(len(order)) - np.searchsorted(company[order], company[order])
        worst = rank < len(_WORST_COSTS)
        sets = _sets(company[order[worst]], order[worst], len(order), _WORST_COSTS[rank[worst]])
        costs += sets.T @ sets
    return costs


def _streets(scenario: Scenario, tree: Tree, company: Array) -> csr_array:
    """Each device and its nearest others, in ohms along the wires."""
    count = len(company)
    ohm = np.r_[tree.above(np.hypot(scenario.buses.r_ohm, scenario.buses.x_ohm)[tree.bus]), 0]
    order = np.lexsort((tree.place[scenario.devices.bus], company))
    place = tree.place[scenario.devices.bus[order]]
    # In depth-first order, two places part at the highest parent of those between them.
    parting = np.minimum.reduceat(np.r_[ohm[tree.parent], 0], place + 1)[:-1]
    parting = np.where(place[1:] == place[:-1], ohm[place[1:]], parting)
    steps = np.arange(1, _LOOKED_AT + 1)
    apart = np.full((count, 2 * _LOOKED_AT), np.inf)
    for step in steps[steps < count]:
        between = ohm[place[step:]] + ohm[place[:-step]] - 2 * parting
        between[company[order[step:]] != company[order[:-step]]] = np.inf
        apart[:-step, step - 1] = apart[step:, _LOOKED_AT + step - 1] = between
        parting = np.minimum(parting[1:], parting[:-1])
    nearest = np.argsort(apart, axis=1, kind="stable")[:, : len(_NEAREST_COSTS)]
    at, rank = np.nonzero(np.take_along_axis(apart, nearest, axis=1) < np.inf)
    other = at + np.r_[steps, -steps][nearest[at, rank]]
    cost = np.where(place[at] == place[other], _ONE_BUS_COST, _NEAREST_COSTS[rank])
    costs = csr_array((cost, (order[at], order[other])), shape=(count, count))
    return costs + costs.T


def beacons_apart(scenario: Scenario, commissioned: Array | None = None) -> csr_array:
    """The beacons that one radio hears."""
    hearer, sender = np.r_[scenario.links, scenario.links[:, ::-1]].T
    heard = beacons(scenario, commissioned)[sender]
    return _BEACON_COST * _within(_sets(hearer[heard], sender[heard], len(scenario.devices)))


def cuts_apart(links: Array, lane_row: Array, lost_in: Array) -> csr_array:
    """Tests the lanes' links by losing each class of radios in turn, and finds the sets of them that part it.

    Where one radio alone parts it, no placement helps; but the two ends of such a link had better die together.
    """
    lanes = np.arange(len(lane_row))
    sets = vstack([_parting_sets(links, lost_in[lane_row] == loss) for loss in np.unique(lost_in)], format="csr")
    alone = np.isin(lanes, sets[np.flatnonzero(np.diff(sets.indptr) == 1)].indices)
    together = graph(lane_row[links[alone[links[:, 0]] & alone[links[:, 1]]]], len(lost_in))
    return _CUT_COST * (_within(sets @ _sets(lanes, lane_row, len(lost_in))) - together)


def _parting_sets(links: Array, dead: Array) -> csr_array:
    """For each two pieces of the living that adjoin, the dead radios between them."""
    count, (a, b) = len(dead), links.T
    hit = dead[a] | dead[b]
    piece = np.where(dead, -1, pieces(links[~hit], count)).astype(np.int64)
    a, b = a[hit], b[hit]
    side = piece.copy()
    np.maximum.at(side, np.r_[a, b], piece[np.r_[b, a]])
    crossing = (side[a] != side[b]) & (side[a] >= 0) & (side[b] >= 0)
    between = np.zeros(count, bool)
    between[np.where(dead[a], a, b)[crossing & (dead[a] != dead[b])]] = True
    crossing &= (dead[a] != dead[b]) | ~(between[a] | between[b])
    a, b = a[crossing], b[crossing]
    gap = np.unique(np.minimum(side[a], side[b]) * count + np.maximum(side[a], side[b]), return_inverse=True)[1]
    return _sets(gap, np.where(dead[a], a, b), count)


def disks_apart(around: csr_array, host: Array, wanted: int) -> csr_array:
    """The neighborhoods that span fewer than `wanted` hosts, and so have too few disks for a record's copies."""
    spanned = np.diff((around @ _sets(np.arange(len(host)), host, host.max() + 1)).indptr)
    size = np.diff(around.indptr)
    narrow = around[np.flatnonzero((spanned < np.minimum(size, wanted)) & (size <= 2 * _LARGEST_SET))]
    return _NARROW_COST * (narrow.T @ narrow)


def neighbors_apart(mesh: csr_array) -> csr_array:
    """Each neighborhood, so that it comes to span no fewer hosts. A small one has few to spare."""
    return _NARROW_COST * _within((mesh + eye_array(mesh.shape[0])).tocsr())


def _sets(label: Array, member: Array, count: int, weight: Array | None = None) -> csr_array:
    """A row for each label, with the devices that have it."""
    ones = np.ones(len(label)) if weight is None else weight
    return csr_array((ones, (label, member)), shape=(label.max(initial=0) + 1, count))


def _within(sets: csr_array) -> csr_array:
    """Costs within each small set, such that a device pays 1 if the whole set shares its host."""
    size = np.diff(sets.indptr)
    small = np.flatnonzero((size > 1) & (size <= _LARGEST_SET))
    if not len(small):
        return csr_array((sets.shape[1],) * 2)
    members = sets[small].sign()
    return members.T @ diags_array(1 / (size[small] - 1.0)) @ members
