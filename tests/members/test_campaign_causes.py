"""A generated feeder with members for each cause of a breach that has no smaller test."""

import pytest
from known_faults import assert_kept, assert_mended, still_broken

from fairvolt.control.rules import DEFAULT_RULE
from fairvolt.launch.campaign.run import run_seed

pytest.importorskip("opendssdirect", reason="the extra `opendss` is not installed")

MENDED = {
    "on a lossy radio, a zone is fair a second too late after a shock": 830175,
    "pushes ring while a regulator is cut off": 470123,
    "three regulators in series cover at once": 470262,
    "a regulator with no device in its section is cut off": 407031,
    "regulators in series are too slow for a sag to 0.81 pu": 470214,
    "a zone with an underrated swing lets go of too much of its spill": 470206,
    "the vars overload a transformer": 470204,
}
OPEN = {
    "one device holds a section that is as wide as the band": (470111, ["fairness: unfair"]),
    "just after a start, control pushes a customer out": (500043, ["harm: pushed out of band", "fairness: unfair"]),
}


@pytest.mark.parametrize("cause", MENDED)
def test_a_mended_cause_breaks_nothing(cause):
    assert_kept(run_seed(MENDED[cause], DEFAULT_RULE, "feeders", "member").summary)


@pytest.mark.parametrize(
    ("seed", "known"), [pytest.param(*case, id=str(case[0]), marks=still_broken(cause)) for cause, case in OPEN.items()]
)
def test_an_open_cause_breaks_nothing(seed, known):
    assert_kept(run_seed(seed, DEFAULT_RULE, "feeders", "member").summary, *known)


@still_broken("one draw of the radio in six leaves a bus out for just over 10 s")
def test_pushes_do_not_ring_between_regulators_in_series():
    summary = run_seed(407015, DEFAULT_RULE, "feeders", "member").summary
    assert summary["promises"]["voltage"]["counts"].get("late", 0) <= 10
    assert_kept(summary, "voltage: late", "fairness: unfair")


@still_broken("one frame for each section of each radio is already more than that")
def test_a_small_feeder_with_many_members_sends_less_than_the_naive_rate():
    summary = run_seed(470121, DEFAULT_RULE, "feeders", "member").summary
    assert_kept(summary)
    assert_mended(summary["messages_peak_share"] < 1, summary["messages_peak_share"])
