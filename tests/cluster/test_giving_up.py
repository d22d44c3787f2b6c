"""`--give-up` on old data, with enough other hosts up to acknowledge changes meanwhile."""

import pytest
from grid_schedules import GRID, WAIT_TICKS, Schedule
from known_faults import assert_mended, still_broken

from fairvolt.control.registry.records import Request


def scale_once_they_return(world, changed, then=None):
    """Three hosts of five raise a rating by half. One gets its shared disk back from before; the two are given up."""
    with world._started():
        (name, device), *rest = world.devices.items()
        host, *holders = world.change_in_an_island(dead=[3, 4])
        assert not world.asking
        world.island, world.given_up = (), holders
        world._cut_power(restored=(GRID, host), old_records=world.old_records)
        for holder in holders:
            world._crash(holder, 10**6)
        device["version"] = 0  # so that the run goes on
        other = name if changed == "itself" else next(other for other, each in rest if each["host"] == host)
        world.asking[other] = Request("meanwhile", world.devices[other]["id"], "capacity", 0.5)
        world._wait(4 * WAIT_TICKS)
        assert not world.asking
        if then == "power cut":
            world.given_up = ()
            world._cut_power()
        elif then == "restart":
            world._crash(GRID, 1)
            world._wait(3 * WAIT_TICKS)
        world.back_at = dict.fromkeys(world.back_at, world.tick)
        world._wait(4 * WAIT_TICKS)
        scale = world._states_on(host)[0]["scale"]
        device["scale"] = scale  # all else must be as it was acknowledged
        world._settle()
        return scale


@pytest.mark.parametrize("then", [None, "restart", "power cut"])
def test_the_change_comes_back_although_another_device_of_its_host_was_changed(then, tmp_path):
    assert scale_once_they_return(Schedule(0, tmp_path, hosts=5), "another", then) == 1.5


@still_broken("the later change was acknowledged on the older record")
def test_and_although_it_was_changed_itself(tmp_path):
    scale = scale_once_they_return(Schedule(0, tmp_path, hosts=5), "itself")
    assert scale in (0.5, 0.75)
    assert_mended(scale == 0.75, scale)
