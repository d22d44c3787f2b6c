"""Which host each controller and each of its neighbors runs on."""

from bisect import bisect_left
from collections.abc import Iterable
from dataclasses import dataclass, replace
from functools import cached_property

import numpy as np

from fairvolt.control.settings import NOBODY, Fleet
from fairvolt.store.quorums import copies
from fairvolt.units import Array

BACKUP_HOSTS = 4  # its radio neighbors may live on two of them

_FIRST_BACKUP_HOLDER = 0xFFFF0000


def backup_holder(host: int) -> int:
    """The id under which a host stores the copies that came over the hosts' network. No device has it."""
    return _FIRST_BACKUP_HOLDER + int(host)


@dataclass(frozen=True)
class Placement:
    hosts: Array  # for each row
    neighbor_hosts: Array  # shaped like `Fleet.neighbors`, with -1 in the padding
    count: int  # of hosts, in the whole cluster
    backups: int = BACKUP_HOSTS  # 0 where the radio is all that joins the hosts
    spare: frozenset[int] = frozenset()  # hosts with no devices: drained ones, and new ones before their handover
    cell: tuple[int, ...] = ()  # the hosts of these rows' cell, ascending. None are named if the cluster is one cell

    @classmethod
    def of(cls, fleet: Fleet, hosts: Array, count: int) -> "Placement":
        """For a fleet that holds all of its own neighbors."""
        linked = fleet.neighbors != NOBODY
        neighbor_hosts = np.full(fleet.neighbors.shape, -1, np.int32)
        neighbor_hosts[linked] = hosts[fleet.settings["id"].searchsorted(fleet.neighbors[linked])]
        return cls(hosts, neighbor_hosts, count)

    @classmethod
    def ring(cls, count: int, spare: Iterable[int] = (), cell: tuple[int, ...] = ()) -> "Placement":
        """With no rows, to tell which host backs up which."""
        return cls(np.zeros(0), np.zeros(0), count, spare=frozenset(spare), cell=cell)

    def take(self, rows: Array) -> "Placement":
        return replace(self, hosts=self.hosts[rows], neighbor_hosts=self.neighbor_hosts[rows])

    @cached_property
    def cell_hosts(self) -> tuple[int, ...]:
        """Those that have devices, ascending. They alone hold copies, and are asked."""
        return tuple(host for host in self.cell or range(self.count) if host not in self.spare)

    @property
    def other_copies(self) -> int:
        """On how many hosts besides its own a record must be synced."""
        return copies(len(self.cell_hosts)) - 1

    def backup_hosts(self, host: int) -> list[int]:
        """Those that hold copies for `host`, wherever its radio neighbors are."""
        return self._next_to(host, 1)

    def backed_up_hosts(self, host: int) -> list[int]:
        """Those that have `host` among their backup hosts."""
        return self._next_to(host, -1)

    def _next_to(self, host: int, way: int) -> list[int]:
        ring, at = self.cell_hosts, bisect_left(self.cell_hosts, host + (way > 0)) - (way < 0)
        nearest = (ring[(at + way * step) % len(ring)] for step in range(min(self.backups, len(ring))))
        return [other for other in nearest if other != host]

    def other_neighbor_hosts(self, row: int) -> frozenset[int]:
        return frozenset(self.neighbor_hosts[row].tolist()) - {-1, int(self.hosts[row])}

    def first_hops(self, row: int) -> int:
        """How far this row must flood, at the least, to reach that many."""
        return 1 if len(self.other_neighbor_hosts(row)) >= self.other_copies else 2
