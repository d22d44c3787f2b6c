"""What a box makes of the mark in its record, when its disk has other orders."""

import random

import pytest
from known_faults import assert_mended, still_broken

from fairvolt.control.orders.marks import given_later, is_borne_out, mark_of
from fairvolt.control.orders.order import Order, OrderKind, packed
from fairvolt.control.orders.restraints import presumed_orders, restraints_of

TOO_MANY = still_broken("it tries only so many sets of orders against its mark")


def reserves(chance, count, soc):
    return [
        Order(0, chance.getrandbits(31), OrderKind.RESERVE, packed(soc), chance.randrange(1000)) for _ in range(count)
    ]


def test_a_moved_box_that_lost_its_disk_takes_no_later_order_of_its_former_zone():
    for seed in range(300):
        chance = random.Random(seed)
        had = reserves(chance, chance.randint(1, 8), 0.8)
        later = {each._replace(given_s=2000 + each.given_s) for each in reserves(chance, chance.randint(1, 3), 0.5)}
        assert given_later({*had, *later}, mark_of(had, ()), [], []) == later, seed


def test_a_mark_shows_its_restraints():
    orders = [Order(0, 1, OrderKind.RESERVE, packed(0.7), 5), Order(0, 2, OrderKind.BAND, packed(0.97, 1.03), 6)]
    assert presumed_orders(mark_of(orders, ())) == presumed_orders(restraints_of(orders))


def test_the_mark_that_fdd8c023_kept_is_borne_out_by_the_same_orders():
    orders = [Order(0, 1, OrderKind.RESERVE, packed(0.7), 5), Order(0, 2, OrderKind.BAND, packed(0.97, 1.03), 6, 600)]
    assert is_borne_out(9521, orders, [])
    assert not is_borne_out(9521, [orders[0]._replace(id=3), orders[1]], [])


@pytest.mark.parametrize(
    ("count", "is_paused"),
    [(31, False), (3, True), *(pytest.param(*each, marks=TOO_MANY) for each in ((32, False), (4, True)))],
)
def test_nor_does_one_that_had_kept_many_orders(count, is_paused):
    had = reserves(random.Random(1), count - is_paused, 0.8) + [Order(0, 1, OrderKind.PAUSE, 0, 1000)] * is_paused
    later = Order(0, 2, OrderKind.RESERVE, packed(0.5), 2000)
    left_out = given_later({*had, later}, mark_of(had, had), [], [])
    assert left_out <= {later}
    assert_mended(left_out == {later}, 1)
