"""`--give-up` on old data, with enough other hosts up to acknowledge changes meanwhile."""

import shutil

import pytest
from grid_schedules import GRID, WAIT_TICKS, Schedule
from known_faults import assert_mended, still_broken

from fairvolt.control.registry.records import Request
from fairvolt.host.store import VirtualDisk


def give_up_the_holders(world):
    """Three hosts of five raise a rating by half. One gets its shared disk back from before; the two are given up."""
    host, *holders = world.change_in_an_island(dead=[3, 4])
    assert not world.asking
    world.island, world.given_up = (), holders
    world._cut_power(restored=(GRID, host), old_records=world.old_records)
    for holder in holders:
        world._crash(holder, 10**6)
    return host


def give_up_for_a_while(world, host):
    """It returns, but the grid process has yet to save that."""
    world.given_up = [host]
    world._cut_power()
    world._crash(host, 3 * WAIT_TICKS)
    world._wait(3 * WAIT_TICKS - 1)


def scale_once_they_return(world, changed, then=None, first_given_up=False, first_empty=False):
    """The last two are about the first of the two holders: before the backup, and at its return."""
    with world._started():
        (name, device), *rest = world.devices.items()
        first = (device["host"] + 1) % 5
        if first_given_up:
            give_up_for_a_while(world, first)
        host = give_up_the_holders(world)
        device["version"] = 0  # so that the run goes on
        other = name if changed == "itself" else next(other for other, each in rest if each["host"] == host)
        world.asking[other] = Request("meanwhile", world.devices[other]["id"], "capacity", 0.5)
        world._wait(4 * WAIT_TICKS)
        assert not world.asking
        if then == "power cut":
            world.given_up = ()
            world._cut_power()
        elif then:
            world._crash(GRID, 1)
            if then == "lost again":
                shutil.rmtree(world.folder / str(GRID))
            world._wait(3 * WAIT_TICKS)
        if first_empty:
            shutil.rmtree(world.folder / str(first))
            world.disks[first] = VirtualDisk()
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


@still_broken("only the grid process's data has the tallies with which it went on")
def test_and_although_the_grid_process_lost_its_data_again(tmp_path):
    scale = scale_once_they_return(Schedule(0, tmp_path, hosts=5), "another", "lost again")
    assert scale in (1, 1.5)
    assert_mended(scale == 1.5, scale)


@pytest.mark.parametrize(
    "given_up", [False, pytest.param(True, marks=still_broken("only the absentees of the earlier start are saved"))]
)
def test_and_although_one_holder_returns_on_an_empty_disk(given_up, tmp_path):
    world = Schedule(0, tmp_path, hosts=5)
    scale = scale_once_they_return(world, "another", "restart", first_given_up=given_up, first_empty=True)
    assert scale in (1, 1.5)
    assert_mended(scale == 1.5, scale)


@pytest.mark.parametrize("is_saved", [False, True])
def test_on_sound_data_their_return_puts_no_host_in_doubt(is_saved, tmp_path):
    with (world := Schedule(0, tmp_path, hosts=5))._started():
        name, device = next(iter(world.devices.items()))
        world.given_up = away = [(device["host"] + step) % 5 for step in (1, 2)]
        world._cut_power()
        for host in away:
            world._crash(host, 10**6)
        world.asking[name] = Request("meanwhile", device["id"], "capacity", 0.5)
        world._wait(3 * WAIT_TICKS)
        assert not world.asking
        world.back_at[away[0]] = world.tick
        world.machines[GRID].full = not is_saved
        world._wait(WAIT_TICKS)
        world._crash(GRID, 1)
        world._wait(2 * WAIT_TICKS)
        assert not world.machines[GRID].recollection.absentees.exposed
        world.back_at[away[1]] = world.tick
        world._settle()


@pytest.mark.parametrize("return_ticks", [0, 6])
def test_no_device_is_given_a_dropped_proposal_that_has_been_erased_since(return_ticks, tmp_path):
    with (world := Schedule(0, tmp_path, hosts=5))._started():
        (_, device), *rest = world.devices.items()
        host = give_up_the_holders(world)
        device["version"] = 0  # so that the run goes on
        first, second = [name for name, each in rest if each["host"] == host][:2]
        world.asking[first] = Request("meanwhile", world.devices[first]["id"], "capacity", 0.5)
        world._wait(4 * WAIT_TICKS)
        id_, others = world.devices[second]["id"], [world.machines[(host + step) % 5].node for step in (3, 4)]
        world.machines[host].node.submit(Request("dropped", id_, "capacity", 1.5))
        while not all(any(copy.device == id_ for copy in node.records()) for node in others):
            world._step()
        world._crash(GRID, 1)
        world._wait(2 * WAIT_TICKS)
        world.asking[second] = Request("erases it", id_, "capacity", 1.2)
        world.back_at = dict.fromkeys(world.back_at, world.tick + return_ticks)
        world._settle()


@pytest.mark.parametrize("restarts", [0, 1])
def test_they_are_witnesses_again_while_the_host_that_lacks_the_change_is_down(restarts, tmp_path):
    with (world := Schedule(0, tmp_path, hosts=5))._started():
        (_, device), *rest = world.devices.items()
        host = give_up_the_holders(world)
        version, device["version"] = device["version"], 0  # so that the run goes on
        for step, name in ((0, "hides it"), (3, "needs them")):
            other = next(other for other, each in rest if each["host"] == (host + step) % 5)
            world.asking[other] = Request(name, world.devices[other]["id"], "capacity", 0.5)
            world._wait(4 * WAIT_TICKS)
            assert not world.asking
            if not step:
                world.given_up, device["version"] = (), version
                world._cut_power()
                world._crash(host, 10**6)
        for _ in range(restarts):
            world._crash(GRID, 1)
            world._wait(2 * WAIT_TICKS)
        world.back_at[host] = world.tick
        world._settle()
