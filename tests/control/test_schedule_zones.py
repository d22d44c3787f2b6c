"""A few of the zone tests, for schedule consensus."""

from dataclasses import replace

import numpy as np
import pytest
from known_faults import assert_kept
from zone_runs import device_at, needing, play, zone

from fairvolt.launch.campaign.run import run_seed
from fairvolt.launch.campaign.traits import Wishes

SILENCE = [{"at_s": 0, "kind": "silence"}]


def test_a_step_is_back_in_band_within_3_s_and_fair_within_15():
    world = replace(needing(-0.5, zone(300)), solar=0.2)
    run = play(world, 45, [{"at_s": 10.7, "kind": "solar", "to": 1.0}], "schedule")
    assert not run.broken
    assert 0 < run.summary["recovery_s"] <= 3 and run.summary["time_to_fair_s"] <= 15


def test_a_sensor_that_starts_to_exaggerate_cannot_spend_the_reserve():
    world = needing(0.5, zone(60))
    bias = {"at_s": 25, "kind": "sensor", "devices": [device_at(world, 1)], "fault": "bias", "pu": -0.1}
    late = play(world, 60, [bias], "schedule")[25:]
    assert late.in_band and abs(late.common).max() <= 1.001


@pytest.mark.parametrize(("need", "swing_error", "lag_s"), [(-0.5, 0.5, 2.0), (0.5, 3.0, 0.2), (-1.2, 1.0, 0.2)])
def test_a_whole_zone_that_falls_back_at_once_holds_the_band_without_ringing(need, swing_error, lag_s):
    run = play(needing(need, zone(100, swing_error=swing_error, lag_s=lag_s)), 50, SILENCE, "schedule")
    assert run.summary["promises"]["fallback"]["exercised"]
    assert run[10:].in_band
    assert np.ptp(run[25:].ratio, axis=0).max() < 0.05
    assert_kept(run.summary)


@pytest.mark.parametrize("rule", ["schedule", "ratio", "average"])
def test_a_silent_zone_spills_no_sun_where_vars_hold_the_band(rule):
    run = play(needing(-0.6, zone(30, swing_error=3)), 45, SILENCE, rule)
    assert not run[25:].curtailed_kw.any()
    assert_kept(run.summary)


def test_the_end_of_a_silence_pushes_nobody_out():
    outcome = run_seed(474015, "schedule", "brief", wishes=Wishes(("silent-zone",), ("big-zone",)))
    assert_kept(outcome.summary)
