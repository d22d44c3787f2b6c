"""An owner's program has no ramp, but what else moves its battery has."""

from dataclasses import replace

import numpy as np
import pytest
from rigs.audits.runs import broken, doctored, feeder, judge, play, steps
from rigs.grids.tiny_grids import fitted

from fairvolt.scenario.events import with_events
from fairvolt.scenario.model import SELF_CONSUMPTION


def on_a_schedule(share, **line):
    world = fitted(feeder(duration_s=8, **line), {"program": [SELF_CONSUMPTION, 0, 0, 0]})
    return with_events(world, [{"at_s": 1, "kind": "program", "devices": ["d0"], "to": share}])


@pytest.mark.parametrize(("leap_kw", "rules"), [(0, set()), (4, {"output past ramp"})])
def test_only_a_leap_that_the_program_did_not_ask_for_is_a_breach(leap_kw, rules):
    block = play(world := on_a_schedule(-0.6))
    assert np.diff(block.p_kw[:, 0]).min() < -4
    assert broken(judge(world, doctored(block, "p_kw", 3, 8, 0, block.p_kw[30, 0] + leap_kw)), "safety") == rules


def test_a_program_at_its_rating_may_give_way_to_the_vars_and_come_back():
    world = on_a_schedule(1, ramp_kw_s=2)
    world = replace(world, devices=replace(world.devices, kva=world.devices.kw))
    block = play(world, ratio=steps((2, [2, 0, 0, 0]), (5, 0)))
    assert block.p_kw[45, 0] < block.job_kw[45, 0] - 0.5
    assert not broken(judge(world, block), "safety")
