"""By default, `WMax` takes over as a timed limit of 0 ends. A box that dies just then leaves it where it is."""

import random
import time

import pytest
from agent.test_last_check import STEP_KW
from agent.test_power_cap import RATED_KW, CappedHome

from fairvolt.agent.power_cap import Limited


class DarkHome(CappedHome):
    def __init__(self, monkeypatch, first_kw):
        super().__init__(may_command=False)
        monkeypatch.setattr(time, "monotonic", lambda: self.second)
        self.own_kw = first_kw
        for limited in [Limited()] * 5 + [Limited(0)] * 30:
            self.second_under(limited)

    def second_under(self, limited):
        self.cap.free_kw = self.values.free_kw
        return super().second_under(limited)


@pytest.mark.parametrize("first_kw", [0, 0.3, 2, 4, 4.8])
@pytest.mark.parametrize("then_kw", [0, 1, 4, 5])
def test_it_is_never_below_what_the_roof_gave_before_and_one_step(monkeypatch, first_kw, then_kw):
    home = DarkHome(monkeypatch, first_kw)
    home.own_kw = then_kw
    for _ in range(60):
        assert home.second_under(Limited()) <= STEP_KW + 0.02
        assert home.stored_kw >= min(first_kw + STEP_KW, RATED_KW) - 0.002
        assert not first_kw + 0.001 < home.span.most_kw < RATED_KW  # which could lift the home's own limit
    assert (home.kw, home.stored_kw) == (then_kw, RATED_KW)
    assert not (home.writes and then_kw < first_kw - STEP_KW)


def test_no_limit_that_follows_meanwhile_passes_the_ramp_or_stays(monkeypatch):
    for seed in range(150):
        dice = random.Random(seed)
        home = DarkHome(monkeypatch, dice.uniform(0, RATED_KW))
        home.own_kw = dice.uniform(0, RATED_KW)
        share = dice.uniform(0.1, 0.9)
        following = dice.choice([Limited(0), Limited(share), Limited(share, share)])
        for limited in [Limited()] * dice.randrange(15) + [following] * (seconds := dice.choice([1, 3, 40])):
            assert home.second_under(limited) <= STEP_KW + 0.02, seed
        assert seconds < 40 or following == Limited(share) or home.kw <= RATED_KW * following.in_force + 0.01, seed
        assert max(home.second_under(Limited()) for _ in range(80)) <= STEP_KW + 0.02, seed
        assert (home.kw, home.stored_kw) == (home.own_kw, RATED_KW), seed
