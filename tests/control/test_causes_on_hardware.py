"""A scenario for each mended cause of a breach with real meters, mixed makes, bad sensors or wrong commissioning."""

from dataclasses import replace

import numpy as np
import pytest
from known_faults import assert_kept, still_broken
from rigs.runs.zone_runs import device_at, needing, play, zone

from fairvolt.commissioning.commission import commission
from fairvolt.control.rules import DEFAULT_RULE
from fairvolt.launch.campaign.run import run_seed
from fairvolt.launch.campaign.traits import Wishes

REAL_METERS = {"step_pu": 0.00042, "poll_s": 1.0, "dead_s": 0.5, "lag_s": 2.2}
MENDED = {
    "a margin counts on a roof that takes no part": (9400559,),
    "the same, and a spill for it outlasts its need": (920193,),
    "a slow make starts into the reserve before a quick one": (9400548,),
    "a quick make turns a bend of the plan that a slow one rounds": (9400142,),
    "a margin multiplies a spike that a polled meter holds": (9400052,),
    "a reflex against the common ratio passes for room": (9400294,),
    "readings from before a reversal bring its stale needs back": (2013, "reversals", "mid-zone"),
    "a trade spills for a low side that has vars to spare": (4054, "opposed-branches"),
}


@pytest.mark.parametrize("cause", MENDED)
def test_a_mended_cause_breaks_nothing(cause):
    seed, *forced = MENDED[cause]
    assert_kept(run_seed(seed, DEFAULT_RULE, "hardware", wishes=Wishes(tuple(forced), ("slow-poll",))).summary)


def test_no_swing_counts_on_roofs_that_take_no_part():
    world = zone(40, battery_share=0)
    halves = [replace(world.devices, takes_part=np.arange(40) % 2 == half) for half in range(2)]
    swings_pu = [commission(replace(world, devices=devices)).settings["swing_pu"] for devices in halves]
    whole_pu = commission(world).settings["swing_pu"]
    far = whole_pu[:, 0].argmax()
    np.testing.assert_allclose(sum(swings_pu)[far, :3], whole_pu[far, :3], rtol=1e-4)


def test_a_bias_is_still_doubted_after_a_later_shock():
    world = needing(-0.8, zone(10, **REAL_METERS))
    bias = {"at_s": 5, "kind": "sensor", "fault": "bias", "pu": 0.035, "devices": [device_at(world, 1)]}
    run = play(replace(world, solar=0.3), 70, [bias, {"at_s": 15, "kind": "solar", "to": 1}], every_ticks=5)
    assert run[45:].common.min() > -1.05
    assert_kept(run.summary)


def test_with_half_its_swing_a_zone_stops_trying_to_do_without_a_spill_that_it_needs():
    world = needing(-1.36, zone(80, seed=8055, swing_error=0.5, **REAL_METERS))
    run = play(replace(world, solar=0.4), 100, [{"at_s": 8, "kind": "solar", "to": 1}], every_ticks=5)
    assert run[50:].in_band
    assert_kept(run.summary)


@still_broken("inverters that take a command every 10 s still push the wrong way 10 s after a reversal")
def test_a_reversal_does_no_harm_with_the_slowest_polls():
    summary = run_seed(9400395, DEFAULT_RULE, "hardware").summary
    assert_kept(summary, "harm: pushed out of band", "voltage: late", "fairness: unfair")


@still_broken("a guardian spills for a ward that is alive beyond a cut, and spills there too")
def test_a_cut_causes_no_needless_spill():
    assert_kept(run_seed(9400271, DEFAULT_RULE, "hardware").summary, "harm: needless curtailment")


@still_broken("under patchy clouds, a silent roof overrates the bus of one that takes no part")
def test_nothing_needless_is_spilled_for_a_roof_that_takes_no_part():
    assert_kept(run_seed(9420098, DEFAULT_RULE, "hardware").summary, "harm: needless curtailment")


def test_a_needless_spill_ends_with_its_lease_on_coarse_meters():
    assert_kept(run_seed(9420209, DEFAULT_RULE, "hardware").summary)


@still_broken("a spill that has been taken back crosses the zone ahead of its reset")
def test_9500026_spills_nothing_needlessly():
    assert_kept(run_seed(9500026, DEFAULT_RULE, "hardware").summary, "harm: needless curtailment")


def test_a_planned_rise_enters_the_reserve_only_once_slow_outputs_have_caught_up():
    assert_kept(run_seed(8320182, DEFAULT_RULE, "brief", wishes=Wishes(("real-meters",))).summary)
