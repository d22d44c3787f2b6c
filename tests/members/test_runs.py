"""Member regulators and capacitors on the lossy radio, under the audit."""

from dataclasses import replace

import numpy as np
import pytest
from rigs.grids.member_feeders import SLOW, bank, feeder, ganged, open_delta, run, single_phase, with_devices_only

from fairvolt.control.rules import DEFAULT_RULE
from fairvolt.grid.unbalanced.network import standby_settings
from fairvolt.scenario.members import with_regulators
from fairvolt.signals import Why
from fairvolt.units import STEPPER

REGULATOR = ["transformer.reg"]
SAG = {"at_s": 10, "kind": "source", "to": 0.92, "over_s": 40}  # far more than the inverters can make up
SWELL = {**SAG, "to": 1.07}
SERIES = ((ganged, "head", 1), (single_phase, "line", 4))


def customers_pu(scenario, found):
    return found.v_pu[:, scenario.devices.kind != STEPPER]


def assert_holds(scenario, found):
    assert found.broken == []
    assert abs(customers_pu(scenario, found)[-1] - 1).max() < 0.046
    assert not found.refused.keys() & {"too_soon", "out_of_range"}


@pytest.mark.parametrize(
    "regulators", [((single_phase, "reg", 1),), ((open_delta, "reg", 1),), SERIES], ids=["single", "delta", "series"]
)
@pytest.mark.parametrize("weather", [SAG, SWELL], ids=["sag", "swell"])
def test_taps_take_over_from_the_inverters_and_come_to_rest(regulators, weather):
    scenario = feeder(regulators)
    found = run(scenario, 110, [weather])
    assert_holds(scenario, found)
    travelled = abs(found.steppers[-1] - found.steppers[0]).sum()
    assert found.summary["tap_operations"] <= travelled + 4
    assert (found.steppers[-200:] == found.steppers[-1]).all()


@pytest.mark.parametrize("rule", ["none", "ieee1547", "local"])
def test_members_serve_rules_that_have_no_radio(rule):
    found = run(feeder(), 70, [SAG], rule)
    assert found.summary["promises"]["voltage"]["kept"]
    assert customers_pu(feeder(), found)[-1].min() > 0.955


def test_slow_meters():
    scenario = replace(feeder(), inverters=replace(feeder().inverters, **SLOW))
    found = run(scenario, 90, [SAG], "none")
    assert_holds(scenario, found)
    assert (np.diff(found.steppers[:, 0]) >= 0).all()


def test_a_member_ignores_a_set_point_that_its_customers_cannot_bear():
    scenario = feeder(extra="edit regcontrol.reg vreg=127.5")
    assert customers_pu(scenario, run(scenario, 20, rule="none")).max() < 1.045
    assert run(with_regulators(scenario, "own"), 1, rule="none").v_pu.max() > 1.05


@pytest.mark.parametrize(
    "fault",
    [{"kind": "crash", "down_s": 35, "disk": "lost"}, {"kind": "pause", "down_s": 35}, {"kind": "silence"}],
    ids=lambda fault: fault["kind"],
)
def test_without_its_controller_a_regulator_returns_to_its_own_setting_and_later_rejoins(fault):
    scenario = feeder()
    events = [SAG, {"at_s": 35, "devices": REGULATOR, **fault}, {"at_s": 70, "kind": "heal"}]
    found = run(scenario, 110, [*events, {"at_s": 80, "kind": "source", "to": 0.9}], DEFAULT_RULE)
    assert found.summary["promises"]["safety"]["kept"]
    assert found.summary["promises"]["harm"]["kept"]
    steps_s = found.step_times_s()
    assert not ((steps_s > 37.3) & (steps_s < 41.5)).any()  # its own delay starts afresh
    assert customers_pu(scenario, found)[690].max() == pytest.approx(122 / 120, abs=0.012)
    assert steps_s.max() < 80  # its own control would have answered the second sag; a member sees room


def test_a_controller_that_keeps_crashing_does_not_hold_its_regulator_still():
    crashes = [{"at_s": at_s, "kind": "crash", "devices": REGULATOR, "down_s": 2.2} for at_s in range(9, 50, 3)]
    found = run(feeder(), 50, [{**SAG, "to": 0.94, "over_s": 20}, *crashes], "none")
    assert found.broken == [] and len(found.step_times_s()) > 3


def test_restarts_do_not_hurry_the_steps():
    scenario = feeder(extra="edit regcontrol.reg tapdelay=15 delay=15")
    crashes = [{"at_s": at_s, "kind": "crash", "devices": REGULATOR, "down_s": 0.2} for at_s in range(12, 60, 9)]
    found = run(scenario, 60, [{**SAG, "over_s": 0}, *crashes], "none")
    assert len(found.step_times_s()) >= 3
    assert np.diff(found.step_times_s()).min() >= 15 - 1e-6
    assert "too_soon" not in found.refused


