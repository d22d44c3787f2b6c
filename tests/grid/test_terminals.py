"""Which commands an inverter takes, and what it keeps."""

import numpy as np
import pytest
from rigs.grids.tiny_grids import Driver, event, tiny

from fairvolt.errors import InputError
from fairvolt.grid import nameplates
from fairvolt.signals import COMMAND, REPORT, Action

BATTERY = tiny([-1, 0], [{"bus": 1, "ramp_kw_s": 10}])
THREE = tiny([-1, 0], [{"bus": 1}] * 3)


def test_nothing_is_set_before_an_epoch_is_granted():
    assert Driver(BATTERY, started=False).hold(kw=1, epoch=0, start=0)["cmd_kw"] == 0


def test_only_the_next_epoch_is_granted_and_only_once():
    driver = Driver(BATTERY)
    asked = [(1, 8), (3, 9), (2, 10), (2, 11)]
    driver.send(*(driver.commands(action=Action.START, epoch=epoch, start=start) for epoch, start in asked))
    assert driver.step()[["epoch", "start"]].tolist() == [(2, 10)]
    assert driver.grid.refused == {"start": 3}


def test_a_new_start_fences_the_old_one_and_its_twin():
    driver = Driver(BATTERY)
    driver.hold(kw=1)
    driver.hold(action=Action.START, epoch=2, start=8)
    assert driver.hold(kw=2, version=5, scale=0.5)[["cmd_kw", "version"]].tolist() == [(1, 0)]
    assert driver.hold(kw=2, epoch=2, start=9)["cmd_kw"] == 1
    assert driver.hold(kw=2, epoch=2, start=8)["cmd_kw"] == 2
    assert driver.column("epoch")[:, 0].tolist() == [0, 0, 1, 1, 1, 1, 2]
    assert driver.grid.refused == {"fenced": 2}


@pytest.mark.parametrize(("age_ticks", "kw"), [(-1, 0), (0, 1), (19, 1), (20, 0)])
def test_the_cited_measurement_must_exist_and_be_under_two_seconds_old(age_ticks, kw):
    driver = Driver(BATTERY)
    driver.step(30)
    assert driver.hold(kw=1, tick=driver.grid.tick - age_ticks)["cmd_kw"] == kw


def test_a_repeated_or_overtaken_command_is_refused():
    driver = Driver(BATTERY)
    overtaken = driver.commands(kw=1)
    driver.step()
    driver.send(driver.commands(kw=0), driver.commands(kw=3), overtaken)
    assert driver.step()["cmd_kw"] == 0
    assert driver.grid.refused == {"reordered": 2}


@pytest.mark.parametrize(("first_kw", "then_kw"), [(1, 1), (0, -1)], ids=["moved", "unchanged"])
def test_an_answer_counts_only_if_the_echoed_set_point_is_still_in_force(first_kw, then_kw):
    driver = Driver(BATTERY)
    first = driver.commands(kw=first_kw)
    driver.step()
    driver.send(first, driver.commands(kw=-1))
    assert driver.step()["cmd_kw"] == then_kw


def test_a_late_command_expires_two_seconds_after_its_measurement_then_ramps_to_neutral():
    driver = Driver(BATTERY)
    late = driver.commands(kw=2.5, kvar=-1.5)
    driver.step(10)
    driver.send(late)
    driver.step(14)
    assert driver.column("cmd_kw")[20:, 0].tolist() == [2.5, 2.5, 1.5, 0.5, 0, 0]
    assert driver.column("cmd_kvar")[20:, 0].tolist() == [-1.5, -1.5, -0.5, 0, 0, 0]
    assert driver.column("command_age_ticks")[[11, 12, 21], 0].tolist() == [255, 11, 20]


def test_while_a_set_point_ramps_down_only_an_answer_to_the_latest_echo_counts():
    driver = Driver(BATTERY)
    driver.hold(kw=9)
    driver.step(21)
    assert driver.hold(kw=9, tick=driver.grid.tick - 1)["cmd_kw"] == 6
    assert driver.hold(kw=7)["cmd_kw"] == 7


def test_only_a_higher_version_with_a_real_scale_commits():
    driver = Driver(BATTERY)
    for version, scale in [(5, 0.5), (5, 0.25), (4, 0.25), (6, np.nan), (6, -1)]:
        driver.hold(version=version, scale=scale, enrolled=1)
    assert driver.grid.nameplates()[["version", "scale"]].tolist() == [(5, 0.5)]
    assert driver.grid.refused == {"malformed": 2}


def test_any_subset_in_any_order_and_strangers_are_ignored():
    driver = Driver(THREE)
    driver.send(driver.commands([2, 0], kw=[3, 1]), driver.commands([1], device=99, kw=9))
    assert driver.step()["cmd_kw"].tolist() == [1, 0, 3]


