"""No order erases another, and each can be ended."""

from pathlib import Path
from types import SimpleNamespace

import numpy as np
import pytest
from orders.test_order_facts import DAY_S, KEY, NOW_S, Bench
from orders.test_stale_views import of_boxes, of_one_host, reply
from rigs.grids.switched_grids import TAIL, transfer, two_feeders
from rigs.runs.ordered_zones import Ordered, order

from fairvolt.control.facts.fact import decoded
from fairvolt.control.facts.holder import Holder
from fairvolt.control.orders.order import Order, OrderKind, Sweep, orders_in
from fairvolt.control.orders.signatures import signed
from fairvolt.host.switch_desk import parse_switch
from fairvolt.operator.giving import Giving
from fairvolt.operator.spreading import give


def on_time():
    bench = Bench()
    bench.set_clock(NOW_S)
    return bench


def fact_of(id_, kind=OrderKind.PAUSE, terms=0, given_s=NOW_S):
    return signed(Order(0, id_, kind, terms, given_s).fact(), KEY)


def test_opt_outs_whose_ids_differ_as_their_devices_do_both_hold():
    bench = on_time()
    for name, id_ in zip(bench._ids, ("T4042", "T5042"), strict=False):
        assert bench.give("opt_out", id=id_, member=name)["status"] == "acknowledged"
    assert bench.orders.in_force(0) and bench.orders.in_force(1)


def test_orders_that_the_first_release_stored_are_in_force_and_end_by_their_ids():
    bench = on_time()
    for line in Path(__file__).with_name("released_orders.txt").read_text().split():
        body = bytes.fromhex(line)
        bench.node.core.load(np.array([0]), [next(decoded(body[1:])).entry(0)._replace(body=body)], np.array([False]))
    bench.wait(1)
    assert {each.kind for each in bench.orders.in_force(0)} == set(OrderKind) - {OrderKind.LIMIT}
    assert bench.give("pause", id="crew")["status"] == "acknowledged" and len(bench.orders.in_force(0)) == 4
    assert bench.give("resume", ends=["crew", "narrow", "storm", "home"])["status"] == "acknowledged"
    assert not bench.orders.in_force(0)


def test_guests_keep_the_orders_of_a_zone_that_they_leave():
    zone = two_feeders().zones[0]
    orders = order(3, "pause", zone, id="a"), order(4, "pause", zone, id="b"), order(20, "resume", zone, ends=["b"])
    run = Ordered(two_feeders(*orders, *transfer(10), duration_s=25), hosts=3)
    core = run.cluster.node.core
    elsewhere = core.fleet.take(core.ids.astype(int))
    elsewhere.settings["zone"], elsewhere.relays[:] = 1, 1
    core.facts.follow(elsewhere, elsewhere.settings["zone"])
    guest = int(core.ids[TAIL][0])
    assert guest in core.facts.keepers(0)
    assert sorted(each.ended for each in orders_in(core.facts.held_by(guest))) == [False, True]


def test_resume_all_ends_any_number_of_pauses_and_can_be_repeated():
    bench = on_time()
    for id_ in range(45):
        bench.facts.give([0, 1, 2, 3], fact_of(id_))
    for _ in range(2):
        giving = Giving({"order": "resume", "ends": []}, bench._zone, KEY)
        for _ in range(11):  # one to draft, and three for each twenty ends
            giving.take([reply(bench, giving.message)], NOW_S)
            bench.wait(0.4)
        assert (giving.answer["status"], len(giving.answer["orders"])) == ("acknowledged", 45)
        assert not bench.orders.in_force(0)


@pytest.mark.parametrize("view", [of_boxes, of_one_host])
def test_nothing_is_swept_while_the_silent_machines_could_hide_an_order(view):
    bench = on_time()
    bench.give("pause", id="over", for_s=5)
    giving = Giving({"order": "pause", "id": "new"}, bench._zone._replace(hosts=[*range(5)]), KEY)
    bench.set_clock(now_s := NOW_S + 8 * DAY_S)
    giving.take([view(reply(bench, giving.message))], now_s)
    assert len(giving.message["signed"]) == 1


