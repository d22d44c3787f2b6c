"""Holders that were given up, returned while the host that lacks their change was down, and are given up again."""

import pytest
from grid_schedules import GRID, WAIT_TICKS, Schedule

from fairvolt.control.registry.records import Request


@pytest.mark.parametrize("restarts", [0, 1, 2])
def test_the_change_comes_back_at_their_second_return(restarts, tmp_path):
    with (world := Schedule(0, tmp_path, hosts=5))._started():
        (_, device), *rest = world.devices.items()
        host, *holders = world.change_in_an_island(dead=[3, 4])

        def start_without(hosts, **disks):
            world._cut_power(**disks)
            for each in hosts:
                world._crash(each, 10**6)

        world.island, world.given_up = (), holders
        start_without(holders, restored=(GRID, host), old_records=world.old_records)
        version, device["version"] = device["version"], 0  # so that the run goes on
        other = next(other for other, each in rest if each["host"] == host)
        world.asking[other] = Request("hides it", world.devices[other]["id"], "capacity", 0.5)
        world._wait(4 * WAIT_TICKS)
        assert not world.asking
        world.given_up = ()
        start_without([host])
        world._wait(4 * WAIT_TICKS)
        world.given_up = holders
        start_without(holders)
        world._wait(4 * WAIT_TICKS)
        for _ in range(restarts):
            world._crash(GRID, 1)
            world._wait(3 * WAIT_TICKS)
        world.back_at = dict.fromkeys(world.back_at, world.tick)
        world._wait(4 * WAIT_TICKS)
        assert world._states_on(host)[0]["scale"] == 1.5
        device["version"] = version
        world._settle()
