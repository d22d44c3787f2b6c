"""Whoever signs an order chooses its subject. So an order takes another's place only if it binds at least as long.

journal/decisions/namesakes.md
"""

import math
from functools import lru_cache

from fairvolt.control.facts.fact import Fact, FactKind, Key
from fairvolt.control.orders.order import Order, OrderKind, order_in
from fairvolt.units import TICKS_PER_S

_ORDER = FactKind.ORDER.value


def replaces(fact: Fact, other: Fact) -> bool:
    """Whether a holder of the first has no use for the other. It is a partial order, so facts merge in any order."""
    if fact <= other or fact.key != other.key:
        return fact == other
    return not (own_s := _most_s(fact)) or own_s >= _most_s(other)


@lru_cache(maxsize=2**15)
def slot_of(fact: Fact) -> Key:
    """Of two facts with one slot, the greater replaces the other. It is the fact's key, unless that has an end."""
    return (_ORDER, fact.key[1] + most_s) if (most_s := _most_s(fact)) else fact.key


def slot_of_order(order: Order) -> Key:
    """That of its signed fact."""
    return _ORDER, order.fact().key[1] + _most_s_of(order)


def _most_s(fact: Fact) -> int:
    return _most_s_of(order) if fact.kind == _ORDER and (order := order_in(fact)) else 0


def _most_s_of(order: Order) -> int:
    """An order that is dated ahead lasts only so long, although its end is later. 0 if nothing can cut it short so."""
    return 0 if order.ended or order.kind == OrderKind.LIMIT else math.ceil(order.length_ticks / TICKS_PER_S)
