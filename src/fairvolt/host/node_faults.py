"""A scenario's faults as they strike controllers: crashes, pauses and clock steps, by device id."""

import heapq
import itertools
from collections.abc import Iterable, Sequence
from dataclasses import dataclass

import numpy as np

from fairvolt.scenario.limits import NEVER_S
from fairvolt.scenario.model import Event, Scenario
from fairvolt.units import TICKS_PER_S, Array

_HOST_FAULTS = {"kill": ("crash", "kept"), "wipe": ("crash", "lost"), "freeze": ("pause", "kept")}


@dataclass(frozen=True)
class Fault:
    tick: int
    kind: str  # crash, pause or clock
    ids: Sequence[int]
    down_ticks: int = 0
    disk: str = "kept"
    by_s: float = 0.0
    hosts: Sequence[int] = ()  # that it strikes whole, with the copies that they hold as backup hosts

    @property
    def end_tick(self) -> int:
        return self.tick + self.down_ticks


def faults(scenario: Scenario, hosts: Array | None = None, events: Iterable[Event] | None = None) -> list[Fault]:
    """Given each device's host, faults of whole hosts strike their controllers. Real hosts suffer those for real."""
    from fairvolt.scenario.switchgear import power_cuts  # it needs SciPy, which a host does not import

    found = []
    for event in (*scenario.events, *power_cuts(scenario)) if events is None else events:
        if event.kind in ("crash", "pause", "clock"):
            rows, kind, disk = event.devices, event.kind, event.fields.get("disk", "kept")
        elif event.kind in _HOST_FAULTS and hosts is not None:
            rows, (kind, disk) = np.flatnonzero(np.isin(hosts, event.fields["hosts"])), _HOST_FAULTS[event.kind]
        else:
            continue
        down_ticks = round(min(event.fields.get("down_s", NEVER_S), NEVER_S) * TICKS_PER_S)
        by_s = float(event.fields.get("by_s", 0))
        ids, whole = scenario.devices.id[rows].tolist(), tuple(event.fields.get("hosts", ()))
        found.append(Fault(event.tick, kind, ids, down_ticks, disk, by_s, whole))
    return found


class Agenda:
    """The faults still to come."""

    def __init__(self, planned: Iterable[Fault]) -> None:
        self._heap: list[tuple[int, int, Fault]] = []
        self._order = itertools.count()
        self._begun = False
        for fault in planned:
            self.add(fault)

    def add(self, fault: Fault) -> None:
        heapq.heappush(self._heap, (fault.tick, next(self._order), fault))

    def due(self, tick: int) -> list[Fault]:
        """A host that starts in mid-run does not suffer again what is already over."""
        due = []
        while self._heap and self._heap[0][0] <= tick:
            fault = heapq.heappop(self._heap)[2]
            if self._begun or fault.kind == "clock" or fault.end_tick > tick:
                due.append(fault)
        self._begun = True
        return due
