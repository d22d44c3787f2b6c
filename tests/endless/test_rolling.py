import csv
import json
import math
import time
from dataclasses import replace

import numpy as np
import pandas as pd
import pytest
from rigs.audits.rolling_runs import RollingRun, endless, states

import fairvolt
from fairvolt.audit.check import check
from fairvolt.audit.rolling import sealing
from fairvolt.audit.rolling.so_far import Scope, verdict_so_far
from fairvolt.cli import main
from fairvolt.cluster.grid_process.record import note_joins
from fairvolt.cluster.grid_process.record_disk import RecordDisk
from fairvolt.record import rolling
from fairvolt.record.read import Record
from fairvolt.scenario.generate import harrowmere
from fairvolt.scenario.join import Join, with_device
from fairvolt.scenario.load import load_scenario
from fairvolt.scenario.write import DEVICE_NUMBERS, write_scenario
from fairvolt.simulation.simulate import simulate

SUN = {"at_s": 5, "kind": "solar", "to": 1.0}


def lately(out, hours):
    return verdict_so_far(Record(out), 1, Scope(hours=hours))[0]


@pytest.mark.parametrize("control", ["corridor", "none"])
def test_periods_add_up_to_the_audit_in_one_piece(tmp_path, control):
    scenario = endless(
        lambda names: [
            SUN,
            {"at_s": 8, "kind": "retire", "devices": names[:2]},
            {"at_s": 2, "kind": "order", "order": "pause", "zone": "F02", "for_s": 15},
            {"at_s": 3, "kind": "order", "order": "pause", "zone": "F01", "for_s": 152},
            {"at_s": 9, "kind": "crash", "devices": names[2:4], "down_s": 150},
            {"at_s": 149.8, "kind": "capacity", "devices": names[4:7], "scale": 0.5},
        ]
    )
    whole = simulate(replace(scenario, duration_s=170), tmp_path / "whole", control, jobs=1)
    parts = check(RollingRun(tmp_path / "parts", scenario, control).run(150).stop().run(170).out, 1)
    for name, promise in whole["promises"].items():
        assert [parts["promises"][name][key] for key in ("state", "counts")] == [promise["state"], promise["counts"]]
    for name in ("recovery_s", "out_of_band_bus_s", "kvarh", "sun_kwh", "restarts", "messages_mean_per_s", "v_max_pu"):
        assert parts[name] == pytest.approx(whole[name], abs=1e-4), name
    assert (parts["requests"], parts["messages_peak_per_s"]) == (whole["requests"], whole["messages_peak_per_s"])
    assert whole["requests"]["acknowledged"] == 5 and (whole["recovery_s"] > 160) == (control == "none")
    tables = [pd.read_csv(tmp_path / each / "accounts.csv") for each in ("whole", "parts")]
    pd.testing.assert_frame_equal(*tables, atol=1e-5)


def test_a_breach_keeps_every_tick_around_it_and_later_hours_have_their_own_verdict(tmp_path):
    def overdriven(block):
        if block.first_tick == 1300:
            block.q_kvar[3, 5] = 9  # it leaves every bus in band, or the next 5 minutes would have that too
        return block

    run = RollingRun(tmp_path, endless(), "none", doctor=overdriven).run(500)
    run.roll()
    assert states(check(tmp_path, 1))["safety"] == "broken"
    assert "broken" not in states(lately(tmp_path, 0.05)).values()
    kept = pd.read_parquet(tmp_path / "breaches" / "devices.parquet")
    assert np.array_equal(np.unique(kept.t_s), np.arange(100, 1700) / 10) and kept.q_kvar.max() == 9
    assert np.array_equal(np.unique(pd.read_parquet(tmp_path / "devices.parquet").t_s), np.arange(480))


def test_machines_that_once_fell_behind_hide_no_later_breach(tmp_path):
    def lagging(block):
        return replace(block, lag_s=block.lag_s + 5 * (block.first_tick == 0))

    run = RollingRun(tmp_path, endless([SUN | {"at_s": 140}]), "none", doctor=lagging).run(135).stop()
    assert states(check(tmp_path, 1))["voltage"] == "unproven"
    summary = check(run.run(160).out, 1)
    assert states(summary)["voltage"] == "broken" and not summary["real_time"]["kept"]


