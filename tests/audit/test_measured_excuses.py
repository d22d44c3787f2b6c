"""An excuse reaches as far as its cause does, and no further."""

import math
from dataclasses import replace

import numpy as np
import pytest
from rigs.audits.runs import audit, broken, doctored, feeder, first_breach, judge, load, play, state, steps
from rigs.grids.tiny_grids import event, fitted, tiny

FIRST_SILENT = steps((0, [1, 0]))


def ripple(t_s, size):
    return size * (-1) ** (t_s // 2)


def test_a_neighbor_s_ripple_does_not_force_large_swings_between_a_high_and_a_low_bus():
    devices = [{"bus": 2}, {"bus": 1}]
    line = tiny([-1, 0, 1, 2, 2], devices, links=[(0, 1)], duration_s=45, load_kw=[0, 0, 0, 75, -75])
    summary = audit(
        replace(line, source_pu=0.98),
        ratio=lambda t_s: [0.3 + 0.2 * math.sin(t_s), ripple(t_s, 0.06)],
        silent=FIRST_SILENT,
    )
    assert broken(summary, "fallback") == {"oscillates"}


@pytest.mark.parametrize(("size", "rules"), [(0.02, set()), (0.045, {"oscillates"})])
def test_a_neighbor_s_ripple_does_not_force_a_device_away_from_neutral_both_ways(size, rules):
    devices = [{"bus": 1, "kva": 1, "kw": 1, "kwh": 1}, {"bus": 1}]
    line = tiny([-1, 0], devices, links=[(0, 1)], duration_s=45, noise_pu=0.0002)
    summary = audit(line, ratio=lambda t_s: [size * math.sin(t_s), ripple(t_s, 0.06)], silent=FIRST_SILENT)
    assert broken(summary, "fallback") == rules


@pytest.mark.parametrize(("stride", "rules"), [(0.02, set()), (0.04, {"oscillates"})])
@pytest.mark.parametrize("at_s", [322, 472])
def test_a_swing_counts_at_any_time(at_s, stride, rules):
    line = tiny([-1, 0], [{"bus": 1, "kind": "solar"}], duration_s=at_s + 10, load_kw=[0, 40])
    ratio = steps((0, 0.2), (at_s - 5, 0.2 + stride), (at_s + 5, 0.2 + 2 * stride))
    assert broken(audit(line, ratio=ratio, silent=steps((0, 1))), "fallback") == rules


@pytest.mark.parametrize(("step_pu", "verdict"), [(0, "broken"), (1 / 240, "kept")])
def test_a_meter_s_step_that_straddles_the_limit_forces_a_move(step_pu, verdict):
    devices = [{"bus": 1, "kva": 1, "kw": 1, "kwh": 1}, {"bus": 1}]
    line = fitted(tiny([-1, 0], devices, links=[(0, 1)], duration_s=36, load_kw=[0, -45]), step_pu=step_pu)
    summary = audit(line, ratio=steps((30, [0, 0.33]), (31, [-0.2, 0.33])), silent=FIRST_SILENT)
    assert 1.048 < summary["v_max_pu"] < 1.049
    assert state(summary, "fallback") == verdict


def after_a_conflict(ratio):
    """A high and a low branch, which drift into the band by about 50 s. One limit to the other takes 100 s."""
    devices = [{"bus": bus, "ramp_kw_s": 0.2} for bus in (1, 2)]
    easing = event(40, "load", buses=range(3), to=0.8, over_s=20)
    line = tiny([-1, 0, 0], devices, links=[(0, 1)], events=[easing], duration_s=90, load_kw=[0, 54, -54], lag_s=1)
    return audit(line, ratio=ratio)


def test_a_conflict_that_is_over_gives_no_time_to_ramp_to_those_that_stand_still():
    assert 50 < first_breach(after_a_conflict(steps((0, [0.7, -0.7]))), "fairness")["t_s"] < 62


def test_a_conflict_that_is_over_gives_time_to_those_that_ramp_back():
    assert state(after_a_conflict(steps((0, [0.7, -0.7]), (50, 0.0))), "fairness") == "excused"


def test_reserve_on_a_held_bus_is_not_lost_among_many_groups_that_are_short():
    count = 12
    devices = [{"bus": bus, "zone": bus} for bus in range(count + 1)]
    line = tiny([-1] + [0] * count, devices, duration_s=14, load_kw=np.r_[0, np.full(count, -100)])
    summary = audit(replace(line, source_pu=1.052), ratio=steps((0, -2)))
    assert broken(summary, "voltage") == {"reserve spent in vain"}


@pytest.mark.parametrize(("ratio", "kwh", "soc"), [(1.5, 10, 0.19), (1.5, 30, 0.7)])
def test_a_battery_that_drains_at_one_ratio_makes_no_swing(ratio, kwh, soc):
    line = tiny([-1, 0], [{"bus": 1, "kwh": kwh, "soc": soc}], duration_s=100, load_kw=[0, 40])
    assert state(audit(line, ratio=steps((0, ratio)), silent=steps((0, 1))), "fallback") == "kept"


@pytest.mark.parametrize(("takes_part", "column"), [(False, "cmd_kvar"), (False, "cmd_kw"), (True, "cmd_kw")])
def test_nothing_that_is_not_enrolled_may_be_driven(takes_part, column):
    later = [event(9, "enroll", devices=[0])] * takes_part
    line = fitted(
        tiny([-1, 0], [{"bus": 1, "kind": "solar"}], events=later, duration_s=5), {"takes_part": [takes_part]}
    )
    block = play(line)
    assert broken(judge(line, block), "durability") == set()
    assert broken(judge(line, doctored(block, column, 2, 5, 0, -0.2)), "durability") == {"acts while not enrolled"}


@pytest.mark.parametrize(("frames_are_lost", "verdict"), [(True, "excused"), (False, "broken")])
def test_a_silence_of_the_rule_s_own_making_excuses_nobody_from_voltage(frames_are_lost, verdict):
    """Every device hears a frame each 8 s. The group is short, and the first stays idle."""
    line = feeder(load(2, 4.5), duration_s=40)
    block = play(line, ratio=steps((0, [0, 2, 2, 2])), silent=lambda t_s: int(round(10 * t_s) % 80 != 5))
    sent = block.transmissions * ((block.silent_ticks == 0) | frames_are_lost)
    assert state(judge(line, replace(block, transmissions=sent)), "voltage") == verdict


@pytest.mark.parametrize(
    ("late_ticks", "turns_at_s", "verdict"), [(0, 7.3, "broken"), (4, 7.3, "kept"), (4, 7.7, "broken")]
)
def test_silence_counts_from_when_a_host_that_was_behind_really_heard(late_ticks, turns_at_s, verdict):
    line = feeder(load(0, 2), duration_s=12)
    block = play(line, ratio=steps((0, -1), (turns_at_s, 0.2)), silent=steps((5, 1)))
    assert block.silent_ticks[50:52, 0].tolist() == [0, 1]
    block = doctored(block, "command_age_ticks", 4.9, 5.1, slice(None), 1 + late_ticks)
    assert state(judge(line, block), "fallback") == verdict


@pytest.mark.parametrize(("answers_at_s", "verdict"), [(33.0, "not exercised"), (35.0, "broken")])
def test_a_false_reading_excuses_its_answer_in_an_idle_group_too(answers_at_s, verdict):
    line = feeder(event(33, "sensor", devices=[0], fault="spike", pu=0.9), duration_s=37)
    blip = steps((answers_at_s, [0.2, 0, 0, 0]), (answers_at_s + 0.15, 0))
    assert state(audit(line, ratio=blip), "fairness") == verdict


@pytest.mark.parametrize(("starts_at_s", "rules"), [(0, set()), (5.5, {"late"})])
def test_a_slow_inverter_s_lag_does_not_make_a_late_answer_prompt(starts_at_s, rules):
    """The bus is in band for under 2 s before it is thrown to the other side, where it stays past the 10th second."""
    line = feeder(load(0, 2.4), load(8.5, -2), duration_s=16, lag_s=2)
    summary = audit(line, ratio=steps((starts_at_s, 1), (9, -2)))
    assert broken(summary, "voltage") == rules
