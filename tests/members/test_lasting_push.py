"""A device that pushes alone beside members must in the end leave that to its zone."""

from dataclasses import replace

import pytest
from known_faults import assert_all_kept, assert_kept, still_broken
from rigs.runs.zone_runs import play

from fairvolt.launch.campaign.draw import draw_case

pytest.importorskip("opendssdirect", reason="the extra `opendss` is not installed")


def test_a_push_that_rang_once_does_not_stay_for_good_in_a_zone_that_spills():
    world = replace(draw_case(470260, "feeders", "member").scenario, source_pu=1.044)
    assert_kept(play(world, 45, []).summary)


@still_broken("a sensor that reads 0.013 pu high cannot be told from a high bus")
def test_nothing_is_spilled_for_a_sensor_that_reads_a_little_high():
    world = draw_case(470260, "feeders", "member").scenario
    summaries = [play(replace(world, source_pu=each), every_ticks=10).summary for each in (1.041, 1.04, 1.038)]
    assert_all_kept(summaries, "harm: needless curtailment", "fairness: unfair")
