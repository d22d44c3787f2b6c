"""Hosts time orders by their grid process's ticks. One that has run apart from the others leaps ahead to join them.

No time passes in a leap, so it does not count for the orders that were given before it.
journal/bugs/a-leap-cut-orders-short.md
"""

import math
import struct
from typing import NamedTuple

from fairvolt.control.facts.fact import Fact, FactKind
from fairvolt.control.orders.order import Order
from fairvolt.units import TICK_S, TICKS_PER_S

_LEAST_LEAP_S = 3.0  # a grid process makes good a smaller lag tick by tick
_DRIFT = 0.001  # between two machines' clocks, at most
_SETTLING_STEPS = 10  # the first ticks that a host reads may have waited for it
_MOST_LEAPS = 16  # of a zone
_LEAP = struct.Struct("<II")


class Leap(NamedTuple):
    from_tick: int  # the last before it
    ticks: int


class LeapWatch:
    """A tick that was held up on its way looks late, so the next would look like a leap. The earliest one counts."""

    def __init__(self) -> None:
        self._lead_s, self._clock_s, self._tick, self._steps = -math.inf, 0.0, 0, 0

    def leap_at(self, tick: int, clock_s: float) -> Leap | None:
        lead_s, usual_s = tick * TICK_S - clock_s, self._lead_s - _DRIFT * abs(clock_s - self._clock_s)
        has_leapt = (
            self._steps >= _SETTLING_STEPS and min(lead_s - usual_s, (tick - self._tick) * TICK_S) > _LEAST_LEAP_S
        )
        leap = Leap(self._tick, min(round((lead_s - usual_s) * TICKS_PER_S), tick - self._tick)) if has_leapt else None
        self._lead_s, self._clock_s, self._tick, self._steps = max(lead_s, usual_s), clock_s, tick, self._steps + 1
        return leap


class Leaps:
    """Those of each zone. Its hosts keep them in the store, for any that restarts."""

    def __init__(self) -> None:
        self._facts: dict[int, Fact] = {}

    def take(self, fact: Fact) -> bool:
        """Returns whether it is news."""
        if is_news := fact > self._facts.get(fact.subject, fact._replace(version=-1)):
            self._facts[fact.subject] = fact
        return is_news

    def with_leap(self, zone: int, leap: Leap) -> Fact | None:
        """None if another host has told of that one."""
        known = self._of(zone)
        if known and sum(known[-1]) > leap.from_tick:
            return None
        value = b"".join(_LEAP.pack(*each) for each in [*known, leap][-_MOST_LEAPS:])
        return Fact(FactKind.LEAPS.value, zone, sum(leap), (zone,), value)

    def ticks_since(self, order: Order) -> int:
        """That were leapt over since it was given."""
        if order.zone not in self._facts:
            return 0
        return sum(leap.ticks for leap in self._of(order.zone) if leap.from_tick >= order.given_s * TICKS_PER_S)

    def _of(self, zone: int) -> list[Leap]:
        value = self._facts[zone].value if zone in self._facts else b""
        return [Leap(*each) for each in _LEAP.iter_unpack(value[: len(value) - len(value) % _LEAP.size])]
