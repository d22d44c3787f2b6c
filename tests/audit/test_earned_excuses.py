"""An excuse is for what a device could not have done."""

import math
from dataclasses import replace

import numpy as np
import pytest
from rigs.audits.runs import EVERY_DEVICE, audit, broken, feeder, first_breach, load, state, steps
from rigs.grids.tiny_grids import event, tiny

from fairvolt.scenario.model import RadioSettings


def with_column(line, name, value):
    return replace(line, devices=replace(line.devices, **{name: np.broadcast_to(value, 4).astype(float)}))


def sensor(row, fault, pu):
    return event(0, "sensor", devices=[row], fault=fault, pu=pu)


def swinging(low, high):
    return feeder(*(load(at_s, high if at_s % 16 else low) for at_s in range(0, 40, 8)), duration_s=40)


def test_a_bus_that_is_thrown_from_side_to_side_is_due_if_nobody_answers():
    assert first_breach(audit(swinging(2.4, -1.3)), "voltage")["t_s"] == 10


def test_a_group_that_does_all_it_can_on_each_side_gets_a_new_deadline():
    summary = audit(swinging(4.5, -6), ratio=lambda t_s: -2 if t_s % 16 >= 8 else 2)
    assert not broken(summary, "voltage") and summary["recovery_s"] == 40
    assert state(summary, "voltage") == "excused"
    assert summary["promises"]["voltage"]["detail"].startswith("thrown across the band: ")


def test_one_answer_does_not_put_off_every_later_deadline():
    summary = audit(swinging(4.5, -6), ratio=steps((0, 2), (8, 0)))
    assert first_breach(summary, "voltage")["t_s"] == 18


@pytest.mark.parametrize(
    ("fault", "pu", "verdict"), [("bias", 0.03, "broken"), ("stuck", 1.0, "broken"), ("stuck", 1.06, "excused")]
)
def test_a_faulty_sensor_excuses_only_a_device_that_it_sends_the_other_way(fault, pu, verdict):
    line = feeder(load(0, 4.5), sensor(0, fault, pu), duration_s=14)
    assert state(audit(line, ratio=steps((0, [0, 2, 2, 2]))), "voltage") == verdict


@pytest.mark.parametrize(("pu", "verdict"), [(-0.03, "broken"), (0.05, "kept")])
def test_a_faulty_sensor_excuses_a_spill_only_while_it_reads_high(pu, verdict):
    line = feeder(load(0, -0.5), sensor(3, "bias", pu), duration_s=33)
    assert state(audit(line, ratio=steps((0, [0, 0, 0, -2]))), "harm") == verdict


@pytest.mark.parametrize("gain", [0.6, 0, -1])
def test_a_battery_s_kw_counts_whatever_becomes_of_its_vars(gain):
    line = with_column(feeder(load(0, 2.4), duration_s=14), "kvar_gain", [gain, 0, gain, 0])
    assert broken(audit(line), "voltage") == {"late"}


def test_weak_vars_are_at_their_limit_once_all_are_asked_for():
    summary = audit(with_column(feeder(load(0, 4.5), duration_s=35), "kvar_gain", 0.6), ratio=steps((0, 2)))
    assert (state(summary, "voltage"), state(summary, "fairness")) == ("excused", "kept")


def test_a_command_that_has_not_arrived_makes_no_shortage():
    line = with_column(feeder(load(0, 2.4), duration_s=14), "dead_s", 6)
    summary = audit(line, ratio=steps((5, 2)))
    assert (broken(summary, "voltage"), first_breach(summary, "voltage")["t_s"]) == ({"late"}, 10)
    assert "short of capacity" not in summary["verdict_group_ticks"]


@pytest.mark.parametrize("kind", ["crash", "silence"])
def test_a_blink_of_the_whole_zone_excuses_for_three_seconds_and_the_lag(kind):
    blink = [event(9, kind, devices=EVERY_DEVICE, down_s=0.6), event(9.6, "heal")]
    line = with_column(feeder(load(0, 2.4), *blink, duration_s=18), "kva", [10, 10, 10, 0.5])
    line = replace(with_column(line, "kw", [8, 8, 8, 0.4]), radio=RadioSettings(loss=0))
    summary = audit(line, ratio=steps((0, [0, 0, 0, 2])), down=steps((9, kind == "crash"), (9.6, 0)))
    assert 13 < first_breach(summary, "voltage")["t_s"] < 15