@pytest.mark.parametrize(("fault", "pu"), [("bias", 0.08), ("bias", -0.12), ("stuck", 0.9), ("spike", 1.5)])
@pytest.mark.parametrize("device", ["solar1", "transformer.reg"])
def test_one_bad_sensor_moves_no_tap(device, fault, pu):
    event = {"at_s": 10, "kind": "sensor", "devices": [device], "fault": fault, "pu": pu}
    assert run(feeder(), 35, [event], "none").summary["tap_operations"] == 0


def test_one_bad_sensor_does_not_block_a_tap():
    liar = {"at_s": 5, "kind": "sensor", "devices": ["solar1"], "fault": "bias", "pu": 0.1}
    assert_holds(feeder(), run(feeder(), 70, [liar, SAG], "none"))


def with_devices_only_at(poles, scenario):
    own = with_regulators(scenario, "own")
    return with_devices_only([int(name[1]) in poles for name in own.buses.name[own.devices.bus]], own)


def without_devices_beyond_the_regulator(extra=""):
    return with_devices_only_at(range(5), feeder(((ganged, "reg", 4),), extra))


def test_customers_with_no_device_between_two_regulators_are_read_by_the_second():
    series = feeder(((ganged, "head", 1), (ganged, "line", 5)), "edit line.s4 length=16\nedit regcontrol.head vreg=120")
    member = with_regulators(with_devices_only_at(range(6, 9), series), "member")
    found = run(
        member,
        70,
        [{"at_s": 5, "kind": "load", "to": 1.0, "over_s": 50}, {"at_s": 5, "kind": "solar", "to": 0, "over_s": 30}],
        "none",
    )
    assert found.broken == [] and found.summary["out_of_band_bus_s"] == 0
    assert found.steppers[-1, 0] > found.steppers[0, 0]


def test_just_after_a_start_a_regulator_steps_for_a_customer_who_is_out_of_band():
    found = run(feeder(), 12, [{**SAG, "at_s": 0.1, "over_s": 0}], "none")
    assert 2 < found.step_times_s()[0] < 3.5


def test_a_regulator_with_no_device_in_its_section_goes_by_its_own_terminals():
    member = with_regulators(without_devices_beyond_the_regulator("edit regcontrol.reg vreg=127.5"), "member")
    weather = [{**SAG, "to": 1.03, "over_s": 20}, {"at_s": 40, "kind": "source", "to": 0.98, "over_s": 10}]
    found = run(member, 70, weather, "none")
    assert found.summary["out_of_band_bus_s"] == 0
    assert 2 <= found.summary["tap_operations"] <= 6


def test_it_keeps_its_own_control_if_no_one_voltage_would_suit_that_section():
    own = without_devices_beyond_the_regulator("edit line.s5 length=40")
    sag = [{**SAG, "to": 0.97, "over_s": 0}]
    found, expected = run(with_regulators(own, "member"), 30, sag, "none"), run(own, 30, sag, "none")
    assert len(expected.step_times_s()) > 2
    assert np.array_equal(found.steppers, expected.steppers)


def test_a_regulator_covers_for_one_below_that_is_at_the_end_of_its_range():
    narrow = "\n".join(f"edit transformer.line{phase} wdg=2 mintap=0.99375 maxtap=1.00625 numtaps=2" for phase in "123")
    scenario = feeder(SERIES, narrow + "\nedit line.s5 length=9")
    scenario = replace(scenario, regulators=replace(scenario.regulators, patience_s=3))
    found = run(scenario, 100, [{"at_s": 5, "kind": "load", "to": 1.7}], "none")
    assert customers_pu(scenario, found)[100].min() < 0.95
    assert customers_pu(scenario, found)[-1].min() > 0.953
    assert found.steppers[-1, 0] > found.steppers[0, 0]


def test_more_patience_means_fewer_steps_and_more_effort():
    dip = [{"at_s": 5, "kind": "source", "to": 0.945, "over_s": 30}, {"at_s": 70, "kind": "source", "to": 1.0}]
    eager, lazy = (
        run(replace(feeder(), regulators=replace(feeder().regulators, patience_s=patience_s)), 80, dip, "local")
        for patience_s in (1, 1000)
    )
    assert lazy.summary["tap_operations"] < eager.summary["tap_operations"]
    assert lazy.summary["kvarh"] > eager.summary["kvarh"]


def test_a_capacitor_closes_to_relieve_the_inverters_and_never_on_their_absorption():
    scenario = feeder((), bank(450, dead_s=30))
    scenario = replace(scenario, regulators=replace(scenario.regulators, patience_s=3))
    sagging = run(scenario, 85, [{"at_s": 1, "kind": "source", "to": 0.962}], "local")
    assert sagging.steppers[[600, -1], 0].tolist() == [0, 1]
    assert run(scenario, 85, [{"at_s": 1, "kind": "source", "to": 1.05}], "local").steppers.max() == 0


