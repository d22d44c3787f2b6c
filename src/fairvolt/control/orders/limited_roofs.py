"""Which roofs of a batch keep to which export limits. News costs only as much as the zones that it concerns."""

from collections.abc import Callable, Collection, Set

import numpy as np

from fairvolt.control.orders.order import Order
from fairvolt.control.settings import Fleet
from fairvolt.units import SOLAR, Array

Timetable = frozenset[Order]


class LimitedRoofs:
    def __init__(self) -> None:
        self._devices: dict[Timetable, set[int]] = {}
        self._moved: set[int] = set()  # since `depths`
        self._shown: dict[Timetable, tuple[float, float]] = {}  # the shares that its rows have
        self._ids, self._is_roof = np.zeros(0, np.uint32), np.zeros(0, bool)
        self._depths = np.zeros((2, 0), np.float32)

    @property
    def timetables(self) -> Set[Timetable]:
        return self._devices.keys()

    def move(self, device: int, before: Timetable, after: Timetable) -> None:
        self._moved.add(device)
        if before:
            self._devices[before].remove(device)
            if not self._devices[before]:
                del self._devices[before]
                self._shown.pop(before, None)
        if after:
            self._devices.setdefault(after, set()).add(device)
            self._shown.pop(after, None)

    def depths(self, fleet: Fleet, shares_of: Callable[[Timetable], tuple[float, float]]) -> Array:
        """For each row, what each of the two shares of its timetable leaves out."""
        if len(fleet) != len(self._ids):
            self._ids, self._is_roof = fleet.settings["id"].copy(), fleet.settings["kind"] == SOLAR
            self._depths, self._shown = np.zeros((2, len(fleet)), np.float32), {}
        self._depths[:, self._roofs(self._moved)], self._moved = 0, set()
        for timetable, devices in self._devices.items():
            if (shares := shares_of(timetable)) != self._shown.get(timetable):
                self._depths[:, self._roofs(devices)] = 1 - np.array(shares)[:, None]
                self._shown[timetable] = shares
        return self._depths.copy()

    def _roofs(self, devices: Collection[int]) -> Array:
        rows = self._ids.searchsorted(np.fromiter(devices, np.uint32, len(devices)))
        return rows[self._is_roof[rows]]
