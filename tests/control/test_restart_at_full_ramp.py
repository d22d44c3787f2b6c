"""Once its first command is taken, a restarted controller has its whole ramp again, however the output lags."""

import numpy as np
import pytest
from rigs.grids.tiny_grids import event, fitted, tiny
from rigs.runs.zone_runs import play

from fairvolt.control.rule import Decision
from fairvolt.control.rules import find_rule
from fairvolt.signals import Why

EVERYTHING = {"buses": [0, 1], "devices": [0]}
CRASH = event(8, "crash", **EVERYTHING, down_s=0.3, disk="kept")


def run_with(events, ratio_at):
    class Timed(find_rule("none")):
        def step(self, view, heard):
            self.first_s = getattr(self, "first_s", view.now_s[0])
            ratio = ratio_at(view.now_s[0] - self.first_s)
            return Decision(np.full(1, ratio, np.float32), np.full(1, Why.FOLLOWING, np.uint8))

    roof = {"bus": 1, "kind": "solar", "kw": 5, "ramp_kw_s": 1}
    events = [event(0, "source", **EVERYTHING, to=1.02), *events]
    run = play(fitted(tiny([-1, 0], [roof], events=events), lag_s=1.0), 19, rule=Timed, hosts=1)
    assert not run.broken
    return run


def assert_same_retreat(restarted, plain):
    """Whenever each begins."""
    retreats = [run.q_kvar[np.flatnonzero(np.diff(run.q_kvar[:, 0]) > 0)[0] :][:50, 0] for run in (restarted, plain)]
    assert retreats[1][-1] - retreats[1][0] > 3
    assert retreats[0][-1] == pytest.approx(retreats[1][-1], abs=0.02)


@pytest.mark.parametrize("turns_at_s", [8.1, 9.5])
def test_a_retreat_that_looks_like_expiry_is_as_quick_as_without_a_restart(turns_at_s):
    def ratio_at(t_s):
        return -1 if t_s < turns_at_s else -0.01

    assert_same_retreat(run_with([CRASH], ratio_at), run_with([], ratio_at))


def test_a_retirement_at_a_start_is_as_quick_as_without_a_restart():
    retire = event(8.1, "retire", **EVERYTHING)
    assert_same_retreat(run_with([CRASH, retire], lambda t_s: -1), run_with([retire], lambda t_s: -1))
