"""Hosts time orders by their grid process's ticks. A process that has run apart leaps ahead to join the others.

No time passes in a leap, so it must not shorten the orders that were given before it.
journal/bugs/a-leap-cut-orders-short.md
"""

import math
import struct
from collections.abc import Collection, Iterable, Iterator
from functools import lru_cache
from itertools import pairwise
from typing import TYPE_CHECKING, NamedTuple

import numpy as np

from fairvolt.control.facts.fact import NO_ZONE, FactKind
from fairvolt.control.facts.statements import Statement
from fairvolt.control.orders.order import Order, OrderKind
from fairvolt.units import TICK_S, TICKS_PER_S

if TYPE_CHECKING:  # it would load Numba into every operator's command
    from fairvolt.control.facts.keeping import HostStore

LEAST_LEAP_S = 3.0  # a grid process makes good a smaller lag tick by tick
ALL_ZONES = NO_ZONE  # as the subject of a statement
_SLACK_TICKS = 10  # by which hosts may differ on one leap
_DRIFT = 0.001  # between two machines' clocks, at most
_SETTLING_STEPS = 10  # the first ticks that a host reads may have waited for it
_MOST_GAPS = 32
MOST_LEAPS = 16  # by one machine
_LEAP = struct.Struct("<II")
LEAP = np.dtype([("from_tick", "<u4"), ("ticks", "<u4")])  # the same, on the wire
_THE_GRID = -1  # in place of a host


class Leap(NamedTuple):
    from_tick: int  # the last tick before the leap
    ticks: int


class _Sighting(NamedTuple):
    """A host that got no ticks for a while knows only that so many of those between two were leapt over."""

    leap: Leap
    by_tick: int

    @property
    def doubt_ticks(self) -> int:
        return self.by_tick - sum(self.leap)


class LeapWatch:
    """A delayed tick looks late, so the next would look like a leap. So ticks are compared with the least delayed."""

    def __init__(self) -> None:
        self._lead_s, self._clock_s, self._tick, self._steps = -math.inf, 0.0, 0, 0

    def leap_at(self, tick: int, clock_s: float) -> Leap | None:
        lead_s, usual_s = tick * TICK_S - clock_s, self._lead_s - _DRIFT * abs(clock_s - self._clock_s)
        has_leapt = (
            self._steps >= _SETTLING_STEPS and min(lead_s - usual_s, (tick - self._tick) * TICK_S) > LEAST_LEAP_S
        )
        leap = Leap(self._tick, min(round((lead_s - usual_s) * TICKS_PER_S), tick - self._tick)) if has_leapt else None
        self._lead_s, self._clock_s, self._tick, self._steps = max(lead_s, usual_s), clock_s, tick, self._steps + 1
        return leap


class Leaps:
    """Each host states the leaps that it has seen, for any host that has missed them. 0.4.0 did so zone by zone."""

    def __init__(self) -> None:
        self._by_zone: dict[int, frozenset[_Sighting]] = {}
        self.own_hosts: Collection[int] = ()
        self._gaps: list[tuple[int, int]] = []  # between the ticks that it has seen, from 0 on. Only those can hide one
        self._tick = math.inf

    def see(self, tick: int) -> bool:
        """Whether that tick ends a gap. Then the statements must be taken anew."""
        last, self._tick = self._tick, tick
        if tick < last:
            self._gaps = [(0, tick)]
        elif tick - last > LEAST_LEAP_S * TICKS_PER_S:
            self._gaps.append((int(last), tick))
            if len(self._gaps) > _MOST_GAPS:
                self._gaps[:2] = [(0, self._gaps[1][1])]
        else:
            return False
        return True

    def _believed(self, statement: Statement) -> Iterator[_Sighting]:
        """Another host may be stolen, or have been suspended. Ticks that this one has seen pass were not leapt over."""
        for each in _sightings_in(statement.content):
            if statement.host in self.own_hosts or not self._gaps:
                yield each
                continue
            (from_tick, ticks), by_tick = each
            for first, last in ((max(first, from_tick), min(last, by_tick)) for first, last in reversed(self._gaps)):
                if (part := min(ticks, last - first)) > 0:
                    ticks -= part
                    yield _Sighting(Leap(first, part), last)

    def take(self, statements: Iterable[Statement], are_all: bool) -> set[int]:
        """Unless those `are_all` that stand, they add to the leaps that it has. Returns the zones with news."""
        stated = {zone: frozenset[_Sighting]() for zone in self._by_zone} if are_all else {}
        for each in statements:
            known = stated.get(each.subject, frozenset() if are_all else self._stated(each.subject))
            stated[each.subject] = known.union(self._believed(each))
        changed = {zone for zone, own in stated.items() if _placed(own) != _placed(self._stated(zone))}
        self._by_zone |= stated
        return changed

    def ticks_since(self, order: Order) -> int:
        return ticks_since(order, self.of(order.zone))

    def of(self, zone: int) -> frozenset[Leap]:
        common, own = self._stated(ALL_ZONES), self._stated(zone)
        return _placed(common | own if own else common)

    def _stated(self, zone: int) -> frozenset[_Sighting]:
        return self._by_zone.get(zone, frozenset())


