"""Which host has each device before and after a handover, and so who must ask whom."""

from dataclasses import dataclass, replace
from pathlib import Path
from typing import TYPE_CHECKING

import numpy as np

from fairvolt.array_files import open_arrays
from fairvolt.errors import InputError
from fairvolt.units import Array
from fairvolt.wire.cells import Cells

if TYPE_CHECKING:
    from fairvolt.control.registry.placement import Placement


@dataclass(frozen=True)
class Moves:
    ids: Array  # ascending
    before: Array
    after: Array
    cells: Cells | None = None  # as if it were one

    def former_holders(self, chosen: Array) -> set[int]:
        """The hosts that had the devices of this mask, and their backup hosts."""
        hosts = np.unique(self.before[chosen]).tolist()
        ring = ring_of(self.before)
        return set(hosts).union(*(self._in_cell_of(host, ring).backup_hosts(host) for host in hosts))

    def backed_up_on(self, host: int) -> Array:
        return np.isin(self.after, self._in_cell_of(host, ring_of(self.after)).backed_up_hosts(host))

    def sources(self, host: int) -> set[int]:
        """The others from which a host gets its new controllers' disks, and the copies that it is to back up."""
        if host not in self.after:
            return set()
        return self.former_holders((self.after == host) | self.backed_up_on(host)) - {host}

    def _in_cell_of(self, host: int, ring: "Placement") -> "Placement":
        cell = self.cells.of_host(host).hosts if self.cells else ()
        return replace(ring, cell=tuple(other for other in cell if other < ring.count))

    def write(self, path: Path) -> None:
        np.savez_compressed(path, ids=self.ids, before=self.before, after=self.after)

    @classmethod
    def read(cls, path: Path, cells: Cells) -> "Moves":
        try:
            with open_arrays(path.read_bytes()) as saved:
                return cls(saved["ids"], saved["before"], saved["after"], cells)
        except (OSError, ValueError, KeyError) as error:
            raise InputError(f"{path}: cannot be read ({error}); copy the cluster's folder again") from error


def ring_of(host: Array) -> "Placement":
    """Of the hosts that have any device."""
    from fairvolt.control.registry.placement import Placement  # it loads the compiler, and no command needs that

    return Placement.ring(count := int(host.max()) + 1, np.setdiff1d(np.arange(count), host).tolist())
