"""With real meters a correction shows seconds late. One generated zone for each loop that this set going."""

import numpy as np
import pytest
from known_faults import assert_kept
from rigs.runs.zone_runs import play

from fairvolt.launch.campaign.draw import draw_case
from fairvolt.launch.campaign.traits import Wishes


@pytest.mark.parametrize("seed", [8442227, 8442348])
def test_a_conflict_does_not_give_up_the_room_that_droop_has_made(seed):
    wishes = Wishes(("real-meters", "opposed-branches"), ("overload", "big-zone", "mid-zone"))
    run = play(draw_case(seed, "brief", wishes=wishes).scenario)
    assert_kept(run.summary)
    assert np.ptp(run[100:].v_pu, axis=0).max() < 0.005


def test_a_bus_that_resets_the_other_side_does_not_end_help_that_it_can_bear():
    pytest.importorskip("dss")
    world = draw_case(8420061, "feeders", "advised", Wishes(("real-meters",))).scenario
    assert_kept(play(world, every_ticks=50).summary)
