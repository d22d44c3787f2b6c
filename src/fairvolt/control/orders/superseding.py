"""Which limits can never be in force again. Their own signed dates show that, so they need no clock and no sweep.

journal/decisions/limits.md
"""

import math
from collections import defaultdict
from collections.abc import Iterable, Iterator
from functools import lru_cache
from typing import TYPE_CHECKING

if TYPE_CHECKING:
    from fairvolt.control.orders.order import Order

CLOCK_ERROR_S = 10.0  # between two machines whose clocks are right


def precedence(limit: "Order") -> tuple[bool, float, float, float, int]:
    """Of the limits whose time has come, the highest is in force."""
    return not limit.is_standing, limit.begins_s, limit.dated_s, -limit.share, limit.id


def limit_at(limits: Iterable["Order"], now_s: float) -> "Order | None":
    """Among those of one zone."""
    due = (limit for limit in limits if limit.stands(now_s) and (not limit.delay_ticks or limit.begins_s <= now_s))
    return max(due, key=precedence, default=None)


@lru_cache(maxsize=1024)
def superseded(limits: frozenset["Order"]) -> frozenset["Order"]:
    """The limits that lapsed before another was given, or that a later one outlasts, and the ends of such limits."""
    by_zone: dict[int, list[Order]] = defaultdict(list)
    for limit in limits:
        by_zone[limit.zone].append(limit)
    return frozenset(limit for own in by_zone.values() for limit in _superseded_in_zone(own))


def _superseded_in_zone(limits: list["Order"]) -> Iterator["Order"]:
    given = {limit: limit.before_its_end() if limit.ended else limit for limit in limits}
    latest_s = max(limit.dated_s for limit in limits)
    covered_until_s = {False: -math.inf, True: -math.inf}  # by whether they are standing limits
    for limit in sorted(limits, key=lambda each: precedence(given[each]), reverse=True):
        own = given[limit]
        until_s = own.until_s or math.inf
        # The end of a limit that begins later is kept until then, or a box that was off would bring that limit back.
        if until_s + CLOCK_ERROR_S < latest_s or until_s <= covered_until_s[own.is_standing]:
            yield limit
        elif own.begins_s <= (limit.dated_s if limit.ended else latest_s):
            covered_until_s[own.is_standing] = until_s
