"""Which export limit is in force, and which a controller may forget."""

import pytest
from orders.limit_model import failing
from rigs.runs.ordered_zones import NOON

from fairvolt.commissioning.commission import commission
from fairvolt.control.facts.holder import Holder
from fairvolt.control.facts.holding import Offer
from fairvolt.control.orders.limits_in_force import Limits
from fairvolt.control.orders.order import Sweep, order_in, orders_in
from fairvolt.control.orders.signatures import signed
from fairvolt.operator.limit_drafts import ends_of_replaced, new_limit
from fairvolt.operator.zone_clock import ZoneClock

KEY, FLEET, NOW_S = b"k" * 32, commission(NOON), 1_800_000_000


def limit(at_s, share, name=None, **fields):
    return new_limit({"id": name or f"{at_s} {share}", "share": share, **fields}, 0, at_s)


def holder_of(*orders):
    holder = Holder(0)
    for fact in (signed(order.fact(), KEY) for order in orders):
        holder.take(Offer([fact]))
    return holder


def shares(orders, *times_s, leads_s=(0,)):
    limits, found = Limits(), []
    limits.assign(0, holder_of(*orders).holding.limits, (0,))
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


@pytest.mark.parametrize(
    ("fields", "most"),
    [({}, 2), ({"for_s": 300}, 2), ({"for_s": 600}, 2), ({"in_s": 60}, 4), ({"in_s": 900, "for_s": 300}, 6)],
)
def test_a_new_one_every_five_minutes_leaves_a_few(fields, most):
    holder = holder_of(standing := limit(0, 0.2, standing=True))
    for n in range(288):
        ends = ends_of_replaced(orders_in(holder.facts), Sweep(0), ZoneClock(300 * n, 300 * n))
        holder.take(Offer(signed(each.fact(), KEY) for each in (limit(300 * n, n % 10 / 10, **fields), *ends)))
    assert standing in orders_in(holder.facts)
    assert len(holder.facts) <= most


@pytest.mark.parametrize("first_seed", range(0, 600, 200))
def test_in_any_order_of_delivery_the_limit_in_force_is_that_of_a_holder_that_forgets_nothing(first_seed):
    assert [*failing(range(first_seed, first_seed + 200))] == []


def test_a_cancellation_that_comes_late_finds_the_running_limit_still_there():
    planned = limit(10, 0.5, in_s=12, for_s=7200)
    assert shares([limit(0, 0.2, for_s=3600), planned, limit(30, 0.9, standing=True), planned.end(15)], 40) == [0.2]


def test_the_end_of_a_forgotten_limit_does_not_end_a_new_one_with_its_id():
    old, new = limit(0, 0.2, "midday"), limit(30, 0.2, "midday")
    assert shares([old.end(10), new], 40) == shares([new, old.end(10)], 40) == [0.2]


def test_a_resume_voids_nothing_by_its_date_and_is_saved_even_if_it_is_void():
    lapsed, waiting, outlasted = limit(0, 0.4, for_s=3), limit(1, 0, in_s=1200, for_s=600), limit(2, 0.5, for_s=3600)
    assert lapsed.end(7200) in orders_in(holder_of(lapsed, lapsed.end(7200)).facts)
    assert shares([lapsed, waiting, lapsed.end(7200)], 1300) == [0]
    ends = [each.end(20) for each in (limit(3, 0.3, in_s=3, for_s=7200), outlasted)]
    assert all(holder_of(outlasted, *ends).has_saved(signed(end.fact(), KEY)) for end in ends)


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
