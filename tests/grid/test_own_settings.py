"""When an inverter follows its own curves, how controllers take over from them, and meters that are off."""

import json
from dataclasses import replace

import numpy as np
import pytest
from rigs.grids.tiny_grids import Driver, event, fitted, tiny

import fairvolt
from fairvolt.grid.sensors import fixed_errors_pu
from fairvolt.scenario.own_curves import BUILT_IN, OwnCurve
from fairvolt.scenario.write import write_scenario
from fairvolt.signals import ON_STANDBY, STAY

ROOF = {"bus": 0, "kind": "solar", "kva": 12, "kw": 10, "ramp_kw_s": 5}
OWN_KVAR = -0.44 * 12 / 3  # at 1.04 pu
REAL_METERS = {"step_pu": 0.00042, "poll_s": 1.0, "dead_s": 0.5, "lag_s": 2.2}


def roofs(*events, v_pu=1.04, columns=(), **inverters):
    """At the source, so that none moves its own voltage."""
    events = [replace(each, number=number) for number, each in enumerate(events)]
    world = tiny([-1], [ROOF] * 3, events=events, links=[(0, 1), (1, 2), (0, 2)], duration_s=75)
    return fitted(replace(world, source_pu=v_pu), columns, **{"own_curve": "ieee1547"} | inverters)


def simulated(world, column, control="corridor"):
    """By tick and device. Nothing may jump, and every request must be acknowledged."""
    run = fairvolt.simulate(world, control=control, jobs=1)
    table = run.devices()
    assert abs(np.diff(table.cmd_kvar.to_numpy().reshape(-1, 3), axis=0)).max() < 0.5001
    answers = [json.loads(line) for line in (run.folder / "requests.jsonl").read_text().splitlines()]
    assert set({each["id"]: each["status"] for each in answers}.values()) <= {"acknowledged"}
    return table[column].to_numpy().reshape(-1, 3)


def test_with_no_command_it_follows_both_curves_and_a_battery_gives_only_vars():
    world = fitted(replace(tiny([-1], [ROOF, {"bus": 0}]), source_pu=1.08), own_curve="ieee1547")
    measured = Driver(world, started=False).step(400)
    assert measured["q_kvar"] == pytest.approx([-0.44 * 12, -4.4], abs=0.01)
    assert measured["p_kw"] == pytest.approx([5, 0], abs=0.01)


def test_each_follows_the_curve_that_its_row_names():
    curves = (*BUILT_IN, OwnCurve("steep", ((1.0, 0.1), (1.02, -0.1), (1.06, -0.3))))
    world = replace(roofs(columns={"own_curve": [0, -1, 2]}), curves=curves)
    assert Driver(world, started=False).step(300)["q_kvar"] == pytest.approx([0, OWN_KVAR, -0.2 * 12], abs=0.01)


def test_no_control_is_the_grid_with_no_commands():
    world = roofs(event(20, "source", buses=[0], to=1.07), event(30, "crash", devices=[1], down_s=3), **REAL_METERS)
    alone = Driver(world, started=False)
    alone.step(world.ticks - 1)
    assert np.array_equal(simulated(world, "q_kvar", "none"), alone.column("q_kvar"))


@pytest.mark.parametrize("meters", [{}, REAL_METERS])
@pytest.mark.parametrize("order", [{"order": "pause"}, {"order": "opt_out", "member": "d0"}])
def test_an_order_lets_go_until_it_ends(order, meters, tmp_path):
    write_scenario(roofs(v_pu=1.03, **meters), tmp_path)
    keys = "".join(f'{key} = "{value}"\n' for key, value in order.items())
    with (tmp_path / "scenario.toml").open("a") as file:
        file.write(f'[[event]]\nat_s = 5\nkind = "order"\nzone = "z0"\nfor_s = 45\n{keys}')
        file.write('[[event]]\nat_s = 25\nkind = "crash"\ndevices = ["d0"]\ndown_s = 2\n')
    kvar = simulated(fairvolt.load(tmp_path), "q_kvar")[:, 0]
    assert kvar[[245, 490, -1]] == pytest.approx([OWN_KVAR / 2, OWN_KVAR / 2, 0], abs=0.03)


