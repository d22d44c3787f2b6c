"""The reference storms: four of Harrowmere's feeders, with real meters and a planned mesh."""

import subprocess
import sys
from dataclasses import replace

import numpy as np
import pytest
from known_faults import assert_kept, still_broken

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
        )
        devices = replace(world.devices, takes_curve=1.0 * (lacks >= lacking))
        world = replace(world, devices=devices, events=events, duration_s=seconds)
        return fairvolt.simulate(world, jobs=1, record="light").summary

    return summary


def test_dead_roofs_with_no_curve_come_back_in_time(storm):
    assert_kept(storm("mostly-dead", 105, 75, lacking=0.3))


def test_a_reflex_that_few_share_is_claimed_for_the_zone(storm):
    assert_kept(summary := storm("blink", 20, 150))
    assert summary["recovery_with_capacity_s"] <= 5


def test_a_quick_reversal_teaches_no_inverter_a_false_gain(storm):
    assert_kept(storm("pumps", 207, 65))


@still_broken("a hasty spill for dead roofs with no curve can be more than they need")
def test_nothing_needless_is_spilled_for_them(storm):
    for seed in (101, 107, 112):
        assert_kept(storm("mostly-dead", seed, 75, lacking=0.3), "harm: needless curtailment")


def test_a_slide_that_needs_the_reserve_is_met_within_5_s(storm):
    assert_kept(summary := storm("pumps", 512, 80))
    assert summary["recovery_with_capacity_s"] <= 5


def test_a_zone_with_high_and_low_branches_is_fair_after_a_slide(storm):
    for seed in (108, 10, 6):
        assert_kept(storm("pumps", seed, 143))


@still_broken("a slow battery's kW trails its vars where a plan passes into a far flatter part of its table")
def test_a_battery_keeps_up_as_its_zone_leaves_the_reserve(storm):
    assert_kept(storm("pumps", 539, 105), "fairness: unfair")


def test_the_last_tenth_is_fair_on_a_shared_channel(storm):
    for seed in (210, 212, 215, 503):
        assert_kept(storm("mostly-dead", seed, 75, dead=0.9, channel="fsk150"))


@still_broken("every guardian of a dead roof with no curve is dead too, so nobody reads how high it is")
def test_a_dead_roof_among_dead_neighbors_comes_back(storm):
    assert_kept(storm("mostly-dead", 117, 45, lacking=0.3), "voltage: late")


@still_broken("a spill keeps hardly a guard, so a slow rise of the sun puts a bus out before a planned claim lands")
def test_a_spill_is_fair_under_a_wandering_sun(shared):
    world = replace(fairvolt.load(shared / "scenarios/wandering-sun"), duration_s=400)
    assert_kept(fairvolt.simulate(world, jobs=1, record="light").summary, "fairness: unfair")
