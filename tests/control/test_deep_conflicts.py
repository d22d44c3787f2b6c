"""Generated zones with a high and a low branch, one for each way in which a deep conflict went wrong."""

from dataclasses import replace

import pytest
from known_faults import assert_kept, still_broken, still_broken_with
from rigs.runs.zone_runs import play

from fairvolt.launch.campaign.draw import draw_case
from fairvolt.launch.campaign.traits import Wishes


def drawn(seed, *traits):
    return draw_case(seed, "brief", wishes=Wishes(traits, ("big-zone",) if traits else ())).scenario


def assert_keeps(world):
    assert_kept(play(world, every_ticks=50).summary)


def test_devices_near_the_fork_help_a_spent_low_side_in_time():
    assert_keeps(drawn(311830))


@still_broken("in one draw of the radio in five, the conflict has not settled by the low side's deadline")
def test_they_do_so_with_another_draw_of_the_radio():
    assert_kept(play(replace(drawn(311830), seed=2), every_ticks=50).summary, "voltage: conflict", most=1)


@pytest.mark.parametrize("radio", [516004, 1])
@pytest.mark.usefixtures("curves")
def test_an_island_whose_cut_heals_pushes_nobody_out_and_spills_no_sun(radio):
    summary = play(replace(drawn(516004, "opposed-branches", "host-dies"), seed=radio), every_ticks=50).summary
    assert_kept(summary)
    assert summary["curtailed_kwh"] < 0.05


def test_two_high_buses_do_not_take_turns_at_being_out():
    assert_keeps(drawn(602298, "opposed-branches"))


def test_no_sun_is_spilled_for_a_ward_on_the_dark_branch():
    assert_keeps(drawn(602166, "opposed-branches"))


@pytest.mark.parametrize(("seed", "traits"), [(516041, ["opposed-branches"]), (455055, [])])
@pytest.mark.usefixtures("curves")
def test_no_sun_is_spilled_for_help_that_a_dead_housemate_does_not_give(seed, traits):
    assert_keeps(drawn(seed, *traits, "host-dies"))


def test_a_push_that_rang_in_a_conflict_ends_with_it():
    assert_keeps(drawn(603400, "opposed-branches"))


@pytest.mark.parametrize("seed", [1200027, 1200039])
def test_a_slow_zone_keeps_a_split_that_has_given_its_buses_room(seed):
    assert_keeps(draw_case(seed, "hardware", wishes=Wishes(("opposed-branches",), ("big-zone",))).scenario)


@still_broken_with("no curves", "a ward that died before the branches parted is taken to have its guardian's sun")
def test_nothing_is_spilled_for_a_ward_that_died_before_the_conflict():
    summary = play(drawn(604134, "opposed-branches", "host-dies"), every_ticks=50).summary
    assert_kept(summary, "harm: needless curtailment", "voltage: conflict")


@still_broken("a ward that died before the branches parted is not covered")
def test_no_harm_is_done_for_a_ward_that_died_before_the_conflict():
    summary = play(drawn(604240, "opposed-branches", "host-dies"), every_ticks=50).summary
    assert_kept(summary, "harm: pushed out of band", "voltage: conflict")


@pytest.mark.usefixtures("curves")
def test_a_bus_stays_back_from_a_conflict_under_a_flapping_cut():
    world = draw_case(606070, "hardware", wishes=Wishes(("opposed-branches",), ("big-zone", "mid-zone"))).scenario
    assert_kept(play(world, every_ticks=50).summary)
