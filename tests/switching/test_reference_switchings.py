"""The default rule through whole switchings."""

from dataclasses import replace

import pytest
from known_faults import assert_kept, still_broken
from rigs.grids.switched_grids import transfer, two_feeders
from rigs.grids.tiny_grids import fitted

from fairvolt.launch.campaign.draw import draw_case
from fairvolt.launch.campaign.traits import Wishes
from fairvolt.scenario.earshot import with_channel
from fairvolt.scenario.load import load_scenario
from fairvolt.simulation.simulate import simulate


def test_a_moved_tail_is_fair_with_its_new_feeder(tmp_path):
    assert_kept(simulate(two_feeders(*transfer(10), load=4.5, noise_pu=2e-4), tmp_path, jobs=1))


@pytest.mark.parametrize(
    ("name", "until_s"),
    [("transfer-evening", 75), ("transfer-bright", 110), ("there-and-back", 150), ("back-feed", 320)],
)
def test_a_reference_switching_breaks_no_promise(shared, tmp_path, name, until_s):
    scenario = replace(load_scenario(shared / "scenarios" / "switching" / name), duration_s=until_s)
    assert_kept(simulate(scenario, tmp_path, jobs=1, record="light"))


def with_real_meters(seed, trait):
    scenario = draw_case(seed, "brief", wishes=Wishes((trait,), ("big-zone",))).scenario
    return fitted(scenario, lag_s=2.2, poll_s=1.0, dead_s=0.5, step_pu=0.00042)


def test_a_tail_that_is_moved_in_an_overload_stays_at_its_limit(tmp_path):
    scenario = with_channel(with_real_meters(5033, "there-and-back"), "fsk150")
    assert_kept(simulate(replace(scenario, duration_s=40), tmp_path, jobs=1, record="light"))


@pytest.mark.parametrize("channel", ["none", "fsk150"])
def test_claims_by_the_old_swings_do_not_make_the_new_zone_ring(tmp_path, channel):
    scenario = with_channel(with_real_meters(9402013, "there-and-back"), channel)
    summary = simulate(replace(scenario, duration_s=22), tmp_path, jobs=1, record="light")
    assert 0 < summary["recovery_s"] < 5
    assert_kept(summary)


def test_a_zone_stops_spilling_once_its_tail_has_gone_home(tmp_path):
    scenario = with_real_meters(5021, "there-and-back")
    assert_kept(simulate(replace(scenario, duration_s=100), tmp_path, jobs=1, record="light"))


def test_no_small_spill_outlasts_that_return_on_other_draws_of_the_radio(tmp_path):
    for seed in (3, 2, 1):
        scenario = replace(with_real_meters(5021, "there-and-back"), duration_s=100, seed=seed)
        assert_kept(simulate(scenario, tmp_path / str(seed), jobs=1, record="light"))


def test_a_transfer_ten_seconds_into_an_overload_breaks_no_promise(tmp_path):
    scenario = with_real_meters(6037, "there-and-back")
    assert_kept(simulate(replace(scenario, duration_s=25), tmp_path, jobs=1, record="light"))


def test_a_section_that_comes_back_in_a_reversal_is_held(tmp_path):
    scenario = with_real_meters(5006, "section-outage")
    assert_kept(simulate(replace(scenario, duration_s=35), tmp_path, jobs=1, record="light"))


def test_a_back_fed_section_does_not_move_its_old_zone_when_its_roofs_boot(tmp_path):
    scenario = with_real_meters(6031, "back-feed")
    assert_kept(simulate(replace(scenario, duration_s=110), tmp_path, jobs=1, record="light"))


def test_a_zone_whose_overloaded_tail_was_back_fed_lets_go_fairly(tmp_path):
    scenario = replace(with_real_meters(6019, "back-feed"), duration_s=145)
    assert_kept(simulate(scenario, tmp_path, jobs=1, record="light"))


def test_an_outage_between_opposed_branches_breaks_no_promise(tmp_path):
    scenario = replace(with_real_meters(6050, "section-outage"), duration_s=65)
    assert_kept(simulate(scenario, tmp_path, jobs=1, record="light"))


@still_broken("the tail is far too heavy for its new feeder, whose voltage falls to 0.74 pu")
def test_a_transfer_onto_a_weak_feeder_breaks_no_promise(tmp_path):
    summary = simulate(replace(with_real_meters(9412, "transfer"), duration_s=49), tmp_path, jobs=1, record="light")
    assert_kept(summary, "voltage: late", "harm: pushed out of band")


def test_a_zone_whose_guests_have_gone_home_lets_go_fairly(tmp_path):
    scenario = replace(with_real_meters(9401, "there-and-back"), duration_s=73)
    assert_kept(simulate(scenario, tmp_path, jobs=1, record="light"))


@still_broken("the old zone goes on leaning long after its high branch has left")
def test_a_transfer_that_ends_a_conflict_leaves_the_old_zone_fair(tmp_path):
    scenario = with_channel(with_real_meters(9402228, "transfer"), "fsk150")
    summary = simulate(replace(scenario, duration_s=66), tmp_path, jobs=1, record="light")
    assert_kept(summary, "fairness: unfair", "voltage: late")
