from dataclasses import replace

import numpy as np
import pytest
from rigs.audits.runs import (
    EVERY_DEVICE,
    audit,
    broken,
    doctored,
    feeder,
    first_breach,
    judge,
    load,
    play,
    state,
    steps,
)
from rigs.grids.tiny_grids import event

from fairvolt.audit.results.summary import exit_code
from fairvolt.scenario.model import RadioSettings

LINE = feeder(duration_s=36)
FIRST_BEHIND = [0.3, 0.5, 0.5, 0.5]


@pytest.mark.parametrize(
    ("ratio", "verdict"),
    [
        ([0.5, 0.539, 0.5, 0.52], "kept"),
        ([0.5, 0.541, 0.5, 0.52], "broken"),
        ([1.5, 1, 1.539, 2], "kept"),
        ([1.5, 1, 1.541, 2], "broken"),
        ([-1.5, -1.539, -1.5, -1.5], "kept"),
        ([-1.5, -1.541, -1.5, -1.5], "broken"),
        ([1.5, 0.99, 1.5, 2], "broken"),
    ],
)
def test_one_ratio_within_two_points_in_each_part_of_the_table(ratio, verdict):
    assert state(audit(feeder(duration_s=35, r_ohm=0.1, x_ohm=0.1), ratio=steps((0, ratio))), "fairness") == verdict


def test_a_battery_whose_kw_and_kvar_disagree_is_unfair():
    block = play(LINE, ratio=steps((0, 0.5)))
    assert broken(judge(LINE, doctored(block, "p_kw", 33, 33.1, 0, 0.0)), "fairness") == {"unfair"}


def test_what_controllers_say_of_themselves_changes_nothing():
    block = play(LINE, ratio=steps((0, FIRST_BEHIND)))
    claimed = replace(block, ratio=np.full_like(block.ratio, 0.5), why=np.full_like(block.why, 5))
    assert judge(LINE, claimed) == judge(LINE, block)


def test_solar_that_its_rating_holds_is_not_curtailing():
    line = replace(LINE, devices=replace(LINE.devices, kw=np.full(4, 10.0)))
    summary = audit(line, ratio=steps((0, 0.9)))
    assert state(summary, "fairness") == "kept"
    assert summary["curtailed_kwh"] > 0


def test_it_is_not_exercised_by_an_idle_or_a_short_run():
    assert state(audit(LINE), "fairness") == "not exercised"
    assert state(audit(feeder(duration_s=29), ratio=steps((0, FIRST_BEHIND))), "fairness") == "not exercised"


@pytest.mark.parametrize(
    ("disturbance", "due_s"),
    [
        (load(10, 1.34), 40),
        (load(10, 1.33), 30.2),
        (load(5, 1.7, over_s=12), 47),
        (load(5, 1.7, over_s=22), 30.2),
        (event(10, "pause", devices=[3], down_s=0.3), 30.2),
        (event(10, "pause", devices=[3], down_s=1.0), 41),
    ],
)
def test_it_is_due_thirty_seconds_after_the_last_shock_or_change(disturbance, due_s):
    summary = audit(feeder(disturbance, duration_s=48), ratio=steps((0, FIRST_BEHIND)))
    assert first_breach(summary, "fairness").items() >= {"t_s": due_s, "devices": ["d1", "d0"]}.items()


def test_time_to_fair_and_the_fair_share():
    summary = audit(feeder(load(10, 2), duration_s=40, lag_s=0), ratio=steps((10, FIRST_BEHIND), (17, 0.5)))
    assert summary["time_to_fair_s"] == summary["zones"]["z0"]["time_to_fair_s"] == pytest.approx(7.1, abs=0.11)
    assert summary["fair_share"] == pytest.approx(1 - 7 / 40, abs=0.01)


@pytest.mark.parametrize("one_way", [False, True])
def test_islands_are_judged_apart(one_way):
    line = feeder(event(0, "partition", devices=[0, 1], one_way=one_way), duration_s=35)
    assert state(audit(line, ratio=steps((0, [0.2, 0.2, 0.6, 0.6]))), "fairness") == "kept"
    assert state(audit(line, ratio=steps((0, [0.2, 0.6, 0.6, 0.6]))), "fairness") == "broken"


