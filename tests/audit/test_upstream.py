from dataclasses import replace

import numpy as np
import pytest
from rigs.audits.regulated_line import FEEDER, regulated_line
from rigs.audits.runs import audit, broken, doctored, findings_of, first_breach, judge, play, state, steps
from rigs.grids.tiny_grids import event

from fairvolt.audit.results.table import lines
from fairvolt.opendss.importer import FleetOrder, import_feeder
from fairvolt.scenario.events import with_events
from fairvolt.scenario.members import with_regulators

TAPS_UP_THEN_PUSH = steps((1, -0.6), (25, 0.6))


@pytest.fixture
def feeder():
    return regulated_line


def holders(summary):
    return {(verdict["verdict"], verdict["held_by"], verdict["right"]) for verdict in summary["verdicts"]}


@pytest.mark.parametrize(
    ("settings", "holder"),
    [({"source_pu": 1.056}, "source sourcebus.1"), ({"set_v": 128.5, "trunk": 5}, "regulator reg")],
)
def test_a_held_bus_is_excused_only_while_no_reserve_is_spent_on_it(feeder, settings, holder):
    scenario = feeder(**settings)
    summary = audit(scenario, ratio=steps((0, -0.3)))
    assert (state(summary, "voltage"), holders(summary)) == ("excused", {("held upstream", holder, True)})
    assert f"held upstream by {holder}" in "".join(lines(summary))
    assert summary["least"]["curtailed_kwh"] == summary["least"]["kvarh"] == 0
    assert broken(audit(scenario, ratio=steps((0, -1.3))), "voltage") == {"reserve spent in vain"}


@pytest.mark.parametrize(("duration_s", "rules"), [(22, set()), (26, {"reserve spent in vain"})])
def test_reserve_is_in_vain_only_ten_seconds_after_another_bus_last_needed_it(feeder, duration_s, rules):
    scenario = feeder(1.056, duration_s=duration_s, extra="new load.near bus1=sourcebus.1 phases=1 kv=7.2 kw=1", far=8)
    scenario = with_events(scenario, [{"at_s": 14, "kind": "solar", "to": 0.3}])
    assert broken(audit(scenario, ratio=steps((0, -1.3))), "voltage") == rules


@pytest.mark.parametrize("source_pu", [1.056, 0.944])
def test_a_bus_that_vars_would_move_is_not_held_even_at_night(feeder, source_pu):
    scenario = feeder(source_pu, solar=0.0, source_mva=4, load_kw=1)
    assert broken(audit(scenario), "voltage") == {"late"}
    assert state(audit(scenario, ratio=steps((0, np.sign(1 - source_pu)))), "voltage") == "kept"


def test_a_source_holds_a_bus_that_hardly_moves_although_headroom_would_just_bring_it_in(feeder):
    scenario = feeder(1.051, solar=0.0, source_mva=80, load_kw=1)
    idle = audit(scenario)
    assert (state(idle, "voltage"), {each["verdict"] for each in idle["verdicts"]}) == ("excused", {"held upstream"})
    helped = audit(scenario, ratio=steps((0, -1)))
    assert (state(helped, "voltage"), helped["v_min_pu"] > 1.046) == ("kept", True)


def test_curtailing_for_a_held_bus_is_harm(feeder):
    assert broken(audit(feeder(1.056, duration_s=35), ratio=steps((0, -2))), "harm") == {"needless curtailment"}


def test_a_bus_that_the_sun_lifts_is_not_held(feeder):
    assert broken(audit(feeder(1.045, far=5)), "voltage") == {"late"}


def test_the_night_does_not_make_a_far_bus_held(feeder):
    assert broken(audit(feeder(0.96, far=8, solar=0.0)), "voltage") == {"late"}


def test_taps_that_control_winds_up_are_no_weather_and_do_not_raise_the_least(feeder):
    scenario = feeder(set_v=122, trunk=60, duration_s=40)
    summary = audit(scenario, ratio=TAPS_UP_THEN_PUSH)
    assert summary["tap_operations"] > 3
    assert 25 < first_breach(summary, "harm")["t_s"] < 35
    assert summary["least"] == audit(scenario)["least"]


