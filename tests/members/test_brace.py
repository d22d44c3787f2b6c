"""The default rule beside member regulators: a shock is undone at once, and then left to the taps."""

from dataclasses import replace

import numpy as np
import pytest
from rigs.grids.member_feeders import SLOW, feeder, run

from fairvolt.control.rules.corridor.regulators.stage import Regulators
from fairvolt.units import STEPPER

WEAK = "edit line.s2 length=20"


def slow(scenario):
    return replace(scenario, inverters=replace(scenario.inverters, **SLOW))


def test_a_shock_ends_sooner_than_under_the_taps_alone_and_the_group_is_fair_in_time():
    scenario, step = slow(feeder(extra=WEAK, solar=120)), [{"at_s": 10, "kind": "source", "to": 1.06}]
    found, taps_alone = run(scenario, 60, step), run(scenario, 60, step, "none")
    assert found.broken == []
    assert 0 < found.summary["recovery_s"] < taps_alone.summary["recovery_s"] / 2


def test_it_does_not_ring_when_the_swing_is_three_times_what_was_commissioned():
    scenario = slow(feeder(extra=WEAK, solar=120))
    scenario = replace(scenario, inverters=replace(scenario.inverters, swing_error=1 / 3))
    v_pu = run(scenario, 70, [{"at_s": 10, "kind": "source", "to": 1.06}]).v_pu[:, scenario.devices.kind != STEPPER]
    assert abs(v_pu[400:] - 1).max() < 0.05
    assert np.ptp(v_pu[-100:], axis=0).max() < 0.015


@pytest.mark.parametrize(("poll_s", "over_s", "braces"), [(0.1, 0, True), (1, 0, True), (1, 20, False), (5, 20, False)])
def test_it_answers_a_jump_and_never_a_polled_drift(poll_s, over_s, braces, monkeypatch):
    pushes, step = [], Regulators.step

    def watched(stage, *args):
        limits = step(stage, *args)
        pushes.append(limits.leeway.brace[:].max())
        return limits

    monkeypatch.setattr(Regulators, "step", watched)
    scenario = replace(feeder(), inverters=replace(feeder().inverters, poll_s=poll_s))
    run(scenario, 40, [{"at_s": 10, "kind": "source", "to": 1.06, "over_s": over_s}])
    assert (max(pushes) > 0) == braces
    assert pushes[-1] == 0


def test_a_sensor_that_sticks_and_recovers_is_no_shock():
    scenario = feeder()
    device = str(scenario.devices.name[np.flatnonzero(scenario.devices.kind != STEPPER)[-1]])
    stuck = {"at_s": 35, "kind": "sensor", "fault": "stuck", "pu": 1.06, "devices": [device], "down_s": 5}
    assert run(scenario, 60, [stuck]).broken == []
