"""Real hosts leave old pages of request ids on disk, and know every id all the same."""

import errno
import sqlite3
import time
from contextlib import closing
from unittest.mock import Mock

import pytest
from known_faults import assert_mended, still_broken
from rigs.drills.hosts import Drill, settle, village

from fairvolt.control.registry import history, old_pages, replicas
from fairvolt.control.registry.records import Entry
from fairvolt.control.rules import find_rule
from fairvolt.host import store_file, store_sqlite
from fairvolt.host.store_sqlite import SqliteDisk

DEVICE, PAGES, PER_PAGE = 3, 7, 32


class PromptDisk(SqliteDisk):
    """Its thread takes no virtual time."""

    def poll(self, tick):
        while self._waiting > sum(len(job.entries) for job, _ in self._done.copy()) or self._reading > len(self._read):
            time.sleep(0.0002)
        return super().poll(tick)


@pytest.fixture
def drill(tmp_path):
    folders = (tmp_path / str(number) for number in range(100))
    drill = Drill(village(12), rule=find_rule("none"), disk=lambda: PromptDisk(next(folders), shelves=True))
    drill.run(1)
    yield drill
    for disk in drill.disks.values():
        disk.close()


def fill_pages(drill):
    seen = settle(drill, "halve", scale=0.5).record.version
    for number in range(PAGES * PER_PAGE):
        seen = settle(drill, f"later {number}", scale=1.0, seen_version=seen).record.version


def assert_ids_are_known(drill):
    commits = drill.judge.commits[DEVICE]
    assert settle(drill, "halve", scale=0.5).record.scale == 0.5
    for page in range(PAGES):
        assert "different request" in settle(drill, f"later {page * PER_PAGE}", scale=0.7).reason
    assert settle(drill, f"new at {drill.tick}", scale=1.0).status == "acknowledged"
    assert drill.judge.commits[DEVICE] == commits + 1


def most_pages(entries):
    """That one holder has."""
    holders = [entry.holder for entry in entries if entry.is_page]
    return max(map(holders.count, holders))


def in_file(disk):
    with closing(sqlite3.connect(disk.path)) as connection:
        return [Entry(*row) for row in connection.execute("SELECT * FROM records")]


@still_broken("the store has one checksum for each page, and no mark of what an earlier start has checked")
def test_a_start_checks_only_the_pages_that_it_keeps_in_memory(drill, monkeypatch):
    fill_pages(drill)
    (disk := drill.disks[0]).close()
    monkeypatch.setattr(store_file, "_is_sound", checks := Mock(side_effect=store_file._is_sound))
    kept = store_file.read_store(disk.path, shelves=True).entries
    assert_mended(checks.call_count == len(kept), checks.call_count - len(kept))


def test_memory_holds_few_pages_and_ids_outlast_restarts_and_every_disk(drill):
    fill_pages(drill)
    for host, fate in ((drill.host_of[DEVICE], "kept"), (0, "lost"), (1, "lost"), (2, "lost"), (0, "old")):
        drill.kill(host, fate)
        drill.disks[host].close()
        drill.disks[host] = PromptDisk(drill.disks[host].path.parent, shelves=True)
        drill.start(host)
        drill.run(12)
        for process in drill.processes:
            registry = process.node.core._registry
            assert most_pages(process.node.records()) == 3 and most_pages(in_file(process.node.disk)) == PAGES
            assert max(len(held.get(DEVICE, ())) for held in registry.replicas._synced.values()) <= 6
            assert not any(owner._history.pages for owner in registry._owners.values())
        assert_ids_are_known(drill)


def test_the_pages_of_a_dead_host_are_handed_on(drill):
    fill_pages(drill)
    drill.run(40)
    drill.kill(own := drill.host_of[DEVICE], "lost")
    for host in {0, 1, 2} - {own}:
        drill.kill(host, "lost", down_ticks=1)
        drill.run(70)
    drill.start(own)
    drill.run(1)
    assert_ids_are_known(drill)


def test_a_file_that_proves_damaged_gives_its_pages_to_the_next(drill, monkeypatch):
    fill_pages(drill)
    disk, read = drill.disks[drill.host_of[DEVICE]], store_sqlite._pages_of

    def fail_once(*_):
        monkeypatch.setattr(store_sqlite, "_pages_of", read)
        raise sqlite3.DatabaseError("database disk image is malformed")

    monkeypatch.setattr(store_sqlite, "_pages_of", fail_once)
    disk.read_pages([(DEVICE, DEVICE)])
    disk.poll(drill.tick)
    assert disk.pages_read() == [((DEVICE, DEVICE), None)]
    assert any(disk.path.parent.glob("damaged-*")) and most_pages(in_file(disk)) == PAGES
    assert_ids_are_known(drill)


def test_a_full_disk_still_gives_its_pages(drill, monkeypatch):
    fill_pages(drill)

    def no_room(*_):
        raise OSError(errno.ENOSPC, "full")

    for name in "_commit", "open_store":
        monkeypatch.setattr(store_sqlite, name, no_room)
    disk = drill.disks[drill.host_of[DEVICE]]
    disk.write(drill.tick, disk.load([DEVICE])[:1])
    assert not disk.poll(drill.tick)[-1][1]
    disk.read_pages([(DEVICE, DEVICE)])
    disk.poll(drill.tick)
    assert len(dict(disk.pages_read())[DEVICE, DEVICE]) == PAGES


def test_every_holder_erases_its_oldest_pages(drill, monkeypatch):
    for module, name, value in (
        (history, "PAGES_LIMIT", 3),
        (replicas, "_PAGES_KEPT", 4),
        (old_pages, "_TRIMS_EVERY", 1),
    ):
        monkeypatch.setattr(module, name, value)
    fill_pages(drill)
    drill.run(5)
    assert [most_pages(in_file(disk)) for disk in drill.disks.values()] == [4] * 3
