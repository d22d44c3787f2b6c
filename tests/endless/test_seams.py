"""A record that is judged in periods gets the verdicts and figures of one that is judged whole."""

import shutil
import time
from dataclasses import replace

import numpy as np
import pandas as pd
import pytest
from endless.test_ungiven_orders import two_towns
from rigs.audits.rolling_runs import RollingRun, endless, evening_with_jobs, states

from fairvolt import Run
from fairvolt.audit.check import check
from fairvolt.audit.rolling.sealing import seal
from fairvolt.audit.rolling.so_far import Scope, verdict_so_far
from fairvolt.cluster.grid_process.roller import note_reached
from fairvolt.record import layout, rolling
from fairvolt.record.read import Record
from fairvolt.record.write import finish_record
from fairvolt.scenario.events import with_events
from fairvolt.scenario.load import load_scenario
from fairvolt.scenario.write import write_scenario
from fairvolt.simulation.simulate import simulate

NEW_YEAR_S = time.mktime((2032, 1, 1, 0, 0, 0, 0, 0, -1))


def accounts(out):
    return pd.read_csv(out / "accounts.csv", index_col="device")


def in_month(out, month):
    return verdict_so_far(Record(out), 1, Scope(month=month))[0]


@pytest.mark.parametrize("seed", range(3))
def test_cuts_at_random_seconds_change_nothing(tmp_path, seed):
    rng, names = np.random.default_rng(seed), endless().devices.name
    faults = [
        {"kind": "retire", "devices": [rng.choice(names)]},
        {"kind": "crash", "devices": [rng.choice(names)], "down_s": 140},
        {"kind": "order", "order": "pause", "zone": "F01", "for_s": 150},
        {"kind": "order", "order": "reserve", "zone": "F02", "soc": 0.5, "for_s": 30},
        {"kind": "source", "to": 0.93},
        {"kind": "capacity", "devices": [rng.choice(names)], "scale": 0.5},
        {"kind": "order", "order": "band", "zone": "F02", "band_pu": [0.96, 1.04]},
    ]
    scenario = evening_with_jobs([fault | {"at_s": int(rng.integers(400, 1500)) / 10} for fault in faults])
    same_in_parts(scenario, tmp_path, rng)


def same_in_parts(scenario, tmp_path, rng):
    """Cut at two stops and a month's end. Returns the summary."""
    whole = simulate(replace(scenario, duration_s=230), tmp_path / "whole", jobs=1)
    run = RollingRun(tmp_path / "parts", scenario, unix_s=NEW_YEAR_S - rng.integers(10, 220))
    for until_s in (rng.integers(10, 170), rng.integers(170, 200), 230):
        run.run(until_s).stop()
    parts = check(run.out, 1)
    for name, promise in whole["promises"].items():
        assert [parts["promises"][name][key] for key in ("state", "counts")] == [promise["state"], promise["counts"]]
    for name in (
        "recovery_s",
        "out_of_band_bus_s",
        "verdict_group_ticks",
        "absent_device_s",
        "restarts",
        "time_to_fair_s",
    ):
        assert parts[name] == whole[name], name
    pd.testing.assert_frame_equal(accounts(run.out), accounts(tmp_path / "whole"), atol=1e-5)
    return whole


@pytest.mark.parametrize("ending", ["stopped", "killed", "pruned"])
def test_what_control_took_from_a_job_is_remembered_in_the_next_edition(tmp_path, ending):
    run = RollingRun(tmp_path, evening_with_jobs()).run(169).run(170).run(230)
    check(tmp_path, 1)
    whole_kwh = accounts(tmp_path).bought_kwh
    shutil.copytree(tmp_path, earlier := tmp_path / rolling.SHELF / "edition-0.0")
    for folder in (run.out, earlier):
        for piece in [piece for own in Record(folder).detail.values() for piece in own]:
            if (piece.first_tick < 1700) == (folder == run.out):
                piece.remove()
    finish_record(tmp_path, complete=False, first_ticks={"0": 1700})
    first_kwh = check(earlier, 1) and accounts(earlier).bought_kwh
    if ending == "killed":
        max(*Record(earlier).detail.values()).remove()
    if ending == "pruned":
        seal(earlier, last_tick=1700)
        for name in (rolling.DETAIL, layout.SIGNALS, layout.DEVICES):
            shutil.rmtree(earlier / name)
    second_kwh = check(tmp_path, 1) and accounts(tmp_path).bought_kwh
    unseen_kwh = 1e-3 * (ending == "killed")  # in the lost second
    assert second_kwh.sum() > 0.001
    assert (first_kwh + second_kwh).tolist() == pytest.approx(whole_kwh.tolist(), abs=1e-5 + unseen_kwh)


@pytest.mark.parametrize(("lost", "until_s", "state"), [(250, 45, "unproven"), (100, 60, "broken")])
def test_a_breach_soon_after_a_hole_is_in_doubt_in_the_next_month_too(tmp_path, lost, until_s, state):
    scenario = endless([{"at_s": 0, "kind": "solar", "to": 0.1}, {"at_s": 32, "kind": "solar", "to": 1.0}])
    run = RollingRun(
        tmp_path, scenario, "none", unix_s=NEW_YEAR_S - 30, doctor=lambda b: None if b.first_tick == lost else b
    )
    assert states(in_month(run.run(until_s).stop().out, "2032-01"))["voltage"] == state


