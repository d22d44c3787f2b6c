"""What time it is for a zone's orders. All that dates, lists or ends an order asks here."""

import statistics
from collections.abc import Collection, Sequence
from typing import NamedTuple

from fairvolt.control.orders.leaps import Leap, ticks_since
from fairvolt.control.orders.order import Order, OrderKind
from fairvolt.control.orders.superseding import displaced, precedence
from fairvolt.operator.log import Json
from fairvolt.units import TICKS_PER_S


class ZoneClock(NamedTuple):
    now_s: float  # for hosts their grid's time, and for boxes the operator's
    machines_s: float  # by most of the zone's machines
    leaps: frozenset[Leap] = frozenset()

    def now_for(self, order: Order) -> float:
        """No time passes for an order while the clock leaps."""
        return self.now_s - ticks_since(order, self.leaps) / TICKS_PER_S

    def stands(self, order: Order) -> bool:
        return order.stands(self.now_for(order))

    def has_begun(self, order: Order) -> bool:
        return order.has_begun(self.now_for(order))

    def current(self, orders: Collection[Order]) -> list[Order]:
        """Without the limits that a later one has replaced, which machines may keep for a while."""
        replaced = displaced([order for order in orders if order.kind == OrderKind.LIMIT], self.now_for)
        return [order for order in orders if order not in replaced]

    def limit_in_force(self, orders: Collection[Order]) -> Order | None:
        limits = (order for order in orders if order.kind == OrderKind.LIMIT)
        return max(
            (each for each in limits if self.stands(each) and self.has_begun(each)), key=precedence, default=None
        )


def clock_of(heard: Sequence[Json], wall_clock_s: float | None) -> ZoneClock:
    """From the replies of machines that have controllers. Boxes have a `wall_clock_s`, and hosts none."""
    machines_s = statistics.median_high(reply["clock_s"] for reply in heard)
    leaps = frozenset(Leap(*each) for reply in heard for each in reply.get("leaps", ()))
    return ZoneClock(machines_s if wall_clock_s is None else wall_clock_s, machines_s, leaps)
