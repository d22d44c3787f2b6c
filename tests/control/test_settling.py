"""In steady weather the ratio comes to rest, on one set of gains, and no further from zero than it needs to be."""

from dataclasses import replace

import numpy as np
import pytest
from rigs.runs.zone_runs import MILD, needing, play, turning_mild, voltages_pu, zone

SETTLED = 0.05


def assert_settled(late):
    assert late.in_band
    assert late.rebound < SETTLED


@pytest.mark.parametrize("need", [-1.4, -0.5, 0.5, 1.4])
@pytest.mark.parametrize(("swing_error", "lag_s"), [(3.0, 0.2), (0.5, 2.0)])
def test_ten_devices_settle_with_the_swing_wrong_either_way(need, swing_error, lag_s):
    world = zone(10, swing_error=swing_error, lag_s=lag_s, noise_pu=0.0005)
    assert_settled(play(needing(need, world), 100)[60:])


def test_three_thousand_noisy_devices_with_400_ms_delays_settle():
    # Among so many, some sensor's noise always looks like a trend.
    run = play(needing(-0.5, zone(3000, swing_error=0.5, noise_pu=0.0005)), 130, every_ticks=5)
    assert run.world.radio.delay_ms == (400, 400)
    assert not run.broken
    assert_settled(run[70:])


def test_letting_go_is_not_mistaken_for_worsening_weather():
    world = zone(100, seed=3, swing_error=0.5, lag_s=2.0, noise_pu=0.0005)
    assert_settled(play(needing(0.5, world), 130)[60:])


def test_the_zones_own_help_is_not_mistaken_for_a_shock_that_has_passed():
    run = play(needing(-1.4, zone(10, seed=2, swing_error=0.5, lag_s=2.0, noise_pu=0.0005)), 70)
    assert not run.broken
    assert run[25:].in_band


@pytest.mark.parametrize("need", [-0.3, -0.7])
def test_no_solar_is_curtailed_where_headroom_holds_the_band(need):
    world = needing(need, zone(300))
    assert voltages_pu(world, -1).max() < 1.047
    late = play(world, 90)[60:]
    assert_settled(late)
    assert not late.curtailed_kw.any()


def test_solar_is_curtailed_no_further_than_the_band_needs():
    late = play(needing(-1.4, zone(300)), 90)[60:]
    assert_settled(late)
    assert -1.5 < late.common[-1] < -1.4


@pytest.mark.parametrize("devices", [10, 300])
def test_an_idle_zone_does_nothing_and_says_next_to_nothing(devices):
    run = play(zone(devices), 60)
    assert not run.ratio.any()
    assert run.message_share < 0.015


def test_a_zone_falls_idle_again_when_the_trouble_has_passed():
    run = play(needing(-0.5, zone(60)), 170, turning_mild(at_s=10, over_s=60))
    assert not run.broken and run[5:].in_band
    assert not run[130:].ratio.any()
    assert run[130:].message_share < 0.015


@pytest.mark.parametrize("overload_s", [15, 60])
def test_an_overload_leaves_no_windup_however_long_it_lasted(overload_s):
    world = replace(zone(100), source_pu=1.01)
    end_s = 10 + overload_s
    events = [{"at_s": 10, "kind": "load", "to": 3.0}, {"at_s": end_s, "kind": "load", "to": MILD["load"]}]
    run = play(world, end_s + 25, events)
    assert not run.broken
    assert {verdict["verdict"] for verdict in run.summary["verdicts"]} == {"short of capacity"}
    np.testing.assert_allclose(run[20:end_s].common, 2, atol=0.02)
    assert run[end_s + 3 :].in_band
    assert abs(run[end_s + 10 :].common).max() < 0.05


def test_a_large_zone_settles_in_the_solar_reserve_with_its_swing_underrated():
    # Among so many, some sound sensor always repeats a reading, which must not pass for a shock.
    world = zone(3000, 1, 0.21, swing_error=0.5, lag_s=2.0, noise_pu=0.0005)
    run = play(needing(-1.4, world), 130, every_ticks=5)
    assert not run.broken
    assert_settled(run[80:])
