"""Zones that news takes 10 to 45 s to cross."""

import pytest
from known_faults import assert_kept, still_broken
from rigs.runs.zone_runs import EVENING, NOON, needing, play, zone

from fairvolt.control.rules import DEFAULT_RULE
from fairvolt.launch.campaign.run import run_seed
from fairvolt.launch.campaign.traits import Wishes

MENDED = {
    "a reversal may not reset a side so soon after the last one": (620063, "big-zone"),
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


@pytest.mark.usefixtures("curves")
def test_needs_from_before_a_reversal_do_not_pass_for_a_conflict():
    summary = audited(621065, "mid-zone")
    assert summary["messages_peak_share"] < 1
    assert_kept(summary)


def weather(at_s, levels, source_pu):
    return [{"at_s": at_s, "kind": kind, "to": to} for kind, to in {**levels, "source": source_pu}.items()]


def test_a_host_that_restarts_amid_reversals_spills_little_more_than_one_that_runs_on():
    noon, evening = (needing(ratio, zone(200, 721801)) for ratio in (-0.8, 0.8))
    reversals = weather(12, EVENING, evening.source_pu) + weather(13.5, NOON, noon.source_pu)
    restart = {"at_s": 11.8, "kind": "kill", "hosts": [0], "down_s": 1.7}
    summary = play(noon, 45, [*reversals, restart], every_ticks=50).summary
    assert_kept(summary)
    assert summary["curtailed_kwh"] < 2 * play(noon, 45, reversals, every_ticks=50).summary["curtailed_kwh"]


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


def test_a_host_that_restarts_just_after_a_reversal_leaves_its_zone_fair():
    noon, evening = (needing(ratio, zone(700, 721904)) for ratio in (-0.968, 0.8))
    reversals = weather(12, EVENING, evening.source_pu) + weather(14, NOON, noon.source_pu)
    restart = {"at_s": 11.8, "kind": "kill", "hosts": [2], "down_s": 2.3666}
    assert_kept(play(noon, 48, [*reversals, restart], every_ticks=50).summary)


@still_broken("claims on the present go on for seconds after a reversal, and the last of them crosses too late")
def test_a_vast_zone_is_fair_within_a_crossing_of_a_reversal():
    assert_kept(audited(620027, "big-zone"), "fairness: unfair")
