"""Silent zones must not move or spill too much in steady weather."""

import pytest
from known_faults import assert_kept, still_broken
from rigs.runs.zone_runs import needing, play, zone

from fairvolt.control.rules import DEFAULT_RULE
from fairvolt.launch.campaign.run import run_seed
from fairvolt.launch.campaign.traits import Wishes


def test_a_drift_that_counts_as_steady_makes_no_swing():
    world = needing(0.5, zone(12))
    drift = {"at_s": 10, "kind": "source", "to": world.source_pu - 0.0045, "over_s": 300}
    run = play(world, 250, [{"at_s": 5, "kind": "silence"}, drift], every_ticks=10, hosts=1)
    assert_kept(run.summary)


@still_broken("behind a high set-point the zones are unfair, and once silent a few roofs swing")
def test_a_large_feeder_that_spills_settles_when_it_falls_silent():
    pytest.importorskip("opendssdirect", reason="the extra `opendss` is not installed")
    assert_kept(run_seed(480056, DEFAULT_RULE, "feeders", "own").summary, "fairness: unfair", "fallback: oscillates")


def test_a_silent_roof_beside_the_source_spends_no_reserve():
    pytest.importorskip("opendssdirect", reason="the extra `opendss` is not installed")
    outcome = run_seed(490055, DEFAULT_RULE, "feeders", "member", wishes=Wishes(("silent-zone",), ("large-feeder",)))
    assert_kept(outcome.summary)
