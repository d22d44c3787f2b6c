"""Which controllers move when a host is added or drained: about that host's share, to or from one team."""

import math
from collections.abc import Sequence

import numpy as np
from scipy.sparse import csr_array, diags_array

from fairvolt.commissioning.apart import beacons_apart, cuts_apart, neighbors_apart, sensors_apart
from fairvolt.commissioning.placement import LOSSES, MESH_TESTS, team_hosts
from fairvolt.commissioning.radio import lane_links
from fairvolt.scenario.links import graph
from fairvolt.scenario.model import Scenario
from fairvolt.units import Array

_NEW_PEER_COST = 1000.0  # for each link that would lead out of the team


def rebalanced(scenario: Scenario, before: Array, added: Sequence[int], drained: Sequence[int]) -> Array:
    """The host of each device. An added host takes the place of a drained one, while there is one."""
    host, exchanged = before.copy(), min(len(added), len(drained))
    for old, new in zip(drained, added, strict=False):
        host[before == old] = new
    if len(added) == len(drained):
        return host
    serving = np.setdiff1d([*host.tolist(), *added], drained)
    mesh, lanes, rng = graph(scenario.links, len(host)), lane_links(scenario), np.random.default_rng(0)
    costs, after = sensors_apart(scenario) + beacons_apart(scenario) + neighbors_apart(mesh), host
    for _ in range(MESH_TESTS):  # each try learns where the last has left the mesh weak
        costs += cuts_apart(*lanes, rng.permutation(after.max() + 1)[after] % LOSSES)
        moves = _Moves(mesh, (costs - diags_array(costs.diagonal())).tocsr(), after := host.copy(), serving)
        for new in added[exchanged:]:
            moves.fill(new)
        for old in drained[exchanged:]:
            moves.empty(old)
    return after


class _Moves:
    """Changes `host` in place. Each move is the one that best keeps stand-ins apart."""

    def __init__(self, mesh: csr_array, costs: csr_array, host: Array, serving: Array) -> None:
        self._mesh, self._costs, self._host, self._serving = mesh, costs, host, serving
        self._load = np.bincount(host, minlength=serving.max() + 1)
        self._team_hosts = team_hosts(len(host) / len(serving))

    def fill(self, new: int) -> None:
        host, load, costs = self._host, self._load, self._costs
        team = self._team_of(int(load.argmax()))
        pairs = costs.tocoo()
        price = _NEW_PEER_COST * (self._mesh @ ~np.isin(host, team))
        price -= np.bincount(pairs.row, pairs.data * (host[pairs.row] == host[pairs.col]), len(host))
        rows_of = {giver: np.flatnonzero(host == giver) for giver in team.tolist()}
        for _ in range(math.ceil(len(host) / len(self._serving))):
            giver = int(team[load[team].argmax()])
            if load[giver] - load[new] < 2:
                return
            row = (rows := rows_of[giver])[price[rows].argmin()]
            others, cost = _row_of(costs, row)
            price[others] += cost * (1 + (host[others] == giver))  # it has left their host, and is on the new one
            price[row] = np.inf
            self._move(row, new)

    def empty(self, old: int) -> None:
        host, load = self._host, self._load
        team = np.intersect1d(self._team_of(old), self._serving)
        idlest = sorted(np.setdiff1d(self._serving, team).tolist(), key=load.__getitem__)
        team = np.array([*team.tolist(), *idlest[: max(self._team_hosts - len(team), 0)]])
        rows = np.flatnonzero(host == old)
        most = math.ceil((load[team].sum() + len(rows)) / len(team))
        for row in rows[np.argsort(-self._costs[rows].sum(axis=1), kind="stable")]:  # the choosiest first
            others, cost = _row_of(self._costs, row)
            price = np.bincount(host[others], cost, len(load))[team]
            self._move(row, int(team[np.lexsort((load[team], price, load[team] >= most))[0]]))

    def _team_of(self, own: int) -> Array:
        """That host, and those that its radios have the most links with."""
        links = np.bincount(self._host[self._mesh[np.flatnonzero(self._host == own)].indices], minlength=own + 1)
        return np.union1d(np.argsort(-links, kind="stable")[: min(np.count_nonzero(links), 2 * self._team_hosts)], own)

    def _move(self, row: int, to: int) -> None:
        self._load[self._host[row]] -= 1
        self._load[to] += 1
        self._host[row] = to


def _row_of(costs: csr_array, row: int) -> tuple[Array, Array]:
    own = slice(costs.indptr[row], costs.indptr[row + 1])
    return costs.indices[own], costs.data[own]