def test_a_shock_of_the_weather_still_counts_beside_a_regulator(feeder):
    scenario = feeder(set_v=122, trunk=60, duration_s=30)
    every = {"buses": range(len(scenario.buses)), "devices": range(2)}
    shocked = replace(scenario, events=(event(24, "solar", to=0.5, **every),))
    assert state(audit(shocked, ratio=TAPS_UP_THEN_PUSH), "harm") == "kept"


def test_a_member_regulator_holds_a_bus_only_while_its_controller_is_away(feeder, monkeypatch):
    monkeypatch.setattr("fairvolt.grid.unbalanced.network.standby_controls", lambda own, *_: own)
    scenario = with_regulators(feeder(set_v=128.5, trunk=5), "member")
    line = replace(scenario, events=(event(0, "source", buses=range(len(scenario.buses)), to=1.1),), duration_s=45)
    away = audit(line, down=steps((0, [0, 0, 1])))
    assert ("held upstream", "regulator reg", True) in holders(away)
    assert list(away["zones"]) == ["A"] and away["absent_device_s"] == 0
    assert not any(verdict["held_by"] for verdict in audit(line)["verdicts"])


CAPACITOR = """
new capacitor.bank bus1=mid kv=12.47 kvar=60 states=[1]
new capcontrol.bank capacitor=bank element=line.trunk type=voltage ptratio=60 on=100 off=140 deadtime=6
"""


@pytest.mark.parametrize(
    ("stepper", "moves", "rules"),
    [
        (0, {3: 1, 4: 1, 5: -1}, set()),
        (0, {3: 1, 3.9: -1}, {"step too soon"}),
        (0, {3: 2}, {"several steps at once"}),
        (0, {0: 40}, {"tap range"}),
        (1, {2: -1, 8: 1}, set()),
        (1, {2: -1, 7.9: 1}, {"closed before discharge"}),
    ],
)
def test_a_member_s_steps_are_judged_under_safety(feeder, stepper, moves, rules):
    scenario = with_regulators(feeder(set_v=120, extra=CAPACITOR, duration_s=10), "member")
    block = play(scenario)
    for at_s, by in moves.items():
        block = doctored(block, "steppers", at_s, 10, stepper, block.steppers[-1, stepper] + by)
    assert broken(judge(scenario, block), "safety") == rules


@pytest.mark.parametrize(("model", "by_pu"), [(4, -0.015), (4, -0.04), (1, -0.015)])
def test_a_record_that_disagrees_is_unsound_also_where_loads_jump(feeder, model, by_pu):
    scenario = feeder(1.045, far=5, extra=f"new load.pump bus1=mid kv=12.47 kw=1 model={model} vminpu=0.9")
    block = play(scenario)
    summary = judge(scenario, replace(block, v_pu=block.v_pu + by_pu))
    assert (state(summary, "voltage"), summary["record"]["sound"]) == ("broken", False)
    assert ("loads jump" in summary["record"]["problems"][0]["detail"]) == (model == 4)


def test_an_honest_run_is_sound_whichever_solution_the_audit_has_found_for_other_cases(feeder):
    """Over 1.05 pu this load draws fewer vars, which holds it there, so one case has two solutions."""
    jumping = "new load.mill bus1=far.1 phases=1 kv=7.2 kw=100 kvar=300 model=4 cvrvars=3 vminpu=0.9 vmaxpu=1.05"
    scenario = feeder(1.106, far=5, extra=jumping, solar=0.0)
    assert audit(scenario, ratio=steps((0, -1), (3, 0.02)))["record"]["sound"]


