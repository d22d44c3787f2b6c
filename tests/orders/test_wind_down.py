"""A pause beside regulators that have tapped against the zone's vars."""

from dataclasses import replace

import numpy as np
import pytest
from known_faults import assert_mended, still_broken
from member_feeders import feeder, ganged, run
from ordered_zones import Ordered

from fairvolt.control.orders import wind_down
from fairvolt.scenario.events import with_events
from fairvolt.scenario.members import with_regulators


def regulated_from(pole):
    high_set_point = feeder(((ganged, "reg", pole),), "edit regcontrol.reg vreg=125\nedit line.s1 length=30", 240)
    return replace(with_regulators(high_set_point, "own"), solar=0.8, load=0.3)


@pytest.fixture(scope="module")
def world():
    return regulated_from(1)


def paused(world, seconds, *events):
    pauses = [{"at_s": 27, "kind": "order", "order": "pause", "zone": zone} for zone in world.zones]
    return with_events(replace(world, duration_s=seconds), [*pauses, *events])


def test_the_vars_end_as_slowly_as_the_taps_unwind(world):
    found = Ordered(paused(world, 215))
    assert found.summary["v_max_pu"] < run(world, 2, rule="none").summary["v_max_pu"] + 0.01
    assert not found.column("curve", 35, 215).any() and not found.column("cmd_kw", 35, 215).any()
    assert not found.acting(210, 215).any()
    assert found.breaches == []


def test_cuts_and_restarts_are_safe_meanwhile(world):
    names = world.devices.name.tolist()
    cut = {"at_s": 35, "kind": "capacity", "devices": names[::9], "scale": 0.1}
    found = Ordered(paused(world, 60, cut, {"at_s": 45, "kind": "crash", "devices": names[1::9], "down_s": 1}))
    assert found.acting(55, 60).any()
    assert found.breaches == []


def test_the_answer_and_the_status_name_those_that_wind_down():
    found = Ordered(paused(world := regulated_from(3), 35))
    names, node = world.devices.name, found.cluster.node.core
    winding = names[found.acting(34.9, 35)].tolist()
    assert 0 < len(winding) < np.count_nonzero(world.devices.kva)
    assert names[["winding_down" in node.status(device) for device in world.devices.id.tolist()]].tolist() == winding
    assert {name for answer in found.answers for name in answer["winding_down"]} == set(winding)


@still_broken("the pause has taken the standby curves off, so the vars end at once")
def test_a_restart_of_all_meanwhile_is_no_worse_than_no_control(world):
    found = Ordered(paused(world, 50, {"at_s": 37, "kind": "crash", "down_s": 5}))
    excess_pu = found.summary["v_max_pu"] - run(world, 2, rule="none").summary["v_max_pu"]
    assert found.breaches == []
    assert_mended(excess_pu < 0.01, excess_pu)


def is_disobeyed(found):
    return any("not neutral" in breach["detail"] for breach in found.summary["promises"]["durability"]["breaches"])


def test_the_audit_does_not_take_a_lost_pause_for_a_slow_one(world):
    found = Ordered(replace(world, duration_s=50), claimed=paused(world, 50))
    assert is_disobeyed(found)


def test_nor_does_it_allow_a_slower_pace(world, monkeypatch):
    monkeypatch.setattr(wind_down, "TICK_S", wind_down.TICK_S / 10)
    assert is_disobeyed(Ordered(paused(world, 50)))


def test_nor_a_wind_down_upstream_of_the_regulator(monkeypatch):
    monkeypatch.setattr(wind_down, "has_vars_to_unwind", lambda measured, settings: measured["cmd_kvar"] != 0)
    monkeypatch.setattr(wind_down, "_ROOMY_PU", 1)
    assert is_disobeyed(Ordered(paused(regulated_from(3), 50)))
