"""Hosts time an order by their grid process's ticks, and that skips ahead to the others' beat when it has been away."""

import time
from functools import partial
from unittest.mock import MagicMock

import pytest
from known_faults import assert_mended, still_broken
from orders.test_new_tables import TABLES, Running

from fairvolt.cluster.grid_process.main import GridProcess
from fairvolt.cluster.grid_process.pace import Pace


@pytest.mark.parametrize(
    ("others", "away_s", "before_host", "shown"),
    [([1], 40, 0, []), ([1], 40, 1, [0]), ([1], 2, 0, [0, 1]), ([], 40, 0, [0, 1])],
    ids=["back", "frozen in mid-step", "only late", "alone"],
)
def test_no_host_is_shown_a_tick_that_is_about_to_be_left_behind(others, away_s, before_host, shown):
    process = MagicMock(_tick=100, _others=others, _may_skip=True, _answers=[], _pace=Pace(others))
    process._scenario.ticks, process._recollection.hosts_tick = 10_000, 0
    process._pace.begin(100, time.monotonic())
    process._limits.same_in = lambda _, rows: rows
    for name in ("_lag_s", "_beat_tick"):
        setattr(process, name, partial(getattr(GridProcess, name), process))

    def measure(_):
        for host in range(2):
            process._pace.origin_s -= away_s * (host == before_host)
            yield host, ["measurement"]

    process._state.step = measure
    GridProcess._step(process)
    assert [call.args[0] for call in process._endpoint.send.call_args_list] == shown


@still_broken("one that starts cut off from the others runs on its old ticks until it hears them")
def test_a_pause_that_is_given_before_a_late_skip_lasts_its_time():
    running = Running(TABLES)
    assert running.give("pause", id="crew", for_s=50)["status"] == "acknowledged"
    assert running.idle == [0, 1, 2, 3]
    running._run.grid.skip_to(460)
    running.wait(20)
    assert_mended(running.idle == [0, 1, 2, 3], running.idle)