@pytest.mark.parametrize("seed", range(5))
def test_one_batch_of_commands_equals_one_command_at_a_time(seed):
    rng, together, apart = np.random.default_rng(seed), Driver(THREE), Driver(THREE)
    for _ in range(150):
        rows = rng.integers(3, size=rng.integers(1, 8))
        draw = {name: rng.integers(3, size=len(rows)) for name in ("kw", "action", "epoch", "tick", "version")}
        draw["epoch"] += together.measured["epoch"][rows] - 1
        draw["version"] += together.measured["version"][rows]
        commands = together.commands(rows, **draw | {"tick": np.maximum(together.grid.tick - draw["tick"], 0)})
        together.send(commands)
        for command in commands:
            apart.send(command[None])
        assert together.step().tolist() == apart.step().tolist()
    assert together.grid.refused == apart.grid.refused
    assert together.column("cmd_kw").any()


def test_reports_are_recorded_and_running_ends_half_a_second_after_the_last():
    driver, report = Driver(BATTERY, started=False), np.zeros(2, REPORT)
    report["messages"], report["silent_ticks"] = 8, [3, 4]
    driver.grid.accept(np.zeros(0, COMMAND), report)
    driver.step(6)
    assert driver.column("running")[:, 0].tolist() == [True] * 6 + [False]
    assert driver.column("messages")[:, 0].tolist() == [0, 16, 0, 0, 0, 0, 0]
    assert driver.column("silent_ticks")[:, 0].tolist() == [0, 4, 4, 4, 4, 4, 4]


def test_a_restarted_simulator_keeps_epoch_version_and_charge(tmp_path):
    before = Driver(BATTERY)
    before.hold(action=Action.START, epoch=2, start=8)
    before.hold(10, epoch=2, start=8, kw=360, version=3, scale=0.5, enrolled=1)
    nameplates.save(tmp_path / "inverters.npz", nameplates.Saved(before.grid.nameplates(), before.grid.tick, {}))

    saved, tick, _ = nameplates.load(tmp_path / "inverters.npz")
    after = Driver(BATTERY, started=False, first_tick=tick + 1)
    after.grid.restore(saved)
    after.send(before.commands(epoch=2, start=8, kw=360))
    kept = ["epoch", "start", "version", "out_kwh"]
    assert after.step()[kept].tolist() == before.measured[kept].tolist()
    assert after.hold(kw=1)["cmd_kw"] == 0
    assert after.hold(kw=1, epoch=2, start=8)["cmd_kw"] == 1
    assert after.column("epoch")[1:, 0].tolist() == [2, 2, 2]
    assert after.column("soc")[1] == before.column("soc")[-1] < 0.49


def test_saved_numbers_that_cannot_be_read_are_refused(tmp_path):
    np.savez(tmp_path / "newer.npz", format=2)
    (tmp_path / "torn.npz").write_bytes((tmp_path / "newer.npz").read_bytes()[:40])
    for name, message in [("newer.npz", "format 2"), ("torn.npz", "cannot read")]:
        with pytest.raises(InputError, match=message):
            nameplates.load(tmp_path / name)


def test_growing_keeps_every_other_device_as_it_was():
    devices, cloud = [{"bus": 1}, {"bus": 1, "kind": "solar"}], event(0.3, "solar", devices=[1], to=0.0, over_s=2)
    small = tiny([-1, 0], devices, lag_s=0.5, noise_pu=0.001)
    wide = tiny([-1, 0], [*devices, {"bus": 1}], lag_s=0.5, noise_pu=0.001, events=[event(1, "enroll", devices=[2])])
    steady, grown = Driver(small), Driver(small)
    for driver in (steady, grown):
        driver.grid.add(cloud)
        driver.hold(5, kw=-2, kvar=1)
    grown.grid.grow(wide)
    assert grown.step(25)[:2].tolist() == steady.step(25).tolist()
    grown.hold(rows=[2], action=Action.START)
    assert grown.hold(30, rows=[2], kw=3, version=1, scale=1, enrolled=1)["p_kw"][2] == pytest.approx(3, abs=0.01)
    assert [block.v_pu.shape for block in grown.blocks[:2]] == [(7, 2), (10, 3)]


def test_a_cloud_sent_live_also_covers_a_device_that_joins_under_it():
    panel = {"bus": 1, "kind": "solar"}
    driver = Driver(tiny([-1, 0, 0], [panel]))
    driver.grid.add(event(0.2, "solar", devices=[0], buses=[1], to=0.5))
    driver.step(3)
    driver.grid.grow(tiny([-1, 0, 0], [panel, panel, panel | {"bus": 2}]))
    assert driver.step()["sun_kw"].tolist() == [5, 5, 10]
