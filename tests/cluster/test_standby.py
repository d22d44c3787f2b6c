"""Standby curves on real processes."""

import shutil
from dataclasses import replace

from rigs.processes.real_cluster import PATIENCE_S, fairvolt, logged, started, until

from fairvolt.grid import nameplates
from fairvolt.record.read import Record
from fairvolt.scenario.load import load_scenario
from fairvolt.scenario.write import write_scenario
from fairvolt.simulation.simulate import simulate
from fairvolt.units import COMMAND_LIFE_TICKS


def test_curves_hold_the_band_after_a_power_cut_from_which_no_host_returns(tmp_path):
    write_scenario(replace(load_scenario("noon:60"), solar=1.0, events=(), duration_s=600), tmp_path / "scenario")
    cluster, log, out, data = (tmp_path / name for name in ("cluster", "grid.log", "out", "data"))
    assert fairvolt("prepare", tmp_path / "scenario", "--out", cluster, "--hosts", 3).returncode == 0

    def are_saved():
        saved = nameplates.load(data / nameplates.FILE_NAME)
        return saved and saved.memory["0.terminals.curve"].all()

    with started() as start:
        for host in range(3):
            start(tmp_path / "hosts.log", "host", cluster, "--index", host)
        start(log, "grid", cluster, "--out", out, "--data", data, "--wait-s", 600)
        until(are_saved)
    until(lambda: logged(log, "stopped"))  # the recorder
    with started() as start:
        grid = start(log, "grid", cluster, "--out", out, "--data", data, "--wait-s", 0)
        until(lambda: len(logged(log, "started")) == 2)
        resumed_tick = logged(log, "started")[-1]["first_tick"]
        until(lambda: any(entry["tick"] > resumed_tick + 50 for entry in logged(log, "progress")))
        grid.terminate()
        grid.wait(PATIENCE_S)
    record = Record(out)
    *_, last = (block for block in record.blocks(record.regions()[0]) if block.first_tick >= resumed_tick)
    assert (last.command_age_ticks[-1] > COMMAND_LIFE_TICKS).all()
    idle = simulate(replace(load_scenario(tmp_path / "scenario"), duration_s=1), tmp_path / "idle", "none", jobs=1)
    assert not last.running.any() and last.v_pu.max() < 1.05 < idle["v_max_pu"]


def test_old_data_of_a_grid_process_gives_no_paused_inverter_its_curve_back(tmp_path):
    write_scenario(replace(load_scenario("noon:12"), events=(), duration_s=600), tmp_path / "scenario")
    cluster, log, data, old = (tmp_path / name for name in ("cluster", "grid.log", "data", "old"))
    assert fairvolt("prepare", tmp_path / "scenario", "--out", cluster, "--hosts", 1).returncode == 0

    def saved_in(folder, test):
        return until(lambda: (saved := nameplates.load(folder / nameplates.FILE_NAME)) and test(saved) and saved)

    with started() as start:
        start(tmp_path / "hosts.log", "host", cluster, "--index", 0)
        grid = start(log, "grid", cluster, "--out", tmp_path / "first", "--data", data, "--wait-s", 600)
        saved_in(data, lambda saved: saved.memory["0.terminals.curve"].all())
        shutil.copytree(data, old, ignore=shutil.ignore_patterns(".*"))
        old_tick = nameplates.load(old / nameplates.FILE_NAME).tick
        assert fairvolt("pause", "--zone", "F01", "--cluster", cluster, "--timeout", PATIENCE_S).returncode == 0
        last_tick = saved_in(data, lambda saved: saved.tick > old_tick + 40).tick
        grid.terminate()
        grid.wait(PATIENCE_S)
        grid = start(log, "grid", cluster, "--out", tmp_path / "second", "--data", old, "--wait-s", 600)
        saved_in(old, lambda saved: saved.tick > last_tick)
        grid.terminate()
        grid.wait(PATIENCE_S)
    record = Record(tmp_path / "second")
    assert not next(record.blocks(record.regions()[0])).curve.any()
