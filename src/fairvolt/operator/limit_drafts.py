"""How a new export limit, and the end of one, is dated. The latest is in force, so it must follow those held."""

import math
from collections.abc import Iterable, Mapping, Sequence
from typing import Any, NamedTuple

from fairvolt.control.orders.order import CLOCK_ERROR_S, Order, OrderKind, Sweep, packed
from fairvolt.control.orders.superseding import MOST_AHEAD_S, displaced, span_of, superseded
from fairvolt.operator.zone_clock import ZoneClock
from fairvolt.scenario.order_events import order_id
from fairvolt.units import TICK_S, TICKS_PER_S

_TIE_S = 1.0  # two commands read the hosts' clock a little differently
_LINGERING_S = 3600.0  # a limit that has been replaced is left to lapse, unless that takes longer
_REPEAT_S = 30.0  # that a command may have waited for the fleet


class Period(NamedTuple):
    """When a limit begins, and when it lapses if that does not follow from its `for_s`."""

    begins_s: float
    until_s: float | None = None

    def later_by(self, seconds: float) -> "Period":
        return self._replace(begins_s=self.begins_s + seconds, until_s=self.until_s and self.until_s + seconds)


class Delay(Period):
    """One that was given as a time from now, so that a repeat of its command begins later."""


def next_limit(
    fields: Mapping[str, Any], sweep: Sweep, known: Sequence[Order], clock: ZoneClock, period: Period | None = None
) -> Order:
    """For the zone of that `sweep`. `period` is by the zone's clock, and takes the place of the fields' `in_s`."""
    limits, now_s = _limits_among(known), clock.now_s
    shift_s = _shift_s(limits, clock)
    earliest_s = max((_last_passed_s(limit, clock) + 0.001 - shift_s for limit in limits), default=now_s)
    if earliest_s > max(now_s, clock.machines_s) + MOST_AHEAD_S + CLOCK_ERROR_S:  # no right clock has given that date
        shift_s, earliest_s = shift_s + 60 * math.ceil((earliest_s - now_s) / 60), now_s  # as a repeat would
    begins_s, until_s = _tied(period, limits, shift_s) if period else (now_s + fields.get("in_s", 0), None)
    if begins_s > now_s:
        earliest_s = min(earliest_s, begins_s - TICK_S)
    earliest_s = max(earliest_s, sweep.before_s)
    times = {"in_s": max(begins_s - now_s, 0)}
    if until_s is not None:
        times["for_s"] = max(until_s - max(begins_s, math.floor(max(now_s, earliest_s)), now_s), TICK_S)
    return new_limit({**fields, **times}, sweep.zone, now_s, earliest_s)._replace(shift_s=shift_s)


def new_limit(fields: Mapping[str, Any], zone: int, now_s: float, earliest_s: float = 0.0) -> Order:
    """`fields` are those of an `order` event, whose times count from `now_s`."""
    given_s, given_ms = divmod(round(1000 * max(now_s, earliest_s)), 1000)
    begins_s = now_s + fields.get("in_s", 0)
    delay_ticks = max(round((begins_s - given_s) * TICKS_PER_S), 0) if fields.get("in_s") else 0
    until_s = max(begins_s, given_s) + fields.get("for_s", 0)
    length_ticks = round((until_s - given_s) * TICKS_PER_S) if "for_s" in fields else 0
    terms, times = packed(fields["share"]) | bool(fields.get("standing")) << 16, (given_s, length_ticks)
    return Order(zone, order_id(fields["id"]), OrderKind.LIMIT, terms, *times)._replace(
        delay_ticks=delay_ticks, given_ms=given_ms
    )


def end_of(limit: Order, sweep: Sweep, clock: ZoneClock) -> Order:
    """If its date is past the limit's start, it ends earlier limits too. So it goes by the earlier of two clocks."""
    return limit.end(max(int(clock.now_for(limit) - max(clock.now_s - clock.machines_s, 0)), sweep.before_s))


def ends_of_replaced(known: Sequence[Order], sweep: Sweep, clock: ZoneClock) -> list[Order]:
    """`known` must have all that was acknowledged.

    No holder can tell that a limit given ahead has begun, and was not cancelled. So it keeps those that this replaced.
    """
    limits = _limits_among(known)
    replaced = displaced(limits, lambda limit: clock.now_for(limit) - MOST_AHEAD_S)
    ends = [end_of(limit, sweep, clock) for limit in replaced if limit.stands(clock.now_for(limit) + _LINGERING_S)]
    return sorted({*ends} - superseded([*limits, *ends]))


def is_repeat(limit: Order, earlier: Order, clock: ZoneClock, is_fixed: bool = False) -> bool:
    """Whether the same options may have given both. If it `is_fixed`, they name the time at which it begins."""
    later_s = limit.begins_s - (earlier.begins_s + clock.now_s - clock.now_for(earlier))
    waits_as_long = abs(limit.delay_ticks - earlier.delay_ticks) <= _REPEAT_S * TICKS_PER_S
    begins_alike = abs(later_s) <= _TIE_S if is_fixed else abs(later_s) <= CLOCK_ERROR_S or waits_as_long
    if not (begins_alike or (not limit.delay_ticks and clock.has_begun(earlier))):
        return False
    if limit.until_s is None or earlier.until_s is None:
        return limit.until_s == earlier.until_s
    longer_s = (limit.until_s - limit.begins_s) - (earlier.until_s - earlier.begins_s)
    return abs(longer_s) <= 1 + _TIE_S or abs(later_s + longer_s) <= CLOCK_ERROR_S


def _limits_among(orders: Iterable[Order]) -> list[Order]:
    return [order for order in orders if order.kind == OrderKind.LIMIT]


def _shift_s(limits: Sequence[Order], clock: ZoneClock) -> int:
    """The latest limit's, less the clock's leaps since. Leaps are forgotten once no limit has a time to keep."""
    if not (latest := max(limits, key=lambda limit: span_of(limit).dated_ms, default=None)):
        return 0
    shift_s = latest.shift_s - round(clock.now_s - clock.now_for(latest))
    is_timed = any(clock.stands(limit) and (limit.length_ticks or not clock.has_begun(limit)) for limit in limits)
    return shift_s if is_timed else max(shift_s, 0)


def _last_passed_s(limit: Order, clock: ZoneClock) -> float:
    """Its date, or its start if that has come, as it ranks."""
    span = span_of(limit)
    has_begun = span.has_begun or (not limit.ended and clock.has_begun(limit))
    return (span.begins_ms if has_begun else span.dated_ms) / 1000


def _tied(period: Period, limits: Sequence[Order], shift_s: int) -> tuple[float, float | None]:
    """Times that were meant to be the same are made so. A correction then wins, and a series has no gaps."""
    spans = [span_of(limit) for limit in limits]
    starts_s = [span.begins_ms / 1000 - shift_s for span in spans if span.begins_ms > span.dated_ms]
    ends_s = [span.until_ms / 1000 - shift_s for span in spans]

    def tie(time_s: float, *groups: list[float]) -> float:
        near = ([each for each in group if abs(each - time_s) < _TIE_S] for group in groups)
        return max(next(filter(None, near), [time_s]))

    return tie(period.begins_s, starts_s, ends_s), period.until_s and tie(period.until_s, ends_s, starts_s)