def test_a_regulator_does_not_fight_one_below_that_has_gone_back_to_a_high_setting(monkeypatch):
    monkeypatch.setattr("fairvolt.grid.unbalanced.network.standby_controls", lambda own, *_: own)
    scenario = feeder(((ganged, "head", 1), (ganged, "line", 4)), "edit regcontrol.line vreg=127.5")
    scenario = replace(scenario, regulators=replace(scenario.regulators, patience_s=3))
    found = run(scenario, 100, [{"at_s": 5, "kind": "crash", "devices": ["transformer.line"], "down_s": 200}], "none")
    assert found.v_pu[-1].max() > 1.05
    assert len(found.step_times_s(0)) == 0


@pytest.mark.parametrize("regulators", [((ganged, "reg", 1),), ((single_phase, "reg", 1),), ((open_delta, "reg", 1),)])
def test_a_dead_regulator_with_a_bad_setting_holds_its_section_from_noon_to_the_evening_peak(regulators):
    names = feeder(regulators).circuit["switch_name"].tolist()
    high = "\n".join(f"edit regcontrol.{name.partition('.')[2]} vreg=127.5 delay=30" for name in names)
    events = [
        {"at_s": 2, "kind": "crash", "devices": names, "down_s": 200},
        {"at_s": 5, "kind": "solar", "to": 1, "over_s": 10},
        {"at_s": 40, "kind": "solar", "to": 0, "over_s": 30},
        {"at_s": 40, "kind": "load", "to": 1, "over_s": 30},
    ]
    found = run(feeder(regulators, high + "\nedit line.s5 length=15"), 90, events, "none")
    assert found.summary["out_of_band_bus_s"] == 0
    assert found.summary["tap_operations"] > 0


def test_only_a_regulator_whose_own_settings_would_not_do_gets_standby_settings():
    high = feeder(((single_phase, "reg", 1),), "edit regcontrol.reg1 vreg=126.5")
    assert list(standby_settings(high)) == ["transformer.reg1"]
    assert standby_settings(with_regulators(high, "own")) == {}


def test_a_regulator_that_hears_only_the_other_phases_returns_to_its_own_setting():
    scenario = feeder(((single_phase, "reg", 1),), "edit regcontrol.reg1 vreg=126.5")
    phase_a = scenario.devices.name[scenario.devices.zone == scenario.zones.index("A")].tolist()
    found = run(scenario, 30, [{"at_s": 10, "kind": "silence", "devices": phase_a}], "none")
    assert 15 < found.step_times_s(0)[0] < 22
    assert len(found.step_times_s(1)) == 0


def test_taps_make_room_while_the_inverters_work_for_customers_above_every_regulator():
    scenario = feeder(((ganged, "reg", 4),), "edit line.s5 length=12", solar=90)
    found = run(scenario, 70, [{"at_s": 5, "kind": "source", "to": 1.058, "over_s": 20}])
    downstream = np.array([int(name[1]) > 4 for name in scenario.buses.name[scenario.devices.bus]])
    assert found.summary["kvarh"] > 1
    assert abs(found.v_pu[-1, downstream] - 1).max() < 0.025


def test_a_peak_that_was_read_just_before_everyone_restarted_sends_no_tap_running():
    scenario = feeder()
    peak = [{"at_s": 10, "kind": "source", "to": 1.12}, {"at_s": 11.5, "kind": "source", "to": 1.0}]
    crashes = [{"at_s": at_s, "kind": "crash", "devices": REGULATOR, "down_s": 0.5} for at_s in range(15, 50, 5)]
    worst = scenario.devices.name[np.argsort(run(scenario, 1, rule="none").v_pu[-1])[-20:]].tolist()
    found = run(
        scenario, 60, [*peak, {"at_s": 11.3, "kind": "crash", "devices": worst, "down_s": 0.5}, *crashes], "none"
    )
    assert found.summary["tap_operations"] <= 4
    assert customers_pu(scenario, found)[200:].min() > 0.96


def test_taps_start_early_for_a_drift_as_quick_as_their_steps():
    scenario = replace(feeder(), inverters=replace(feeder().inverters, **SLOW))
    found = run(scenario, 60, [{"at_s": 15, "kind": "source", "to": 0.89, "over_s": 35}], "none")
    assert found.summary["out_of_band_bus_s"] == 0


def test_in_a_section_wider_than_the_band_the_taps_hold_the_near_end_and_leave_the_far_one_to_the_inverters():
    scenario = feeder(extra="edit line.s5 length=24")
    v_pu = customers_pu(scenario, run(scenario, 70, [{"at_s": 5, "kind": "load", "to": 1.55, "over_s": 30}], "none"))
    assert v_pu[-1].min() < 0.935
    assert 1.04 < v_pu[-1].max() < 1.05


def test_a_member_says_why_it_stepped():
    assert run(feeder(), 40, [SAG], "none").reasons()[0] == Why.AT_LIMIT
    eager = replace(feeder(), regulators=replace(feeder().regulators, patience_s=3))
    assert set(run(eager, 80, [{**SAG, "to": 0.945, "over_s": 70}], "none").reasons()) == {Why.RELIEVING}
    dead = run(feeder(), 50, [SAG, {"at_s": 5, "kind": "silence", "devices": REGULATOR}], "none")
    assert set(dead.reasons()) == {Why.FALLBACK}
