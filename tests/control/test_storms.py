"""The reference storms: four of Harrowmere's feeders, with real meters and a planned mesh."""

import subprocess
import sys
from dataclasses import replace

import numpy as np
import pytest
from known_faults import assert_kept, assert_mended, still_broken

import fairvolt


@pytest.fixture
def storm(shared, tmp_path):
    def summary(name, seed, seconds, lacking=0.0, dead=None, channel=None):
        subprocess.run([sys.executable, shared / "scenarios/make_storms.py", tmp_path, f"--seed={seed}"], check=True)
        if channel:
            settings = tmp_path / name / "scenario.toml"
            settings.write_text(settings.read_text().replace("[radio]\n", f'[radio]\nchannel = "{channel}"\n'))
        world = fairvolt.load(tmp_path / name)
        lacks, dies = np.random.default_rng([seed, 1]).random((2, len(world.devices)))
        events = tuple(
            replace(event, devices=np.flatnonzero(dies < dead)) if dead and event.kind == "crash" else event
            for event in world.events
            if event.kind != "crash" or dead != 0
        )
        devices = replace(world.devices, takes_curve=1.0 * (lacks >= lacking))
        world = replace(world, devices=devices, events=events, duration_s=seconds)
        return fairvolt.simulate(world, jobs=1, record="light").summary

    return summary


def test_dead_roofs_with_no_curve_come_back_in_time(storm):
    assert_kept(storm("mostly-dead", 105, 75, lacking=0.3))


@pytest.mark.parametrize(("dead", "channel"), [(None, None), (0.9, "fsk150")])
def test_survivors_stand_in_until_the_curves_of_the_newly_dead_take_over(storm, dead, channel):
    assert_kept(summary := storm("mostly-dead", 11, 42, dead=dead, channel=channel))
    assert summary["recovery_s"] <= 5 and summary["curtailed_kwh"] < 0.02 * summary["sun_kwh"]


FALSE_DEATH = still_broken("in a crowd, one of the many guardians takes a live roof for dead, and starts a trial spill")


@pytest.mark.parametrize(
    ("seed", "channel"), [(7201, None), (7201, "fsk150"), pytest.param(7202, "fsk150", marks=FALSE_DEATH)]
)
def test_a_sun_step_costs_no_sun_while_the_roofs_with_no_curve_are_alive(storm, seed, channel):
    assert_kept(summary := storm("mostly-dead", seed, 42, lacking=0.3, dead=0, channel=channel))
    assert_mended(summary["curtailed_kwh"] < 0.01 * summary["sun_kwh"], summary["curtailed_kwh"])


def test_a_dead_roof_whose_links_are_dead_is_guarded_by_those_who_overhear_it(storm):
    assert_kept(storm("mostly-dead", 51, 60, lacking=0.3, channel="fsk150"))


def test_a_need_that_a_slide_has_outdated_is_not_claimed_again(storm):
    assert_kept(summary := storm("pumps", 44, 120, channel="fsk150"))
    assert summary["recovery_with_capacity_s"] <= 5


def test_a_bus_that_a_slides_claim_pushes_out_does_not_wait_for_the_plan(storm):
    assert_kept(summary := storm("pumps", 48, 85, channel="fsk150"))
    assert summary["recovery_with_capacity_s"] <= 5


def test_a_need_that_answered_a_slides_reset_is_not_reset_again(storm):
    promises = storm("pumps", 9503, 145)["promises"]
    assert all(promise["kept"] for name, promise in promises.items() if name != "voltage")
    assert all(breach["t_s"] < 80 for breach in promises["voltage"]["breaches"])  # the next test has that one


def test_a_bus_that_needs_all_that_its_zone_has_comes_back_in_time(storm):
    assert_kept(storm("pumps", 9503, 80))


def test_a_reflex_that_few_share_is_claimed_for_the_zone(storm):
    assert_kept(summary := storm("blink", 20, 150))
    assert summary["recovery_with_capacity_s"] <= 5


def test_a_quick_reversal_teaches_no_inverter_a_false_gain(storm):
    assert_kept(storm("pumps", 207, 65))


@still_broken("an island spills for a dead roof too, or so deeply that the batteries' part would do alone")
def test_nothing_needless_is_spilled_for_them(storm):
    for seed in (101, 107, 112):
        assert_kept(storm("mostly-dead", seed, 75, lacking=0.3), "harm: needless curtailment")


def test_a_slide_that_needs_the_reserve_is_met_within_5_s(storm):
    assert_kept(summary := storm("pumps", 512, 80))
    assert summary["recovery_with_capacity_s"] <= 5


def test_a_zone_with_high_and_low_branches_is_fair_after_a_slide(storm):
    for seed in (108, 10, 6):
        assert_kept(storm("pumps", seed, 143))


def test_a_battery_keeps_up_as_its_zone_leaves_the_reserve(storm):
    assert_kept(storm("pumps", 539, 105))


def test_the_last_tenth_is_fair_on_a_shared_channel(storm):
    for seed in (210, 212, 215, 503):
        assert_kept(storm("mostly-dead", seed, 75, dead=0.9, channel="fsk150"))


def test_a_dead_roof_among_dead_neighbors_comes_back(storm):
    assert_kept(storm("mostly-dead", 117, 45, lacking=0.3))


def test_so_does_one_whose_last_guardian_is_alone(storm):
    assert_kept(storm("mostly-dead", 9, 55, lacking=0.3))


@still_broken("its last guardians are far off, and put it 0.0016 pu too low")
def test_so_does_one_on_sparse_wires(storm):
    assert_kept(storm("mostly-dead", 1007, 62, lacking=0.3, channel="fsk150"), "voltage: late")


@still_broken("a wide zone that starts in need of a small spill is slow to settle on it")
def test_a_run_that_starts_in_a_small_spill_settles(shared):
    world = replace(fairvolt.load(shared / "scenarios/wandering-sun"), seed=1, source_pu=1.036, duration_s=40)
    assert_kept(fairvolt.simulate(world, jobs=1, record="light").summary, "voltage: out too often", "fairness: unfair")


def test_a_spill_is_fair_under_a_wandering_sun(shared):
    world = replace(fairvolt.load(shared / "scenarios/wandering-sun"), duration_s=400)
    assert_kept(fairvolt.simulate(world, jobs=1, record="light").summary)
