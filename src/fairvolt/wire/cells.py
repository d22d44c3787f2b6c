"""A cell is some grid processes, and the hosts that run their regions. No copy, quorum or question of a host leaves it.

A machine stays in its cell for good, and so does a device. journal/decisions/cells.md
"""

from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from typing import Any, NamedTuple


class Cell(NamedTuple):
    number: int
    hosts: tuple[int, ...]  # ascending, with those that have no devices
    grids: tuple[int, ...]


@dataclass(frozen=True)
class Cells:
    of_hosts: tuple[int, ...]  # the number of each one's cell
    of_grids: tuple[int, ...]

    @classmethod
    def one(cls, hosts: int, grids: int) -> "Cells":
        return cls((0,) * hosts, (0,) * grids)

    @classmethod
    def in_plan(cls, plan: dict[str, Any]) -> "Cells":
        """A pilot is one cell, and so is a cluster that 0.3.0 or an earlier release prepared."""
        if "host_cells" not in plan:
            return cls.one(plan["hosts"], plan["grids"])
        return cls(tuple(plan["host_cells"]), tuple(plan["grid_cells"]))

    def for_plan(self) -> dict[str, Any]:
        return {"host_cells": self.of_hosts, "grid_cells": self.of_grids}

    def __len__(self) -> int:
        return max(self.of_hosts) + 1

    def __iter__(self) -> Iterator[Cell]:
        return map(self.__getitem__, range(len(self)))

    def __getitem__(self, number: int) -> Cell:
        return Cell(number, _places(self.of_hosts, number), _places(self.of_grids, number))

    def of_host(self, host: int) -> Cell:
        return self[self.of_hosts[host]]

    def of_grid(self, grid: int) -> Cell:
        return self[self.of_grids[grid]]

    def around(self, hosts: Iterable[int]) -> list[Cell]:
        """The cells of these hosts. With no hosts to go by, any cell may be meant."""
        return [self[number] for number in sorted({self.of_hosts[host] for host in hosts} or {*self.of_hosts})]


def _places(cells: tuple[int, ...], number: int) -> tuple[int, ...]:
    return tuple(place for place, cell in enumerate(cells) if cell == number)
