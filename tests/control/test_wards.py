"""A guardian answers for a neighbor that has gone, and spills nothing for one that only seems to have."""

import pytest
from known_faults import assert_kept
from zone_runs import device_at, needing, play, zone


@pytest.mark.parametrize(("devices", "seed"), [(14, 2), (20, 3)])
def test_no_sun_is_spilled_for_a_retired_neighbor_whose_panels_give_nothing(devices, seed):
    world = needing(-1.15, zone(devices, seed, battery_share=0))
    assert_kept(play(world, 70, [{"at_s": 5, "kind": "retire", "devices": [device_at(world, 1)]}]).summary)
