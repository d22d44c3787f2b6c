"""An inverter's standby curve: who may set it, how it is followed, and how commands take over from it."""

from dataclasses import replace

import numpy as np
import pytest
from rigs.grids.tiny_grids import Driver, event, fitted, standby_curve, tiny

from fairvolt.grid.lasting import recall, remembered
from fairvolt.grid.nameplates import SHOWN
from fairvolt.signals import ON_STANDBY, TAKES_NO_CURVE, Action, carried_curves

FULL_KVAR = 4.4


def at(v_pu, *events, columns=(), ramp_kw_s=50, **inverters):
    """A battery at the source, so that it does not move its own voltage."""
    world = tiny([-1], [{"bus": 0, "ramp_kw_s": ramp_kw_s}], events=events, duration_s=100)
    return fitted(replace(world, source_pu=v_pu), columns, **inverters)


def write(driver, curve=None, **fields):
    commands = driver.commands(**{"action": Action.CURVE_AND_NEUTRAL} | fields)
    carried_curves(commands)[:] = standby_curve() if curve is None else curve
    driver.send(commands)
    driver.step()
    return driver


@pytest.mark.parametrize(("v_pu", "ratio"), [(0.9, 1), (0.97, 0.5), (0.99, 0), (1.02, 0), (1.035, -0.75), (1.1, -1)])
def test_at_a_lapse_the_vars_go_to_the_curve_and_the_power_to_neutral(v_pu, ratio):
    driver = write(Driver(at(v_pu, ramp_kw_s=2)))
    driver.hold(30, kw=1, kvar=1)
    assert driver.step(19)["q_kvar"] == 1 and driver.measured["position"] == 0
    assert driver.step()["position"] == ON_STANDBY
    assert driver.step(80)["q_kvar"] == pytest.approx(ratio * FULL_KVAR, abs=1e-3) and driver.measured["p_kw"] == 0
    assert abs(np.diff(driver.column("cmd_kvar")[5:, 0])).max() < 0.2001


@pytest.mark.parametrize(
    ("response_s", "inverters", "expected_s"),
    [
        (5, {}, 5),
        (5, {"lag_s": 1.0, "poll_s": 3.0, "dead_s": 0.5}, 5.5),
        (1, {"lag_s": 2.0}, 4.6),
        (1, {"mode_change_s": 5.9}, 5.9),
    ],
)
def test_it_takes_its_response_time_unless_the_inverter_is_slower(response_s, inverters, expected_s):
    driver = write(Driver(at(1.05, **inverters)), standby_curve(response_s))
    driver.step(120)
    lapsed = driver.column("command_age_ticks")[3:, 0] > 20
    short = driver.column("q_kvar")[3:, 0] > -0.9 * FULL_KVAR
    assert (lapsed & short).sum() / 10 == pytest.approx(expected_s, abs=0.15)


@pytest.mark.parametrize("fields", [{"epoch": 2}, {"start": 8}, {"tick": 1}, {"version": 4}])
def test_a_fenced_stale_or_outdated_controller_sets_no_curve(fields):
    driver = Driver(at(1.05))
    driver.hold(30, version=5, scale=1, enrolled=1)
    assert write(driver, **{"version": 5} | fields).step(60)["q_kvar"] == 0
    assert write(driver, version=5).step(60)["q_kvar"] < -4


@pytest.mark.parametrize(
    "world",
    [at(1.05, takes_curve=False), at(1.05, columns={"takes_curve": [0.0]}), at(1.05, columns={"kvar_gain": [-1.0]})],
)
def test_an_inverter_that_takes_no_curve_says_so_and_goes_neutral(world):
    measured = write(Driver(world)).step(60)
    assert measured["q_kvar"] == 0 and measured["still_ticks"] == TAKES_NO_CURVE


@pytest.mark.parametrize("lapsed_ticks", [25, 300])
def test_a_retirement_that_a_host_shows_leaves_no_set_point_behind(lapsed_ticks):
    driver = write(Driver(at(1.05, ramp_kw_s=0.1)))
    driver.hold(30, kw=4, kvar=-1)
    driver.step(lapsed_ticks)
    shown = np.zeros(1, SHOWN)
    shown["device"], shown["version"], shown["scale"] = driver.measured["device"], 9, 1
    driver.grid.catch_up(shown)
    driver.step(3)
    for name in ("enrolled", "cmd_kw", "cmd_kvar"):
        assert driver.column(name)[-4, 0] and not driver.column(name)[-3:].any()


