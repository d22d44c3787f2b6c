"""The export limit in force on each controller of a batch.

A zone gets one every few minutes, so a limit changes no setting, and a box neither marks it nor asks about it.
"""

import statistics
from collections.abc import Callable, Collection, Iterable, Sequence
from functools import lru_cache
from typing import Any

import numpy as np

from fairvolt.control.facts.fact import Fact
from fairvolt.control.orders.order import Order, order_in
from fairvolt.control.orders.superseding import CLOCK_ERROR_S, precedence, superseded
from fairvolt.control.settings import Fleet
from fairvolt.units import SOLAR, TICK_S, TICKS_PER_S, Array

Timetable = frozenset[Order]


@lru_cache(maxsize=1024)  # most controllers of a zone hold the same
def timetable_of(facts: tuple[Fact, ...], zones: tuple[int, ...]) -> Timetable:
    limits = frozenset(limit for limit in map(order_in, facts) if limit and limit.zone in zones)
    return frozenset(limit for limit in limits - superseded(limits) if not limit.ended)


class Limits:
    def __init__(self, leapt_ticks: Callable[[Order], int] = lambda limit: 0) -> None:
        self._leapt_ticks = leapt_ticks
        self.depth: Array | None = None  # for each row, as in `signals.COMMAND`; None if all are 0
        self.deepest: Array | None = None  # the same, for the deepest limit that is in force or may yet be
        self._timetables: dict[int, Timetable] = {}  # by device
        self._presumed: dict[int, float] = {}  # by device whose disk may lack a limit: the depth
        self._rows: dict[Timetable, Array] | None = None  # the roofs that keep to each. None after a change
        self._learned_s: dict[Order, float] = {}  # when it learned of each, by the ticks
        self._tick, self._leads_s = 0, [0.0]

    def __bool__(self) -> bool:
        return bool(self._timetables or self._presumed) or self.depth is not None or self.deepest is not None

    def assign(self, device: int, timetable: Timetable, presumed_depth: float = 0.0) -> None:
        if (self._timetables.pop(device, frozenset()), self._presumed.pop(device, 0.0)) != (timetable, presumed_depth):
            self._rows = None
        if timetable:
            self._timetables[device] = timetable
        if presumed_depth:
            self._presumed[device] = presumed_depth

    def step(self, tick: int, fleet: Fleet, leads_s: Sequence[float]) -> None:
        """`leads_s` says how far this machine's clock, and then each neighbor's, is ahead of the ticks."""
        self._tick, self._leads_s = tick, [*leads_s]
        if self._rows is None or tick % TICKS_PER_S == 0:
            self._find_depths(fleet)

    def lay_out(self, fleet: Fleet) -> None:
        """For a fleet that has other rows."""
        self._rows = None
        self._find_depths(fleet)

    def timetable(self, device: int) -> Timetable | None:
        return self._timetables.get(device)

    def pending(self, device: int) -> list[Order]:
        """The limits that are in force, or may yet be."""
        return sorted(filter(self._is_pending, self._timetables.get(device, ())), key=precedence, reverse=True)

    def held(self) -> set[Order]:
        return set().union(*set(self._timetables.values()))

    def share(self, device: int) -> float:
        return self._share_by(self._timetables.get(device, ()))

    def described(self, device: int) -> list[dict[str, Any]]:
        in_force = self._in_force(pending := self.pending(device))
        return [
            limit.described()
            | {"left_s": limit.until_s and round(limit.until_s - self._now_s(limit), 1), "binds": limit in in_force}
            | ({} if self._has_begun(limit) else {"in_s": round(limit.begins_s - self._now_s(limit), 1)})
            for limit in pending
        ]

    def _find_depths(self, fleet: Fleet) -> None:
        if self._rows is None:
            self._rows = _roofs_by_timetable(self._timetables, fleet)
            self._learned_s = {limit: self._learned_at_s(limit) for timetable in self._rows for limit in timetable}
        depth, deepest = np.zeros((2, len(fleet)), np.float32)
        for timetable, rows in self._rows.items():
            depth[rows] = 1 - self._share_by(timetable)
            deepest[rows] = 1 - min((limit.share for limit in timetable if self._is_pending(limit)), default=1.0)
        if self._presumed:
            rows = fleet.settings["id"].searchsorted(np.array([*self._presumed], np.uint32))
            depth[rows] = np.maximum(depth[rows], [*self._presumed.values()]) * (fleet.settings["kind"][rows] == SOLAR)
        self.depth, self.deepest = (each if each.any() else None for each in (depth, deepest))

    def _share_by(self, timetable: Iterable[Order]) -> float:
        return min((limit.share for limit in self._in_force(timetable)), default=1.0)

    def _in_force(self, timetable: Iterable[Order]) -> Collection[Order]:
        """One limit for each zone. A controller has two zones while it learns of one that a switch has put it in."""
        due = sorted((each for each in timetable if self._has_begun(each) and self._is_pending(each)), key=precedence)
        return {limit.zone: limit for limit in due}.values()

    def _has_begun(self, limit: Order) -> bool:
        return not limit.delay_ticks or self._now_s(limit) >= limit.begins_s

    def _is_pending(self, limit: Order) -> bool:
        return limit.until_s is None or self._now_s(limit) < limit.until_s

    def _now_s(self, limit: Order) -> float:
        """The time by its own clock, unless its neighbors' clocks outvote that.

        If all clocks are before the limit's date, it counts from when it learned of the limit.
        """
        ticks_s, own_s = (self._tick - self._leapt_ticks(limit)) / TICKS_PER_S, self._leads_s[0]
        if not (sound := [lead_s for lead_s in self._leads_s if ticks_s + lead_s >= limit.given_s - CLOCK_ERROR_S]):
            return limit.dated_s + ticks_s - self._learned_at_s(limit)
        lead_s = statistics.median_low(sound)
        return ticks_s + (own_s if abs(own_s - lead_s) < CLOCK_ERROR_S else lead_s)

    def _learned_at_s(self, limit: Order) -> float:
        return self._learned_s.get(limit, self._tick * TICK_S)


def _roofs_by_timetable(timetables: dict[int, Timetable], fleet: Fleet) -> dict[Timetable, Array]:
    devices: dict[Timetable, list[int]] = {}
    for device, timetable in timetables.items():
        devices.setdefault(timetable, []).append(device)
    ids, is_roof = np.ascontiguousarray(fleet.settings["id"]), fleet.settings["kind"] == SOLAR
    rows = {timetable: ids.searchsorted(np.array(own, np.uint32)) for timetable, own in devices.items()}
    return {timetable: own[is_roof[own]] for timetable, own in rows.items()}