@pytest.mark.parametrize("meters", [{}, REAL_METERS])
@pytest.mark.parametrize("control", ["corridor", "none"])
def test_a_cut_holds_on_its_own_settings_too(control, meters):
    cut, retire = event(20, "capacity", devices=[0, 1], scale=0.5), event(5, "retire", devices=[1])
    kvar = simulated(roofs(retire, cut, v_pu=1.03, **meters), "q_kvar", control)
    assert kvar[-1, :2] == pytest.approx([OWN_KVAR / 4 * (control == "none"), OWN_KVAR / 4], abs=0.02)


@pytest.mark.parametrize("meters", [{}, REAL_METERS])
def test_it_is_on_its_own_before_its_box_comes_and_after_it_is_retired(meters):
    events = event(20, "enroll", devices=[0]), event(50, "retire", devices=[0])
    world = roofs(*events, v_pu=1.03, columns={"takes_part": [False, True, True]}, **meters)
    assert simulated(world, "q_kvar")[[195, 495, -1], 0] == pytest.approx([OWN_KVAR / 2, 0, OWN_KVAR / 2], abs=0.02)


def test_a_roof_gives_up_no_more_than_its_owner_allows():
    world = tiny([-1, 0], [ROOF | {"bus": 1}] * 3, links=[(0, 1), (1, 2), (0, 2)], duration_s=20, r_ohm=9, x_ohm=0.1)
    world = fitted(replace(world, source_pu=1.04), {"most_spill": [0, 0.25, 0.5]})
    kw = simulated(world, "cmd_kw")
    assert kw.min(axis=0) == pytest.approx([0, -2.5, -5]) and kw[-1] == pytest.approx([0, -2.5, -5])


def test_each_meter_keeps_its_own_error_and_its_curve_goes_by_it():
    world = fitted(replace(tiny([-1], [ROOF] * 200), source_pu=1.04), meter_error_pu=0.01, own_curve="ieee1547")
    errors_pu, measured = fixed_errors_pu(world), Driver(world, started=False).step(300)
    assert -0.01 <= errors_pu.min() < -0.009 and 0.009 < errors_pu.max() <= 0.01
    assert measured["v_pu"] == pytest.approx(1.04 + errors_pu)
    assert measured["q_kvar"] == pytest.approx(OWN_KVAR * (1 + errors_pu / 0.02), abs=0.01)


def test_a_run_opens_at_rest_and_controllers_take_over_without_a_gap():
    noon = replace(fairvolt.load("noon:60"), duration_s=12, events=(), solar=1.0)
    run = fairvolt.simulate(fitted(noon, own_curve="ieee1547"), jobs=1)
    kvar = run.devices().groupby("t_s").q_kvar.sum()
    assert kvar.max() < 0.8 * kvar.iloc[0] < 0 and run.summary["out_of_band_bus_s"] == 0


@pytest.mark.parametrize(("late_ticks", "version", "taken"), [(0, 1001, 1001), (15, 1001, 0), (15, 0, 0)])
def test_a_rating_that_needs_no_set_point_never_takes_over_and_waits_if_the_vars_have_grown(late_ticks, version, taken):
    driver = Driver(roofs(event(1, "source", buses=[0], to=1.08)))
    driver.step(12)
    commands = driver.commands(position=STAY, version=version, scale=0.95, enrolled=1)
    before = driver.step(late_ticks)["cmd_kvar"].copy()
    driver.send(commands)
    measured = driver.step()
    assert (measured["version"] == taken).all() and (measured["position"] >= ON_STANDBY).all()
    assert (measured["cmd_kvar"] < before).all()