def test_a_curve_prolongs_no_command():
    driver = Driver(at(1.0))
    driver.hold(kw=1)
    driver.step(15)
    assert write(driver, action=Action.CURVE).measured["p_kw"] == 1
    assert driver.step(4)["p_kw"] == 0 and driver.measured["position"] == ON_STANDBY


@pytest.mark.parametrize(("scale", "enrolled"), [(0.5, 1), (1, 0)])
def test_it_agrees_with_a_cut_and_a_retirement(scale, enrolled):
    driver = write(Driver(at(1.05, columns={"takes_part": [False]})), version=1, scale=1, enrolled=1)
    driver.hold(version=2, scale=scale, enrolled=enrolled)
    driver.step(80)
    assert driver.column("q_kvar").min() == pytest.approx(-FULL_KVAR * scale * enrolled, abs=1e-3)


def test_a_faulty_sensor_misleads_it():
    driver = write(Driver(at(1.0, event(1, "sensor", devices=[0], fault="bias", pu=0.03, down_s=9))))
    assert driver.step(90)["q_kvar"] == pytest.approx(-FULL_KVAR / 2, abs=1e-3)
    assert driver.step(90)["q_kvar"] == 0


def test_a_late_command_takes_over_from_a_moving_curve_within_the_ramp():
    driver = write(Driver(at(1.05, ramp_kw_s=1)))
    late = driver.commands(kvar=driver.step(30)["cmd_kvar"] + 0.1)
    reached = driver.step(3)["cmd_kvar"]
    driver.send(late)
    assert driver.step()["position"] == 0 and driver.measured["cmd_kvar"] == pytest.approx(reached + 0.1)


def test_a_late_command_commits_no_cut_that_the_curve_has_left_behind():
    driver = write(Driver(at(1.05, ramp_kw_s=1)))
    late = driver.commands(kvar=driver.step(22)["cmd_kvar"], version=1, scale=0.1, enrolled=1)
    driver.step(10)
    driver.send(late)
    assert driver.step()["version"] == 0


def test_it_lasts_through_a_restart_of_the_grid():
    old, new = write(Driver(at(1.05))), Driver(at(1.05), started=False, first_tick=50)
    new.grid.restore(old.grid.nameplates())
    recall(new.grid, remembered(old.grid))
    assert new.step(60)["q_kvar"] == pytest.approx(-FULL_KVAR, abs=1e-3)


@pytest.mark.parametrize("late_ticks", [1, 10, 18])
def test_a_late_first_command_ramps_from_where_the_curve_has_taken_the_output(late_ticks):
    driver = write(Driver(at(1.05, ramp_kw_s=1, lag_s=1.0)), action=Action.CURVE)
    driver.step(3)
    late = driver.commands(kvar=driver.measured["q_kvar"] + 0.1)
    reached = driver.step(late_ticks)["q_kvar"]
    driver.send(late)
    assert driver.step()["position"] == 0 and driver.measured["cmd_kvar"] == pytest.approx(reached + 0.1)
    assert driver.grid.refused == {"taken_in_part": 1}


@pytest.mark.parametrize("late_ticks", [0, 2, 15])
@pytest.mark.parametrize("too_far_kvar", [0.11, 2.0])
def test_a_bad_first_command_shows_whole_though_it_is_late(late_ticks, too_far_kvar):
    driver = write(Driver(at(1.05, ramp_kw_s=1, lag_s=1.0)), action=Action.CURVE)
    driver.step(3)
    bad = driver.commands(kvar=driver.measured["q_kvar"] + too_far_kvar)
    driver.step(late_ticks)
    driver.send(bad)
    assert driver.step()["cmd_kvar"] == bad["kvar"] and not driver.grid.refused


def test_a_first_command_is_refused_and_counted_once_the_output_has_left_it_behind():
    driver = Driver(at(1.0, ramp_kw_s=1, lag_s=1.0))
    driver.hold(30, kw=1)
    driver.send(driver.commands(epoch=2, action=Action.START))
    driver.step()
    late = driver.commands(epoch=2, kw=driver.measured["p_kw"] - 0.09)
    driver.step(5)
    driver.send(late)
    assert driver.step()["cmd_kw"] == 1 and driver.grid.refused == {"overtaken": 1}
