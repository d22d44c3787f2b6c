"""A device that pushes alone beside members must in the end leave that to its zone."""

from dataclasses import replace

import pytest
from known_faults import assert_kept
from zone_runs import play

from fairvolt.launch.campaign.draw import draw_case

pytest.importorskip("opendssdirect", reason="the extra `opendss` is not installed")


def test_a_push_that_rang_once_does_not_stay_for_good_in_a_zone_that_spills():
    world = replace(draw_case(470260, "feeders", "member").scenario, source_pu=1.044)
    assert_kept(play(world, 45, []).summary)
