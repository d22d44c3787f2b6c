"""Between a box's orders and its driver: which export limits bind its roof, and what it may say of a new one."""

from collections.abc import Iterable

from fairvolt.agent.driver import Driver
from fairvolt.agent.power_cap import Limited
from fairvolt.control.facts.fact import Fact
from fairvolt.control.orders.limits_in_force import Limits
from fairvolt.control.orders.order import Order, is_limit, order_in


def limited(limits: Limits, device: int, is_known: bool) -> Limited:
    pending = zip(limits.pending(device), limits.described(device), strict=True)
    endless = [limit for limit, described in pending if limit.until_s is None and "in_s" not in described]
    shares = {limit.zone: limit.share for limit in reversed(endless)}  # the first of each zone outranks the rest
    return Limited(limits.share(device), min(shares.values(), default=1.0), is_known)


def limits_among(facts: Iterable[Fact]) -> list[Order]:
    return [order for order in map(order_in, filter(is_limit, facts)) if order and not order.ended]


def verdicts(given: list[Order], driver: Driver, is_in_hand: bool) -> dict[str, bool]:
    """`is_in_hand` if the box drives its roof, or would for a limit."""
    cap, binding = driver.standby.power_cap, [limit for limit in given if limit.share < 1]
    if not is_in_hand:
        return {"cannot_limit": bool(binding)}
    may_command = not driver.why_no_spill

    def will_be_stored(limit: Order) -> bool:
        return limit.until_s is None and cap.will_hold(limit.share)

    def is_followed(limit: Order) -> bool:
        may_be_raised_first = cap.limited.lasting == 0 and limit.delay_ticks > 0  # by a higher one
        is_above_stored = limit.share >= cap.limited.lasting and cap.holds(limit.share) and not may_be_raised_first
        return may_command or limit.share == 0 or will_be_stored(limit) or is_above_stored

    is_missed = not all(map(is_followed, binding))
    may_lapse = any(limit.until_s is None and not will_be_stored(limit) for limit in binding)
    return {
        "cannot_limit": is_missed,
        "not_stored": may_lapse and not is_missed,
        "held_lower": not may_command and any(cap.stays_below(each.share, each.until_s is None) for each in given),
    }