@pytest.mark.parametrize("lost", [range(0), range(100, 400)])
def test_a_hole_counts_in_the_month_in_which_it_begins(tmp_path, lost):
    run = RollingRun(
        tmp_path, endless(), "none", unix_s=NEW_YEAR_S - 30, doctor=lambda b: None if b.first_tick in lost else b
    )
    assert in_month(run.run(50).stop().out, "2031-12")["record"]["sound"] == (not lost)


@pytest.mark.parametrize(("until_s", "counts"), [(10, {"ends early": 1}), (60, {})])
def test_a_grid_process_that_died_before_the_month_is_missed_in_it(tmp_path, until_s, counts):
    towns = endless(name=two_towns(tmp_path / "tables"))
    run = RollingRun(tmp_path / "out", towns, "none", unix_s=NEW_YEAR_S - 20).run(until_s).run(60, [0]).stop()
    assert in_month(run.out, "2032-01")["record"]["counts"] == counts


def test_so_is_one_that_is_back_only_in_the_month_after(tmp_path, monkeypatch):
    monkeypatch.setattr(rolling, "month_of", lambda unix_s: f"2032-{1 + (unix_s - NEW_YEAR_S) // 20:02.0f}")
    monkeypatch.setattr(rolling, "next_month_s", lambda unix_s: unix_s + 20 - int(unix_s - NEW_YEAR_S) % 20)
    towns, lost = endless(name=two_towns(tmp_path / "tables")), range(100, 500)
    run = RollingRun(
        tmp_path / "out", towns, "none", unix_s=NEW_YEAR_S, doctor=lambda b: None if b.first_tick in lost else b
    ).run(60, [1])
    lost = ()
    assert in_month(run.run(60, [0]).stop().out, "2032-02")["record"]["counts"].keys() == {"ticks missing"}


def test_ticks_that_were_lost_just_before_a_stop_are_missed(tmp_path):
    RollingRun(tmp_path, endless(), "none").run(10).stop()
    for tick, counts in ((100, {}), (200, {"ends early": 1})):
        note_reached(tmp_path, 0, tick)
        assert check(tmp_path, 1)["record"]["counts"] == counts


def test_a_seam_whose_lead_in_is_gone_proves_nothing(tmp_path):
    run = RollingRun(tmp_path, endless(), "none").run(20).stop()
    max(*Record(tmp_path).detail.values()).remove()
    assert check(run.run(30).out, 1)["record"]["counts"] == {"seam unjudged": 1}


@pytest.mark.parametrize(("sun_s", "state"), [(25, "unproven"), (70, "broken")])
def test_lateness_before_a_seam_leaves_only_a_minute_in_doubt(tmp_path, sun_s, state):
    def behind(block):
        return replace(block, lag_s=block.lag_s + 3 * (block.first_tick < 200))

    scenario = endless([{"at_s": 0, "kind": "solar", "to": 0.1}, {"at_s": sun_s, "kind": "solar", "to": 1.0}])
    run = RollingRun(tmp_path, scenario, "none", unix_s=NEW_YEAR_S - 20, doctor=behind)
    assert states(in_month(run.run(sun_s + 13).stop().out, "2032-01"))["voltage"] == state


def test_a_time_to_fair_runs_on_through_seams(tmp_path):
    scenario = endless([{"at_s": 0, "kind": "solar", "to": 1.0}])
    whole = simulate(replace(scenario, duration_s=170), tmp_path / "whole", "local", jobs=1)
    run = RollingRun(tmp_path / "parts", scenario, "local").run(160).stop().run(170)
    assert check(run.out, 1)["time_to_fair_s"] == whole["time_to_fair_s"] > 160


@pytest.mark.parametrize("seed", range(2))
def test_cuts_in_and_after_an_outage_change_nothing(tmp_path, seed):
    rng, world = np.random.default_rng(seed), evening_with_jobs()
    write_scenario(world, tables := tmp_path / "tables")
    head = np.flatnonzero(np.isin(world.buses.parent, np.flatnonzero(world.buses.parent < 0)))[0]
    ends = ",".join(world.buses.name[[world.buses.parent[head], head]])
    (tables / "switches.csv").write_text(f"switch,a,b,normally,r_ohm,x_ohm\nS,{ends},closed,,\n")
    times = {"open": rng.integers(200, 500), "close": rng.integers(600, 1900)}
    outage = [{"at_s": int(tick) / 10, "kind": kind, "switch": "S"} for kind, tick in times.items()]
    assert same_in_parts(with_events(load_scenario(tables), outage), tmp_path, rng)["dead_bus_s"] > 0


@pytest.mark.parametrize("sealed_s", [0, 12])
def test_the_python_api_has_the_rows_of_seconds_that_are_not_yet_sealed(tmp_path, sealed_s):
    run = RollingRun(tmp_path, endless(), "none")
    (run.run(sealed_s).stop() if sealed_s else run).run(30)
    live = Run(tmp_path).devices(from_s=5)
    assert live.t_s.unique().tolist() == [*range(5, 30)]
    pd.testing.assert_frame_equal(live, Run(run.stop().out).devices(from_s=5), check_categorical=False)
