"""The rule `ratio` sends a frame on each link, and has no budget of airtime."""

import pytest
from control.test_public_feeders import public_feeder
from known_faults import assert_mended, still_broken
from rigs.runs.zone_runs import play

from fairvolt.scenario.earshot import with_channel


@pytest.mark.parametrize(
    "channel", ["none", pytest.param("fsk150", marks=still_broken("it needs 12 times the airtime that there is"))]
)
def test_the_totals_of_the_ieee_123_stay_right(shared, channel):
    world = with_channel(public_feeder(shared, "ieee123/IEEE123Master.dss", 300, 80, 1), channel)
    counts = play(world, 70, [], rule="ratio", every_ticks=10).summary["promises"]["durability"]["counts"]
    assert counts.keys() <= {"total stays wrong"}
    assert_mended(not counts, sum(counts.values()))
