"""The worst second of messages on a small feeder with many members."""

import pytest
from known_faults import assert_kept, assert_mended, still_broken

from fairvolt.control.rules import DEFAULT_RULE
from fairvolt.launch.campaign.run import run_seed

pytest.importorskip("opendssdirect", reason="the extra `opendss` is not installed")


@still_broken("with 48 devices and regulators in series, the worst second passes the naive rate")
def test_patchy_clouds_cost_less_than_the_naive_rate():
    summary = run_seed(480019, DEFAULT_RULE, "feeders", "member").summary
    assert_kept(summary)
    assert summary["messages_mean_share"] < 1 and summary["messages_peak_share"] < 2
    assert_mended(summary["messages_peak_share"] < 1, summary["messages_peak_share"])
