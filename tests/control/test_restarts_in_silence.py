"""A zone that has long been silent and still, when some of its controllers restart."""

import pytest
from known_faults import assert_kept
from rigs.runs.zone_runs import EVENING, MILD, needing, play, zone


def restarting(ratio, kind, down_s, *later, seconds=55):
    world = needing(ratio, zone(20))
    names = world.devices.name.tolist()
    stop = {"at_s": 40, "kind": kind, "down_s": down_s, "devices": names[::3]}
    return play(world, seconds, [{"at_s": 5, "kind": "silence", "devices": names}, stop, *later]).summary


@pytest.mark.parametrize("ratio", [0.5, -0.5])
def test_one_that_was_only_frozen_goes_back_to_where_it_was(ratio):
    assert_kept(restarting(ratio, "pause", 3))


@pytest.mark.parametrize("ratio", [0.5, -1.4, 1.4])
def test_one_that_finds_its_command_in_force_goes_on_from_there(ratio):
    assert_kept(restarting(ratio, "crash", 0.2))


@pytest.mark.parametrize(("ratio", "to"), [(0.5, MILD), (-0.5, EVENING)])
def test_it_still_follows_the_weather_afterwards(ratio, to):
    turn = [{"at_s": 47, "kind": kind, "to": level} for kind, level in to.items()]
    assert_kept(restarting(ratio, "crash", 0.2, *turn, seconds=85))


def test_one_that_was_down_for_longer_is_still_again_within_its_excuse():
    assert_kept(restarting(-0.5, "crash", 5))
