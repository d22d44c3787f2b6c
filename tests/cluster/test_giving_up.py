"""`--give-up` on old data, with so many other hosts up that they would be a quorum for a change."""

import shutil

import numpy as np
import pytest
from rigs.drills.grid_schedules import GRID, WAIT_TICKS, EpochReused, GivingUpSchedule, Schedule

from fairvolt.cluster.grid_process.recollection.trust import Trust
from fairvolt.control.registry.records import Request
from fairvolt.grid import nameplates
from fairvolt.host.store import VirtualDisk
from fairvolt.units import TICK_S


class GivingUp(Schedule):
    """Three hosts of five raise a roof's rating by half. Its own then gets the shared disk back from before."""

    def __init__(self, folder):
        super().__init__(0, folder, hosts=5)
        (self.name, self.roof), *rest = self.devices.items()
        self.host, *self.holders = [(self.roof["host"] + step) % 5 for step in range(3)]
        self.sibling = next(name for name, device in rest if device["host"] == self.host)

    def give_up_the_holders(self, unaware=(3, 4)):
        self.change_in_an_island(dead=unaware)
        assert not self.asking
        self.restore_without_the_holders()
        self.roof["version"] *= not unaware  # nobody who answers knows better

    def restore_without_the_holders(self):
        self.island, self.given_up = (), self.holders
        self.start_without(self.holders, restored=(GRID, self.host), old_records=self.old_records)

    def start_without(self, hosts, **disks):
        self._cut_power(hosts, **disks)
        self.back_at |= dict.fromkeys(hosts, 10**6)

    def halve(self, name):
        self.asking[name] = Request("meanwhile", self.devices[name]["id"], "capacity", 0.5)
        self._wait(4 * WAIT_TICKS)

    def scale_once_all_return(self):
        self.back_at = dict.fromkeys(self.back_at, self.tick)
        self._wait(4 * WAIT_TICKS)
        self._settle()
        return self._states_on(self.host)[0]["scale"]

    def advice(self):
        return self.machines[self.host].copy.hindrance(self.tick * TICK_S)


@pytest.fixture
def world(tmp_path):
    with (world := GivingUp(tmp_path))._started():
        yield world


@pytest.mark.parametrize("then", [None, "restart", "power cut", "lost again"])
def test_the_change_comes_back_although_another_device_of_its_host_was_asked_for_one(then, world):
    world.give_up_the_holders()
    world.halve(world.sibling)
    if then == "power cut":
        world.given_up = ()
        world._cut_power()
    elif then:
        world._crash(GRID, 1)
        if then == "lost again":
            shutil.rmtree(world.folder / str(GRID))
        world._wait(3 * WAIT_TICKS)
    assert world.scale_once_all_return() == 1.5


def test_control_goes_on_while_its_own_next_change_waits_for_it(world):
    world.give_up_the_holders()
    world.halve(world.name)
    assert world.asking and world._epochs_in_use(world.host)
    assert world.advice().startswith("changes wait for these hosts")
    assert world.scale_once_all_return() == 0.75


def test_it_comes_back_from_one_holder_although_the_other_was_given_up_before_and_has_lost_its_disk(world):
    world.given_up = [first := world.holders[0]]
    world.start_without([first])
    world._wait(3 * WAIT_TICKS)
    world.back_at[first] = world.tick
    world.give_up_the_holders()
    world.halve(world.sibling)
    world._crash(GRID, 1)
    world._wait(3 * WAIT_TICKS)
    shutil.rmtree(world.folder / str(first))
    world.disks[first] = VirtualDisk()
    assert world.scale_once_all_return() == 1.5


@pytest.mark.parametrize("restarts", [0, 1, 2])
def test_and_if_they_returned_while_its_host_was_down_and_were_given_up_again(restarts, world):
    world.give_up_the_holders()
    world.halve(world.sibling)
    world.given_up = ()
    world.start_without([world.host])
    world.halve(elsewhere := next(name for name, each in world.devices.items() if each["host"] != world.host))
    assert elsewhere not in world.asking
    world.given_up = world.holders
    world.start_without(world.holders)
    world._wait(4 * WAIT_TICKS)
    for _ in range(restarts):
        world._crash(GRID, 1)
        world._wait(3 * WAIT_TICKS)
    assert world.scale_once_all_return() == 1.5


