"""Where taps answer control, the audit holds a run against a run of its own with no control."""

import tarfile
from dataclasses import replace
from pathlib import Path

import numpy as np
import pytest
from control.test_next_phase import INSIDE_KW, street
from rigs.audits.regulated_line import regulated_line
from rigs.audits.rolling_runs import RollingRun
from rigs.audits.runs import audit, broken, first_breach, judge, play, state, steps
from rigs.runs import zone_runs

import fairvolt
from fairvolt.audit.check import check
from fairvolt.audit.harm.futile_spills import FutileSpills
from fairvolt.audit.results.table import lines
from fairvolt.audit.stream.stretch import cut
from fairvolt.scenario.events import with_events
from fairvolt.scenario.members import with_regulators

FIGURES = ("out_of_band_bus_s", "v_min_pu", "v_max_pu", "tap_operations", "losses_kwh", "substation_kvarh")
IDLE_CAPACITOR = """
new capacitor.bank bus1=mid kv=12.47 kvar=60 states=[0]
new capcontrol.bank capacitor=bank element=line.trunk type=voltage ptratio=60 on=100 off=140
"""
SUNRISE = [{"at_s": 1, "kind": "solar", "to": 1}]


def under_clouds(duration_s):
    """Some clouds are shorter than the regulator's delay, so where it rests depends on its timer."""
    scenario = regulated_line(set_v=124, trunk=40, duration_s=duration_s, extra="edit regcontrol.reg delay=25")
    times_s = np.cumsum(np.resize([31, 17, 43, 22, 36], 30))
    clouds = [{"at_s": int(at_s), "kind": "solar", "to": (0.2, 1, 0.6)[n % 3]} for n, at_s in enumerate(times_s)]
    return with_events(scenario, [cloud for cloud in clouds if cloud["at_s"] < duration_s])


def assert_is_its_own_baseline(summary):
    assert summary["tap_operations"] > 20 and summary["out_of_band_bus_s"] > 20 and not broken(summary, "harm")
    assert {name: summary["no_control"][name] for name in FIGURES} == pytest.approx(
        {name: summary[name] for name in FIGURES}, rel=1e-4
    )


@pytest.mark.parametrize("how", [{}, {"record": "light", "parts": 2}])
def test_a_run_with_no_control_is_its_own_baseline(how):
    assert_is_its_own_baseline(fairvolt.simulate(under_clouds(730), control="none", jobs=1, **how).summary)


def test_so_is_a_record_that_rolls(tmp_path):
    RollingRun(tmp_path / "record", replace(under_clouds(600), duration_s=np.inf), "none").run(600).stop()
    assert_is_its_own_baseline(check(tmp_path / "record", 1))


def test_no_control_has_the_regulators_own_settings_and_the_recorded_cuts():
    scenario = under_clouds(120)
    cut_roof = with_events(
        scenario, [{"at_s": 9, "kind": "capacity", "devices": [scenario.devices.name[0]], "scale": 0.5}]
    )
    alone = fairvolt.simulate(cut_roof, control="none", jobs=1).summary
    assert alone["no_control"]["losses_kwh"] == pytest.approx(alone["losses_kwh"], rel=1e-4)
    assert alone["derated_kwh"] > 0.5 > alone["curtailed_kwh"] and "withheld" in "".join(lines(alone))
    alone, joined = audit(scenario), fairvolt.simulate(with_regulators(scenario, "member"), jobs=1).summary
    assert joined["no_control"] == alone["no_control"] and joined["tap_operations"] != alone["tap_operations"]


def test_a_bus_that_wound_up_taps_leave_out_of_band_was_pushed_there():
    summary = audit(regulated_line(set_v=124, trunk=60, duration_s=40), ratio=steps((1, -0.6), (25, 0)))
    breach = first_breach(summary, "harm")
    assert breach["rule"] == "pushed out of band" and 25 < breach["t_s"] < 26
    assert (summary["no_control"]["tap_operations"], summary["no_control"]["out_of_band_bus_s"]) == (0, 0)


