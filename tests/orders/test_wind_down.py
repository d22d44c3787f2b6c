"""A pause beside regulators that have tapped against the zone's vars."""

from dataclasses import replace

import numpy as np
import pytest
from known_faults import assert_kept, assert_mended, still_broken
from rigs.grids.member_feeders import feeder, ganged, run
from rigs.runs.ordered_zones import Ordered

from fairvolt.scenario.events import with_events
from fairvolt.scenario.members import with_regulators


def regulated_from(pole):
    high_set_point = feeder(((ganged, "reg", pole),), "edit regcontrol.reg vreg=125\nedit line.s1 length=30", 240)
    return replace(with_regulators(high_set_point, "own"), solar=0.8, load=0.3)


@pytest.fixture(scope="module")
def world():
    return regulated_from(1)


@pytest.fixture
def backfiring(monkeypatch):
    """Commissions this small feeder as it would the IEEE 8500."""
    monkeypatch.setattr("fairvolt.commissioning.holding._vars_backfire", lambda scenario, network: True)


def paused(world, seconds, *events):
    pauses = [{"at_s": 27, "kind": "order", "order": "pause", "zone": zone} for zone in world.zones]
    return with_events(replace(world, duration_s=seconds), [*pauses, *events])


def excess_pu(found, world):
    return found.summary["v_max_pu"] - run(world, 2, rule="none").summary["v_max_pu"]


def besides_pushes(found, most_ticks):
    """Its other breaches. The taps that the vars have wound up push a bus out, for at most so many bus-ticks."""
    assert found.summary["promises"]["harm"]["counts"].get("pushed out of band", 0) <= most_ticks
    return [detail for rule, _, detail in found.breaches if rule != "pushed out of band"]


def assert_only_late(found, world):
    assert all("not neutral" in detail for detail in besides_pushes(found, 55))
    known = "durability: order not obeyed", "harm: pushed out of band"
    assert_kept(found.summary, *known, most=len(world.devices) * 1800)


@still_broken("the taps have answered the vars, which end at once")
def test_a_pause_is_obeyed_in_time_and_is_no_worse_than_no_control(world):
    found = Ordered(paused(world, 50))
    assert besides_pushes(found, 190) == [] and not found.acting(33, 50).any()
    excess = excess_pu(found, world)
    assert excess < 0.06
    assert_mended(excess < 0.01, excess)


@still_broken("the wind-down makes the pause late")
def test_where_they_backfire_the_vars_end_as_slowly_as_the_taps_unwind(world, backfiring):
    found = Ordered(paused(world, 215))
    assert excess_pu(found, world) < 0.01
    assert not found.column("curve", 35, 215).any() and not found.column("cmd_kw", 35, 215).any()
    assert not found.acting(210, 215).any()
    assert_only_late(found, world)


@still_broken("the wind-down makes the pause late")
def test_cuts_and_restarts_are_safe_meanwhile(world, backfiring):
    names = world.devices.name.tolist()
    cut = {"at_s": 35, "kind": "capacity", "devices": names[::9], "scale": 0.1}
    found = Ordered(paused(world, 60, cut, {"at_s": 45, "kind": "crash", "devices": names[1::9], "down_s": 1}))
    assert found.acting(55, 60).any()
    assert_only_late(found, world)


def test_the_audit_does_not_take_a_lost_pause_for_a_slow_one(world, backfiring):
    found = Ordered(replace(world, duration_s=50), claimed=paused(world, 50))
    assert "order not obeyed" in found.summary["promises"]["durability"]["counts"]


def test_the_answer_and_the_status_name_those_that_wind_down(backfiring):
    found = Ordered(paused(world := regulated_from(3), 35))
    names, node = world.devices.name, found.cluster.node.core
    winding = names[found.acting(34.9, 35)].tolist()
    assert 0 < len(winding) < np.count_nonzero(world.devices.kva)
    assert names[["winding_down" in node.status(device) for device in world.devices.id.tolist()]].tolist() == winding
    assert {name for answer in found.answers for name in answer["winding_down"]} == set(winding)


@still_broken("the pause has taken the standby curves off, so the vars end at once")
def test_a_restart_of_all_meanwhile_is_no_worse_than_no_control(world, backfiring):
    found = Ordered(paused(world, 50, {"at_s": 37, "kind": "crash", "down_s": 5}))
    assert all("not neutral" in detail for detail in besides_pushes(found, 135))
    excess = excess_pu(found, world)
    assert excess < 0.06
    assert_mended(excess < 0.01, excess)
