"""Whatever returning the batteries does to the voltage is still there when a shock comes on top."""

from dataclasses import replace

import numpy as np
import pytest
from rigs.runs.zone_runs import needing, play, voltages_pu, zone

from fairvolt.control.rules.corridor.claim import recharge

REAL = {"step_pu": 0.00042, "poll_s": 1.0, "dead_s": 0.5, "lag_s": 2.0}


def drifted(world, drift):
    fleet = world.devices
    target = np.where(fleet.kwh > 0, 0.55, np.nan)
    return replace(world, devices=replace(fleet, soc=np.nan_to_num(target + drift), soc_target=target))


def shocked_while_recharging(way, **inverters):
    """The run, and by how much its extreme lies beyond that without control."""
    world = drifted(replace(zone(30, battery_share=0.4, **inverters), source_pu=1 + 0.005 * way), 0.2 * way)
    after = replace(world, source_pu=1 + 0.07 * way)
    run = play(world, 48, [{"at_s": 40, "kind": "source", "to": after.source_pu}])
    extreme_pu = run.summary["v_max_pu" if way > 0 else "v_min_pu"]
    return run, way * extreme_pu - (way * voltages_pu(after)).max()


@pytest.mark.parametrize("inverters", [{}, REAL], ids=["ideal", "real"])
@pytest.mark.parametrize("way", [1, -1])
def test_batteries_return_without_deepening_a_shock(way, inverters):
    run, further_pu = shocked_while_recharging(way, **inverters)
    assert (way * run[25:40].p_kw[:, run.batteries] > 0).all()
    moved_pu = abs(run[25:40].v_pu - voltages_pu(run.world)[run.world.devices.bus]).max(axis=1)
    assert moved_pu.min() > 0.006, "it uses most of what the promise allows"
    assert moved_pu.max() < 0.01 and further_pu < 0.01
    assert not run.broken


@pytest.mark.parametrize("way", [1, -1])
def test_the_audit_finds_a_recharge_that_deepens_a_shock(way, monkeypatch):
    monkeypatch.setattr(recharge, "_MOST_MOVE_PU", 1.0)
    run, further_pu = shocked_while_recharging(way)
    assert further_pu > 0.01
    assert [breach["rule"] for breach in run.broken["harm"]] == ["widened by recharging"]


def test_the_audit_leaves_an_overshoot_alone_if_a_bus_had_needed_the_push():
    world = drifted(needing(0.5, zone(30, battery_share=0.4)), 0.2)
    after = replace(world, load=0.1, source_pu=1.048)
    events = [{"at_s": 20, "kind": "load", "to": after.load}, {"at_s": 20, "kind": "source", "to": after.source_pu}]
    run = play(world, 28, events)
    assert run.summary["v_max_pu"] > max(voltages_pu(after).max(), 1.05) + 0.01
    assert not run.broken


def test_a_zone_with_a_great_swing_still_returns_its_batteries():
    run = play(drifted(zone(30, battery_share=0.4, swing_error=8), -0.2), 25)
    assert (run[20:].p_kw[:, run.batteries] < 0).all() and not run.broken
