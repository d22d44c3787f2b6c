"""A zone that has long been silent and still, when some of its controllers restart."""

import pytest
from known_faults import assert_kept, still_broken
from zone_runs import needing, play, zone


def restarting(ratio, kind, down_s):
    world = needing(ratio, zone(20))
    names = world.devices.name.tolist()
    stop = {"at_s": 40, "kind": kind, "down_s": down_s, "devices": names[::3]}
    return play(world, 55, [{"at_s": 5, "kind": "silence", "devices": names}, stop]).summary


@pytest.mark.parametrize("ratio", [0.5, -0.5])
def test_one_that_was_only_frozen_goes_back_to_where_it_was(ratio):
    assert_kept(restarting(ratio, "pause", 3))


@still_broken("a restarted controller begins its fallback anew, and so moves for longer than an excuse lasts")
@pytest.mark.parametrize(("ratio", "down_s"), [(0.5, 0.2), (-0.5, 5), (-1.4, 0.2)])
def test_one_that_has_restarted_is_still_again_within_its_excuse(ratio, down_s):
    assert_kept(restarting(ratio, "crash", down_s), "fallback: oscillates")
