"""Which host runs each controller.

A team of hosts shares one compact patch of the radio mesh, so a host has few peers. Within a patch, controllers
trade hosts until those that stand in for each other are on different ones. Team-mates get numbers far apart.
"""

import math
from itertools import pairwise

import numpy as np
from scipy.sparse import csr_array, diags_array, eye_array

from fairvolt.commissioning.apart import beacons_apart, cuts_apart, disks_apart, sensors_apart
from fairvolt.commissioning.radio import lane_links
from fairvolt.errors import InputError
from fairvolt.record.first_placement import STRIPE, by_source, swept
from fairvolt.scenario.links import graph
from fairvolt.scenario.model import Scenario
from fairvolt.scenario.tree import tops
from fairvolt.units import Array

__all__ = ["STRIPE", "place", "team_hosts"]

# From so many devices on a host: the hosts in a team, or up to twice as many, and the fewest for a source of its own.
# Wide teams lose less of a zone, but a small host cannot afford their peers (journal/decisions/wide-teams.md).
_TEAMS = {0: (4, STRIPE), 30: (6, 6), 300: (10, 10)}
_WIDEST_TEAM = 24
LOSSES = 4  # each test of the mesh loses one host in this many
_LEAST_TESTS, _MOST_TESTS = 6, 40
MESH_TESTS = 12  # with more hosts than `LOSSES` each test loses others, so there is always something to find
_TURNS, _OFFERS = 16, 12


def place(scenario: Scenario, hosts: int, commissioned: Array | None = None) -> Array:
    """The host of each device. Loads differ by at most one. Its `commissioned` settings only save time."""
    if hosts < 1:
        raise InputError(f"hosts: need at least 1, not {hosts}")
    count = len(scenario.devices)
    hosts = min(hosts, count)
    if hosts <= 1:
        return np.zeros(count, np.int32)
    mesh, rng = graph(scenario.links, count), np.random.default_rng(0)
    seating = _Seating(_patches(scenario, mesh, hosts), hosts, rng)
    seating.add(sensors_apart(scenario) + beacons_apart(scenario, commissioned))
    seating.trade(np.arange(count))
    around, disks = (mesh + eye_array(count)).tocsr(), min(hosts, STRIPE)
    lanes = lane_links(scenario)
    for test in range(_MOST_TESTS):
        found = disks_apart(around, seating.host, disks)
        if hosts >= STRIPE and (test < MESH_TESTS or hosts <= LOSSES):
            found += cuts_apart(*lanes, rng.permutation(seating.seats)[seating.seat] % min(hosts, LOSSES))
        if not found.nnz or (found.data.max() < 0 and test >= _LEAST_TESTS):
            break
        seating.add(found)
        seating.trade(_one_of_each_clash(found, rng))
    return _scattered(hosts)[seating.host].astype(np.int32)


def team_hosts(load: float) -> int:
    """Over how many hosts a zone is spread at the least, with so many devices on each."""
    return _teams(load)[0]


def _teams(load: float) -> tuple[int, int]:
    return _TEAMS[max(size for size in _TEAMS if size <= load)]


def _one_of_each_clash(found: csr_array, rng: np.random.Generator) -> Array:
    """One move ends a clash, and each further one may start another elsewhere."""
    rows, luck = np.flatnonzero(np.diff(found.indptr)), rng.random(len(found.indptr))
    return rows[luck[rows] >= np.maximum.reduceat(luck[found.indices], found.indptr[rows])]


