"""A grid process that starts again finds its steppers, trip relays and commands as it left them."""

from dataclasses import replace

import numpy as np
import pytest
from known_faults import assert_mended, still_broken
from rigs.grids.member_feeders import bank, feeder
from rigs.grids.tiny_grids import Driver, event, fitted, standby_curve, tiny
from rigs.processes.real_cluster import PATIENCE_S, fairvolt, logged, started, until

from fairvolt.cluster.grid_process.part import Part
from fairvolt.grid import nameplates
from fairvolt.grid.lasting import recall, remembered
from fairvolt.grid.simulator import Grid
from fairvolt.record.read import Record
from fairvolt.scenario.events import with_events
from fairvolt.scenario.members import with_regulators
from fairvolt.scenario.write import write_scenario
from fairvolt.signals import Action, carried_curves

SAG = [{"at_s": 1, "kind": "source", "to": 0.9}]


def history(scenario, ticks, path, restart_every=None):
    """For each tick: the steppers, how long members have stood still, and the inverters' service."""
    blocks, still_ticks, saved = [], [], None
    for first in range(0, ticks, restart_every or ticks):
        part = Part(scenario, np.zeros(len(scenario.devices), int), [0], lambda _, block: blocks.append(block), first)
        if saved:
            part.restore(nameplates.load(path))
        still_ticks += [part.step()["still_ticks"].tolist() for _ in range(restart_every or ticks)]
        part.close()
        nameplates.save(path, saved := part.state(first + (restart_every or ticks) - 1))
    steppers, service = (np.concatenate([getattr(block, name) for block in blocks]) for name in ("steppers", "service"))
    return steppers.tolist(), still_ticks, service.tolist()


def reversing():
    scenario = feeder(extra="edit regcontrol.reg reversible=yes revneutral=yes revdelay=4 revthreshold=10")
    return with_events(replace(scenario, solar=0.0), [{"at_s": 1, "kind": "solar", "to": 1}, *LIGHT_LOAD])


def cycling_bank():
    scenario = feeder(
        regulators=(), extra=f"{bank(300, 8)}\nedit capcontrol.bank onsetting=112 offsetting=124 delay=2 delayoff=2"
    )
    sources = [{"at_s": at_s, "kind": "source", "to": to} for at_s, to in ((0.5, 0.85), (4, 1.1), (7, 0.85))]
    return with_events(scenario, sources)


LIGHT_LOAD = [{"at_s": 1, "kind": "load", "to": 0.05}]


@pytest.mark.parametrize("control", ["own", "member"])
@pytest.mark.parametrize(
    "world", [lambda: with_events(feeder(), SAG), reversing, cycling_bank], ids=["tap", "reverse", "bank"]
)
def test_restarts_change_nothing_that_a_switch_does(tmp_path, world, control):
    scenario = with_regulators(replace(world(), duration_s=21), control)
    unbroken = history(scenario, 210, tmp_path / "saved.npz")
    assert np.count_nonzero(np.diff(unbroken[0], axis=0)) >= 2
    assert history(scenario, 210, tmp_path / "saved.npz", restart_every=30) == unbroken


def test_a_tripped_inverter_waits_out_its_time_through_restarts(tmp_path):
    swell = [event(at_s, "source", buses=[0, 1], to=to) for at_s, to in ((0.5, 1.15), (3, 1.0))]
    roof = tiny([-1, 0], [{"bus": 1, "kind": "solar"}], events=swell)
    scenario = fitted(roof, trip_pu=1.1, trip_s=1.5, reenter_s=2.5, reenter_ramp_s=2.5)
    unbroken = history(scenario, 100, tmp_path / "saved.npz")
    assert {2, 3} <= {service for (service,) in unbroken[2]}
    assert history(scenario, 100, tmp_path / "saved.npz", restart_every=10) == unbroken


def discharging():
    """Two batteries with standby curves, which have begun to give 4 kW by tick 29, and a way to go on from there."""
    scenario = fitted(tiny([-1, 0], [{"bus": 1}] * 2, lag_s=1.0, load_kw=30.0), poll_s=0.3, dead_s=0.2)
    driver = Driver(scenario)
    carried_curves(curves := driver.commands(action=Action.CURVE))[:] = standby_curve()
    driver.send(curves)
    driver.hold(28, kw=4, kvar=-1)
    plates, memory, motion = driver.grid.nameplates(), remembered(driver.grid), driver.grid.motion()

    def restarted(first_tick=30, **of_the_first):
        columns = {name: getattr(scenario.devices, name).copy() for name in of_the_first}
        for name, value in of_the_first.items():
            columns[name][0] = value
        tables = replace(scenario, devices=replace(scenario.devices, **columns))
        grid = Grid(tables, lambda _: None, first_tick=first_tick)
        grid.restore(plates)
        recall(grid, memory)
        grid.go_on_from([motion], 29)
        return grid

    return driver, restarted


def shown_by(grid):
    shown = np.zeros(2, nameplates.SHOWN)
    shown[list(nameplates.NAMEPLATE.names)], shown["tick"] = grid.nameplates(), grid.tick
    return shown


def course(grid, until_tick=120):
    return [
        (grid.step()[["cmd_kw", "cmd_kvar", "out_kwh"]].tolist(), np.array(grid.true_powers).tolist())
        for _ in range(grid.tick + 1, until_tick)
    ]


