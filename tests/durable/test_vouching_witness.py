"""A box's only witness restarts on a machine that has not booted, and so has its note."""

import random

import pytest

pytest.importorskip("pymodbus", reason="needs fairvolt[sunspec]")
pytest.importorskip("sunspec2", reason="needs fairvolt[sunspec]")

from drill_agents import Street, copy_of, restart, settled
from rigs.drills.witness_schedules import WitnessSchedule

from fairvolt.agent.lineage import Lineage
from fairvolt.control.registry.records import VERSIONS_PER_EPOCH, Entry
from fairvolt.host.last_save import LastSave


@pytest.fixture(autouse=True)
def with_notes(tmp_path, monkeypatch):
    monkeypatch.setattr(Street, "notes", tmp_path)


def waits_for_an_operator(street):
    return "if none has, restart it" in (street.status(0)["problem"] or "")


def cut_off_box_0():
    """From its radio and from its inverter."""
    street = settled(2, engage=True)
    street.silent.add(box := street.serving[0])
    box.driver.poll = lambda: None
    return street, box


def bring_back(street, box):
    del box.driver.poll
    street.serving[0], street.silent, box.frozen = box, set(), False
    street.run(10)


@pytest.mark.parametrize("restarts", [1, 3])
@pytest.mark.parametrize("frozen", [False, True])
def test_a_box_whose_command_has_lapsed_goes_on_after_its_one_neighbors_long_restart(frozen, restarts):
    street, box = cut_off_box_0()
    box.frozen = frozen
    for _ in range(restarts):
        street.kill(1, down_ticks=120)
        street.run(14)
    bring_back(street, box)
    street.settle()
    assert street.serving[0] is box
    assert street.ask(0, "capacity", scale=0.5)["in_force"]


def test_so_it_does_each_night_while_its_inverter_sleeps():
    street = settled(2, engage=True)
    box = street.serving[0]
    for _ in range(5):
        box.driver.poll = lambda: None
        street.kill(1, down_ticks=150)
        street.run(20)
        bring_back(street, box)
        street.settle()


@pytest.mark.parametrize("restarts", [1, 2])
@pytest.mark.parametrize("disk", ["kept", "old", "lost"])
@pytest.mark.parametrize("has_restarted_before", [False, True])
def test_a_replaced_box_writes_no_more_whatever_that_disk_holds(has_restarted_before, disk, restarts):
    street, box = cut_off_box_0()
    if has_restarted_before:
        restart(street, 1)
        street.run(1)
    old = copy_of(street.disks[1], 1)
    street.replace_box(0, copy_of(street.disks[0], 0))
    street.ask(0, "capacity", scale=0.5)
    street.kill(0)
    restart(street, 1, old if disk == "old" else disk)
    for _ in range(restarts - 1):
        street.run(2)
        restart(street, 1)
    writes = box.writes
    bring_back(street, box)
    assert box.writes == writes
    assert box not in street.boxes if disk == "kept" else waits_for_an_operator(street)


def test_nor_if_the_witness_that_returns_was_replaced_itself():
    street = settled(2, engage=True)
    street.kill(1)
    own, machine, box = street.disks[1], street._machines[1], street.serving[0]
    street.disks[1] = copy_of(own, 1)
    street.boot(1)
    street.start(1)
    street.settle()
    street.silent.add(box)
    box.driver.poll = lambda: None
    street.replace_box(0, copy_of(street.disks[0], 0))
    street.ask(0, "capacity", scale=0.5)
    street.kill(0)
    street.kill(1, own)
    street._machines[1] = machine
    street.start(1)
    bring_back(street, box)
    assert waits_for_an_operator(street)


@pytest.mark.parametrize("seed", range(20))
def test_a_start_follows_on_only_from_starts_whose_epochs_its_disk_has(tmp_path, seed):
    pick, disk, backups, granted = random.Random(seed), {}, [{}], {}
    path, vouched = tmp_path / "note", 0
    for start in range(1, 40):
        entries = [Entry(0, device, epoch * VERSIONS_PER_EPOCH, b"x") for device, epoch in disk.items()]
        lineage = Lineage(LastSave(path), start, entries)
        for earlier in lineage.earlier_starts:
            since = (each for at in range(earlier, start) for each in granted[at])
            assert all(disk.get(device, 0) >= epoch for device, epoch in since)
            vouched += 1
        granted[start] = [*disk.items()]
        for device in pick.sample(range(3), pick.randrange(3)):
            epoch = disk.get(device, 0) + 1
            lineage.before_writing([Entry(0, device, epoch * VERSIONS_PER_EPOCH, b"x")])
            if pick.random() < 0.9:
                disk[device] = epoch
                granted[start].append((device, epoch))
            backups.append(dict(disk))
        if pick.random() < 0.3:
            disk = dict(pick.choice(backups[-4:]))
    assert vouched


@pytest.mark.parametrize("seed", range(2))
def test_a_seeded_schedule(seed):
    assert WitnessSchedule(seed, "pair").run()["capacity acknowledged"]


def restart_deaf(change, **fields):
    """All that box 0 has as it starts again on its own last save, 8 s after it was killed in a radio outage."""
    street = settled(4, engage=True, loss=0)
    street.silent.add(street.serving[0])
    street.run(1)
    street.kill(0)
    disk, machine, back_tick = street.disks[0], street._machines[0], street.tick + 80
    if change:  # through a replacement that sees no command in force, and then loses the inverter
        street.disks[0] = copy_of(disk, 0)
        street.boot(0)
        street.start(0).driver.poll = lambda: None
        street.run(1)
        street.serving[0].driver.commands_lapsed = True
        street.ask(0, change, **fields)
        street.kill(0, disk)
    street.run_until(lambda: street.tick == back_tick, 8)
    return disk.load([0]), (street.notes / str(machine)).read_bytes(), vars(street.inverters[0])


@pytest.mark.parametrize(("change", "fields"), [("retire", {}), ("capacity", {"scale": 0.5})])
def test_its_own_note_would_not_let_a_deaf_box_droop(monkeypatch, change, fields):
    """Neither that, nor its disk, nor its inverter shows a change that a replacement has acknowledged."""
    ids = random.Random(0)
    monkeypatch.setattr("secrets.token_hex", lambda size: ids.randbytes(size).hex())
    plain = restart_deaf(None)
    ids.seed(0)
    assert restart_deaf(change, **fields) == plain
