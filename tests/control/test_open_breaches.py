"""A short run for each kind of breach and of fault that random runs found, and that nothing has mended."""

from dataclasses import replace

import numpy as np
import pytest
from known_faults import assert_all_kept, assert_kept, still_broken
from rigs.runs.zone_runs import needing, play, voltages_pu, zone

from fairvolt.control.rules import DEFAULT_RULE
from fairvolt.launch.campaign.draw import draw_case
from fairvolt.launch.campaign.run import run_seed
from fairvolt.launch.campaign.traits import Wishes
from fairvolt.opendss.importer import FleetOrder, import_feeder
from fairvolt.scenario.model import RadioSettings

IEEE_34 = "feeders/ieee34/ieee34Mod1.dss"
CKT7 = "feeders/epri-ckt7/Master_ckt7.dss"
J1 = "feeders/epri-j1/Master_noPV.dss"
SLOW = {"step_pu": 0.1 / 240, "poll_s": 1.0, "dead_s": 0.5, "lag_s": 2.2}
PUSHED, SPILLED = "harm: pushed out of band", "harm: needless curtailment"
LATE, TOO_OFTEN, CONFLICT = "voltage: late", "voltage: out too often", "voltage: conflict"
SWINGS, UNFAIR = "fallback: oscillates", "fairness: unfair"


def audited(world, seconds, *events):
    return play(world, seconds, list(events), every_ticks=50).summary


def far_end_first(world):
    moved_pu = abs(voltages_pu(world) - world.source_pu)[world.devices.bus]
    return world.devices.name[np.argsort(-moved_pu)].tolist()


def imported(master, order, solar, load, **inverters):
    pytest.importorskip("opendssdirect", reason="the extra `opendss` is not installed")
    world = import_feeder(master, order).scenario
    return replace(world, seed=order.seed, solar=solar, load=load, inverters=replace(world.inverters, **inverters))


def with_gain(world, gain, rows):
    gains = np.ones(len(world.devices))
    gains[rows] = gain
    return replace(world, devices=replace(world.devices, kvar_gain=gains))


def test_an_evening_on_epri_ckt7_pushes_nobody_out(shared):
    world = imported(shared / CKT7, FleetOrder(solar=350, batteries=120, seed=494090), solar=0.0, load=0.5)
    assert_kept(audited(world, 50, {"at_s": 30.7, "kind": "load", "to": 1.0}))


@still_broken("with its far end silent, a zone at its limit pushes a customer over the band as the source rises")
def test_help_for_a_silent_far_end_pushes_nobody_out():
    world = needing(1.0, zone(10, 493009))
    silence = {"at_s": 0, "kind": "silence", "devices": far_end_first(world)[:1]}
    drift = {"at_s": 40, "kind": "source", "to": world.source_pu + 0.043, "over_s": 60}
    assert_kept(audited(world, 70, silence, drift), PUSHED, LATE, CONFLICT, UNFAIR)


def test_the_ieee_34_spills_nothing_needlessly_with_a_wrong_swing(shared):
    world = imported(
        shared / IEEE_34, FleetOrder(solar=80, batteries=20, seed=494030), solar=1.0, load=0.45, swing_error=0.5
    )
    assert_kept(audited(world, 40))


@still_broken("with an overrated swing, a spill outlasts its need under a cut")
def test_an_island_of_the_ieee_34_spills_nothing_needlessly_with_a_wrong_swing(shared):
    world = imported(
        shared / IEEE_34, FleetOrder(solar=200, batteries=50, seed=494085), solar=1.0, load=0.52, swing_error=2
    )
    far = world.devices.name[world.devices.bus > np.median(world.devices.bus)].tolist()
    cloud = {"at_s": 30.7, "kind": "solar", "to": 0.3, "over_s": 120}
    assert_kept(audited(world, 45, {"at_s": 25, "kind": "partition", "devices": far}, cloud), SPILLED)


def test_a_silent_zone_of_slow_inverters_ends_its_spill():
    world = needing(-1.05, zone(20, 493041, **SLOW))
    fall = {"at_s": 40, "kind": "source", "to": world.source_pu - 0.025}
    assert_kept(audited(world, 75, {"at_s": 0, "kind": "silence"}, fall))


@still_broken("a strong zone gives up its common ratio")
def test_a_biased_sensor_beside_own_taps_spills_nothing_needlessly():
    pytest.importorskip("opendssdirect", reason="the extra `opendss` is not installed")
    assert_kept(run_seed(495043, DEFAULT_RULE, "feeders", "own").summary, UNFAIR)


