"""Whoever may give some order can choose its id so that it has the subject of a crew's pause."""

import pytest
from known_faults import StillBroken, still_broken
from orders.test_order_facts import KEY, NOW_S

from fairvolt.control.facts.holder import Holder
from fairvolt.control.facts.holding import Offer
from fairvolt.control.orders.order import Order, OrderKind, packed
from fairvolt.control.orders.signatures import signed
from fairvolt.errors import InputError
from fairvolt.host.order_desk import parse_orders

PAUSE = signed(Order(0, 7, OrderKind.PAUSE, 0, NOW_S).fact(), KEY)


def namesake(zone):
    band = Order(zone, 0, OrderKind.BAND, packed(0.95, 1.05), NOW_S + 1)
    fact = signed(band._replace(id=PAUSE.subject ^ band.fact().subject).fact(), KEY)
    assert fact.subject == PAUSE.subject and fact > PAUSE
    return fact


def test_an_order_cannot_slip_past_the_checks_of_its_zone_under_another():
    with pytest.raises(InputError, match="only orders for that `zone`"):
        parse_orders({"zone": 1, "signed": [namesake(0).encode().hex()]})


@pytest.mark.parametrize("offers", [[[PAUSE], [namesake(1)]], [[namesake(1)], [PAUSE]], [[PAUSE, namesake(1)]]])
def test_a_controller_that_follows_two_zones_keeps_the_orders_of_both(offers):
    holder = Holder(0)
    for facts in offers:
        holder.take(Offer(facts))
    assert {*holder.holding.binding.values()} == {PAUSE, namesake(1)}


@still_broken("only a machine that holds the pause can tell that the other is its namesake")
def test_a_namesake_of_the_same_zone_that_one_machine_has_taken_displaces_no_pause():
    holder = Holder(0)
    for fact in (PAUSE, namesake(0)):
        holder.take(Offer([fact]))
    if PAUSE not in holder.holding.binding.values():
        raise StillBroken