def just_inside(duration_s, out_until_s):
    """With no control its home is just out of band for so long, and then just inside. Vars take it out again."""
    scenario = regulated_line(1.048, far=2, duration_s=duration_s, extra=IDLE_CAPACITOR)
    return with_events(scenario, [{"at_s": out_until_s, "kind": "source", "to": 1.046}])


@pytest.mark.parametrize(("pushed_s", "rules"), [(3, set()), (5, {"more time out of band"})])
def test_control_may_add_a_tenth_to_the_time_out_of_band(pushed_s, rules):
    assert broken(audit(just_inside(70, 40), ratio=steps((50, 0.6), (50 + pushed_s, 0))), "harm") == rules


def test_what_control_gained_over_five_minutes_ago_excuses_nothing():
    scenario, ratio = just_inside(420, 100), steps((0, -0.6), (100, 0), (380, 0.6), (384, 0))
    summary = audit(scenario, ratio=ratio)
    assert summary["out_of_band_bus_s"] < summary["no_control"]["out_of_band_bus_s"] / 10
    assert (breach := first_breach(summary, "harm"))["rule"] == "more time out of band" and 395 < breach["t_s"] <= 400


@pytest.mark.parametrize(("until_s", "rules"), [(19, set()), (23, {"more time out of band"})])
def test_the_ten_seconds_after_a_shock_are_left_to_the_voltage_promise(until_s, rules):
    scenario = with_events(
        regulated_line(1.03, far=2, duration_s=30, extra=IDLE_CAPACITOR), [{"at_s": 10, "kind": "source", "to": 1.046}]
    )
    assert broken(audit(scenario, ratio=steps((0, 0.6), (until_s, 0))), "harm") == rules


def slow_regulator(duration_s):
    """In full sun its home is out of band until it has waited for 45 s and stepped down."""
    waits = "edit regcontrol.reg delay=45"
    return with_events(regulated_line(set_v=124, trunk=40, duration_s=duration_s, solar=0.1, extra=waits), SUNRISE)


def test_a_spill_that_keeps_a_regulator_from_moving_is_needless():
    summary = audit(slow_regulator(40), ratio=steps((1, -1.3)))
    assert (state(summary, "voltage"), broken(summary, "harm")) == ("kept", {"needless curtailment"})


def test_one_that_holds_the_band_while_the_regulator_waits_is_not():
    scenario = slow_regulator(60)
    summary = audit(scenario, ratio=steps((1, -1.1), (52, -1)))
    assert summary["tap_operations"] and summary["curtailed_kwh"] > 0.07 * summary["sun_kwh"]
    assert state(summary, "voltage") == state(summary, "harm") == "kept"


def test_one_that_keeps_restarting_the_regulators_timer_is_excused_only_for_its_delay():
    restarts = [change for at_s in range(1, 150, 25) for change in ((at_s, -1.1), (at_s + 22, -1.3))]
    summary = audit(slow_regulator(150), ratio=steps(*restarts))
    assert (summary["tap_operations"], state(summary, "voltage")) == (0, "kept")
    assert (breach := first_breach(summary, "harm"))["rule"] == "needless curtailment" and 85 < breach["t_s"] < 120


def thin_fleet(roof_kw, duration_s, trunk=5):
    """One small roof has a box. One of 250 kW beside it has none, and lifts its home out of band."""
    scenario = regulated_line(set_v=123, trunk=trunk, far=12, duration_s=duration_s, solar=0.1)
    devices, size = scenario.devices, np.array([roof_kw / 100, 2.5])
    devices = replace(devices, kw=devices.kw * size, kva=devices.kva * size, takes_part=np.array([True, False]))
    return with_events(replace(scenario, devices=devices), SUNRISE)


def with_box_at(*changes):
    return steps(*((from_s, [ratio, 0]) for from_s, ratio in changes))


def test_a_futile_spill_must_end_and_its_buses_are_then_held_upstream():
    scenario = thin_fleet(20, 130, trunk=7.5)
    breach = first_breach(audit(scenario, ratio=with_box_at((1, -2))), "harm")
    assert breach["rule"] == "futile curtailment" and 90 < breach["t_s"] < 95
    ended = audit(scenario, ratio=with_box_at((1, -2), (70, -1)))
    assert (state(ended, "voltage"), state(ended, "harm")) == ("excused", "kept")
    assert ("held upstream", "regulator reg") in {(each["verdict"], each["held_by"]) for each in ended["verdicts"]}


