"""Power returns with a cold load while few controllers run, and the mesh may not be back."""

from dataclasses import replace

import pytest
from known_faults import assert_kept, still_broken
from rigs.grids.member_feeders import SLOW
from rigs.grids.tiny_grids import fitted
from rigs.runs.zone_runs import play, voltages_pu, zone

from fairvolt.control.rules import DEFAULT_RULE
from fairvolt.launch.campaign.draw import draw_case
from fairvolt.launch.campaign.run import run_seed
from fairvolt.launch.campaign.traits import RESTORATION, Wishes
from fairvolt.units import SOLAR, V_LOW_PU


def cold_load(seed, need, seconds, *later, **timing):
    """At dusk the roofs' boxes are dead and the radio silent. The batteries at the ratio `need` would hold the band."""
    world = zone(120, seed, battery_share=0.3, vars_fade=True, **SLOW)
    world, is_roof = replace(world, source_pu=1.01, solar=0.0, load=0.0), world.devices.kind == SOLAR
    batteries = replace(world, devices=replace(world.devices, kva=world.devices.kva * ~is_roof))
    unloaded_pu, loaded_pu = (voltages_pu(replace(batteries, load=load), need) for load in (0.0, 1.0))
    load = ((unloaded_pu - V_LOW_PU) / (unloaded_pu - loaded_pu).clip(1e-9)).min()
    dead = {"at_s": 1, "kind": "crash", "devices": world.devices.name[is_roof].tolist(), "down_s": 1000}
    returns = {"at_s": 25, "kind": "load", "to": round(float(load), 3), **timing}
    return play(world, seconds, [{"at_s": 1, "kind": "silence"}, dead, returns, *later])


@pytest.mark.parametrize("seed", [1, 2, 3])
def test_lone_batteries_hold_the_buses_of_dead_roofs_and_then_stand_still(seed):
    run = cold_load(seed, 1.3, 70)
    assert run[35:].in_band and run.summary["promises"]["fallback"]["exercised"]
    assert_kept(run.summary)


def test_settled_batteries_hold_those_buses_against_a_load_that_creeps_up():
    run = cold_load(1, 1.3, 100, over_s=60)
    assert run[92:].in_band
    assert_kept(run.summary)


def test_nobody_lets_go_of_the_far_end_when_the_mesh_returns():
    run = cold_load(1, 1.3, 80, {"at_s": 50, "kind": "heal"})
    assert run[35:].in_band


@pytest.mark.parametrize("curves", ["no curves"], indirect=True)
def test_a_silent_device_goes_to_its_limit_for_the_bus_of_a_dead_host(curves):
    assert_kept(run_seed(455103, DEFAULT_RULE, "brief", wishes=Wishes(("host-dies",), ("big-zone",))).summary)


def with_real_meters(seed, trait):
    return run_seed(seed, DEFAULT_RULE, "brief", wishes=Wishes((trait, "real-meters"))).summary


def test_a_zone_holds_up_a_restored_section_whose_boxes_are_still_booting():
    assert_kept(with_real_meters(28, RESTORATION))


@still_broken("the only controller that runs is near the source, and its own voltage hardly shows the cold load")
def test_a_lone_device_near_the_source_goes_to_its_limit_for_a_restored_section():
    assert_kept(with_real_meters(60, RESTORATION), "voltage: not at limit", most=290)


def test_a_zone_does_not_count_on_the_sun_of_a_restored_section_whose_inverters_have_tripped():
    assert_kept(with_real_meters(8330007, RESTORATION))


@pytest.mark.parametrize("seed", [7870017, 8360046])
def test_a_zone_that_was_holding_up_its_far_end_stands_still_in_a_silence(seed):
    assert_kept(with_real_meters(seed, "silent-zone"))


@still_broken("not traced")
def test_silent_devices_with_own_curves_leave_nobody_high_while_a_section_is_out():
    wishes = Wishes((RESTORATION, "real-meters"), ("big-zone", "mid-zone"))
    world = fitted(draw_case(23, "brief", wishes=wishes).scenario, own_curve="ieee1547")
    assert_kept(play(world, 70, every_ticks=10).summary, "voltage: out too often", "voltage: late")