@pytest.mark.parametrize(("boxes_s", "swept_in_round"), [(NOW_S, 4), (NOW_S - 9 * DAY_S, 0)])
def test_a_pause_from_a_clock_that_is_over_a_week_behind_outlasts_a_sweep_that_it_did_not_see(boxes_s, swept_in_round):
    (bench := Bench()).set_clock(boxes_s)
    giving = Giving({"order": "pause", "id": "crew"}, bench._zone, KEY)
    for round_ in range(5):
        giving.take([reply(bench, giving.message)], NOW_S - 9 * DAY_S)
        if round_ == swept_in_round:
            bench.facts.give([0, 1, 2, 3], signed(Sweep(0, NOW_S - 7 * DAY_S).fact(), KEY))
        bench.wait(0.6)
    assert giving.answer["status"] == "acknowledged" and bench.orders.why_idle(0)


def test_a_pause_is_told_before_later_opt_outs():
    holder = Holder(0)
    for fact in (pause := fact_of(0), *(fact_of(n, OrderKind.OPT_OUT, n, NOW_S + n) for n in range(1, 9))):
        holder.keep(fact)
    holder.tell(holder.facts, is_news=False)
    assert holder.facts_in(holder.next_letter()) == [pause]


def test_many_orders_are_taken_a_few_in_a_tick_and_those_that_bind_first(monkeypatch):
    monkeypatch.setattr("fairvolt.control.facts.backlog.COPIES_PER_TICK", 4 / 3)  # for each of three hosts
    bench = on_time()
    bench.node.core.backlog.add([0, 1, 2, 3], [*(fact_of(n, OrderKind.OPT_OUT, n) for n in range(30)), fact_of(99)])
    bench.wait(0.1)
    assert [each.id for each in orders_in(bench.facts.held_by(3))] == [3, 99]
    bench.wait(3)
    assert len(orders_in(bench.facts.held_by(3))) == 31


def test_boxes_are_counted_by_their_place_in_the_folder_whatever_their_ids():
    bench = on_time()

    def tell(host, path, message, is_drafted, deadline_s=0):
        answer = of_boxes(reply(bench, message))
        bench.wait(0.5)
        return answer | {"devices": [answer["devices"][0] | {"host": 7}]}

    giving = Giving({"order": "reserve", "soc": 0.5, "id": "a"}, bench._zone._replace(hosts=[0]), KEY)
    client, rounds = (
        SimpleNamespace(hosts_around=lambda _: [0], tell=tell, has_agents=False, mesh_rounds=lambda _: None),
        iter(range(9)),
    )
    assert give(client, giving, lambda: next(rounds) > 2)["status"] == "acknowledged"


def test_no_version_leaves_a_switch_without_a_later_one():
    bench = on_time()

    def tell(**fields):
        return bench.node.take_switch(
            parse_switch({"switch": bench.node.fleet.maps[0].switches[0], **fields}), bench._ids
        )

    assert tell(state="open", version=2**64 - 1)["status"] == "refused"
    tell(state="open", version=2**63 - 1)
    assert not tell(state="closed", version=tell()["version"])["overruled"]


@pytest.mark.parametrize("view", [of_boxes, of_one_host])
def test_a_resume_is_not_refused_while_silent_machines_may_hold_its_order(view):
    bench = on_time()
    giving = Giving({"order": "resume", "ends": ["crew"]}, bench._zone._replace(hosts=[*range(6)]), KEY)
    giving.take([view(reply(bench, giving.message))], NOW_S)
    assert giving.answer["status"] == "retry"


def test_no_store_says_that_it_has_saved_a_switch_state_that_it_was_not_asked_about():
    bench = on_time()
    message = {"switch": bench.node.fleet.maps[0].switches[0], "state": "open", "version": 2**40}

    def saved(**fields):
        answer = bench.node.take_switch(parse_switch(message | fields), bench._ids)
        return {store["saved"] for store in answer["stores"]}, answer["stored"]

    before_any_write, stored = saved()
    assert before_any_write == saved(stored=stored)[0] == {False}
    bench.wait(2)
    assert saved(stored=stored)[0] == {True}