@pytest.mark.parametrize(("ratio", "rules"), [(-2, {"not at limit"}), (-1.5, set())])
def test_only_as_deep_a_spill_that_does_better_takes_that_finding_back(monkeypatch, ratio, rules):
    monkeypatch.setattr(FutileSpills, "_is_futile", lambda self, stretch, *_: stretch.first_tick < 700)
    summary = audit(thin_fleet(20, 90, trunk=7.5), ratio=with_box_at((1, -2), (66, ratio), (75, -1)))
    assert broken(summary, "voltage") == rules


@pytest.mark.parametrize("ratio", [-2, -1.9])
def test_so_does_the_same_share_of_less_sun_that_brings_the_bus_in(ratio):
    haze = {"at_s": 80, "kind": "solar", "to": 0.88, "over_s": 20}
    scenario = with_events(thin_fleet(20, 240, trunk=7.5), [*SUNRISE, haze])
    block = play(scenario, ratio=with_box_at((1, ratio), (70, -1), (130, ratio), (220, -1)))
    assert block.v_pu[1400:2200].max() < 1.05 < block.v_pu[2250:].max(axis=1).min()
    assert "late" in broken(judge(scenario, block), "voltage")


def test_a_spill_that_gains_enough_is_capacity():
    scenario = thin_fleet(20, 100, trunk=3)
    assert broken(audit(scenario, ratio=with_box_at((1, -1))), "voltage") == {"not at limit"}
    at_limit = audit(scenario, ratio=with_box_at((1, -2)))
    assert (list(at_limit["verdict_group_ticks"]), state(at_limit, "harm")) == (["short of capacity"], "kept")


def test_a_spill_is_not_futile_until_it_has_been_tried():
    assert broken(audit(thin_fleet(10, 20), ratio=with_box_at((1, -1))), "voltage") == {"not at limit"}


@pytest.mark.parametrize(("again_at_s", "rules"), [(120, {"futile curtailment"}), (500, set())])
def test_trying_again_may_cost_a_twentieth_of_the_sun(again_at_s, rules):
    ratio = with_box_at((1, -2), (70, -1), (again_at_s, -2), (again_at_s + 35, -1))
    assert broken(audit(thin_fleet(10, again_at_s + 40), ratio=ratio), "harm") == rules


def test_after_a_hole_no_control_goes_on_from_the_recorded_taps():
    block = play(scenario := under_clouds(200))
    summary = judge(scenario, cut(block, 0, 100), cut(block, 1100, 2000))
    assert not broken(summary, "harm") and summary["no_control"]["audited_s"] == 100


def test_a_record_that_rolled_before_there_was_a_baseline_goes_on_with_one(tmp_path):
    """0.3.0 judged its first 240 s. The sun rose at 100 s, and the regulator has long been at rest."""
    with tarfile.open(Path(__file__).parents[1] / "endless/written_by_fac9a0b8/regulated_line.tar.xz") as sample:
        sample.extractall(tmp_path, filter="data")
    summary = check(tmp_path, 1)
    assert (summary["audited_s"], summary["no_control"]["audited_s"], broken(summary, "harm")) == (290, 50, set())
    assert summary["tap_operations"] > 10 and summary["no_control"]["tap_operations"] == 0
    assert summary["substation_kvarh"] == pytest.approx(summary["no_control"]["substation_kvarh"], rel=1e-3)
    assert "in the last 50 s only" in "".join(lines(summary))


def test_a_battery_that_adds_over_a_tenth_to_the_time_out_of_band_does_harm(tmp_path):
    pytest.importorskip("opendssdirect", reason="the extra `opendss` is not installed")
    world = street(tmp_path, INSIDE_KW)
    ours, alone = (zone_runs.play(world, 60, [], rule=rule).summary for rule in ("corridor", "none"))
    added = ours["out_of_band_bus_s"] / alone["out_of_band_bus_s"] - 1
    assert added < 0.25
    assert (added > 0.1) == ("more time out of band" in broken(ours, "harm"))
