"""Which host runs each controller, as 870f34c placed them. Its records name no hosts, so this must never change.

Hosts work in teams of three. Each team gets one compact patch of the radio mesh and deals it out like cards, so a
device's neighbors live on three disks, while a host talks only to its team and to the teams of adjoining patches.
"""

import numpy as np
from scipy import sparse
from scipy.sparse import csgraph

from fairvolt.errors import InputError
from fairvolt.scenario.model import Scenario
from fairvolt.units import Array

STRIPE = 3
_MENDING_PASSES = 4


def place(scenario: Scenario, hosts: int, stripe: int = STRIPE) -> Array:
    """The host of each device. A `stripe` of 1 gives each host a patch of its own, and copies no other disk nearby."""
    if hosts < 1:
        raise InputError(f"hosts: need at least 1, not {hosts}")
    count = len(scenario.devices)
    host = np.zeros(count, np.int32)
    if hosts == 1 or count == 0:
        return host
    mesh = _graph(scenario.links[:, 0], scenario.links[:, 1], count)
    teams = np.array_split(np.arange(hosts), max(hosts // stripe, 1))
    _deal(mesh, by_source(scenario), teams, host)
    if stripe > 1:
        _mend(mesh, teams, host, min(stripe, hosts))
    return host


def _graph(a: Array, b: Array, size: int) -> sparse.csr_array:
    return sparse.csr_array((np.ones(2 * len(a)), (np.r_[a, b], np.r_[b, a])), shape=(size, size))


def by_source(scenario: Scenario) -> Array:
    """Devices in order of the source that feeds them, so that a patch needs as few grid processes as can be."""
    parent = scenario.buses.parent
    fed = np.flatnonzero(parent >= 0)
    _, source = csgraph.connected_components(_graph(fed, parent[fed], len(parent)), directed=False)
    return np.argsort(source[scenario.devices.bus], kind="stable")


def _deal(mesh: sparse.csr_array, rows: Array, teams: list[Array], host: Array) -> None:
    """Halve the devices and the teams until one team is left."""
    if len(rows) == 0:
        return
    patch = mesh[rows][:, rows]
    if len(teams) == 1:
        near_order = csgraph.reverse_cuthill_mckee(patch, symmetric_mode=True)
        host[rows[near_order]] = np.resize(teams[0], len(rows))
        return
    half = len(teams) // 2
    cut = len(rows) * sum(map(len, teams[:half])) // sum(map(len, teams))
    rows = rows[swept(patch, cut)]
    _deal(mesh, rows[:cut], teams[:half], host)
    _deal(mesh, rows[cut:], teams[half:], host)


def swept(patch: sparse.csr_array, cut: int) -> Array:
    """An order in which few links cross `cut`: piece by piece, and the piece at the cut from one far end."""
    _, piece = csgraph.connected_components(patch, directed=False)
    order = np.argsort(piece, kind="stable")
    far_end = csgraph.breadth_first_order(patch, order[cut], return_predecessors=False)[-1]
    order[piece[order] == piece[far_end]] = csgraph.breadth_first_order(patch, far_end, return_predecessors=False)
    return order


def _mend(mesh: sparse.csr_array, teams: list[Array], host: Array, wanted: int) -> None:
    """Move single devices within their team until every neighborhood that is large enough spans `wanted` hosts."""
    hosts = sum(map(len, teams))
    team_of = [team.tolist() for team in teams for _ in team]
    around = (mesh + sparse.eye_array(len(host), format="csr")).tocsr()
    starts, members = around.indptr.tolist(), around.indices.tolist()
    placed, load = host.tolist(), np.bincount(host, minlength=hosts).tolist()

    def circle(device: int) -> list[int]:
        return members[starts[device] : starts[device + 1]]

    def spread(device: int) -> int:
        return min(wanted, len({placed[other] for other in circle(device)}))

    def widen(device: int) -> None:
        present = {placed[other] for other in circle(device)}
        moves = [(other, to) for other in circle(device) for to in team_of[placed[other]] if to not in present]
        for other, to in sorted(moves, key=lambda move: load[move[1]] - load[placed[move[0]]]):
            before, origin = sum(map(spread, circle(other))), placed[other]
            placed[other] = to
            if load[origin] > 1 and sum(map(spread, circle(other))) > before:
                load[origin] -= 1
                load[to] += 1
                return
            placed[other] = origin

    for _ in range(_MENDING_PASSES):
        on_host = sparse.csr_array((np.ones(len(host)), (np.arange(len(host)), host)), shape=(len(host), hosts))
        narrow = np.diff((around @ on_host).indptr) < np.minimum(np.diff(around.indptr), wanted)
        if not narrow.any():
            return
        for device in np.flatnonzero(narrow).tolist():
            if spread(device) < wanted:
                widen(device)
        host[:] = placed
