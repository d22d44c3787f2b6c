"""A box notes the timed orders that it has seen run out, since it may start again with no clock."""

from collections.abc import Collection

from fairvolt.control.facts.fact import MARK_BYTES, MOST_MARKS, NO_ZONE, Fact, FactKind
from fairvolt.control.facts.gossip import Facts
from fairvolt.control.orders.order import Order

_NONE = Fact(FactKind.RUN_OUT.value, 0, 0, (NO_ZONE,), b"")


def has_run_out(facts: Facts, device: int, order: Order) -> bool:
    return facts.held_by(device).get(_NONE.key, _NONE).value.find(order.fact().mark) % MARK_BYTES == 0


def note_run_out(facts: Facts, device: int, orders: Collection[Order]) -> None:
    marks = b"".join(sorted(order.fact().mark for order in orders)[:MOST_MARKS])
    if marks and marks != facts.held_by(device).get(_NONE.key, _NONE).value:
        facts.keep_private(device, _NONE._replace(value=marks))
