"""What time it is for a zone's orders. All that dates, lists or ends an order asks here."""

from collections.abc import Collection
from typing import NamedTuple

from fairvolt.control.orders.leaps import Leap, ticks_since
from fairvolt.control.orders.order import Order, OrderKind
from fairvolt.control.orders.superseding import displaced, precedence
from fairvolt.operator.zone_view import ZoneView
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

    def described(self, order: Order) -> dict[str, float]:
        """Its `in_s`, if it has yet to begin."""
        is_waiting = self.stands(order) and not self.has_begun(order)
        return {"in_s": round(order.begins_s - self.now_for(order), 1)} if is_waiting else {}

    def current(self, orders: Collection[Order]) -> list[Order]:
        """Without the limits that a later one has replaced, which machines may keep for a while."""
        replaced = displaced([order for order in orders if order.kind == OrderKind.LIMIT], self.now_for)
        return [order for order in orders if order not in replaced]

    def limit_in_force(self, orders: Collection[Order]) -> Order | None:
        limits = (order for order in orders if order.kind == OrderKind.LIMIT)
        return max(
            (each for each in limits if self.stands(each) and self.has_begun(each)), key=precedence, default=None
        )


def clock_of(view: ZoneView, wall_clock_s: float | None, at_least_s: float = 0.0) -> ZoneClock:
    """Boxes go by the operator's `wall_clock_s`. Hosts have none, and may know only that it is `at_least_s`."""
    leaps = frozenset(Leap(*each) for reply in view.replies for each in reply.get("leaps", ()))
    now_s = wall_clock_s or (max(at_least_s, view.last_clock_s) if view.clock_s is None else view.clock_s)
    return ZoneClock(now_s, now_s if view.clock_s is None else view.clock_s, leaps)
