"""The default rule through switchings of the IEEE 123, on an evening with real meters."""

from dataclasses import replace

import pytest
from known_faults import assert_all_kept, assert_kept, assert_mended, still_broken
from rigs.grids.member_feeders import SLOW, run
from rigs.grids.switched_grids import closes, opens, outage
from rigs.grids.tiny_grids import fitted

from fairvolt.opendss.importer import FleetOrder, import_feeder
from fairvolt.scenario.earshot import with_channel
from fairvolt.scenario.events import with_events
from fairvolt.scenario.members import with_regulators
from fairvolt.scenario.tie_links import with_tie_links


@pytest.fixture
def evening(shared):
    pytest.importorskip("opendssdirect", reason="the extra `opendss` is not installed")

    def summary(events, regulators, channel, seed=21, until_s=80):
        master, order = shared / "feeders/ieee123/IEEE123Master.dss", FleetOrder(300, 100, seed=seed)
        scenario = replace(import_feeder(master, order, ties=["Sw7=300", "Sw8=94"]).scenario, solar=0.0)
        scenario = with_tie_links(with_events(fitted(scenario, reenter_s=15, reenter_ramp_s=30, **SLOW), events))
        return run(with_regulators(with_channel(scenario, channel), regulators), until_s, events).summary

    return summary


def over_the_tie(opened, **more):
    return closes(40, "sw7", **more), opens(40, opened, **more)


@pytest.mark.parametrize("regulators", ["own", "member"])
def test_a_transfer_that_feeds_a_regulator_from_behind_breaks_no_promise(evening, regulators):
    summary = evening(over_the_tie("sw4"), regulators, "fsk150")
    assert 0 < summary["recovery_s"] < 5
    assert_kept(summary)


@still_broken("phase A then spans nearly the whole band, and its zone takes that for a conflict")
def test_a_zone_that_a_transfer_stretches_stays_fair(evening):
    assert_all_kept([evening(over_the_tie("sw5"), "own", "fsk150", seed) for seed in (21, 22)], "fairness: unfair")


@still_broken("after a fall to 0.87 pu, the taps overshoot at the head of phase B, and its zone pulls the tail out")
def test_a_transfer_of_half_the_feeder_does_no_harm(evening):
    summaries = [evening(over_the_tie("sw2"), "member", "none", seed, 65) for seed in (12, 21)]
    assert_all_kept(summaries, "harm: pushed out of band")


def test_a_section_that_comes_back_too_high_is_held(evening):
    assert_kept(evening(outage(40, 70, "sw4"), "own", "none", until_s=90))


@still_broken("with no meter, the zone assumes a light load, and absorbs vars for its margin through a full line")
def test_a_zone_adds_nothing_to_a_line_that_the_evening_fills(evening):
    overloaded = evening((), "own", "none", 9401, 170)["promises"]["harm"]["counts"].get("overloaded", 0)
    assert_mended(not overloaded, overloaded)