def test_an_epoch_that_falls_is_found_however_long_the_controller_was_down(tmp_path):
    def forgetful(block):
        block.epoch[:, 0] = 9 if block.first_tick < 100 else block.epoch[:, 0] * (block.first_tick > 1500)
        return None if block.first_tick == 100 else block

    scenario = endless(lambda names: [{"at_s": 5, "kind": "crash", "devices": names[:1], "down_s": 160}])
    run = RollingRun(tmp_path, scenario, "none", doctor=forgetful).run(150).stop()
    assert states(check(tmp_path, 1))["durability"] == "unproven"
    assert "epoch fell" in check(run.run(175).out, 1)["promises"]["durability"]["counts"]


def test_a_dead_grid_process_leaves_only_its_own_regions_unproven(tmp_path):
    run = RollingRun(tmp_path, replace(harrowmere(60, feeders=12), duration_s=math.inf), "none")
    summary = check(run.run(10).run(90, [0]).out, 1)
    alive, dead = (set(region["promises"].values()) for region in summary["regions"])
    assert "unproven" in dead and "unproven" not in alive and "unproven in only 1 of 2 regions" in summary["notes"][0]
    assert main(["check", str(tmp_path), "--jobs", "2"]) == 2
    assert main(["report", str(tmp_path), "--jobs", "1"]) == 0
    assert "leave out 1 region" in (tmp_path / "report.html").read_text()


@pytest.mark.parametrize("step", range(4))
def test_an_audit_that_is_killed_at_any_write_counts_each_tick_once(tmp_path, monkeypatch, step):
    run, writes, write = RollingRun(tmp_path, endless([SUN]), "none").run(30), [], sealing.write_judged
    expected = check(tmp_path, 1)

    def dying(path, judged):
        for action in (lambda: None, lambda: write(path, judged)):
            writes.append(action())
            if len(writes) > step:
                raise KeyboardInterrupt

    with monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt):
        patch.setattr(sealing, "write_judged", dying)
        sealing.seal(tmp_path, last_tick=200)
    found = check(run.stop().out, 1)
    assert [found[key] for key in ("promises", "out_of_band_bus_s", "audited_s")] == [
        expected[key] for key in ("promises", "out_of_band_bus_s", "audited_s")
    ]
    assert len(pd.read_parquet(tmp_path / "devices.parquet")) == 30 * 24


@pytest.mark.parametrize("which", range(2))
def test_a_piece_that_a_power_cut_has_emptied_is_a_hole(tmp_path, which):
    run = RollingRun(tmp_path, endless(), "none").run(30)
    [detail] = rolling.pieces_on(tmp_path / rolling.DETAIL).values()
    detail[1].paths[which].write_bytes(b"")
    (tmp_path / "requests.jsonl").write_text('{"format": 1, "device": "F01h0s"}\n{"format": 1, "id"')
    assert check(run.stop().out, 1)["record"]["counts"] == {"ticks missing": 100}


def test_a_full_disk_costs_ticks_but_no_installation(tmp_path, monkeypatch):
    run, blocks, noted = RollingRun(tmp_path, endless(), "none", doctor=lambda block: blocks.append(block)), [], []
    run.run(40)
    disk, [recorder] = RecordDisk(goes_on=True), run.recorders
    (obstacle := tmp_path / rolling.DETAIL).touch()
    for block in blocks[:4]:
        disk.write(recorder, block)
    disk.write(noted.append, "installed")
    assert disk.has_failed and not noted
    obstacle.unlink()
    monkeypatch.setattr(time, "monotonic", lambda now=time.monotonic: now() + 30)
    for block in blocks[4:]:
        disk.write(recorder, block)
    assert noted == ["installed"] and check(tmp_path, 1)["record"]["counts"] == {"ticks missing": 200}


def test_a_device_that_is_installed_joins_the_month(tmp_path):
    run = RollingRun(tmp_path, scenario := endless([SUN]), "none").run(20).stop()
    ratings = {name: float(getattr(scenario.devices, name)[0]) for name in DEVICE_NUMBERS}
    join = Join(24, "new", scenario.buses.name[scenario.devices.bus[0]], 0, ratings, [0], [0])
    note_joins(tmp_path, [join])
    run.runs[0].grid.grow(wider := with_device(scenario, join))
    run.recorders[0].widen(wider)
    summary = check(run.run(30).stop().out, 1)
    assert (summary["devices"], summary["audited_s"], summary["record"]["sound"]) == (25, 30, True)
    [month] = tmp_path.glob("accounts/*/accounts.csv")
    assert month.read_bytes() == (tmp_path / "accounts.csv").read_bytes() and b"\nnew," in month.read_bytes()
    assert main(["report", str(tmp_path), "--jobs", "1"]) == 0


