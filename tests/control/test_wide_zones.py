"""Zones that news takes 10 to 45 s to cross."""

import pytest
from known_faults import assert_kept, still_broken

from fairvolt.control.rules import DEFAULT_RULE
from fairvolt.launch.campaign.run import run_seed
from fairvolt.launch.campaign.traits import Wishes

MENDED = {
    "a reversal may not reset a side so soon after the last one": (620063, "big-zone"),
    "needs from before a reversal pass for a conflict": (621065, "mid-zone"),
    "news of a reversal waits at every hop": (621002, "mid-zone"),
    "the plan lands long after all have heard of it": (622140, "big-zone"),
}


def audited(seed, size, family="brief"):
    return run_seed(seed, DEFAULT_RULE, family, wishes=Wishes((size,), ())).summary


@pytest.mark.parametrize("cause", MENDED)
def test_a_mended_cause_breaks_nothing(cause):
    summary = audited(*MENDED[cause])
    assert summary["messages_peak_share"] < 1
    assert_kept(summary)


@still_broken("a drift reaches the limit before the first plan lands")
def test_a_zone_that_starts_near_the_limit_stays_fair_in_a_drift():
    assert_kept(audited(620026, "big-zone"), "fairness: unfair")


@still_broken("a nearly empty battery trails a steep fall out of the reserve")
def test_a_zone_leaves_its_reserve_fairly():
    assert_kept(audited(622183, "big-zone"), "fairness: unfair", most=5)


@still_broken("with an overrated swing and a slow radio, the claims after a reversal fall just short")
def test_a_reversal_ends_in_time_with_an_overrated_swing():
    assert_kept(audited(624317, "mid-zone", "balanced"), "voltage: late", most=10)


@still_broken("slow inverters part for some seconds after their radio has become far slower")
def test_a_zone_stays_fair_in_a_radio_storm():
    assert_kept(audited(624217, "mid-zone", "hardware"), "fairness: unfair")