def ticks_since(order: Order, leaps: frozenset[Leap]) -> int:
    """The ticks that were leapt over since the order was given. An end goes by the order that it ends."""
    given_s = order.former_times[0] if order.former_times else order.given_s
    # Dated within a leap, it gets the rest of that. Or it could replace a namesake, and yet end sooner.
    return _leapt_ticks(leaps, given_s * TICKS_PER_S, order.kind != OrderKind.LIMIT) if leaps else 0


def state_leap(store: "HostStore", zone: int, leap: Leap, by_tick: int = 0) -> None:
    """If it may have come much later, a leap of no length follows, which tells by when."""
    earlier = _leaps_in(stated.content) if (stated := store.stated(FactKind.LEAPS, zone)) else []
    own = [leap, Leap(by_tick, 0)] if by_tick - sum(leap) > _SLACK_TICKS else [leap]
    content = b"".join(_LEAP.pack(*each) for each in [*earlier, *own][-MOST_LEAPS:])
    store.state(FactKind.LEAPS.value, zone, sum(leap), content)


def told_by_the_grid(rows: bytes) -> Statement:
    """Those are of type `LEAP`."""
    return Statement(_THE_GRID, FactKind.LEAPS.value, ALL_ZONES, 0, rows[-MOST_LEAPS * _LEAP.size :])


def _leaps_in(content: bytes) -> list[Leap]:
    return [Leap(*each) for each in _LEAP.iter_unpack(content[: len(content) - len(content) % _LEAP.size])]


def _sightings_in(content: bytes) -> Iterator[_Sighting]:
    for leap, after in pairwise([*_leaps_in(content), None]):
        if leap and leap.ticks:
            yield _Sighting(leap, after.from_tick if after and not after.ticks else sum(leap))


@lru_cache(maxsize=4096)
def _placed(sightings: frozenset[_Sighting]) -> frozenset[Leap]:
    """A vague sighting adds only what surer ones do not explain. It goes as late as it can, to cut no order short."""
    leaps = frozenset[Leap]()
    for each in sorted(sightings, key=lambda each: (each.doubt_ticks, each)):
        (from_tick, ticks), by_tick = each
        if each.doubt_ticks:
            within = frozenset(one for one in leaps if from_tick < sum(one) and one.from_tick < by_tick)
            ticks -= _leapt_ticks(within, 0)
        if not each.doubt_ticks or ticks > _SLACK_TICKS:
            leaps |= {Leap(by_tick - ticks, ticks)}
    return leaps


@lru_cache(maxsize=1024)
def _leapt_ticks(leaps: frozenset[Leap], since_tick: int, counts_a_part: bool = False) -> int:
    """Hosts see the same leap a few ticks apart. This counts each tick that any host has seen leapt, and only once."""
    ticks, counted_to = 0, since_tick
    for leap in sorted(leap for leap in leaps if counts_a_part or leap.from_tick >= since_tick):
        ticks += max(sum(leap) - max(leap.from_tick, counted_to), 0)
        counted_to = max(counted_to, sum(leap))
    return ticks
