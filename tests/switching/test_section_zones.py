"""The IEEE 123 with few devices and real meters, on an evening when Sw7 takes over a section."""

from dataclasses import replace

import pytest

pytest.importorskip("opendssdirect", reason="the extra `opendss` is not installed")

from known_faults import assert_kept, still_broken
from rigs.grids.member_feeders import SLOW, run
from rigs.grids.switched_grids import closes, opens
from rigs.grids.tiny_grids import fitted

from fairvolt.opendss.importer import FleetOrder, import_feeder
from fairvolt.opendss.zoning import with_zones_split_at_regulators
from fairvolt.scenario.events import with_events
from fairvolt.scenario.tie_links import with_tie_links


def transfer(shared, order, opened, zones):
    master, events = shared / "feeders/ieee123/IEEE123Master.dss", [closes(40, "sw7"), opens(40, opened)]
    world = replace(import_feeder(master, order, ties=["Sw7=300", "Sw8=94"]).scenario, solar=0.0)
    if zones == "section":
        world = with_zones_split_at_regulators(world)
    return run(with_tie_links(with_events(fitted(world, **SLOW), events)), 80, events).summary


@pytest.mark.parametrize("zones", ["phase", pytest.param("section", marks=still_broken("a margin is too small"))])
def test_a_transfer_leaves_no_customer_out(shared, zones):
    summary = transfer(shared, FleetOrder(30, 10, seed=21), "sw5", zones)
    assert summary["excused"]["silent_share"] < 0.003
    assert_kept(summary, "voltage: late", "fairness: too often silent", most=66)


@pytest.mark.parametrize("zones", ["phase", "section"])
def test_twenty_devices_give_all_that_they_have_after_a_transfer(shared, zones):
    """One device alone sees a jump, and its zone has none in the section that moves."""
    summary = transfer(shared, FleetOrder(15, 5, seed=23), "sw4", zones)
    assert summary["v_min_pu"] < 0.94
    assert_kept(summary)


@still_broken("commissioning finds the buses that a zone cannot move for good only on the high side")
def test_a_zone_of_two_spends_no_reserve_on_a_bus_that_a_regulator_holds_low(shared):
    summary = transfer(shared, FleetOrder(60, 20, seed=21), "sw2", "section")
    assert_kept(summary, "voltage: reserve spent in vain", most=375)
