"""A spill that the weather has made needless ends within the 30 s that the promises allow."""

import pytest
from known_faults import assert_kept, still_broken
from rigs.runs.zone_runs import host_devices, needing, play, zone

from fairvolt.control.rules import DEFAULT_RULE
from fairvolt.launch.campaign.run import run_seed


def relieved(devices, need, by_pu, over_s, **inverters):
    world = needing(need, zone(devices, **inverters))
    return play(world, 90, [{"at_s": 25, "kind": "source", "to": world.source_pu - by_pu, "over_s": over_s}])


@pytest.mark.parametrize(("devices", "need", "by_pu", "over_s"), [(80, -1.6, 0.04, 20), (150, -1.8, 0.06, 10)])
def test_a_deep_spill_ends_in_time_after_a_gradual_relief(devices, need, by_pu, over_s):
    run = relieved(devices, need, by_pu, over_s)
    assert run[15:25].common.max() < -1.5
    assert_kept(run.summary)


def test_a_wide_zone_ends_a_spill_in_time_and_stays_fair():
    assert_kept(relieved(400, -1.7, 0.05, 20).summary)


def test_an_island_ends_a_spill_that_it_has_only_heard_of():
    assert_kept(run_seed(311988, DEFAULT_RULE, "brief").summary)


def test_a_reset_from_before_a_shock_does_not_prolong_a_spill():
    assert_kept(run_seed(320017, DEFAULT_RULE, "brief").summary)


def test_a_deep_spill_comes_in_time_with_an_overrated_swing():
    assert_kept(play(needing(-1.6, zone(20, swing_error=2)), 25).summary)


def test_a_zone_of_500_ends_a_deep_spill_in_time():
    assert_kept(relieved(500, -1.8, 0.07, 10).summary)


def test_a_spill_ends_in_time_with_an_overrated_swing():
    assert_kept(relieved(150, -1.2, 0.02, 0, swing_error=2).summary)


def test_a_spill_ends_in_time_after_a_gradual_relief_with_an_overrated_swing():
    assert_kept(relieved(80, -1.156, 0.0225, 10, seed=811031, swing_error=2).summary)


@still_broken("with its swing overrated twofold, a wide zone asks for a deep spill too slowly")
def test_a_deep_spill_comes_in_time_in_a_wide_zone_with_an_overrated_swing():
    assert_kept(play(needing(-1.4, zone(300, swing_error=2)), 25).summary, "voltage: late")


@still_broken("the zone takes back all of a spill that it still needs most of")
def test_the_ratio_does_not_dip_below_the_need_after_hosts_have_returned():
    world = needing(-2, zone(150, 2, step_pu=0.00042, poll_s=1, dead_s=0.5, lag_s=2))
    dead = host_devices(world, 3, 1) + host_devices(world, 3, 2)
    run = play(world, 65, [{"at_s": 10, "kind": "crash", "devices": dead, "down_s": 35}], every_ticks=10)
    assert run[50:56].in_band
    assert_kept(run.summary, "voltage: out too often", most=45)
