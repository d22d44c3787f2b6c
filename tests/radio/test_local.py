"""The steep local curve."""

import math
from dataclasses import replace

import numpy as np
import pytest
from rigs.runs.lockstep import sunny_feeder

from fairvolt.commissioning.commission import commission
from fairvolt.control.rule import Heard, Lanes, View
from fairvolt.control.rules.local import SteepCurve
from fairvolt.table import reach


def ratio_after(*steps, scenario=None):
    """The ratio after each voltage has been held for its seconds."""
    fleet = commission(scenario or sunny_feeder(10))
    settings, ones = fleet.settings, np.ones(len(fleet), np.float32)
    rule = SteepCurve(Lanes(settings, fleet.neighbors, ones > 0))
    table = reach(settings["kind"], settings["kva"], settings["kw"], ones, ones, settings["kw"])
    for v_pu, seconds in steps:
        view = View(ones, v_pu * ones, ones > 0, 99 * ones, ones, 0 * ones, table)
        for _ in range(seconds * 10):
            decision = rule.step(view, Heard(np.empty(0, int), np.empty(0, rule.frame_type())))
    assert not len(decision.senders)
    return decision.ratio


@pytest.mark.parametrize(
    ("v_pu", "ratio"), [(0.9, 2), (0.95, 1), (0.971, 0), (1.029, 0), (1.04, -0.5), (1.05, -1), (1.2, -2), (math.nan, 0)]
)
def test_the_curve(v_pu, ratio):
    assert ratio_after((v_pu, 30)) == pytest.approx(ratio, abs=1e-4)


def test_it_follows_in_two_seconds_and_returns_to_neutral():
    assert ratio_after((1.05, 2)) == pytest.approx(math.exp(-1) - 1, abs=1e-4)
    assert not ratio_after((1.05, 2), (1.0, 30)).any()


def test_the_curve_follows_the_band():
    wide = replace(sunny_feeder(10), band_pu=(0.9, 1.1))
    assert not ratio_after((1.07, 5), (0.93, 5), scenario=wide).any()
    assert ratio_after((1.09, 30), scenario=wide) == pytest.approx(-0.5, abs=1e-4)
