"""Inverters that are polled, limited, tripped or disobedient, and members who take no part."""

from dataclasses import replace

import numpy as np
import pytest
from rigs.audits.runs import audit, broken, doctored, feeder, findings_of, judge, load, play, state, steps
from rigs.grids.tiny_grids import event

from fairvolt.audit.results.table import lines

FIRST_BEHIND = [0.3, 0.5, 0.5, 0.5]


def with_inverters(line, **settings):
    return replace(line, inverters=replace(line.inverters, **settings))


def with_columns(line, **columns):
    return replace(line, devices=replace(line.devices, **{name: np.array(each) for name, each in columns.items()}))


def test_a_polled_device_may_be_behind_by_what_its_command_has_just_moved_and_no_more():
    line = with_columns(feeder(duration_s=50), poll_s=[4.0, 0.1, 0.1, 0.1], dead_s=[1.0, 0, 0, 0])
    rising = play(line, ratio=lambda t_s: t_s / 60)
    assert state(judge(line, rising), "fairness") == "kept"
    assert state(judge(feeder(duration_s=50), rising), "fairness") == "broken"
    assert state(audit(line, ratio=lambda t_s: t_s / 60 - np.array([0.06, 0, 0, 0])), "fairness") == "broken"


@pytest.mark.parametrize("silent", [True, False])
def test_a_dip_that_shows_only_after_a_silence_has_ended_is_that_silence_s(silent):
    line = with_inverters(feeder(duration_s=40, lag_s=2.2, ramp_kw_s=2), poll_s=1.0, dead_s=0.5)
    ratio = steps((0, 1.15), (32, [1.15, 0.8, 1.15, 1.15]), (33, 1.15))
    summary = audit(line, ratio=ratio, silent=steps((30, [0, silent, 0, 0]), (33, 0)))
    assert broken(summary, "fairness") == {"too often silent" if silent else "unfair"}


def test_a_polled_device_turns_its_command_in_time_and_its_output_later():
    line = with_inverters(feeder(load(0, 2), duration_s=14), poll_s=1.0, dead_s=1.5)
    assert state(audit(line, ratio=steps((0, -1), (6.9, 0.2)), silent=steps((5, 1))), "fallback") == "kept"
    assert state(audit(line, ratio=steps((0, -1), (7.5, 0.2)), silent=steps((5, 1))), "fallback") == "broken"


def test_an_inverter_at_its_own_kvar_limit_is_held_by_its_rating():
    line = with_columns(feeder(load(0, 4.5), duration_s=35), kvar_inject=[np.inf, 1, np.inf, 0])
    summary = audit(line, ratio=steps((0, 2)))
    assert (state(summary, "voltage"), state(summary, "fairness"), state(summary, "safety")) == (
        "excused",
        "kept",
        "kept",
    )
    assert broken(audit(line, ratio=steps((0, [2, 0.2, 2, 2]))), "voltage") == {"not at limit"}


def test_solar_whose_vars_have_faded_has_none_to_give():
    line = with_inverters(replace(feeder(load(0, 3.5), duration_s=35), solar=0.01), vars_fade=True)
    summary = audit(line, ratio=steps((0, 2)))
    assert (state(summary, "voltage"), state(summary, "fairness")) == ("excused", "kept")


def test_an_inverter_that_disobeys_is_excused_and_the_time_that_it_was_driven_is_reported():
    line = with_columns(feeder(duration_s=35), kvar_gain=[1, -1.0, 1, 1])
    summary = audit(line, ratio=steps((0, 0.5), (20, [0.5, 0, 0.5, 0.5])))
    assert (state(summary, "fairness"), summary["driven_in_vain_s"]) == ("kept", pytest.approx(20, abs=0.6))
    assert state(audit(line, ratio=steps((0, FIRST_BEHIND))), "fairness") == "broken"


def test_a_roof_that_takes_no_part_is_weather():
    line = with_columns(feeder(load(0, -2.5), duration_s=34), takes_part=[True, False, True, True])
    summary = audit(line, ratio=steps((0, [-2, 0, -2, -2])))
    assert not any(promise["counts"] for promise in summary["promises"].values())
    assert summary["sun_kwh"] == pytest.approx(16 * 34 / 3600, rel=1e-4)
    assert audit(line)["curtailed_kwh"] == 0


@pytest.mark.parametrize(("load_to", "ratio", "by_control"), [(-4, 0, False), (-2, 2, True)])
def test_trips_are_counted_with_their_cause_and_are_no_curtailment(load_to, ratio, by_control):
    line = with_inverters(feeder(load(0, load_to), duration_s=34), trip_pu=1.1, trip_s=1.0)
    block = play(line, ratio=steps((0, ratio)))
    summary, tripped = judge(line, block), (block.service == 2).any(axis=0)
    assert (summary["trips"], summary["trips_by_control"]) == (tripped.sum(), tripped.sum() * by_control)
    assert summary["tripped_kwh"] > summary["curtailed_kwh"] == 0
    assert "needless curtailment" not in broken(summary, "harm") and not broken(summary, "fairness")
    assert "on overvoltage" in "".join(lines(summary))


def test_a_scenario_s_own_band_holds_everywhere():
    line = feeder(load(0, -2.5), duration_s=34)
    wide = replace(line, band_pu=(0.9, 1.1))
    assert (state(audit(line), "voltage"), state(audit(wide), "voltage")) == ("broken", "not exercised")
    assert audit(wide)["least"]["kvarh"] == 0 < audit(line)["least"]["kvarh"]
    assert broken(audit(wide, ratio=steps((0, -1.5))), "harm") == {"needless curtailment"}


def test_each_member_has_an_account():
    line = feeder(load(0, -1.3), event(10, "solar", devices=range(4), to=0.5), duration_s=20, lag_s=0)
    block = doctored(play(line, ratio=steps((0, [0.5, 0, 0, 0]))), "p_kw", 0, 20, 3, 2.0)
    accounts = findings_of(line, block).accounts
    assert accounts["sun_kwh"] == pytest.approx(np.array([0, 120, 0, 120]) / 3600, rel=1e-4)
    assert accounts["curtailed_kwh"] == pytest.approx(np.array([0, 0, 0, 80]) / 3600, rel=1e-4)
    assert accounts["kvarh"] == pytest.approx(np.array([44, 0, 0, 0]) / 3600, rel=0.03)
    assert accounts["battery_cycles"][0] == pytest.approx(accounts["battery_kwh"][0] / 20) != 0
    assert accounts["out_of_band_s"] == pytest.approx((block.v_pu > 1.05).sum(axis=0) / 10)
    assert accounts["out_of_band_s"].any()
