"""Whether a machine may take orders that are rightly signed, beside those that it holds.

A stored order is in range, and only an end can shorten it. journal/decisions/one-check-of-orders.md
"""

from collections.abc import Iterator, Sequence

from fairvolt.control.facts.fact import Fact, FactKind
from fairvolt.control.orders.bounds import why_out_of_range
from fairvolt.control.orders.byline import badge_on, parts_of
from fairvolt.control.orders.order import CLOCK_ERROR_S, Order, OrderKind, is_understood, limits_in, order_in, sweep_of
from fairvolt.control.orders.superseding import MOST_AHEAD_S, most_shift_s, span_of

ENDED = "the order with that id has ended; a new one needs a new id"
TAKEN = "a different order has that id"


def why_not_taken(given: Sequence[Fact], held: Sequence[Fact], now_s: float) -> str:
    if not all(map(is_understood, given)):
        return "its release does not know that kind of order: upgrade it"
    subjects = {fact.subject for fact in held if fact.kind == FactKind.ORDER} if given else ()
    for fact, order, earlier in _beside_namesakes(given, held):
        if why := why_out_of_range(order):
            return why
        if not earlier:
            if badge_on(fact) and fact.subject in subjects:  # on an earlier release it would replace the other
                return TAKEN
            continue
        # An order's end would count as `saved`. A giver that cannot read the end would take the order to be in force.
        if earlier.ended and not order.ended:
            return ENDED
        if _cuts_short(order, earlier, now_s):
            return TAKEN
    return ""


def why_too_far_ahead(given: Sequence[Fact], held: Sequence[Fact], now_s: float, is_zones_clock: bool) -> str:
    """A box's clock is only its own, so it doubts limits alone, whose dates void others. A pause must get through."""
    for fact, order, earlier in _beside_namesakes(given, held):
        is_limit = order.kind == OrderKind.LIMIT
        may_cut_short = is_zones_clock and order.length_ticks and badge_on(fact)  # one that this machine has missed
        if order == earlier or not (is_limit or (may_cut_short and not order.ended)):
            continue
        is_known = earlier and order.ended and span_of(order)[:4] == span_of(earlier)[:4]
        if is_known and earlier and span_of(order).shown_ms <= span_of(earlier).shown_ms:
            continue  # an end voids other limits by the time that it shows, so that is checked as a limit's date is
        # A new order must be dated after the sweep, even if the clock has gone back.
        swept_s = sweep_of(order.zone, {each.key: each for each in held}).before_s
        dated_s = max([order.given_s, *order.former_times[:1]])
        if dated_s > max(now_s, swept_s) + MOST_AHEAD_S + CLOCK_ERROR_S:
            return f"the order is dated {dated_s - now_s:,.0f} s ahead of this machine's clock"
        if not is_known and order.shift_s > 0 and order.shift_s > (most_s := most_shift_s(order, [*limits_in(held)])):
            return f"the limit's `shift_s` must be at most {most_s:,}"
    return ""


def as_first_given(given: Sequence[Fact], held: Sequence[Fact]) -> tuple[Fact, ...]:
    """Each that only repeats a held order becomes that one, which so keeps its author and its reason."""
    by_key = {fact.key: fact for fact in held} if given else {}
    return tuple(first if (first := by_key.get(fact.key)) and _repeats(fact, first) else fact for fact in given)


def _repeats(fact: Fact, first: Fact) -> bool:
    if parts_of(fact).bare == parts_of(first).bare:
        return True
    if not ((order := order_in(fact)) and (earlier := order_in(first))):
        return False
    is_endless = not (order.ended or order.length_ticks or order.kind == OrderKind.LIMIT)  # so its date means nothing
    return is_endless and order._replace(given_s=earlier.given_s) == earlier


def _cuts_short(order: Order, earlier: Order, now_s: float) -> bool:
    """The later end wins. But an order that is dated ahead lasts only its length, from when a controller gets it."""
    if order.ended or order.until_s is None or earlier.until_s is None or order.until_s < earlier.until_s - 1:
        return False
    is_ahead = order.given_s > now_s + CLOCK_ERROR_S and order.length_ticks < earlier.length_ticks
    is_put_off = order.delay_ticks > 0 and order.begins_s > max(earlier.begins_s, now_s) + CLOCK_ERROR_S
    return is_ahead or is_put_off


def _beside_namesakes(given: Sequence[Fact], held: Sequence[Fact]) -> Iterator[tuple[Fact, Order, Order | None]]:
    """Each given order, with the held one whose place it would take."""
    by_key = {fact.key: fact for fact in held} if given else {}
    for fact in given:
        if order := order_in(fact):
            yield fact, order, order_in(by_key[fact.key]) if fact.key in by_key else None
