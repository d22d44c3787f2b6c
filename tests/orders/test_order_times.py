"""An order's span is fixed once, whatever the retries, the leaps and one wrong clock."""

import time
from datetime import datetime

import pytest
from orders.test_new_tables import FIRST_ZONE, IDS, TABLES, Running
from orders.test_order_facts import DAY_S, KEY, NOW_S, Bench
from orders.test_skipped_time import after_a_skip
from orders.test_stale_views import of_boxes, reply

from fairvolt.cli.limit_command import _time_s
from fairvolt.control.facts.as_items import Kept
from fairvolt.control.orders.order import Order, OrderKind, orders_in, packed
from fairvolt.control.orders.signatures import signed
from fairvolt.errors import InputError
from fairvolt.host.order_desk import parse_orders
from fairvolt.operator.giving import Giving
from fairvolt.operator.limit_drafts import Period
from fairvolt.operator.order_commands import answer_lines
from fairvolt.operator.order_list import _described
from fairvolt.operator.zone_clock import clock_of
from fairvolt.operator.zone_view import ZoneView
from fairvolt.scenario.order_events import order_id


@pytest.fixture
def bench():
    (bench := Bench()).set_clock(NOW_S)
    return bench


def see_through(bench, giving, now_s=NOW_S):
    for wait_s in (0, 0.4, 0, 0):
        giving.take([reply(bench, giving.message)], now_s)
        bench.wait(wait_s)
    return giving.answer


def limit(bench, name, share, period=None, **fields):
    return Giving({"order": "limit", "id": name, "share": share, **fields}, bench._zone, KEY, period=period)


def through_one_box(bench, giving, error_s):
    entry = of_boxes(reply(bench, giving.message))
    giving.take([entry | {"devices": entry["devices"][:1], "clock_s": NOW_S + error_s}, {"status": "retry"}], NOW_S)


def listed(node, zone):
    view = ZoneView(zone, [node.take_orders(parse_orders({"zone": zone.number}), IDS)])
    return {row["id"]: row for row in _described(view, clock_of(view, None), lambda fact: False)}


@pytest.mark.parametrize(("late_s", "span_s"), [(0, (45, 105)), (24, (45, 105)), (50, (50, 105))])
def test_a_limit_keeps_its_times_however_late_the_zone_answers(bench, late_s, span_s):
    bench.set_clock(NOW_S + late_s)
    see_through(bench, giving := limit(bench, "a", 0.2, Period(NOW_S + 45, NOW_S + 105)), NOW_S + late_s)
    assert (giving.orders[0].begins_s - NOW_S, giving.orders[0].until_s - NOW_S) == span_s


def test_one_whose_time_is_over_by_then_is_refused(bench):
    assert "was over" in see_through(bench, limit(bench, "a", 0.2, Period(NOW_S - 9, NOW_S - 1)))["reason"]


@pytest.mark.parametrize("error_s", [-0.8, 0, 0.8])
def test_a_correction_for_the_same_time_wins(bench, error_s):
    see_through(bench, limit(bench, "a", 0.2, Period(NOW_S + 3), for_s=20))
    see_through(bench, limit(bench, "b", 0.8, Period(NOW_S + 3 + error_s), for_s=30))
    bench.wait(4)
    assert [(order.id, order.share) for order in bench.orders.listed(0)] == [(order_id("b"), 0.8)]


def test_a_waiting_limit_is_no_repeat_of_one_for_now_and_the_answer_tells_its_start(bench):
    bench.give("limit", id="a", share=0, in_s=7200, for_s=3600)
    for other in ({}, {"in_s": 9000}):
        assert "different" in bench.give("limit", id="a", share=0, for_s=3600, **other)["reason"]
    answer = bench.give("limit", NOW_S + 5, id="a", share=0, in_s=7200, for_s=3600)
    assert answer_lines("A", {}, answer, "")[1] == "Kept for later by 4 of 4 controllers. It begins in 7,195 s."


def test_an_entry_box_whose_clock_is_ahead_dates_no_resume(bench):
    bench.give("limit", id="running", share=0.6, for_s=1800)
    bench.give("limit", id="noon", share=0, in_s=1200, for_s=600)
    through_one_box(bench, giving := Giving({"order": "resume", "ends": ["noon"]}, bench._zone, KEY), 3600)
    assert see_through(bench, giving)["status"] == "acknowledged"
    assert [order.id for order in bench.orders.listed(0)] == [order_id("running")]


def test_one_whose_clock_is_behind_is_outvoted(bench):
    through_one_box(bench, giving := limit(bench, "a", 0.4, for_s=60), -300)
    assert giving.answer["status"] == "retry" and "by 300 s" in giving.answer["reason"]
    assert see_through(bench, giving)["status"] == "acknowledged"


def test_after_a_leap_a_pause_is_listed_with_its_time_left_and_can_be_repeated():
    running = after_a_skip()
    running.wait(15)
    (row,) = listed(running.node, FIRST_ZONE).values()
    assert (row["state"], row["left_s"]) == ("in force", running.core.orders.described(0)["orders"][0]["left_s"])
    assert running.give("pause", id="crew", for_s=50)["status"] == "acknowledged"


@pytest.mark.parametrize("later", [{"standing": True}, {"for_s": 5}])
def test_after_a_leap_a_later_limit_leaves_a_running_one_its_time(later):
    running = after_a_skip(kind="limit", share=0.2)
    running.wait(12)
    assert running.give("limit", id="later", share=0.9, **later)["status"] == "acknowledged"
    running.wait(8)
    assert running.core.orders.export_limits.share(0) == 0.2


