"""A machine checks each posted order as the commands do."""

import random

import pytest
from orders.test_order_facts import KEY, NOW_S, Bench

from fairvolt.control.facts.as_items import Kept
from fairvolt.control.orders.bounds import LONGEST_S, why_out_of_range
from fairvolt.control.orders.order import Order, OrderKind, order_in, packed
from fairvolt.control.orders.signatures import signed
from fairvolt.host.order_desk import OrderRequest, fact_from_text
from fairvolt.keys import signer
from fairvolt.keys.signer import Signer, described_byline, is_authorized
from fairvolt.operator.giving import Giving

PAUSE = Order(0, 7, OrderKind.PAUSE, 0, NOW_S, 144_000)


@pytest.fixture
def bench():
    (bench := Bench()).set_clock(NOW_S)
    bench.orders.is_authorized = lambda fact: is_authorized(fact, bench.orders.public_key)
    return bench


def post(bench, *facts):
    reply = bench.node.take_orders(OrderRequest(0, facts, None), bench._ids)
    bench.wait(0.3)
    return reply


def held(bench):
    return [*map(fact_from_text, post(bench)["signed"])]


def drawn(dice, id_):
    kind = dice.choice([OrderKind.BAND, OrderKind.RESERVE, OrderKind.LIMIT, OrderKind.PAUSE])
    shares = [dice.choice([0, 0.4, 0.96, 0.99, 1, 1.04, 4, 6.5]) for _ in range(dice.choice((1, 2)))]
    terms = packed(shares[0]) if kind == OrderKind.LIMIT else packed(*shares)
    length_ticks = dice.choice([0, 10, 36_000, 10 * LONGEST_S, 11 * LONGEST_S])
    return Order(0, id_, kind, terms, NOW_S + dice.choice([-5, 0, 0, 10**8]), length_ticks)


@pytest.mark.parametrize("seed", range(3))
def test_any_posted_order_is_refused_or_else_is_in_range_and_survives_its_ticks(bench, seed):
    dice, taken = random.Random(seed), set()
    for id_ in range(60):
        order = drawn(dice, id_)
        if (status := post(bench, signed(order.fact(), KEY))["status"]) == "heard":
            taken.add(order)
        is_ahead = order.kind == OrderKind.LIMIT and order.given_s > NOW_S
        assert (status == "refused") == bool(why_out_of_range(order) or is_ahead), order
    stored = {*map(order_in, held(bench))}
    assert 10 < len(taken) < 50 and stored <= taken
    assert {each for each in taken if each.kind != OrderKind.LIMIT} <= stored


@pytest.mark.parametrize(
    ("kind", "terms"),
    [(OrderKind.RESERVE, packed(0.96, 1.04)), (OrderKind.BAND, packed(1.04, 0.96)), (OrderKind.LIMIT, packed(4))],
)
def test_an_order_that_was_stored_out_of_range_binds_nobody_and_can_be_ended(bench, kind, terms):
    assert bench.give("limit", id="sound", share=0.4)["status"] == "acknowledged"
    for store in bench.node.core.keeping.stores.values():
        store.file(Kept(signed(Order(0, 7, kind, terms, NOW_S + 5).fact(), KEY), is_for_radio=False))
    bench.wait(1)
    assert [each.share for each in bench.orders.listed(0)] == [0.4]
    assert bench.give("resume", ends=["00000007"])["status"] == "acknowledged"


def test_a_command_does_not_sign_what_is_out_of_range(bench):
    assert "366 days" in bench.give("limit", id="long", share=0.5, for_s=10 * LONGEST_S)["reason"]


def test_an_order_that_is_dated_ahead_cannot_cut_its_namesake_short(bench):
    post(bench, signed(PAUSE.fact(), KEY))
    late = PAUSE._replace(given_s=NOW_S + 5 * 3600, length_ticks=10)
    assert post(bench, signed(late.fact(), KEY))["status"] == "refused"
    bench.wait(3)
    assert bench.orders.in_force(0) == [PAUSE]


@pytest.mark.parametrize("later_s", [0, 20])
def test_a_machine_keeps_the_first_author_of_an_order_that_is_posted_again(bench, monkeypatch, later_s):
    for now_s, reason, given_s in ((NOW_S, "pole 12", NOW_S), (NOW_S - 30, "a drill", NOW_S + later_s)):
        monkeypatch.setattr(signer.time, "time", lambda now_s=now_s: now_s)
        fact = Signer(KEY).signed(PAUSE._replace(given_s=given_s, length_ticks=0).fact(), "crew", reason)
        post(bench, fact)
        assert all(each["saved"] for each in post(bench, fact)["devices"])
    assert [described_byline(each)["reason"] for each in held(bench)] == ["pole 12"]


def test_a_repeat_by_a_slow_clock_loses_to_the_first_wherever_they_meet(bench, monkeypatch):
    monkeypatch.setattr(signer.time, "time", lambda: NOW_S)
    bench.give("pause", key=Signer(KEY), id="crew", reason="pole 12")
    monkeypatch.setattr(signer.time, "time", lambda: NOW_S - 30)
    repeat = Giving({"order": "pause", "id": "crew", "reason": "a drill"}, bench._zone, Signer(KEY))
    repeat.take([post(bench)], NOW_S - 30)
    assert fact_from_text(*repeat.message["signed"]) < held(bench)[0]