def test_the_ieee_34_is_at_its_limit_after_a_crash(shared):
    world = imported(shared / IEEE_34, FleetOrder(solar=80, batteries=20, seed=494127), solar=0.0, load=0.5, **SLOW)
    evening = {"at_s": 30.7, "kind": "load", "to": 1.0, "over_s": 60}
    crash = {"at_s": 70, "kind": "crash", "down_s": 5, "devices": world.devices.name[::3].tolist()}
    assert_kept(audited(world, 85, evening, crash))


@still_broken("with an underrated swing, a zone beside own taps is late and split after a step of load")
def test_epri_j1_follows_the_evening_with_a_wrong_swing(shared):
    world = imported(
        shared / J1, FleetOrder(solar=620, batteries=155, seed=494057), solar=0.0, load=0.5, swing_error=0.5
    )
    assert_kept(audited(world, 65, {"at_s": 30.7, "kind": "load", "to": 1.0}), LATE, UNFAIR)


def growing_conflict(seed, at_s, over_s, load, grows_to):
    """The sun rises on one branch and the load on the other, where it then goes on growing."""
    faults = ("cut", "one-way-cut", "flapping-cut", "silent-zone", "crash", "pause", "fleet-changes")
    world = draw_case(seed, "brief", wishes=Wishes(("opposed-branches",), ("big-zone", "mid-zone", *faults))).scenario
    levels = [("F01", "solar", 1.0), ("F01", "load", 0.1), ("F02", "solar", 0.1), ("F02", "load", load)]
    events = [{"at_s": at_s, "over_s": over_s, "feeders": [name], "kind": kind, "to": to} for name, kind, to in levels]
    return world, [*events, {**events[-1], "at_s": at_s + over_s + 15, "over_s": 80, "to": grows_to}]


def test_a_conflict_whose_load_goes_on_growing_ends_in_band():
    world, events = growing_conflict(497232, 21.6, 30, 2.8248, 3.8841)
    assert_kept(audited(world, 176.6, *events))


def test_a_silent_zone_with_a_wrong_swing_settles_in_band():
    world = needing(-1.39, zone(20, 493093, swing_error=2))
    assert_kept(audited(world, 45, {"at_s": 15, "kind": "silence"}))


def test_a_silent_zone_with_a_weak_inverter_settles():
    world = with_gain(needing(0.86, zone(20, 491021, **SLOW)), 0.3, [4])
    assert_kept(audited(world, 70, {"at_s": 35, "kind": "silence"}))


def test_a_deep_spill_is_fair_and_steady_under_a_one_way_cut():
    world = needing(-1.6, zone(150, 492046))
    cut = {"at_s": 18, "kind": "partition", "one_way": True, "devices": far_end_first(world)[15:]}
    summaries = [audited(replace(world, seed=world.seed + draw), 70, cut) for draw in range(8)]
    assert_all_kept(summaries)


def test_a_strong_inverter_is_fair_after_a_restart():
    world = with_gain(needing(-1.09, zone(20, 491038, poll_s=1.0)), 1.5, [9, 19])
    crash = {"at_s": 41, "kind": "crash", "down_s": 0.2, "devices": far_end_first(world)[:5]}
    assert_kept(audited(world, 55, crash))


def test_a_zone_with_silent_devices_stays_fair():
    world = needing(0.32, zone(10, 497017))
    silence = {"at_s": 10, "kind": "silence", "devices": far_end_first(world)[:3]}
    sag = {"at_s": 40, "kind": "source", "to": world.source_pu - 0.008}
    assert_kept(audited(world, 50, silence, sag))


@still_broken("devices of the low branch part while its load grows")
def test_a_conflict_whose_load_goes_on_growing_is_fair():
    world, events = growing_conflict(497222, 23.3, 0, 0.7632, 1.0494)
    assert_kept(audited(world, 95, *events), UNFAIR)


@still_broken("a zone with high and low branches stays split under a one-way cut")
def test_a_conflict_is_fair_under_a_one_way_cut():
    wishes = Wishes(("opposed-branches",), ("big-zone",))
    assert_kept(run_seed(490224, DEFAULT_RULE, "brief", wishes=wishes).summary, UNFAIR)


def test_a_zone_is_fair_on_a_quicker_radio_and_with_a_wrong_clock():
    world = replace(needing(-0.78, zone(200, 497100)), solar=0.4, radio=RadioSettings(delay_ms=(700, 700)))
    clock = {"at_s": 0, "kind": "clock", "by_s": 3600, "buses": ["F01h134"]}
    radio = {"at_s": 1, "kind": "radio", "delay_ms": [20, 60]}
    sunrise = {"at_s": 35, "kind": "solar", "to": 1.0, "over_s": 90}
    assert_kept(audited(world, 105, clock, radio, sunrise))
