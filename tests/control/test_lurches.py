"""With real meters, a jump or a slide of the weather leaves no bus out for over 5 s, however few are left to help."""

from dataclasses import replace

import numpy as np
import pytest
from known_faults import assert_kept
from rigs.runs.zone_runs import EVENING, device_at, needing, play, voltages_pu, zone

from fairvolt.control.rules.corridor.need.stage import Need
from fairvolt.signals import Why
from fairvolt.units import SOLAR

REAL = {"step_pu": 0.00042, "poll_s": 1.0, "dead_s": 0.5, "lag_s": 2.0, "vars_fade": True}


@pytest.mark.parametrize("seed", [1, 2])
def test_batteries_hold_the_band_when_the_roofs_reboot_as_the_sun_goes(seed):
    world = replace(needing(0.12, zone(120, seed, **REAL)), solar=0.9)
    world = replace(world, radio=replace(world.radio, range_m=1800, far_loss=0.15))
    roofs = world.devices.name[world.devices.kind == SOLAR].tolist()
    events = [{"at_s": 8, "kind": "crash", "devices": roofs, "down_s": 60}, {"at_s": 8, "kind": "solar", "to": 0}]
    summary = play(world, 45, events, every_ticks=10).summary
    assert_kept(summary)
    assert 0 < summary["recovery_s"] <= 5


@pytest.mark.parametrize("over_s", [3, 10])
def test_a_slide_turns_an_absorbing_zone_round_in_time(over_s):
    noon, evening = (needing(ratio, zone(80, **REAL | {"vars_fade": False})) for ratio in (-0.4, 0.3))
    levels = EVENING | {"source": evening.source_pu}
    run = play(noon, 65, [{"at_s": 20, "kind": kind, "to": to, "over_s": over_s} for kind, to in levels.items()])
    assert_kept(run.summary)
    assert (run[20:].v_pu.min(axis=1) < 0.95).sum() <= 50


def test_next_to_no_sun_is_spilled_for_a_jump_that_the_vars_can_undo():
    world = replace(needing(-0.25, zone(80, **REAL)), solar=0.3)
    run = play(world, 45, [{"at_s": 8, "kind": "solar", "to": 1}])
    assert_kept(run.summary)
    assert 0 < run.summary["recovery_s"] <= 4
    assert run.summary["curtailed_kwh"] < 1e-4 * run.summary["sun_kwh"]


def test_a_sensor_that_jumps_alone_gives_up_its_reflex():
    world = zone(40, **REAL)
    liar = device_at(world, 0.5)
    bias_pu = 0.953 - voltages_pu(world)[world.devices.bus[world.devices.name == liar]].item()
    run = play(world, 20, [{"at_s": 8, "kind": "sensor", "devices": [liar], "fault": "bias", "pu": bias_pu}])
    assert_kept(run.summary)
    assert run.in_band and run[8:10].ratio.max() > 0.5
    assert not (run[14:].why == Why.DROOP).any()


@pytest.mark.parametrize("swing_error", [0.6, 1, 2])
def test_a_zone_does_not_take_its_own_moves_for_weather(swing_error, monkeypatch):
    thrown_pu, step = [], Need.step

    def watched(stage, *args):
        needs = step(stage, *args)
        thrown_pu.append(needs.own.thrown_pu[:].max())
        return needs

    monkeypatch.setattr(Need, "step", watched)
    run = play(needing(-0.7, zone(30, swing_error=swing_error, **REAL)), 20)
    assert_kept(run.summary)
    assert np.ptp(run.v_pu.max(axis=1)) > 0.03 and not any(thrown_pu)