def test_a_host_that_is_known_to_lack_a_change_waits_all_the_same_and_nobody_is_told_to_give_up(world):
    world.give_up_the_holders(unaware=())
    world._wait(4 * WAIT_TICKS)
    assert not world._epochs_in_use(world.host) and world._epochs_in_use((world.host + 3) % 5)
    assert "a change that this one lacks" in world.advice() and "--give-up" not in world.advice()
    assert world.scale_once_all_return() == 1.5


def test_an_installation_that_only_they_have_keeps_its_place(world):
    world.change_in_an_island(dead=(3, 4))
    world._install("barn")
    world._wait(WAIT_TICKS)
    assert "barn" in world.devices
    world.restore_without_the_holders()
    world.roof["version"] = 0
    world._install("shed")
    world._wait(4 * WAIT_TICKS)
    assert world.scale_once_all_return() == 1.5
    assert world.devices["barn"]["id"] < world.devices["shed"]["id"]


def test_on_sound_data_changes_go_on_once_one_is_back_and_no_command_lapses(world):
    world.given_up = world.holders
    world.start_without(world.holders)
    world.halve(world.name)
    world.back_at[world.holders[0]] = world.tick
    for _ in range(3 * WAIT_TICKS):
        world._step()
        assert world.machines[world.host].tick == world.machines[GRID].state.tick - 1
    assert not world.asking
    assert world.scale_once_all_return() == 0.5


@pytest.mark.parametrize("is_saved", [False, True])
def test_nor_does_a_restart_after_that_return_put_a_host_in_doubt(is_saved, world):
    world.given_up = world.holders
    world.start_without(world.holders)
    world.halve(world.name)
    world.back_at[world.holders[0]] = world.tick
    world.machines[GRID].full = not is_saved
    world._wait(WAIT_TICKS)
    world._crash(GRID, 1)
    world._wait(3 * WAIT_TICKS)
    assert not (world.machines[GRID].recollection.trust.provisional or world.asking)
    assert world.scale_once_all_return() == 0.5


@pytest.mark.parametrize("return_ticks", [0, 6])
def test_no_device_is_given_a_request_that_was_dropped_meanwhile(return_ticks, world):
    world.give_up_the_holders()
    world._wait(4 * WAIT_TICKS)
    id_ = world.devices[world.sibling]["id"]
    world.machines[world.host].node.submit(Request("dropped", id_, "capacity", 1.5))
    world._wait(WAIT_TICKS)
    world._crash(GRID, 1)
    world._wait(2 * WAIT_TICKS)
    world.asking[world.sibling] = Request("in its place", id_, "capacity", 1.2)
    world._wait(return_ticks)
    assert world.scale_once_all_return() == 1.5
    assert world.machines[world.host].node.status(id_)["scale"] == pytest.approx(1.2)


def test_a_loss_that_a_change_under_the_last_release_has_hidden_is_mended_after_the_upgrade(world, monkeypatch):
    with monkeypatch.context() as last_release:
        last_release.setattr(Trust, "would_wait", lambda *_: False)
        world.give_up_the_holders()
        world.halve(world.sibling)
    assert not world.asking
    world._crash(GRID, 1)
    found = nameplates.load(path := world.folder / str(GRID) / nameplates.FILE_NAME)
    del found.memory["provisional"]
    found.memory.update(absentees=np.array(world.holders), bases=np.array([(world.host, 0)]), doubted=np.zeros(0))
    nameplates.save(path, found)
    world._wait(3 * WAIT_TICKS)
    assert world.scale_once_all_return() == 1.5


@pytest.mark.parametrize("seed", [3, 4])
def test_nothing_acknowledged_is_lost_for_good_amid_other_faults(seed, tmp_path):
    assert GivingUpSchedule(seed, tmp_path).run(rounds=1)["acknowledged"]


@pytest.mark.xfail(strict=True, raises=EpochReused, reason="no disk that answers knows of the first of these runs")
def test_two_runs_without_a_quorum_that_share_only_a_restored_disk_have_different_epochs(tmp_path):
    with (world := Schedule(0, tmp_path, hosts=4))._started():
        for number in (GRID, 0):
            world._back_up(number)
        for given_up, restored in (([2, 3], ()), ([1, 2], (GRID, 0))):
            world.given_up = given_up
            world._cut_power(given_up, restored)
            world._wait(2 * WAIT_TICKS)
