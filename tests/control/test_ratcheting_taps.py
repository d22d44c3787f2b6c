"""EPRI J1 with all boxes and its own regulators, whose taps and capacitors answer any needless vars."""

from dataclasses import replace

import pytest

from fairvolt.commissioning.commission import commission
from fairvolt.commissioning.placement import place
from fairvolt.control.rules import DEFAULT_RULE
from fairvolt.opendss.importer import FleetOrder, import_feeder
from fairvolt.scenario.day import Day, with_day
from fairvolt.simulation.region_run import RegionRun, VirtualCluster

REAL_METERS = {"step_pu": 0.1 / 240, "poll_s": 1.0, "dead_s": 0.5, "lag_s": 2.2}


@pytest.fixture(scope="module")
def cloudy_from(shared):
    pytest.importorskip("opendssdirect", reason="the extra `opendss` is not installed")
    j1 = import_feeder(shared / "feeders/epri-j1/Master_withPV.dss", FleetOrder(620, 155, seed=8317)).scenario
    j1 = replace(j1, events=(), inverters=replace(j1.inverters, own_curve="ieee1547", **REAL_METERS))
    return lambda hour, seed: with_day(replace(j1, seed=seed), Day(hour, hour + 0.1))


@pytest.mark.parametrize("seed", [21, 22])
def test_a_load_that_opens_on_its_jump_inflates_no_swing(cloudy_from, seed):
    assert commission(cloudy_from(12, seed)).settings["zone_swing_pu"].max() < 0.16


def test_a_run_of_taps_is_not_taken_for_weather(cloudy_from):
    """Vars that were claimed ahead of it set off more taps, and then a capacitor."""
    world = cloudy_from(12, 22)
    region, highest_pu = RegionRun(world, VirtualCluster(world, DEFAULT_RULE, place(world, 3), 3), lambda _: None), 0
    while region.grid.tick < 2200:
        region.step()
        highest_pu = max(highest_pu, region.grid.bus_v_pu[world.buses.watched].max())
    capacitors = region.grid.network.circuit.capacitors["switch"]
    assert highest_pu < 1.065 and not region.grid.steppers[capacitors].any()
