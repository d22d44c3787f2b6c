"""A grid process books its last minutes as it stops, also when a new edition is coming."""

import signal
from dataclasses import replace

import pandas as pd
import pytest
from rigs.audits.rolling_runs import endless
from rigs.processes.changing_fleet import succeeds
from rigs.processes.real_cluster import PATIENCE_S, logged, started, until

from fairvolt.audit.check import check
from fairvolt.record import layout, rolling
from fairvolt.record.read import Record
from fairvolt.scenario.write import write_scenario

TOWN = endless([{"at_s": 0, "kind": "solar", "to": 1.0}])


def booked_kwh(record):
    return sum(pd.read_csv(path).sun_kwh.sum() for path in record.glob("accounts/*/accounts.csv"))


@pytest.fixture
def prepared_again(tmp_path):
    """The running grid process, and what starts the next."""
    cluster, log = tmp_path / "cluster", tmp_path / "grid.log"

    def prepare(town):
        write_scenario(town, tmp_path / "tables")
        succeeds("prepare", tmp_path / "tables", "--out", cluster, "--hosts", 1)

    def run_grid():
        earlier = len(logged(log, "progress"))
        grid = start(log, "grid", cluster, "--out", tmp_path / "out", "--wait-s", PATIENCE_S)
        until(lambda: len(logged(log, "progress")) > earlier + 2 or grid.poll() is not None)
        assert grid.poll() is None
        return grid

    prepare(TOWN)
    with started() as start:
        start(tmp_path / "host.log", "host", cluster, "--index", 0)
        grid = run_grid()
        prepare(replace(TOWN, buses=replace(TOWN.buses, r_ohm=TOWN.buses.r_ohm * 1.05)))
        yield grid, run_grid


def test_sigterm_after_prepare_books_the_accounts(tmp_path, prepared_again):
    grid, _ = prepared_again
    grid.terminate()
    assert grid.wait(PATIENCE_S) == 0
    assert 0 < booked_kwh(tmp_path / "out") == pytest.approx(check(tmp_path / "out", 1)["sun_kwh"], rel=0.001)


def test_a_start_on_a_new_edition_waits_for_no_verdict_and_each_tick_is_booked_once(tmp_path, prepared_again):
    (first, run_grid), out = prepared_again, tmp_path / "out"
    # As a `check` that is frozen, which holds up the verdict of a Ctrl-C for good.
    with rolling.region_locked(out, layout.region_prefix(Record(out).regions()[0]), writing=False):
        first.send_signal(signal.SIGINT)
        until(lambda: logged(tmp_path / "grid.log", "finished"))
        second = run_grid()
        assert first.wait(PATIENCE_S) == 0
    second.send_signal(signal.SIGINT)
    assert second.wait(PATIENCE_S) == 0
    records = [*out.glob("earlier-records/*"), out]
    summaries = [check(record, 1) for record in records]
    assert sum(each["audited_s"] for each in summaries) == summaries[-1]["duration_s"]
    assert [*map(booked_kwh, records)] == pytest.approx([each["sun_kwh"] for each in summaries], rel=0.001)