def test_commands_lapse_through_a_restart_just_as_without_one():
    driver, restarted = discharging()
    unbroken = course(driver.grid, 37)
    shown = shown_by(driver.grid)
    unbroken += course(driver.grid)
    assert unbroken[0][0][0][:2] == (4, -1) and unbroken[-1][0][0][0] == 0 < unbroken[-1][0][0][1]
    assert course(restarted()) == unbroken and course(restarted(60)) == unbroken[30:]
    (skipping := restarted()).skip_to(40)
    assert course(skipping) == unbroken[10:]
    (replaying := restarted()).catch_up(shown)  # ticks that a host has seen are not charged for twice
    assert course(replaying)[6:] == unbroken[6:]


@pytest.mark.parametrize(("scale", "enrolled", "kw"), [(0.25, True, 1), (2, True, 4), (1, False, 0)])
def test_an_inherited_output_shrinks_to_a_cut_that_only_hosts_had_saved(scale, enrolled, kw):
    driver, restarted = discharging()
    shown = shown_by(driver.grid)
    shown[["version", "scale", "enrolled"]][0] = 1001, scale, enrolled
    (cut := restarted()).catch_up(shown)
    (presumed := restarted()).presume(shown[:1])
    presumed.presume(shown[:1])
    (uncut := restarted(40)).step()
    for grid in (cut, presumed):
        grid.skip_to(40)
        assert grid.step()[["cmd_kw", "cmd_kvar"]].tolist() == [(kw, -kw / 4), (4, -1)]
        assert np.allclose(grid.true_powers[:2], np.array(uncut.true_powers[:2]) * [kw / 4, 1])


def test_a_cut_that_is_learned_between_two_ticks_ends_a_command_outside_it_but_not_a_curves_vars():
    driver, restarted = discharging()
    shown = shown_by(driver.grid)
    shown[["version", "scale"]][0] = 1001, 0.4
    (commanded := restarted()).catch_up(shown)
    assert commanded.step()["cmd_kw"].tolist() == [0, 4] and commanded.true_powers[0][0] == 0
    kvar = (standing_by := restarted(250)).true_powers[1][0]
    shown["scale"][0] = 0.97
    standing_by.catch_up(shown)
    standing_by.step()
    assert standing_by.true_powers[1][0] > 0.99 * kvar > 0


@pytest.mark.parametrize("scale", [0.97, 0.6])
def test_a_command_that_is_inside_such_a_cut_goes_on(scale):
    driver, restarted = discharging()
    shown = shown_by(driver.grid)
    shown[["version", "scale"]][0] = 1001, scale
    (cut := restarted()).catch_up(shown)
    (uncut := restarted()).step()
    assert cut.step()[["cmd_kw", "cmd_kvar"]].tolist() == [(4, -1)] * 2
    assert np.allclose(cut.true_powers[:2], uncut.true_powers[:2])


@still_broken("only the first tick shrinks an inherited command")
def test_one_that_is_just_outside_it_only_shrinks():
    driver, restarted = discharging()
    shown = shown_by(driver.grid)
    shown[["version", "scale"]][0] = 1001, 0.44
    (grid := restarted()).catch_up(shown)
    kw = grid.step()["cmd_kw"][0]
    assert 0 <= kw < 4
    assert_mended(kw > 1.73, kw)


def test_nothing_is_inherited_from_an_old_disk():
    (old := discharging()[1]()).disinherit()
    assert old.step()[["cmd_kw", "cmd_kvar"]].tolist() == [(0, 0)] * 2 and not np.any(old.true_powers[:2])


def test_a_long_skip_ends_the_commands_and_leaves_the_vars_to_the_curves():
    _, restarted = discharging()
    (commanded := restarted()).skip_to(1000)
    assert not commanded.step()["cmd_kw"].any() and not commanded.true_powers[0].any()
    kvar = (standing_by := restarted(400)).step()["cmd_kvar"]
    standing_by.skip_to(1000)
    assert kvar.all() and standing_by.step()["cmd_kvar"] == pytest.approx(kvar, rel=0.01)


@pytest.mark.parametrize("limit", [{"ramp_kw_s": 0.1}, {"vars_only": True}, {"soc_reserve": 0.45}, {"lag_s": 4.0}])
def test_no_command_is_inherited_under_other_limits(limit):
    _, restarted = discharging()
    assert restarted(**limit).step()["cmd_kw"].tolist() == [0, 4]


def test_member_taps_outlive_the_kill_of_the_grid_process(tmp_path):
    scenario = replace(feeder(extra="edit regcontrol.reg delay=600"), duration_s=600)
    write_scenario(with_events(scenario, SAG), tmp_path / "scenario")
    cluster, log, out = tmp_path / "cluster", tmp_path / "grid.log", tmp_path / "out"
    assert fairvolt("prepare", tmp_path / "scenario", "--out", cluster, "--control", "none").returncode == 0
    with started() as start:
        for host in range(3):
            start(tmp_path / "hosts.log", "host", cluster, "--index", host)
        grid = start(log, "grid", cluster, "--out", out, "--wait-s", 600)
        until(lambda: len(logged(log, "progress")) > 8)
        grid.kill()
        until(lambda: logged(log, "stopped"))  # its recorder
        grid = start(log, "grid", cluster, "--out", out, "--wait-s", 600)
        until(lambda: len(logged(log, "started")) == 2)
        resumed_tick = logged(log, "started")[-1]["first_tick"]
        until(lambda: logged(log, "progress")[-1]["tick"] > resumed_tick + 10)
        grid.terminate()
        grid.wait(PATIENCE_S)
    record = Record(out)
    taps = {block.first_tick: block.steppers[:, 0] for block in record.blocks(record.regions()[0])}
    assert taps[0][0] + 2 <= taps[70][-1] <= taps[resumed_tick][0]
