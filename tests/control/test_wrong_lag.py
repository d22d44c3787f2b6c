"""A battery stops inside its range also when its inverter is slower than the installer recorded."""

import numpy as np
import pytest
from rigs.grids.tiny_grids import event, fitted, tiny
from rigs.runs.zone_runs import play

from fairvolt.control.rule import Decision
from fairvolt.control.rules import find_rule
from fairvolt.signals import Why

BATTERIES = 400


def flat_out(ratio):
    class FlatOut(find_rule("none")):
        def step(self, view, heard):
            return Decision(np.full(BATTERIES, ratio, np.float32), np.full(BATTERIES, Why.DROOP, np.uint8))

    return FlatOut


@pytest.mark.parametrize("down_s", [None, 0.1, 2.5], ids=["no fault", "quick restarts", "restarts"])
@pytest.mark.parametrize(("lag_error", "ratio"), [(0.01, 2), (0.3, -2), (0.7, 2), (0.7, -2)])
def test_a_battery_that_is_slower_than_recorded_stops_at_its_edge(lag_error, ratio, down_s):
    dice = np.random.default_rng(1)
    room = dice.uniform(0, 0.08, BATTERIES)
    soc = 0.1 + room if ratio > 0 else 0.9 - room
    batteries = [{"bus": 1, "kwh": 1, "soc": each, "ramp_kw_s": dice.choice([2, 20])} for each in soc]
    everything = {"buses": [0, 1], "devices": range(BATTERIES)}
    events = [event(at_s, "crash", **everything, down_s=down_s, disk="kept") for at_s in (15, 31) if down_s]
    events.insert(0, event(0, "source", **everything, to=1 - 0.02 * ratio))
    hardware = {"lag_s": [0.5, 2.2, 10], "dead_s": [0, 0, 0.5, 2], "poll_s": [0.1, 0.1, 1]}
    hardware = {name: dice.choice(values, BATTERIES) for name, values in hardware.items()}
    world = fitted(tiny([-1, 0], batteries, events=events, r_ohm=0.001, x_ohm=0.001), hardware, lag_error=lag_error)
    run = play(world, 150, rule=flat_out(ratio))
    left = run.soc[-1] - 0.1 if ratio > 0 else 0.9 - run.soc[-1]
    assert run.broken.keys() <= {"fairness", "fallback"}, run.broken  # a rule with no radio promises neither
    assert left.sum() < 0.02 * room.sum()
