"""Readers never delay an order or overrun the ticks, and what nobody awaits is dropped. Steps are counted."""

import json
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from types import SimpleNamespace

import pytest
from rigs.processes.credentials import access_to_host_0, keyring_of
from rigs.processes.real_cluster import until

from fairvolt.host.api import HostApi
from fairvolt.host.api_client import call
from fairvolt.host.api_work import Listing, Rank, Work

SPARE_S = 1 / 64  # about the least of a tick


def timed_work():
    clock, done = SimpleNamespace(s=0), []
    work = Work(lambda: clock.s)

    def add(rank, name, steps, cost_s=SPARE_S):
        def job():
            for step in range(steps):
                if step:
                    yield
                clock.s += cost_s
                done.append(name)

        work.add(rank, job())

    add.clock = clock
    return work, add, done


def test_a_pause_goes_first_and_readers_take_turns_with_what_is_left():
    work, add, done = timed_work()
    for rank, name, steps in (
        (Rank.READING, "a", 99),
        (Rank.READING, "b", 99),
        (Rank.ORDER, "o", 2),
        (Rank.PAUSE, "p", 2),
    ):
        add(rank, name, steps)
    work.do(8 * SPARE_S)
    assert "".join(done) == "ppooabab"


def test_readers_pay_for_their_overruns_and_orders_do_not():
    work, add, done = timed_work()
    add(Rank.READING, "r", 99, cost_s=10 * SPARE_S)
    for _ in range(41):
        work.do(SPARE_S)
    assert done == ["r"] * 5
    add(Rank.ORDER, "o", 1)
    work.do(SPARE_S)
    assert done[5:] == ["o"]


def test_orders_keep_their_share_of_the_time_when_ticks_are_slow_and_readers_do_not():
    work, add, done = timed_work()
    for rank in (Rank.PAUSE, Rank.READING):
        add(rank, rank.name, 6)
    for _ in range(2):
        add.clock.s += 0.5
        work.do(SPARE_S)
    assert done == ["PAUSE"] * 6


@pytest.mark.parametrize("rank", Rank)
def test_a_machine_that_was_frozen_within_a_step_soon_answers_again(rank):
    work, add, done = timed_work()
    add(rank, "frozen", 1, cost_s=60)
    add(rank, "next", 1)
    for _ in range(15):
        work.do(SPARE_S)
    assert done == ["frozen", "next"]


def test_a_listing_that_nobody_awaits_is_dropped():
    unbegun, begun, asked = Listing("devices"), Listing("devices"), []
    assert unbegun.body(0) is None
    assert not [*unbegun.job(asked.append, [1, 2, 3]), *asked]
    next(job := begun.job(asked.append, [1, 2, 3]))
    begun.body(0).close()
    assert not [*job] and asked == [1]


def test_a_listing_of_any_length_is_sent_while_it_gets_on():
    listing = Listing("devices")
    next(job := listing.job(str, [1, 2, 3]))
    parts = [next(body := listing.body(0))]
    for _ in job:
        parts.append(next(body))
    assert len(parts) == 2 and json.loads(b"".join([*parts, *body])) == {"devices": ["1", "2", "3"]}


def test_all_who_ask_the_same_about_a_zone_share_one_answer(monkeypatch):
    monkeypatch.setattr("fairvolt.host.api.WAIT_S", 120)
    asked = []
    node = SimpleNamespace(answers=list, take_orders=lambda request, _: asked.append(request) or {"status": "heard"})
    with closing(HostApi(("127.0.0.1", 0), keyring_of(0), {}, {}.get)) as api, ThreadPoolExecutor(9) as pool:
        messages = [{"zone": 0}] * 8 + [{"zone": 0, "signed": []}]
        address, access = ("127.0.0.1", api.port), access_to_host_0()
        calls = [pool.submit(call, address, access, "/v1/orders", each, 120) for each in messages]
        until(lambda: sum(len(each.callers) for each in api._unbegun.copy().values()) == len(calls))
        api.exchange(node, 120)
        assert [each.result()[0] for each in calls] == [200] * len(calls)
    assert [each.is_giving for each in asked] == [True, False]


def test_a_name_that_is_being_looked_up_holds_up_no_other_answer_of_its_list(monkeypatch):
    def locate(_name):
        has_answered.wait(120)

    monkeypatch.setattr("fairvolt.host.api.WAIT_S", 120)
    node, has_answered = SimpleNamespace(answers=list, status=lambda _: {}), threading.Event()
    with closing(HostApi(("127.0.0.1", 0), keyring_of(0), {"own": 0}, locate)) as api, ThreadPoolExecutor(1) as pool:
        groups = api._route("/v1/devices", {"devices": ["far", "own"]})
        first = pool.submit(next, groups)
        until(lambda: api.exchange(node) or first.done())
        assert [(at, reply.code) for at, reply in first.result()] == [(1, 200)]
        has_answered.set()
        assert [(at, reply.code) for group in groups for at, reply in group] == [(0, 404)]
