"""A controller that restarts while its last command is still in force."""

import numpy as np
import pytest
from zone_runs import needing, play, zone

from fairvolt.control.resumption import HOLD_S, Resumption
from fairvolt.signals import MEASUREMENT, Why
from fairvolt.table import Reach


def test_it_keeps_its_share_while_no_plan_reaches_it():
    world = needing(0.5, zone(100))
    third = world.devices.name[::3].tolist()
    events = [
        {"at_s": 45, "kind": "crash", "devices": third, "down_s": 0.3},
        {"at_s": 44.5, "kind": "partition", "devices": third},
        {"at_s": 48.5, "kind": "heal"},
    ]
    run = play(world, 50, events)[44:]
    shares = (run.q_kvar / (0.44 * world.devices.kva))[:, ::3]
    below_nominal = run.v_pu[:, ::3].max(axis=0) < 0.998
    assert below_nominal.sum() > 10
    assert shares[:, below_nominal].min() > 0.4


def commanded_kvar(steps, ratio, why, v_pu=0.97):
    """With 1 kvar in force, and a rule that wants `ratio` of 2 kvar."""
    resumption, measured = Resumption(1), np.zeros(1, MEASUREMENT)
    measured["cmd_kvar"], measured["v_pu"] = 1, v_pu
    for _ in range(steps):
        kvar = np.array([2.0 * ratio])
        resumption.hold(np.zeros(1), kvar, kvar / 2, np.array([why]), np.ones(1, bool), measured, np.array([0.1]))
    return kvar[0]


@pytest.mark.parametrize(
    ("steps", "ratio", "why", "v_pu", "kvar"),
    [
        (40, 0, Why.IDLE, 0.97, 1),
        (round(HOLD_S * 10) + 1, 0, Why.IDLE, 0.97, 0),
        (1, 0.1, Why.FOLLOWING, 0.97, 0.2),
        (1, 0.1, Why.FALLBACK, 0.97, 1),
        (1, 0.7, Why.FALLBACK, 0.97, 1.4),
        (1, -0.1, Why.DROOP, 1.05, -0.2),
        (1, 0, Why.FALLBACK, 1.01, 0),
    ],
    ids=["no plan", "for too long", "a plan", "alone", "alone and more", "the other way", "alone and above 1 pu"],
)
def test_what_ends_the_hold(steps, ratio, why, v_pu, kvar):
    assert commanded_kvar(steps, ratio, why, v_pu) == pytest.approx(kvar)


@pytest.mark.parametrize("ratio", [-2, -1.4, -1, -0.3, 0.5, 1, 1.7])
def test_a_rule_is_told_the_ratio_that_is_held(ratio):
    table, measured = Reach(*np.float32([[2], [1], [4], [0.5], [3]])), np.zeros(1, MEASUREMENT)
    measured["cmd_kw"], measured["cmd_kvar"] = table.power(ratio)
    resumption = Resumption(1)
    assert resumption.held_ratio(table, measured) is None
    resumption.holding[:] = True
    assert resumption.held_ratio(table, measured) == pytest.approx([ratio])