def test_a_light_record_of_a_run_with_an_end_is_unproven_until_that(tmp_path):
    run = RollingRun(tmp_path, replace(endless(), duration_s=8), "none").run(5).stop()
    assert check(tmp_path, 1)["record"]["counts"] == {"ends early": 1}
    assert fairvolt.Run(run.run(8).stop().out).kept


def test_a_damaged_month_is_kept_aside_and_put_together_again(tmp_path):
    run = RollingRun(tmp_path, endless(), "none").run(140).stop()
    [month] = tmp_path.glob("audit/*/months/*.npz")
    month.write_bytes(month.read_bytes()[:500])
    assert check(run.run(150).stop().out, 1)["record"]["sound"]
    assert month.with_name(f"damaged-1-{month.name}").stat().st_size == 500


def test_accounts_add_up_by_the_local_month_with_any_columns(tmp_path, monkeypatch):
    from fairvolt.audit.costs.accounts import Accounts

    run = RollingRun(tmp_path, endless([SUN]), "none", unix_s=time.mktime((2031, 12, 31, 23, 59, 43, 0, 0, -1)))
    run.run(20).stop()
    columns = Accounts.columns
    monkeypatch.setattr(Accounts, "columns", lambda self: (old := columns(self)) | {"new_s": old["out_of_band_s"]})
    run.run(30).stop()
    months = []
    for month in ("2031-12", "2032-01"):
        with (tmp_path / "accounts" / month / "accounts.csv").open(encoding="utf-8-sig") as file:
            months.append(max(csv.DictReader(file), key=lambda row: float(row["out_of_band_s"])))
    assert [float(month["out_of_band_s"]) for month in months] == pytest.approx([12, 13], abs=0.11)
    assert float(months[1]["new_s"]) == 10
    assert verdict_so_far(Record(tmp_path), 1, Scope(month="2031-12"))[0]["audited_s"] == 17


def test_an_audit_that_cannot_keep_up_costs_ticks_and_not_the_disk(tmp_path):
    run = RollingRun(tmp_path, endless(), "none", gigabytes=0.01).run(40)
    [(prefix, detail)] = rolling.pieces_on(tmp_path / rolling.DETAIL).items()
    detail[0].paths[0].write_bytes(bytes(10**7))
    assert run.budget.trim([prefix], []) == 1
    assert check(tmp_path, 1)["record"]["counts"] == {"ticks missing": 100}


@pytest.mark.parametrize(
    ("words", "refusal"),
    [
        *(
            ([command], "duration_s = inf is only for `run` and `prepare`")
            for command in ("simulate", "compare", "hosting")
        ),
        (["run", "--record", "full"], "goes with neither"),
        (["run", "--record-gb", "0.001"], "at least 0.01 "),
        (["run", "--record-gb", "nan"], "at least 0.01 "),
        (["run", "--no-dashboard", "--record-gb", "1e8"], "give a smaller --record-gb"),
    ],
)
def test_refusals(tmp_path, capsys, words, refusal):
    write_scenario(endless(), tmp_path / "scenario")
    assert main([*words, str(tmp_path / "scenario"), "--out", str(tmp_path / "out")]) == 2
    assert refusal in capsys.readouterr().err


def test_no_new_run_replaces_the_accounts(tmp_path, capsys):
    RollingRun(tmp_path, endless(), "none").run(2).stop()
    assert main(["simulate", "small:24", "--out", str(tmp_path)]) == 2
    assert "accounts would be lost" in capsys.readouterr().err
    assert "budget_bytes" in json.loads((tmp_path / "run.json").read_text())


def test_an_event_may_come_after_a_week(tmp_path):
    write_scenario(endless([SUN | {"at_s": 10**7}]), tmp_path)
    scenario = load_scenario(tmp_path)
    assert (scenario.duration_s, scenario.events[0].tick) == (math.inf, 10**8)
