"""Zones that news takes 10 to 45 s to cross."""

import pytest
from known_faults import assert_kept

from fairvolt.control.rules import DEFAULT_RULE
from fairvolt.launch.campaign.run import run_seed
from fairvolt.launch.campaign.traits import Wishes

MENDED = {
    "a reversal may not reset a side so soon after the last one": (620063, "big-zone"),
    "needs from before a reversal pass for a conflict": (621065, "mid-zone"),
    "news of a reversal waits at every hop": (621002, "mid-zone"),
    "the plan lands long after all have heard of it": (622140, "big-zone"),
}


def audited(seed, size):
    return run_seed(seed, DEFAULT_RULE, "brief", wishes=Wishes((size,), ())).summary


@pytest.mark.parametrize("cause", MENDED)
def test_a_mended_cause_breaks_nothing(cause):
    summary = audited(*MENDED[cause])
    assert summary["messages_peak_share"] < 1
    assert_kept(summary)
