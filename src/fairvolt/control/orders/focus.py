"""Which of a zone's orders the giver of another must be told, so that giving takes no longer as history grows.

journal/decisions/orders-at-the-limits.md
"""

import math
from collections.abc import Iterable, Mapping, Sequence
from typing import NamedTuple

from fairvolt.control.facts.fact import Fact, FactKind
from fairvolt.control.orders.order import CLOCK_ERROR_S, OrderKind, order_in
from fairvolt.control.orders.superseding import MOST_AHEAD_S

KEPT_S = 7 * 86_400  # what has ended is swept after this, by when any order has spread
_MARGIN_S = MOST_AHEAD_S + CLOCK_ERROR_S  # the giver's clock may be so far ahead


class Life(NamedTuple):
    id: int
    given_s: int
    waits_until_s: float
    spent_s: float


ALWAYS_TOLD = Life(0, 0, -math.inf, math.inf)


class Focus(NamedTuple):
    ids: frozenset[int]  # these are told in any case
    looks_ahead: bool  # so are the limits that have yet to begin

    def ids_with(self, given: Sequence[Fact]) -> frozenset[int]:
        return self.ids.union(order.id for order in map(order_in, given) if order)


class Choice(NamedTuple):
    told: list[int]  # subjects
    spent: int  # how many are left out
    ahead: int


def life_of(fact: Fact) -> Life:
    """An order that this release cannot read is always told."""
    if not (order := order_in(fact)):
        return ALWAYS_TOLD
    if order.kind == OrderKind.LIMIT:  # a new one is dated after those that are over too. Holders soon forget them
        is_put_off = order.delay_ticks and not order.ended
        return Life(order.id, order.given_s, order.begins_s if is_put_off else -math.inf, math.inf)
    return Life(order.id, order.given_s, -math.inf, -math.inf if order.ended else order.until_s or math.inf)


def lives_of(held: Iterable[Fact]) -> dict[int, Life]:
    """By subject."""
    lives = dict[int, Life]()
    for fact in (each for each in held if each.kind == FactKind.ORDER):
        lives[fact.subject] = ALWAYS_TOLD if fact.subject in lives else life_of(fact)
    return lives


def chosen(lives: Mapping[int, Life], focus: Focus, given: Sequence[Fact], now_s: float, leapt_s: float) -> Choice:
    """`lives` are by subject. The orders that are due for a sweep are told too, so that the giver signs one."""
    ids, subjects = focus.ids_with(given), {fact.subject for fact in given}
    old_s, over_s = now_s - KEPT_S + _MARGIN_S, now_s - leapt_s - CLOCK_ERROR_S
    ahead_s = math.inf if focus.looks_ahead else now_s + _MARGIN_S
    told, ahead = [], 0
    for subject, (id_, given_s, waits_until_s, spent_s) in lives.items():
        if (spent_s > over_s and waits_until_s < ahead_s) or given_s < old_s or id_ in ids or subject in subjects:
            told.append(subject)
        elif spent_s > over_s:
            ahead += 1
    return Choice(told, len(lives) - len(told) - ahead, ahead)
