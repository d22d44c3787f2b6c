"""Hosts that have run on command through a restart of their grid process, with no quorum, but only on its last save."""

import random
from functools import partial

import pytest
from rigs.drills.grid_schedules import GRID, WAIT_TICKS, Schedule
from rigs.processes.changing_fleet import Hosts, cloudy_town, cut_all
from rigs.processes.real_cluster import logged, until

from fairvolt.control.registry.records import Request
from fairvolt.host import last_save
from fairvolt.host.last_save import LastSave, note_path, remove_idle_notes
from fairvolt.operator.client import Client
from fairvolt.wire.folder import ClusterFolder

FOR_GOOD = 10**6


def restart(world):
    world._crash(GRID, 1)
    world._wait(2 * WAIT_TICKS)


def test_they_begin_no_change_until_the_others_are_back_and_outlast_more_restarts(tmp_path):
    with (world := Schedule(0, tmp_path, hosts=6))._started():
        name, device = next(iter(world.devices.items()))
        for step in (3, 4, 5):
            world._crash((device["host"] + step) % 6, FOR_GOOD)
        restart(world)
        world.asking[name] = Request("cut", device["id"], "capacity", 0.5)
        for _ in range(2):
            world._wait(WAIT_TICKS)
            assert world._epochs_in_use(device["host"]) == {1}
            assert not world.machines[device["host"]].node.records()
            restart(world)
        world.back_at = dict.fromkeys(world.back_at, 0)
        world._settle()
        assert device["scale"] == 0.5


@pytest.mark.parametrize("how", ["restarting", "frozen"])
def test_one_that_was_away_waits(how, tmp_path):
    assert Schedule(0, tmp_path, hosts=5).restart_without([2, 3, 4], **{how: [0]}) == [set(), {1}]


def test_a_backup_does_not_become_the_last_save_by_being_started_on(tmp_path):
    with (world := Schedule(0, tmp_path, hosts=4))._started():
        world._back_up(GRID)
        world._wait(15)
        for number in (GRID, 2, 3):
            world._crash(number, 1 if number == GRID else FOR_GOOD)
        world._spoil(GRID, "old", [])
        world.forgetting = True
        for _ in range(2):
            world._wait(2 * WAIT_TICKS)
            assert not world.machines[GRID].recollection.knows_every_successor
            assert not world._epochs_in_use(0)
            world._crash(GRID, 1)


@pytest.mark.parametrize("seed", range(6))
def test_no_change_is_lost_whatever_befalls_them_meanwhile(seed, tmp_path):
    pick, has_run_on = random.Random(seed), False
    with (world := Schedule(seed, tmp_path, hosts=(hosts := pick.choice((3, 5, 6, 7)))))._started():
        world._work(pick.randint(10, 40))
        world._back_up(GRID)
        alive = pick.sample(range(hosts), hosts // 2)
        for host in set(range(hosts)).difference(alive):
            world._crash(host, FOR_GOOD)
        for number in (GRID, *pick.choices((GRID, GRID, *alive), k=3)):
            world._work(pick.randint(0, 8))
            world._crash(number, 1)
            world._work(pick.choice((2, 3)) * WAIT_TICKS)
            has_run_on |= world.machines[GRID].recollection.lets_hosts_run_on
        if fault := pick.choice((None, "old", "lost")):
            world._crash(GRID, 1)
            world._spoil(GRID, fault, [])
            world.forgetting = True
            world._work(pick.choice((0, 2 * WAIT_TICKS)))
        world.back_at = dict.fromkeys(world.back_at, 0)
        world._settle()
    assert has_run_on


def test_on_real_processes_too(tmp_path):
    with Hosts(tmp_path, cloudy_town(12)) as fleet:
        cut_all(fleet, 0.8)
        name, before = next(item for item in fleet.await_controllers().items() if item[1]["host"] == 0)
        for process in ("host-1", "host-2", "grid-0"):
            fleet.stop(process, kills=True)
        fleet.run("grid-0")
        started = until(lambda: logged(fleet.log("grid-0"), "started")[1:])[0]
        status = partial(Client(ClusterFolder(fleet.cluster)).status, name)
        after = until(lambda: (state := status()).get("epoch") and state["tick"] > started["first_tick"] + 20 and state)
        assert (after["epoch"], after["version"]) == (before["epoch"], before["version"])
        fleet.start_missing()
        cut_all(fleet, 0.5)
        fleet.scales = dict.fromkeys(fleet.scales, 0.4)
        fleet.assert_nothing_lost()


def saved(path, *saves):
    note = LastSave(path)
    for save in saves:
        with note.noting(save):
            pass
    return note


@pytest.mark.parametrize(("found", "is_last"), [(0, False), (1, False), (2, True), (3, True)])
def test_a_crash_amid_a_save_leaves_that_one_or_the_one_before(found, is_last, tmp_path):
    with pytest.raises(KeyboardInterrupt), saved(tmp_path / "note", 1, 2).noting(3):
        raise KeyboardInterrupt
    assert LastSave(tmp_path / "note").start_on(found) == is_last
    assert not any(LastSave(tmp_path / "note").start_on(other) for other in {2, 3} - {found})


def test_a_note_counts_only_until_the_machine_boots(tmp_path, monkeypatch):
    saved(tmp_path / "note", 1)
    (tmp_path / "boot").write_text("another\n")
    monkeypatch.setattr(last_save, "_BOOT_ID", tmp_path / "boot")
    assert not LastSave(tmp_path / "note").start_on(1)


def test_a_note_goes_once_its_data_has_gone(tmp_path, monkeypatch):
    monkeypatch.setattr(last_save.tempfile, "tempdir", str(tmp_path))
    for cluster in ("kept", "gone"):
        (tmp_path / cluster).mkdir()
        with LastSave(note_path(cluster, 0), tmp_path / cluster).noting(1):
            pass
    (tmp_path / "gone").rmdir()
    remove_idle_notes()
    assert list(tmp_path.glob("fairvolt-*")) == [note_path("kept", 0)]
    assert LastSave(note_path("kept", 0)).start_on(1)


def test_a_note_that_cannot_be_written_goes(tmp_path, monkeypatch):
    note = saved(tmp_path / "note", 1)
    with monkeypatch.context() as full:
        full.setattr(last_save.os, "write", lambda *_: open(tmp_path / "no folder/note"))  # noqa: SIM115
        with note.noting(2):
            pass
    assert not LastSave(tmp_path / "note").start_on(1)


@pytest.mark.parametrize("lacking", ["folder", "boot id"])
def test_it_runs_where_no_note_can_be_kept(lacking, tmp_path, monkeypatch):
    if lacking == "boot id":
        monkeypatch.setattr(last_save, "_BOOT_ID", tmp_path / "none")
    saved(path := tmp_path / ("none/note" if lacking == "folder" else "note"), 1, 2)
    assert not any(LastSave(path).start_on(save) for save in (2, 1))