def _patches(scenario: Scenario, mesh: csr_array, hosts: int) -> list[Array]:
    """They end with a source where they can, so that few hosts need two grid processes, and otherwise with a host."""
    rows = by_source(scenario)
    source, load = tops(scenario.buses.parent)[scenario.devices.bus[rows]], len(rows) / hosts
    least, least_source = (load * each for each in _teams(load))
    host_at = np.arange(len(rows)) * hosts // len(rows)

    def halved(start: int, end: int, parts: int) -> list[Array]:
        own = rows[start:end]
        if parts <= 1:
            return [own]
        half = parts // 2
        cut = int(host_at.searchsorted(round((start + len(own) * half / parts) * hosts / len(rows))))
        rows[start:end] = own[swept(mesh[own][:, own], cut - start)]
        return halved(start, cut, half) + halved(cut, end, parts - half)

    cuts = [0]
    for start in np.flatnonzero(np.diff(source)) + 1:
        if min(start - cuts[-1], len(rows) - start) >= least_source:
            cuts.append(int(start))
    runs = pairwise([*cuts, len(rows)])
    return [patch for start, end in runs for patch in halved(start, end, int((end - start) / least))]


class _Seating:
    """Hosts fill the patches in turn, so two patches share at most one. A seat is a host's place in a patch's team."""

    def __init__(self, patches: list[Array], hosts: int, rng: np.random.Generator) -> None:
        self._rng, self._rows = rng, np.concatenate([rng.permutation(patch) for patch in patches])
        sizes, count = np.array([len(patch) for patch in patches]), len(self._rows)
        position = np.argsort(self._rows)
        self._start, self._size = (np.repeat(each, sizes)[position] for each in (sizes.cumsum() - sizes, sizes))
        self._first_host = self._start * hosts // count
        self.seat = position * hosts // count - self._first_host
        self.seats = int(self.seat.max()) + 1
        self._costs = csr_array((count, count))
        self._price = np.zeros(count * self.seats)  # of each seat, for each device

    @property
    def host(self) -> Array:
        return self._first_host + self.seat

    def add(self, costs: csr_array) -> None:
        costs = (costs - diags_array(costs.diagonal())).tocsr()
        self._charge(costs, np.arange(len(self.seat)), 1)
        self._costs += costs

    def trade(self, rows: Array) -> None:
        """Each of these swaps seats with the best of a few others in its patch, where that lowers the cost."""
        seat, seats, price = self.seat, self.seats, self._price
        for _ in range(_TURNS):
            a = rows[self._rng.random(len(rows)) < 0.25, None]  # two that clash should not both move
            b = self._rows[self._start[a] + (self._rng.random((len(a), _OFFERS)) * self._size[a]).astype(int)]
            at_a, at_b, seat_a, seat_b = a * seats, b * seats, seat[a], seat[b]
            gain = price[at_a + seat_a] - price[at_a + seat_b] + price[at_b + seat_b] - price[at_b + seat_a]
            pairs = np.c_[a, b[np.arange(len(a)), gain.argmax(axis=1)]][gain.max(axis=1) > 1e-6]
            pairs = pairs[(np.bincount(pairs.ravel())[pairs] == 1).all(axis=1)]
            if len(pairs):
                self._charge(self._costs, pairs.ravel(), -1)
                seat[pairs] = seat[pairs[:, ::-1]]
                self._charge(self._costs, pairs.ravel(), 1)

    def _charge(self, costs: csr_array, rows: Array, sign: int) -> None:
        """Adds what these devices cost the others, or takes it away."""
        own = costs[rows]
        seat = np.repeat(self.host[rows], np.diff(own.indptr)) - self._first_host[own.indices]
        in_team = (seat >= 0) & (seat < self.seats)
        np.add.at(self._price, (own.indices * self.seats + seat)[in_team], sign * own.data[in_team])


def _scattered(hosts: int) -> Array:
    """A number for each host, such that a team's are far apart: neighbors in a rack fail together."""
    strides = np.array([stride for stride in range(1, hosts) if math.gcd(stride, hosts) == 1])
    steps = np.arange(1, min(hosts, _WIDEST_TEAM))
    apart = np.outer(strides, steps) % hosts
    stride = strides[(1 / (np.minimum(apart, hosts - apart) * np.sqrt(steps)) ** 2).sum(axis=1).argmin()]
    return np.arange(hosts) * stride % hosts