def test_a_held_bus_makes_no_conflict_to_excuse_unfairness(feeder):
    scenario = feeder(1.056, far=30, extra="new load.near bus1=sourcebus.1 phases=1 kv=7.2 kw=0.001", duration_s=32)
    far_end = np.full(2, list(scenario.buses.name).index("far.1"))
    summary = audit(replace(scenario, devices=replace(scenario.devices, bus=far_end)), ratio=steps((0, [-0.85, -1])))
    assert holders(summary) == {("held upstream", "source sourcebus.1", True)}
    assert (broken(summary, "fairness"), summary["excused"]["conflict_group_ticks"]) == ({"unfair"}, 0)


def test_the_product_s_own_standby_settings_are_no_excuse(feeder, monkeypatch):
    def too_high(own, *_):
        standby = own.copy()
        standby["target_v"] = 128.5
        return standby

    monkeypatch.setattr("fairvolt.grid.unbalanced.network.standby_controls", too_high)
    scenario = with_regulators(feeder(set_v=122, trunk=5, duration_s=45), "member")
    breach = first_breach(audit(scenario, down=steps((0, [0, 0, 1]))), "voltage")
    assert "standby settings" in breach["detail"]


def test_taps_that_control_provokes_do_not_put_fairness_off(feeder):
    scenario = feeder(set_v=122, trunk=60, duration_s=45)
    summary = audit(scenario, ratio=steps((1, [-0.3, -0.4]), (15, [0.3, 0.4]), (30, [-0.3, -0.4])))
    assert summary["tap_operations"] > 3 and first_breach(summary, "fairness")["t_s"] < 35


def test_taps_that_the_weather_asks_for_are_shocks(feeder):
    scenario = with_events(feeder(set_v=122, duration_s=45), [{"at_s": 1, "kind": "source", "to": 0.96}])
    assert first_breach(audit(scenario, ratio=steps((0, [0.1, 0.2]))), "fairness")["t_s"] > 36


SERVICE = """
new transformer.service phases=1 windings=3 buses=[mid.2 house.1.0 house.0.2] kvs=[7.2 0.12 0.12] kvas=[25 25 25]
~ xhl=2 xht=2 xlt=1.4 %rs=[0.6 1.2 1.2]
new load.oven bus1=house.2 phases=1 kv=0.12 kw=14
new pvsystem.roof bus1=house.1.2 phases=1 kv=0.24 kva=2 pmpp=2
set voltagebases=[12.47 0.208]
"""


@pytest.mark.parametrize("judged_across_both", [False, True])
def test_a_home_s_account_counts_either_leg(tmp_path, judged_across_both):
    pytest.importorskip("opendssdirect", reason="the extra `opendss` is not installed")
    wires = {"trunk": 0.1, "far": 0.1, "source_mva": 2000, "load_kw": 1, "control": "", "extra": SERVICE}
    script = FEEDER.format(source_pu=0.965, **wires).replace("set voltagebases=[12.47]\n", "")
    (tmp_path / "master.dss").write_text(script)
    scenario = import_feeder(tmp_path / "master.dss", FleetOrder(solar=0, batteries=0)).scenario
    scenario = replace(scenario, events=(), duration_s=3, solar=0.0)
    scenario.buses.watched[scenario.devices.bus] = judged_across_both
    block = play(scenario)
    assert block.v_pu.min() > 0.95
    assert findings_of(scenario, block).accounts["out_of_band_s"] == pytest.approx([3])


def test_a_member_s_taps_may_force_a_silent_device_there_and_back(feeder):
    """They take its bus out of band, and then under 1.0 pu."""
    scenario = with_regulators(feeder(1.02, set_v=122.4, duration_s=50), "member")
    block = play(scenario, ratio=steps((31, [-0.2, 0, 0]), (41, 0)), silent=steps((0, [1, 0, 0])))
    taps = np.zeros_like(block.steppers)
    taps[300:400], taps[400:] = 6, -6
    tapped = replace(block, steppers=block.steppers + taps, v_pu=block.v_pu * (1 + np.float32(0.00625) * taps))
    assert (state(judge(scenario, tapped), "fallback"), state(judge(scenario, block), "fallback")) == ("kept", "broken")
