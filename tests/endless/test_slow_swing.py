"""A silent device drifts so slowly that no period, with its lead-in, sees the whole move."""

from dataclasses import replace

import numpy as np
from rigs.audits.runs import broken, feeder, judge, load, play, steps

from fairvolt.audit.auditor import Auditor
from fairvolt.audit.results.summary import summarize
from fairvolt.record.rolling import LEAD_IN_TICKS

SEAM_TICK = 2200


def part(block, first_tick, until_tick):
    columns = {name: each[first_tick:until_tick] for name, each in vars(block).items() if isinstance(each, np.ndarray)}
    return replace(block, first_tick=first_tick, **columns)


def test_a_swing_is_found_across_a_seam():
    world = feeder(load(0, 2), duration_s=300)
    block = play(world, ratio=lambda t_s: 0.2 + 0.00022 * t_s, silent=steps((5, 1)))
    assert broken(judge(world, block), "fallback") == {"oscillates"}
    before, since = Auditor(world), Auditor(world)
    before.begin_at(0, {})
    before.feed(part(block, 0, SEAM_TICK))
    since.begin_at(SEAM_TICK - LEAD_IN_TICKS, memory := before.memory())
    since.feed(part(block, SEAM_TICK - LEAD_IN_TICKS, SEAM_TICK))
    since.take_over(memory, SEAM_TICK)
    since.feed(part(block, SEAM_TICK, world.ticks))
    found = [broken(summarize([each.findings()], (), {"mode": "simulate"}), "fallback") for each in (before, since)]
    assert found == [set(), {"oscillates"}]
