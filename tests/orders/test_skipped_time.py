"""Hosts time an order by their grid process's ticks, and that skips ahead to the others' beat when it has been away."""

import json
import time
from functools import partial
from types import SimpleNamespace
from unittest.mock import MagicMock

import numpy as np
import pytest
from known_faults import assert_mended, still_broken
from orders.test_new_tables import FIRST_ZONE, HOST_OF_3, TABLES, Running
from rigs.runs.ordered_zones import crash, order

from fairvolt.cluster.grid_process.leap_guard import LeapGuard
from fairvolt.cluster.grid_process.main import GridProcess
from fairvolt.cluster.grid_process.pace import PACE, Pace
from fairvolt.cluster.grid_process.undone_orders import note_leap
from fairvolt.control.orders.leaps import Leap, Leaps, LeapWatch, state_leap
from fairvolt.control.orders.order import Order, OrderKind
from fairvolt.record import layout
from fairvolt.record.limits import note_limits
from fairvolt.record.read import Record
from fairvolt.record.write import start_record
from fairvolt.scenario.events import with_events
from fairvolt.wire.datagram import Kind

LENGTHS = {"endless": {}, "over": {"for_s": 3}, "cut short": {"for_s": 30}}


@pytest.mark.parametrize(
    ("others", "away_s", "before_host", "shown"),
    [([1], 40, 0, []), ([1], 40, 1, [0]), ([1], 2, 0, [0, 1]), ([], 40, 0, []), ([], 2, 0, [0, 1])],
    ids=["back", "frozen in mid-step", "only late", "alone", "alone and only late"],
)
def test_no_host_is_shown_a_tick_that_is_about_to_be_left_behind(others, away_s, before_host, shown):
    process = MagicMock(_tick=100, _others=others, _may_skip=True, _answers=[], _pace=Pace(others))
    process._scenario.ticks, process._recollection.inverters.hosts_tick = 10_000, 0
    process._pace.begin(100, time.monotonic())
    process._limits.same_in = lambda _, rows: rows
    for name in ("_lag_s", "_beat_tick"):
        setattr(process, name, partial(getattr(GridProcess, name), process))

    def measure(*_):
        for host in range(2):
            process._pace.origin_s -= away_s * (host == before_host)
            yield host, ["measurement"]

    process._state.step = measure
    GridProcess._step(process)
    assert [call.args[0] for call in process._endpoint.send.call_args_list] == shown


@pytest.mark.parametrize(
    ("answering", "ahead_s", "shares_hosts", "follows"),
    [
        ([3] * 30, 40, False, True),
        ([3, 0, 0] * 10 + [3], 40, False, True),
        ([5] * 50 + [2], 40, False, False),
        ([5] * 50 + [0] * 10 + [5] * 20, 40, False, False),
        ([0] * 50, 2, False, True),
        ([0] * 50, 40, True, True),
    ],
    ids=["watched", "late hosts", "just died", "just back", "no leap", "shared hosts"],
)
def test_a_grid_process_leaps_only_while_most_of_its_hosts_see_that(answering, ahead_s, shares_hosts, follows):
    process = MagicMock(_pace=Pace([1]), _leap_guard=LeapGuard(() if shares_hosts else {1}), _tick=0)
    process._pace.begin(0, time.monotonic())
    for hosts in answering:
        process._leap_guard.note_tick(hosts, 5)
    word = np.array([process._pace.word(time.monotonic())[0] + ahead_s], PACE)
    process._endpoint.receive.return_value = [SimpleNamespace(kind=Kind.PACE, sender=1, rows=word.tobytes())]
    GridProcess._receive(process, 0)
    assert (process._pace.take_gain_s() > 0) == follows and process._pace.others_ready


def after_a_skip(*events, lost_s=0.0, kind="pause", **terms):
    """The grid skips 40 s in an order of 50 s, while `lost_s` pass on the hosts' clocks."""
    running = Running(with_events(TABLES, events))
    assert running.give(kind, id="crew", for_s=50, **terms)["status"] == "acknowledged"
    step = running.node.step
    running.node.step = lambda tick, clock_s, measured: step(tick, clock_s - 40 + lost_s, measured)
    running._run.grid.skip_to(460)
    return running


@pytest.mark.parametrize("faults", [(), (crash(50, HOST_OF_3, 1),), (crash(50, HOST_OF_3, 1, "lost"),)])
def test_a_pause_that_is_given_before_a_late_skip_lasts_its_time(faults):
    running = after_a_skip(*faults)
    running.wait(46)
    assert running.idle == [0, 1, 2, 3]
    running.wait(2)
    assert running.idle == []


def test_so_does_one_of_a_zone_whose_controllers_are_all_down_meanwhile():
    running = Running(with_events(TABLES, [crash(6.5, [*FIRST_ZONE.ids], 45)]))
    assert running.give("pause", id="crew", for_s=50)["status"] == "acknowledged"
    running.wait(1)
    step = running.node.step
    running.node.step = lambda tick, clock_s, measured: step(tick, clock_s - 40, measured)
    running._run.grid.skip_to(470)
    running.wait(20)
    assert running.idle == [0, 1, 2, 3]


