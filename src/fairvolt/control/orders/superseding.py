"""Which limits can never be in force again, by evidence in their own signed bytes that no later message can overturn.

So what a holder keeps does not depend on the order of delivery. journal/decisions/forgetting-limits.md
"""

import math
from collections.abc import Callable, Collection
from functools import lru_cache
from typing import TYPE_CHECKING, NamedTuple

if TYPE_CHECKING:
    from fairvolt.control.orders.order import Order

CLOCK_ERROR_S = 10.0  # between two machines whose clocks are right
MOST_AHEAD_S = 60.0  # that a giver's clock may be, of the zone's
_LAPSED_MS = 1000 * (MOST_AHEAD_S + CLOCK_ERROR_S)


class Span(NamedTuple):
    """A limit as it ranks, in ms on a scale that all limits of its zone share. Its end has the same times."""

    precedence: tuple[bool, int, int, float, int]  # of the limits whose time has come, the highest is in force
    zone: int
    dated_ms: int
    until_ms: float
    has_begun: bool  # by its own date, or its end's. A limit that is given ahead may yet be cancelled
    shown_ms: float  # a time that has come, or nobody could have signed it
    is_ended: bool
    is_sound: bool  # an earlier release stored any share. Such a limit binds nobody, so it ends no other
    name: tuple[int, int]

    @property
    def begins_ms(self) -> int:
        return self.precedence[1]

    def outlasts(self, other: "Span") -> bool:
        """Whether that one is over for good once this one begins."""
        is_same_class = self.zone == other.zone and self.precedence[0] == other.precedence[0]
        is_later = self.precedence > other.precedence and self.until_ms >= other.until_ms
        return self.is_sound and is_same_class and is_later

    def voids(self, other: "Span") -> bool:
        """It is transitive, so a void limit stays void when the one that voided it is forgotten in turn."""
        if other.until_ms + _LAPSED_MS < self.shown_ms:
            return self.zone == other.zone
        if self.has_begun:
            return self.outlasts(other)
        # A command that was cut short and repeated may have left two limits. One resume cancels both.
        is_first_try = self.is_ended and self.name == other.name and self.dated_ms >= other.dated_ms
        return is_first_try and not other.has_begun and self.outlasts(other)


@lru_cache(maxsize=2**14)
def span_of(limit: "Order") -> Span:
    own = limit.before_its_end() if limit.ended else limit
    dated_ms, begins_ms, until_ms = (
        round(1000 * (time_s + own.shift_s)) for time_s in (own.dated_s, own.begins_s, own.until_s or 0)
    )
    begins_ms, last_ms = max(begins_ms, dated_ms), until_ms if own.length_ticks else math.inf
    has_begun = begins_ms == dated_ms or (limit.ended and own.begins_s <= limit.given_s)
    precedence = not own.is_standing, begins_ms, dated_ms, -own.share, own.id
    is_sound, name = own.share <= 1, (own.id, own.terms)
    shown_ms = min(begins_ms if has_begun else dated_ms, last_ms) if is_sound else -math.inf
    return Span(precedence, own.zone, dated_ms, last_ms, has_begun, shown_ms, limit.ended, is_sound, name)


def precedence(limit: "Order") -> tuple[bool, int, int, float, int]:
    return span_of(limit).precedence


def most_shift_s(limit: "Order", held: Collection["Order"]) -> int:
    """That it can need, to follow those that are held. More would make timed limits seem to have lapsed."""
    behind_s = (span_of(each).shown_ms / 1000 - limit.given_s for each in held)
    needed_s = [each + 2 * MOST_AHEAD_S for each in behind_s if each > MOST_AHEAD_S]
    return math.ceil(max([0, *needed_s, *(each.shift_s for each in held)]))


def displaced(limits: Collection["Order"], now_s: Callable[["Order"], float]) -> set["Order"]:
    """Those that a limit outlasts which has begun by the clock. They are kept, in case that one was cancelled."""
    begun = [span_of(limit) for limit in limits if not limit.ended and limit.has_begun(now_s(limit))]
    spans = {limit: span_of(limit) for limit in limits}
    return {limit for limit, span in spans.items() if any(each.outlasts(span) for each in begun)}


def superseded(limits: Collection["Order"]) -> set["Order"]:
    """Limits, and ends of limits, that another of them voids."""
    spans = {limit: span_of(limit) for limit in limits}
    latest = {span.zone: span for span in sorted(spans.values(), key=lambda span: span.shown_ms)}
    voiding = [*latest.values(), *(span for span in spans.values() if span.has_begun or span.is_ended)]
    return {limit for limit, span in spans.items() if any(each.voids(span) for each in voiding)}
