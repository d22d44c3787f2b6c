"""A grid process that has lost its data plays no tick again with a later version than an answer has named for it."""

import pytest
from rigs.drills.grid_schedules import GRID, Schedule

from fairvolt.control.registry.records import Request


@pytest.mark.parametrize("fault", ["lost", "old"])
@pytest.mark.parametrize(("after_ticks", "is_committed"), [(0, True), (3, True), (6, True), (30, False)])
def test_the_next_change_is_not_dated_before_the_last_tick(after_ticks, is_committed, fault, tmp_path):
    with (world := Schedule(0, tmp_path, hosts=3))._started():
        name, device = next(iter(world.devices.items()))
        world._back_up(GRID)
        world.asking[name] = Request("first", device["id"], "capacity", 1.5)
        while world.asking:
            world._step()
        world._wait(after_ticks)
        last_tick, second = world.machines[device["host"]].tick, device["version"] + 1
        world.asking[name] = Request("second", device["id"], "capacity", 1.5)
        while world.asking:
            world._step()
            held = [{copy.version for copy in world.machines[host].node.records()} for host in world.hosts]
            if not is_committed and all(second in versions for versions in held):
                break
        if is_committed:
            last_tick = world.machines[device["host"]].copy.shown._saver.saved["tick"].max()
        for number in list(world.machines):
            world._crash(number, 1)
        world._spoil(GRID, fault, [])
        world.forgetting = True
        world._step()
        while second not in (grid := world.machines[GRID]).part.state(0).nameplates["version"]:
            world._step()
        assert grid.state.tick > last_tick
        world._settle()