def test_a_host_that_hears_of_a_leap_late_takes_up_a_pause_that_seemed_over():
    running = after_a_skip(lost_s=40)
    running.wait(9)
    assert running.idle == []
    state_leap(running.core.keeping.stores[0], FIRST_ZONE.number, Leap(59, 400))
    running.wait(2)
    assert running.idle == [0, 1, 2, 3]


def test_a_host_that_had_no_ticks_around_a_leap_does_not_put_off_an_order_that_was_given_after_it():
    running = Running(TABLES)
    running.wait(2)
    step, from_tick = running.node.step, running._run.grid.tick
    running.node.step = lambda tick, clock_s, measured: step(tick, clock_s - 10, measured)
    running._run.grid.skip_to(from_tick + 100)
    running.wait(1)
    assert running.give("pause", id="crew", for_s=20)["status"] == "acknowledged"
    running.wait(12)
    state_leap(running.core.keeping.stores[0], FIRST_ZONE.number, Leap(from_tick - 9, 100), running._run.grid.tick)
    running.wait(10)
    assert running.idle == []


def test_but_time_that_has_really_passed_counts():
    running = after_a_skip(lost_s=40)
    running.wait(9)
    assert running.idle == []


def test_a_tick_that_was_held_up_is_followed_by_no_leap():
    watch = LeapWatch()
    steps = [*((tick, tick / 10) for tick in range(20)), (25, 60.0), (601, 60.1), (602, 60.2)]
    assert not any(watch.leap_at(*step) for step in steps)
    assert watch.leap_at(1003, 60.3) == (602, 400)


@pytest.mark.parametrize("seed", range(20))
def test_a_leap_counts_once_however_long_some_hosts_had_no_ticks_around_it(seed):
    rng, (leap_at, ticks) = np.random.default_rng(seed), (5000, 460)
    store, statements = MagicMock(), []
    store.stated.return_value = None
    store.state = lambda _, zone, __, content: statements.append(SimpleNamespace(host=0, subject=zone, content=content))
    for before, after in [*[(0, 0)] * (seed % 2), *rng.integers(0, 900, (3, 2)).tolist()]:
        watch = LeapWatch()
        for tick in range(leap_at - before - 20, leap_at - before):
            watch.leap_at(tick, tick / 10)
        leap = watch.leap_at(tick := leap_at + ticks + after, (leap_at + after) / 10)
        state_leap(store, 0, leap, tick)
    (leaps := Leaps()).take(statements, are_all=True)
    assert leaps.ticks_since(Order(0, 1, OrderKind.PAUSE, 0, 100, 9000)) == pytest.approx(ticks, abs=10)


def test_the_record_is_told_for_how_long_the_pause_goes_on(tmp_path, monkeypatch):
    given = [order(5, "pause", TABLES.zones[0], id=name, held_by=["d0"], **end) for name, end in LENGTHS.items()]
    record = SimpleNamespace(scenario=with_events(TABLES, given))
    monkeypatch.setattr("fairvolt.cluster.grid_process.undone_orders.Record", lambda _, part: record)
    note_leap(tmp_path, TABLES.zones, Leap(99, 400), 500)
    (line,) = map(json.loads, (tmp_path / layout.EVENTS).read_text().splitlines())
    assert (line["id"], line["at_s"], line["for_s"]) == ("cut short", 50, pytest.approx(25))


def test_so_it_is_for_a_limit_that_was_given_by_hand(tmp_path):
    start_record(tmp_path, TABLES, "full", mode="run").close()
    limit = order(5, "limit", TABLES.zones[0], id="noon", held_by=["d0"], share=0.4, for_s=30)
    note_limits(tmp_path, [limit])
    note_leap(tmp_path, TABLES.zones, Leap(99, 400), 500, TABLES)
    last = Record(tmp_path).scenario.events[-1]
    assert (last.at_s, last.fields["share"], last.fields["for_s"]) == (50, 0.4, pytest.approx(25))


@pytest.mark.parametrize(
    "pace", [1, pytest.param(4, marks=still_broken("hosts time an order by ticks, and a first start skips none"))]
)
def test_a_pause_lasts_its_time_by_the_wall_clock_while_ticks_are_made_up(pace):
    running = Running(TABLES)
    assert running.give("pause", id="crew", for_s=20)["status"] == "acknowledged"
    step, first_s = running.node.step, running._run.grid.tick / 10
    running.node.step = lambda tick, clock_s, measured: step(tick, first_s + (clock_s - first_s) / pace, measured)
    running.wait(pace * 10)
    assert running.idle in ([], [0, 1, 2, 3])
    assert_mended(running.idle, 1)


@still_broken("a host takes its own suspension for a leap, and an order that is dated within one gets the rest of it")
def test_a_pause_that_came_and_went_while_a_host_was_suspended_does_not_bind_it():
    running = Running(TABLES)
    running.wait(2)
    asleep_tick = running._run.grid.tick
    running.wait(2)
    assert running.give("pause", id="crew", for_s=8)["status"] == "acknowledged"
    running.wait(12)
    assert running.idle == []
    state_leap(
        running.core.keeping.stores[0], FIRST_ZONE.number, Leap(asleep_tick, running._run.grid.tick - asleep_tick)
    )
    running.wait(2)
    assert_mended(running.idle == [], 1)