def test_a_group_reaches_across_a_radio_of_another_zone():
    line = replace(LINE, zones=("a", "b"), devices=replace(LINE.devices, zone=np.array([0, 1, 1, 0])))
    assert state(audit(line, ratio=steps((0, [0.2, 0.6, 0.6, 0.2]))), "fairness") == "kept"
    assert state(audit(line, ratio=steps((0, [0.2, 0.6, 0.6, 0.6]))), "fairness") == "broken"


def test_a_controller_that_reports_but_stops_commanding_is_still_a_member():
    block = play(LINE, ratio=steps((0, 0.5)), down=steps((31, [1, 0, 0, 0])))
    assert state(judge(LINE, block), "fairness") == "seldom due"
    assert state(judge(LINE, doctored(block, "running", 0, 36, 0, True)), "fairness") == "broken"


def test_a_slow_ramp_through_the_corner_of_the_table_is_fair_with_slow_inverters():
    assert state(audit(feeder(duration_s=45, lag_s=2), ratio=lambda t_s: 0.68 + t_s / 100), "fairness") == "kept"


def test_a_device_held_by_its_ramp_is_fair_only_while_it_moves_toward_the_group():
    line = feeder(duration_s=36, battery={"ramp_kw_s": 0.2}, lag_s=0)
    assert state(audit(line, ratio=steps((31, 0.8))), "fairness") == "kept"
    assert state(audit(line, ratio=steps((31, [-0.8, 0.8, 0.8, 0.8]))), "fairness") == "broken"


def test_a_faulty_sensor_is_excused_until_it_could_have_ramped_back():
    line = feeder(event(31, "sensor", devices=[0], fault="bias", pu=0.02, down_s=2.0), duration_s=45)
    assert state(audit(line, ratio=steps((0, 0.5), (31, FIRST_BEHIND), (33, 0.5))), "fairness") == "kept"
    assert 33 < first_breach(audit(line, ratio=steps((0, 0.5), (31, FIRST_BEHIND))), "fairness")["t_s"] <= 33 + 3 + 4


def silent_for_a_while(line, strays_at_s):
    ratio = steps((0, 0.5), (strays_at_s, [0, 0.5, 0.5, 0.5]), (35, 0.5))
    return audit(line, ratio=ratio, silent=steps((31, [1, 0, 0, 0]), (35, 0)))


def test_silence_excuses_after_two_seconds():
    line = replace(feeder(duration_s=40), radio=RadioSettings(loss=0.4))
    assert state(silent_for_a_while(line, 33), "fairness") == "kept"
    assert broken(silent_for_a_while(line, 32), "fairness") == {"unfair"}


def test_on_the_reference_radio_silence_must_be_rare():
    summary = silent_for_a_while(feeder(duration_s=40), 33)
    assert broken(summary, "fairness") == {"too often silent"}
    assert summary["excused"]["silent_share"] == pytest.approx(25 / 400, rel=0.15)  # fairness is due for 10 s
    assert summary["excused"]["silent_share_at_any_time"] == pytest.approx(25 / 1600, rel=0.15)


def test_a_device_that_is_cut_off_is_a_group_of_its_own_and_needs_no_excuse():
    line = feeder(event(1, "silence", devices=EVERY_DEVICE), duration_s=36)
    summary = audit(line, ratio=steps((3, [0, 0.1, 0.2, 0.3])), silent=steps((1, 1)))
    assert (state(summary, "fairness"), summary["excused"]["silent_share"]) == ("not exercised", 0)


def test_a_radio_too_slow_for_the_deadline_is_shown_beside_the_miss():
    line = replace(feeder(duration_s=50), radio=RadioSettings(loss=0, delay_ms=(12000, 12000)))
    fairness = audit(line, ratio=steps((0, FIRST_BEHIND), (36, 0.5)))["promises"]["fairness"]
    assert (fairness["kept"], fairness["out_of_reach"], fairness["breaches"][0]["crossing_s"]) == (False, True, 36)
    assert not audit(line, ratio=steps((0, FIRST_BEHIND)))["promises"]["fairness"]["out_of_reach"]


