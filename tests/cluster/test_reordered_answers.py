"""The record shows a command beside its own report, in whichever order a network delivers the answers."""

from itertools import permutations

import numpy as np
import pytest

from fairvolt.cluster.grid_process.part import Part
from fairvolt.scenario.load import load_scenario
from fairvolt.wire.answers import ANSWER

WAITING, OLDER, NEWEST = (0, np.nan), (1, 0.4), (2, 0.5)  # the tick that its command cites, and its estimate


def answer(part, tick, estimate):
    rows = np.zeros(len(part), ANSWER)
    rows["command"]["device"] = rows["report"]["device"] = part.ids
    rows["command"]["tick"], rows["report"]["soc_estimate"], rows["report"]["messages"] = tick, estimate, 8
    return rows


@pytest.mark.parametrize("at_once", [False, True])
@pytest.mark.parametrize("order", list(permutations([WAITING, OLDER, NEWEST])))
def test_a_late_report_does_not_replace_a_newer_one_of_the_same_tick(order, at_once):
    blocks = []
    part = Part(load_scenario("noon:12"), np.zeros(12, int), [0], lambda _, block: blocks.append(block), 0)
    for _ in range(3):
        part.step()
    answers = [answer(part, *each) for each in order]
    for rows in [np.concatenate(answers)] if at_once else answers:
        part.hear(rows, 0)
    part.accept()
    part.step()
    part.hear(answer(part, *WAITING), 0)  # it has restarted
    part.accept()
    part.step()
    part.close()
    assert (blocks[-1].soc_estimate[-2] == 0.5).all()
    assert (blocks[-1].messages[-2] == 24).all()
    assert np.isnan(blocks[-1].soc_estimate[-1]).all()
