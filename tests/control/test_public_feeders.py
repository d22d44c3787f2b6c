"""The public feeders, with their regulators on their own settings unless a test makes them members."""

from dataclasses import replace

import numpy as np
import pytest
from known_faults import assert_kept, assert_mended, still_broken
from rigs.grids.member_feeders import SLOW
from rigs.grids.tiny_grids import fitted
from rigs.runs.zone_runs import play

from fairvolt.commissioning.placement import place
from fairvolt.commissioning.preflight.airtime import airtime
from fairvolt.control.rules import DEFAULT_RULE
from fairvolt.opendss.importer import FleetOrder, import_feeder
from fairvolt.scenario.day import Day, with_day
from fairvolt.scenario.earshot import with_channel
from fairvolt.scenario.members import with_regulators
from fairvolt.simulation.region_run import RegionRun, VirtualCluster

IEEE_34 = "ieee34/ieee34Mod1.dss"


def public_feeder(shared, master, solar, batteries, seed):
    pytest.importorskip("opendssdirect", reason="the extra `opendss` is not installed")
    order = FleetOrder(solar=solar, batteries=batteries, seed=seed)
    return replace(import_feeder(shared / "feeders" / master, order).scenario, seed=seed)


@still_broken("a spill that a tap has made needless is left to the plan")
def test_the_ieee_34_ends_a_spill_in_time_after_a_tap(shared):
    world = replace(public_feeder(shared, IEEE_34, 200, 50, 494076), solar=0.4, load=0.23)
    run = play(world, 60, [{"at_s": 30.7, "kind": "solar", "to": 1.0}], every_ticks=10)
    assert_kept(run.summary, "voltage: reserve spent in vain", most=4)


def test_the_ieee_34_holds_the_band_as_the_sun_rises(shared):
    world = replace(public_feeder(shared, IEEE_34, 200, 50, 494005), solar=0.3, load=0.26)
    run = play(world, 95, [{"at_s": 30.7, "kind": "solar", "to": 1.0, "over_s": 90}], every_ticks=10)
    assert_kept(run.summary)


@still_broken("its leader, near the source, seems to underrate what a spill does")
def test_the_spill_of_the_ieee_34_does_not_swing_under_light_clouds(shared):
    world = fitted(replace(public_feeder(shared, IEEE_34, 200, 50, 1), solar=0.8, load=0.3), **SLOW)
    clouds = [{"at_s": 30 + 20 * n, "kind": "solar", "to": (0.6, 0.8)[n % 2], "over_s": 10} for n in range(9)]
    run = play(world, 200, clouds, every_ticks=10)
    assert_kept(run.summary)
    steady = play(world, 200, [], every_ticks=10)[180:]
    beyond_need = float(steady.ratio.min() - run[100:].ratio.min())  # of the brightest sun of that run
    assert_mended(beyond_need < 0.15, round(beyond_need, 2))


@still_broken("a wide zone gives up its common ratio, and a silent device moves with its neighbors")
def test_an_island_of_epri_j1_spills_nothing_needlessly(shared):
    world = replace(public_feeder(shared, "epri-j1/Master_noPV.dss", 620, 155, 494072), solar=1.0, load=0.21)
    far = world.devices.name[world.devices.bus > np.median(world.devices.bus)].tolist()
    run = play(world, 138, [{"at_s": 25, "kind": "partition", "devices": far}], every_ticks=10)
    assert_kept(run.summary, "fairness: unfair", "fallback: oscillates")


def test_a_spill_for_a_bus_above_the_ieee_34s_regulators_drags_nobody_out(shared):
    world = replace(public_feeder(shared, IEEE_34, 200, 50, 494122), solar=1.0, load=0.31)
    assert_kept(play(world, 45, [], every_ticks=10).summary)


def test_customers_beside_the_ieee_34s_source_are_held_upstream(shared):
    world = replace(public_feeder(shared, IEEE_34, 200, 50, 494089), solar=0.4, load=0.45)
    assert_kept(summary := play(world, 15, [], every_ticks=10).summary)
    assert {each["verdict"] for each in summary["verdicts"]} == {"held upstream"}


def test_a_zone_that_is_short_of_capacity_stays_at_its_limit(shared):
    world = public_feeder(shared, "epri-ckt7/Master_ckt7.dss", 350, 120, 1)
    world = replace(world, solar=1.0, load=0.2, source_pu=world.source_pu + 0.03)
    assert_kept(play(world, 15, [], every_ticks=10).summary)


@still_broken("the room that a lane keeps near a source costs a quarter of a weak sun")
def test_the_ieee_34_spills_nothing_needlessly_in_weak_sun(shared):
    world = public_feeder(shared, IEEE_34, 120, 30, 1)
    world = replace(world, solar=0.63, load=0.3, regulators=replace(world.regulators, control="member"))
    run = play(world, 100, [{"at_s": 10, "kind": "solar", "to": 0.43, "over_s": 90}], every_ticks=10)
    assert_kept(run.summary, "harm: needless curtailment", most=1)


def light_noon_with_members_on_fsk150(world):
    return with_regulators(with_channel(replace(world, solar=0.4, load=0.25), "fsk150"), "member")


@pytest.mark.parametrize("seed", [9402, 4204], ids=["a peak long past", "a ward that seems dead"])
def test_the_ieee_34_with_members_and_real_meters_does_no_harm_on_a_channel(shared, seed):
    world = light_noon_with_members_on_fsk150(public_feeder(shared, IEEE_34, 200, 50, 9401))
    meters = replace(world.inverters, step_pu=0.00042, poll_s=1.0, dead_s=0.5, lag_s=2.0, vars_fade=True)
    run = play(replace(world, seed=seed, inverters=meters), 80, [{"at_s": 30.7, "kind": "solar", "to": 1.0}])
    assert_kept(run.summary)
    assert 0.5 < airtime(run.world).share / run.summary["air_load_worst"] < 2 and run.summary["air_load_worst"] < 0.35


def test_members_of_the_ieee_8500_leave_room_on_the_air_beside_ieee_1547(shared):
    world = light_noon_with_members_on_fsk150(public_feeder(shared, "ieee8500/Master.dss", 2400, 600, 9401))
    run = play(world, 60, [{"at_s": 30.7, "kind": "solar", "to": 1.0}], rule="ieee1547", every_ticks=10)
    load = run.summary["air_load_worst"]
    assert load < 0.6


def five_cloudy_minutes_on_epri_j1(shared):
    world = with_day(public_feeder(shared, "epri-j1/Master_withPV.dss", 620, 155, 1), Day(11, 11.25))
    (region := RegionRun(world, VirtualCluster(world, DEFAULT_RULE, place(world, 3), 3), lambda _: None)).run(3000)
    return region


def test_a_guard_that_yields_winds_the_taps_of_epri_j1_up_less(shared):
    steppers = five_cloudy_minutes_on_epri_j1(shared).grid.steppers
    assert steppers.sum() <= 11 and steppers.max() < 8  # with the whole guard they add up to 28


def test_the_taps_of_epri_j1_come_down_again_in_broken_cloud(shared, monkeypatch):
    monkeypatch.setattr("fairvolt.commissioning.holding._taps_ratchet", lambda scenario, network: False)
    grid = (region := five_cloudy_minutes_on_epri_j1(shared)).grid
    wound = grid.steppers.copy()
    region.run()
    assert wound.max() >= 8 and grid.steppers.max() < wound.max()
