"""Which export limit is in force, and which a controller may forget."""

import random

import pytest
from rigs.runs.ordered_zones import NOON

from fairvolt.commissioning.commission import commission
from fairvolt.control.facts.holder import Holder
from fairvolt.control.facts.saving import Saving
from fairvolt.control.orders.limits_in_force import Limits, timetable_of
from fairvolt.control.orders.order import is_swept, order_in, orders_in
from fairvolt.control.orders.signatures import signed
from fairvolt.operator.limit_drafts import new_limit

KEY, FLEET, NOW_S = b"k" * 32, commission(NOON), 1_800_000_000


def limit(at_s, share, name=None, **fields):
    return new_limit({"id": name or f"{at_s} {share}", "share": share, **fields}, 0, at_s)


def holder_of(*orders):
    holder, saving = Holder(0), Saving()
    for fact in (signed(order.fact(), KEY) for order in orders):
        if fact > holder.facts.get(fact.key, ()) and not is_swept(holder.facts, fact):
            saving.keep(holder, fact)
    return holder


def shares(orders, *times_s, leads_s=(0,)):
    limits, found = Limits(), []
    limits.assign(0, timetable_of(tuple(holder_of(*orders).binding.values()), (0,)))
    for at_s in times_s:
        limits.step(10 * at_s, FLEET, leads_s)
        found.append(limits.share(0))
    return found


@pytest.mark.parametrize("fields", [{}, {"for_s": 300}, {"in_s": 90.5, "for_s": 60}, {"standing": True}])
def test_a_limit_and_its_end_are_read_as_they_were_signed(fields):
    order = limit(NOW_S + 0.25, 0.405, **fields)
    assert (order.share, order.begins_s) == (0.405, pytest.approx(NOW_S + 0.25 + fields.get("in_s", 0), abs=0.05))
    for each in (order, end := order.end(NOW_S + 9)):
        assert order_in(signed(each.fact(), KEY)) == each
    assert end.before_its_end() == order


def test_the_one_that_began_last_is_in_force_and_a_standing_one_only_where_no_other_is():
    orders = [limit(0, 0.9, in_s=400, for_s=50), limit(10, 0.4, for_s=300), limit(20, 0.3, standing=True)]
    assert shares([*orders, limit(100, 0.8, for_s=60)], 100, 159, 160, 310, 400, 450) == [0.8, 0.8, 0.4, 0.3, 0.9, 0.3]


def test_a_resume_brings_back_no_limit_that_was_outlasted():
    first, second = limit(0, 0.4), limit(10, 0.8)
    assert shares([limit(0, 0.6, standing=True), first, second, second.end(20)], 20) == [0.6]


def test_one_that_is_resumed_before_its_start_has_displaced_nothing():
    later = limit(10, 0.8, in_s=100)
    assert shares([limit(0, 0.4), later, later.end(20), limit(200, 0.5, for_s=5)], 300) == [0.4]


@pytest.mark.parametrize("fields", [{}, {"for_s": 300}, {"for_s": 600}, {"in_s": 60}, {"in_s": 900, "for_s": 300}])
def test_a_new_one_every_five_minutes_leaves_a_few(fields):
    standing = limit(0, 0.2, standing=True)
    held = orders_in(holder_of(standing, *(limit(300 * n, n % 10 / 10, **fields) for n in range(288))).facts)
    assert standing in held
    assert len(held) <= (6 if fields.get("in_s") == 900 else 3)


@pytest.mark.parametrize("seed", range(40))
def test_controllers_agree_in_whatever_order_they_hear_of_them(seed):
    dice, orders = random.Random(seed), []
    for at_s in range(0, 400, 40):
        kinds = {"standing": True}, {}, {"for_s": dice.randint(1, 300)}, {"for_s": 50, "in_s": dice.randint(1, 300)}
        orders.append(limit(at_s, dice.randint(0, 9) / 10, **dice.choice([*kinds, {"in_s": dice.randint(1, 99)}])))
        orders += [dice.choice(orders).end(at_s + 1)] * (dice.random() < 0.3)
    one, other = (dice.sample(orders, len(orders)) for _ in range(2))
    one, other = one + orders_in(holder_of(*other).facts), other + orders_in(holder_of(*one).facts)
    assert holder_of(*one).facts == holder_of(*other).facts


@pytest.mark.parametrize(
    "leads_s", [[NOW_S], [0], [NOW_S + 3600, NOW_S, NOW_S], [NOW_S - 5, NOW_S], [0, 0, NOW_S]], ids=str
)
def test_a_box_keeps_the_times_though_its_clock_is_wrong(leads_s):
    assert shares([limit(NOW_S, 0.4, in_s=100, for_s=100)], 0, 94, 106, 194, 206, leads_s=leads_s) == [
        1,
        1,
        0.4,
        0.4,
        1,
    ]
