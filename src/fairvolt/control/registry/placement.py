"""Which host each controller and each of its neighbors runs on."""

from dataclasses import dataclass

import numpy as np

from fairvolt.control.settings import NOBODY, Fleet
from fairvolt.units import Array

OTHER_COPIES = 2


@dataclass(frozen=True)
class Placement:
    hosts: Array  # for each row
    neighbor_hosts: Array  # shaped like `Fleet.neighbors`, with -1 in the padding
    count: int  # of hosts with devices, in the whole cluster

    @classmethod
    def of(cls, fleet: Fleet, hosts: Array, count: int) -> "Placement":
        """For a fleet that holds all of its own neighbors."""
        linked = fleet.neighbors != NOBODY
        neighbor_hosts = np.full(fleet.neighbors.shape, -1, np.int32)
        neighbor_hosts[linked] = hosts[fleet.settings["id"].searchsorted(fleet.neighbors[linked])]
        return cls(hosts, neighbor_hosts, count)

    def take(self, rows: Array) -> "Placement":
        return Placement(self.hosts[rows], self.neighbor_hosts[rows], self.count)

    @property
    def other_copies(self) -> int:
        """On how many hosts besides its own a record must be synced."""
        return min(OTHER_COPIES, self.count - 1)

    def first_hops(self, row: int) -> int:
        """How far this row must flood, at the least, to reach that many."""
        others = set(self.neighbor_hosts[row].tolist()) - {-1, int(self.hosts[row])}
        return 1 if len(others) >= self.other_copies else 2
