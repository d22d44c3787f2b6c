"""What a zone holds, as a gateway plans from it."""

import math
from collections.abc import Mapping
from typing import Any, NamedTuple

from fairvolt.control.facts.fact import Fact, Key
from fairvolt.control.orders.order import Order, OrderKind, order_in, orders_in
from fairvolt.control.orders.superseding import precedence
from fairvolt.keys.signer import name_of, origin_of
from fairvolt.operator.zone_clock import ZoneClock


class Held(NamedTuple):
    """An order. One that has ended keeps the times and the author that it was given with."""

    id: str
    name: str
    kind: OrderKind
    share: float
    is_standing: bool
    begins_s: float
    until_s: float  # infinite if it has no end
    is_ended: bool
    rank: Any  # of two limits that have begun, the higher is in force
    binds: bool
    author: str = ""
    reason: str = ""
    signed_begins_s: float = math.inf  # by its author's wall clock

    def shifted(self, by_s: float) -> "Held":
        times = {name: getattr(self, name) + by_s for name in ("begins_s", "until_s", "signed_begins_s")}
        return self._replace(**times)


class Listing(NamedTuple):
    """Its times are on this machine's wall clock."""

    orders: tuple[Held, ...]  # from the oldest on
    now_s: float
    error_s: float = 0  # of those times, since the machines took a while to answer
    why_partial: str = ""  # an order that was acknowledged may be missing
    is_blind: bool = False  # no machine has told its orders and its time
    refusal: str = ""  # of any machine
    may_be_undone: bool = False  # by an end or a later limit that only a silent machine has
    unended: frozenset[str] = frozenset()  # the ids of orders whose end some machine that has answered lacks

    def of_kind(self, kind: OrderKind) -> list[Held]:
        return [order for order in self.orders if order.kind == kind]

    def stands(self, order: Held) -> bool:
        return not order.is_ended and order.until_s > self.now_s

    def shifted(self, by_s: float) -> "Listing":
        return self._replace(orders=tuple(order.shifted(by_s) for order in self.orders), now_s=self.now_s + by_s)

    def has_news_for(self, earlier: "Listing") -> bool:
        """Whether a limit has been given, has begun or has been ended since that was made."""
        return not self._events() <= earlier._events()

    def _events(self) -> set[tuple[str, int]]:
        limits = self.of_kind(OrderKind.LIMIT)
        stages = ((each.id, 2 if each.is_ended else int(each.begins_s <= self.now_s)) for each in limits)
        return {(id_, stage) for id_, last in stages for stage in range(last + 1)}


def listing_of(held: Mapping[Key, Fact], clock: ZoneClock, now_s: float) -> Listing:
    """The zone's `clock` was read at `now_s`."""
    orders = sorted(orders_in(held), key=lambda order: (order.dated_s, order.id))
    facts, binding, current = (
        {order_in(e): e for e in held.values()},
        clock.limit_in_force(orders),
        {*clock.current(orders)},
    )

    def listed(order: Order) -> Held:
        given = order.before_its_end() if order.ended else order
        lag_s = now_s - clock.now_for(given)
        begins_s, until_s = given.begins_s + lag_s, (given.until_s or math.inf) + lag_s
        if not given.delay_ticks:  # its date may lie ahead
            begins_s = min(begins_s, now_s)
        if not (order.ended or order in current):  # a later one has outlasted it
            until_s = min(until_s, now_s)
        terms = order.kind, order.share, order.is_standing, begins_s, until_s, order.ended
        found = Held(f"{order.id:08x}", name_of(facts[order]), *terms, precedence(given), order == binding)
        if not (origin := origin_of(facts[order])):
            return found
        signed_begins_s = origin.signed_s + given.begins_s - given.given_s
        return found._replace(author=origin.author, reason=origin.reason, signed_begins_s=signed_begins_s)

    return Listing(tuple(map(listed, orders)), now_s)
