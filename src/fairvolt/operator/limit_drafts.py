"""How a new export limit is dated. The latest is in force, so its date must follow those that the zone holds."""

from collections.abc import Mapping, Sequence
from typing import Any

from fairvolt.control.orders.order import CLOCK_ERROR_S, Order, OrderKind, packed
from fairvolt.scenario.order_events import order_id
from fairvolt.units import TICKS_PER_S

MOST_AHEAD_S = 60.0  # of the zone's clocks. The date of a limit voids all that had lapsed by then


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


def after_all_limits_s(known: Sequence[Order]) -> float:
    return max((order.dated_s + 0.001 for order in known if order.kind == OrderKind.LIMIT), default=0.0)


def is_repeat(limit: Order, earlier: Order) -> bool:
    """Whether it lasts as long as the earlier one, or ends at the same time."""
    if limit.until_s is None or earlier.until_s is None:
        return limit.until_s == earlier.until_s
    later_s = limit.until_s - earlier.until_s
    return abs(later_s) <= CLOCK_ERROR_S or abs(later_s - (limit.begins_s - earlier.begins_s)) <= 1
