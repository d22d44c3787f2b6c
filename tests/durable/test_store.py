import sqlite3
import subprocess
import sys
import threading
import time

import pytest

from fairvolt.control.registry.records import Entry
from fairvolt.errors import InputError
from fairvolt.host import store_sqlite
from fairvolt.host.store import VirtualDisk
from fairvolt.host.store_sqlite import SqliteDisk

A, B, C = Entry(1, 1, 1001, b"a"), Entry(1, 2, 1001, b"b"), Entry(2, 1, 1001, b"c")


def written(disk, tick, *entries):
    disk.write(tick, entries)
    return awaited(disk, tick + 1, len(entries))


def awaited(disk, tick, count):
    results, deadline_s = [], time.monotonic() + 30
    while len(results) < count:
        assert time.monotonic() < deadline_s
        results += disk.poll(tick)
        time.sleep(0.002)
    return results


def reopened(disk):
    if isinstance(disk, SqliteDisk):
        disk.close()
        disk = SqliteDisk(disk.path.parent)
        disk.close()
    return disk


@pytest.fixture(params=["virtual", "sqlite"])
def disk(request, tmp_path):
    return VirtualDisk() if request.param == "virtual" else SqliteDisk(tmp_path / "data")


@pytest.fixture
def gate(monkeypatch):
    """Holds every commit until it is set."""
    gate, commit = threading.Event(), store_sqlite._commit
    monkeypatch.setattr(store_sqlite, "_commit", lambda *arguments: gate.wait(30) and commit(*arguments))
    return gate


@pytest.mark.parametrize(("state", "left"), [("kept", [B, C]), ("old", [A, C]), ("lost", [C])])
def test_a_crash_leaves_the_disk_as_the_event_says(disk, state, left):
    assert written(disk, 0, A) == [(A, True)]
    written(disk, 400, A._replace(body=None), B, C)
    disk.crash(500, {1}, state)
    assert disk.is_blank(1) == (state == "lost")
    assert disk.load([1, 2]) == reopened(disk).load([1, 2]) == left


def test_a_virtual_power_cut_keeps_some_unsynced_writes_and_reports_none():
    disk = VirtualDisk()
    disk.write(0, [Entry(1, device, 1001, b"x") for device in range(40)])
    disk.crash(0, {1}, "kept")
    assert disk.poll(5) == []
    assert 5 < len(disk.load([1])) < 35


def test_every_commit_syncs_the_log(tmp_path):
    connection = store_sqlite._open(tmp_path / "records.sqlite")
    assert connection.execute("PRAGMA journal_mode").fetchone() == ("wal",)
    assert connection.execute("PRAGMA synchronous").fetchone() == (2,)
    connection.close()


def test_a_slow_disk_blocks_nobody_and_then_commits_all_that_waits_at_once(tmp_path, gate):
    disk = SqliteDisk(tmp_path)
    for version in range(100):
        disk.write(0, [A._replace(version=version)])
        assert disk.poll(0) == []
    gate.set()
    assert all(synced for _, synced in awaited(disk, 1, 100))
    assert disk.syncs <= 2
    assert len(reopened(disk).load([1])) == 100


def test_a_stuck_disk_has_a_bounded_queue(tmp_path, gate, monkeypatch):
    monkeypatch.setattr(store_sqlite, "_WAITING_LIMIT", 2)
    disk = SqliteDisk(tmp_path)
    for entry in (A, B, C):
        disk.write(0, [entry])
    assert disk.poll(0) == [(C, False)]
    gate.set()
    disk.close()


def test_a_write_from_before_a_crash_is_neither_reported_nor_left_behind(tmp_path, gate):
    disk = SqliteDisk(tmp_path)
    disk.write(0, [A, C])
    disk.crash(0, {1}, "lost")
    gate.set()
    assert awaited(disk, 1, 1) == [(C, True)]
    assert reopened(disk).load([1, 2]) == [C]


def test_a_full_disk_fails_writes_until_there_is_room(tmp_path, monkeypatch):
    open_, pages = store_sqlite._open, [1]

    def cramped(path):
        connection = open_(path)
        connection.execute(f"PRAGMA max_page_count = {pages[0]}")
        return connection

    monkeypatch.setattr(store_sqlite, "_open", cramped)
    disk, large = SqliteDisk(tmp_path), A._replace(body=bytes(20_000))
    assert written(disk, 0, large) == [(large, False)]
    assert disk.load([1]) == []
    pages[0] = 1000
    assert written(disk, 1, large) == [(large, True)]
    disk.close()


def test_a_damaged_file_is_set_aside_and_counts_as_a_lost_disk(tmp_path):
    (tmp_path / "records.sqlite").write_bytes(b"not a database" * 1000)
    disk = SqliteDisk(tmp_path)
    assert disk.is_blank(1)
    assert (tmp_path / "damaged-records.sqlite").exists()
    assert written(disk, 0, A) == [(A, True)]
    assert not reopened(disk).is_blank(1)


def test_a_file_of_another_format_is_refused(tmp_path):
    connection = sqlite3.connect(tmp_path / "records.sqlite")
    connection.execute("PRAGMA user_version = 9")
    connection.close()
    with pytest.raises(InputError, match="has format 9"):
        SqliteDisk(tmp_path)


WRITER = """
import itertools, sys
from fairvolt.control.registry.records import Entry
from fairvolt.host.store_sqlite import SqliteDisk
disk = SqliteDisk(sys.argv[1])
for version in itertools.count():
    disk.write(0, [Entry(1, 1, version, b"x")])
    for entry, synced in disk.poll(0):
        if synced:
            print(entry.version, flush=True)
"""


def test_all_that_was_reported_outlasts_a_sigkill(tmp_path):
    with subprocess.Popen([sys.executable, "-c", WRITER, tmp_path], stdout=subprocess.PIPE) as writer:
        reported = {int(writer.stdout.readline()) for _ in range(2000)}
        writer.kill()
    disk = SqliteDisk(tmp_path)
    assert reported <= {entry.version for entry in disk.load([1])}
    disk.close()