def test_limits_with_no_end_that_are_given_ahead_do_not_pile_up(bench):
    for n in range(12):
        bench.set_clock(now_s := NOW_S + 300 * n)
        assert bench.give("limit", now_s, id="ab"[n % 2] * (1 + n % 4 // 2), share=0.5, in_s=60)["not_yet"] == []
    assert len(orders_in(bench.facts.held_by(0))) == 3


def test_two_givers_of_one_limit_both_succeed_and_one_resume_ends_it(bench):
    twins = [limit(bench, "a", 0.4, Period(NOW_S, NOW_S + 60)) for _ in range(2)]
    for at, giving in enumerate(twins):
        giving.take([reply(bench, giving.message)], NOW_S + at / 100)
    assert [see_through(bench, giving)["status"] for giving in reversed(twins)] == ["acknowledged"] * 2
    assert bench.give("resume", ends=["a"])["status"] == "acknowledged" and not bench.orders.listed(0)


def test_a_limit_sweeps_too_but_no_order_that_was_in_force_this_week(bench):
    bench.give("reserve", id="short", soc=0.5, for_s=60)
    bench.give("reserve", id="long", soc=0.5, for_s=9 * DAY_S)
    bench.set_clock(now_s := NOW_S + 10 * DAY_S)
    bench.give("limit", now_s, id="limit", share=0.5)
    assert {order.id for order in orders_in(bench.facts.held_by(0))} == {order_id("long"), order_id("limit")}


def test_a_full_zone_takes_a_limit_that_replaces_another(bench):
    bench.give("limit", id="first", share=0.5)
    for id_ in range(379):
        fact = signed(Order(0, id_, OrderKind.RESERVE, packed(0.1), NOW_S).fact(), KEY)
        bench.node.core.keeping.stores[0].file(Kept(fact, is_for_radio=False))
    assert "380 orders" in bench.give("limit", id="beside", share=0.4, for_s=60)["reason"]
    assert bench.give("limit", id="second", share=0.4)["status"] == "acknowledged"


@pytest.mark.parametrize(
    "text", ["11.45", "11,45", "11-05", "11:45.5", "2999-01-31 14.30", "", "2999-01-31T", "9", "x"]
)
def test_a_time_that_could_be_misread_is_refused(text):
    with pytest.raises(InputError, match="must be a time"):
        _time_s(text)


@pytest.mark.parametrize("text", ["2999-01-31T14:30+10:00", "2999-01-31 14:30:05.5", "2999-01-31", "29990131T1430Z"])
def test_a_date_is_read_as_it_is_written(text):
    assert _time_s(text) == datetime.fromisoformat(text).timestamp()


@pytest.mark.parametrize("text", ["9:05", "09:05", "09:05:00", "0905"])
def test_a_time_of_day_is_the_next_one(text):
    assert f"{datetime.fromtimestamp(start_s := _time_s(text)):%H:%M}" == "09:05"
    assert -60 < start_s - time.time() < DAY_S + 3600


def test_a_laptop_whose_clock_is_behind_erases_no_limit(bench):
    bench.give("limit", id="running", share=0.2, for_s=900)
    bench.give("limit", id="noon", share=0, in_s=1200, for_s=600)
    assert " s behind most" in bench.give("limit", NOW_S - 3600, id="timed", share=0.5, for_s=60)["reason"]
    assert bench.give("limit", NOW_S - 3600, id="floor", share=0.9, standing=True)["status"] == "acknowledged"
    slow = limit(bench, "floor 2", 0.8, standing=True)
    for _ in range(2):  # no other box answers
        entry = of_boxes(reply(bench, slow.message))
        slow.take([entry | {"devices": entry["devices"][:1]}, {"status": "retry"}], NOW_S - 3600)
    assert slow.is_drafted and see_through(bench, slow, NOW_S - 3600)["status"] == "acknowledged"
    bench.give("limit", NOW_S + 9, id="short", share=0.1, for_s=50)
    assert [order.share for order in bench.orders.listed(0)] == [0, 0.1, 0.2, 0.8]


def test_a_posted_limit_may_be_shifted_only_to_follow_a_wrong_date(bench):
    shifted = Order(0, 1, OrderKind.LIMIT, packed(0.5), NOW_S, shift_s=3600)
    assert "at most 0" in reply(bench, {"zone": 0, "signed": [signed(shifted.fact(), KEY).encode().hex()]})["reason"]
    wrong = Order(0, 2, OrderKind.LIMIT, packed(0.5), NOW_S + 2500 * DAY_S, is_undated=True)
    bench.node.core.keeping.stores[0].file(Kept(signed(wrong.fact(), KEY), is_for_radio=False))
    for name, fields in (("now", {}), ("noon", {"in_s": 1200, "for_s": 600})):
        assert bench.give("limit", id=name, share=0.2 * bool(fields), **fields)["status"] == "acknowledged"
    assert [(each["share"], each["binds"]) for each in bench.orders.described(0)["orders"]] == [(0.2, False), (0, True)]


def test_another_time_under_the_same_id_is_no_repeat(bench):
    def give(after_s, begins_s):
        bench.set_clock(NOW_S + after_s)
        return see_through(bench, limit(bench, "a", 0.2, Period(NOW_S + begins_s), for_s=60), NOW_S + after_s)["status"]

    assert [give(0, 600), give(2, 605), give(60, 660), give(70, 600)] == [
        "acknowledged",
        *["refused"] * 2,
        "acknowledged",
    ]


def test_a_pause_that_runs_out_before_its_command_ends_is_not_awaited():
    answer = Running(TABLES).give("pause", id="brief", for_s=1)
    assert (answer["status"], answer["in_force"], answer["not_yet"]) == ("acknowledged", [], [])
    assert answer_lines("A", {}, answer, "")[1:] == ["Its time has run out already, so it is no longer in force."]