def test_silence_is_not_counted_while_zero_is_a_ratio_that_fits():
    assert audit(LINE, ratio=steps((0, [0.015, 0, 0, 0])), silent=steps((0, 1)))["excused"]["silent_share"] == 0
    assert broken(audit(LINE, ratio=steps((0, [0.05, 0, 0, 0])), silent=steps((0, 1))), "fairness") == {
        "too often silent"
    }


def test_a_controller_that_commands_is_a_member_whether_or_not_it_reports():
    block = doctored(play(LINE, ratio=steps((0, FIRST_BEHIND))), "running", 0, 36, 0, False)
    assert broken(judge(LINE, block), "fairness") == {"unfair"}


def test_slow_inverters_are_not_blamed_on_the_radio():
    summary = audit(feeder(duration_s=35, battery={"ramp_kw_s": 0.01}), ratio=steps((0, [0, 0.5, 0, 0.5])))
    assert first_breach(summary, "fairness")["out_of_reach"] == "inverters"


def test_a_restart_too_quick_to_miss_a_report_is_no_change_of_members():
    line = feeder(duration_s=48)
    block = play(line, ratio=steps((0, FIRST_BEHIND)))
    assert first_breach(judge(line, block), "fairness")["t_s"] == 30.2
    assert first_breach(judge(line, doctored(block, "epoch", 10, 48, 3, 2)), "fairness")["t_s"] == 30.2
    assert first_breach(judge(line, doctored(block, "epoch", 29, 48, 0, 2)), "fairness")["t_s"] == 29 + 3 + 0.9


@pytest.mark.parametrize(
    ("info", "verdict"),
    [
        *(({"control": name}, "not promised") for name in ("none", "local", "ieee1547", "ieee1547:p2=0")),
        ({"control": "mine:Curve", "radio": False}, "not promised"),
        ({"control": "mine:Curve"}, "broken"),
        ({"control": "corridor:guard_pu=0.01", "radio": True}, "broken"),
    ],
)
def test_a_rule_with_no_radio_is_measured_and_not_judged(info, verdict):
    summary = judge(LINE, play(LINE, ratio=steps((0, [0.1, 0.5, 0.5, 0.5]))), **info)
    assert (state(summary, "fairness"), exit_code(summary)) == (verdict, int(verdict == "broken"))
    assert summary["fair_share"] < 0.05


def test_fairness_that_was_hardly_ever_due_is_not_plainly_kept():
    clouds = feeder(*(load(at_s, 1 + at_s % 2) for at_s in (21, 42, 63)), duration_s=96)
    summary = audit(clouds, ratio=steps((0, [0.1, 0.5, 0.5, 0.5]), (91, 0.5)))
    assert (state(summary, "fairness"), exit_code(summary)) == ("seldom due", 0)
    assert summary["fairness_due_share"] == pytest.approx(3 / 96, abs=0.001)
    assert "due for 3% of the run" in summary["promises"]["fairness"]["detail"]


def test_a_zone_that_was_mostly_unfair_is_only_excused():
    assert state(audit(LINE, ratio=steps((0, [0.1, 0.5, 0.5, 0.5]), (25, 0.5))), "fairness") == "excused"


def test_the_median_of_a_breach_lies_between_the_two_ratios_that_it_names():
    """Devices that can give nothing fit any ratio."""
    line = feeder(duration_s=35)
    devices = replace(line.devices, **{name: np.r_[getattr(line.devices, name)[:2], 0, 0] for name in ("kva", "kw")})
    detail = first_breach(audit(replace(line, devices=devices), ratio=steps((0, [0.2, 0.6, 0, 0]))), "fairness")[
        "detail"
    ]
    assert 0.2 <= float(detail.partition("median ")[2].partition(",")[0]) <= 0.6