def test_a_slow_device_that_is_catching_up_is_fair_and_one_that_turns_back_is_not():
    line = with_column(feeder(duration_s=50), "ramp_kw_s", [5, 0.05, 5, 5])
    assert state(audit(line, ratio=steps((0, 0.8))), "fairness") == "kept"
    assert broken(audit(line, ratio=lambda t_s: [0.8, 0.8 * (t_s % 10 < 6), 0.8, 0.8]), "fairness") == {"unfair"}


@pytest.mark.parametrize("ticks", [1, 3, 20])
def test_devices_that_run_to_and_fro_at_full_ramp_are_not_catching_up(ticks):
    roofs = [{"bus": 1, "kind": "solar", "kw": 5, "ramp_kw_s": 0.3}] * 2
    line = tiny([-1, 0], roofs, links=[(0, 1)], duration_s=40)
    summary = audit(line, ratio=lambda t_s: [0.1, 0.8] if t_s < 20 else 1 - 2 * (round(10 * t_s) // ticks % 2))
    assert broken(summary, "fairness") == {"unfair"}


def test_the_time_to_settle_leaves_out_a_slow_ramp_but_no_hunting_at_full_ramp():
    line = feeder(load(0, 1.6), duration_s=70, ramp_kw_s=0.1)
    assert state(audit(line, ratio=steps((0, 0.9)), silent=steps((0, 1))), "fallback") == "kept"
    hunting = audit(line, ratio=lambda t_s: 0.3 * (t_s % 20 < 10), silent=steps((0, 1)))
    assert broken(hunting, "fallback") == {"oscillates"}


def test_hunting_at_the_edge_of_the_band_is_forced_one_way_only():
    line = feeder(load(0, 2.4), duration_s=40)
    summary = audit(line, ratio=lambda t_s: 0.32 + 0.04 * math.sin(t_s), silent=steps((0, 1)))
    assert broken(summary, "fallback") == {"oscillates"}


@pytest.mark.parametrize(("to", "verdict"), [(0, "kept"), (-0.2, "broken")])
def test_a_silent_device_must_let_go_once_others_take_its_bus_past_one_pu(to, verdict):
    ratio = steps((0, [0, 0, 0, 0.3]), (30, [1, 1, 1, 0.3]), (30.3, [1, 1, 1, to]))
    summary = audit(feeder(load(0, 0.7), duration_s=40), ratio=ratio, silent=steps((0, [0, 0, 0, 1])))
    assert state(summary, "fallback") == verdict


def test_a_silent_device_may_end_a_spill_that_others_have_made_needless():
    ratio = steps((0, [0, 0, 0, -2]), (30, -2), (35, [-2, -2, -2, -1]))
    summary = audit(feeder(load(0, -2.1), duration_s=40), ratio=ratio, silent=steps((0, [0, 0, 0, 1])))
    assert state(summary, "fallback") == "kept"


def test_return_upon_return_leaves_some_state_right():
    """Each of two low buses can return for under 0.005 pu to the high one, but both cannot."""
    line = tiny([-1, 0, 1, 1, 1], [{"bus": 1}], duration_s=20, load_kw=[0, 0, 54.5, 50.5, -105])
    line = replace(line, buses=replace(line.buses, r_ohm=np.array([0, 1, 1, 1, 57.5 / 105])))
    states = [state(audit(line, ratio=steps((0, ratio))), "voltage") for ratio in (0, 0.1, 0.45)]
    assert states == ["broken", "excused", "broken"]


def test_a_flicker_of_sun_hides_no_swing_of_a_roof_s_vars():
    flicker = [event(at_s, "solar", devices=EVERY_DEVICE, to=1 - 0.003 * (at_s % 10)) for at_s in range(0, 40, 5)]
    line = feeder(load(0, 1.6), *flicker, duration_s=40)
    summary = audit(line, ratio=lambda t_s: [0, 0.4 + 0.1 * math.sin(t_s), 0, 0], silent=steps((0, 1)))
    assert broken(summary, "fallback") == {"oscillates"}
