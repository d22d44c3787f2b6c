import os
import random
import shutil
import sqlite3
import subprocess
import sys
import threading
import time
from contextlib import closing
from functools import partial
from pathlib import Path

import pytest

from fairvolt.control.registry.records import DeviceRecord, Entry
from fairvolt.errors import InputError
from fairvolt.host import store_file, store_sqlite
from fairvolt.host.store import VirtualDisk
from fairvolt.host.store_sqlite import SqliteDisk


def entry(holder, device, version, ids=0):
    hashes = tuple(bytes([n]) * 8 for n in range(ids))
    return Entry(holder, device, version, DeviceRecord(device, version, 0.5, True, 0.4, hashes).encode())


A, B, C = entry(1, 1, 1001), entry(1, 2, 1001), entry(2, 1, 1001)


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
    connection = store_file.open_store(tmp_path / "records.sqlite")
    assert connection.execute("PRAGMA journal_mode").fetchone() == ("wal",)
    assert connection.execute("PRAGMA synchronous").fetchone() == (2,)
    connection.close()


def test_a_slow_disk_blocks_nobody_and_then_commits_all_that_waits_at_once(tmp_path, gate):
    disk = SqliteDisk(tmp_path)
    for version in range(100):
        disk.write(0, [entry(1, 1, version)])
        assert disk.poll(0) == []
    gate.set()
    assert all(synced for _, synced in awaited(disk, 1, 100))
    assert disk.syncs <= 2
    assert len(reopened(disk).load([1])) == 100


def test_a_stuck_disk_has_a_bounded_queue(tmp_path, gate, monkeypatch):
    monkeypatch.setattr(store_sqlite, "_WAITING_LIMIT", 2)
    disk = SqliteDisk(tmp_path)
    for one in (A, B, C):
        disk.write(0, [one])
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
    open_, pages = store_sqlite.open_store, [1]

    def cramped(path):
        connection = open_(path)
        connection.execute(f"PRAGMA max_page_count = {pages[0]}")
        return connection

    monkeypatch.setattr(store_sqlite, "open_store", cramped)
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


@pytest.fixture(scope="module")
def stored(tmp_path_factory):
    """A file of several pages, some of them free, and what it holds."""
    disk = SqliteDisk(tmp_path_factory.mktemp("store"))
    entries = [entry(holder, device, 1001, device % 5) for holder in (1, 2, 300) for device in range(60)]
    written(disk, 0, *entries, large := entry(1, 1, 900)._replace(body=bytes(9000)))
    written(disk, 1, large._replace(body=None))
    disk.close()
    return disk.path.read_bytes(), set(entries)


def require_recovery(folder, content, entries):
    """Either all is found, or the loss is known. Nothing false is found, and the file takes writes again."""
    for part in folder.iterdir():
        part.unlink()
    (path := folder / "records.sqlite").write_bytes(content)
    found, whole = store_file.read_store(path)
    assert set(found) == entries if whole else {one[1:] for one in found} <= {one[1:] for one in entries}
    assert whole or len(content) < 2 or (folder / "damaged-records.sqlite").read_bytes() == content
    connection, added = store_file.open_store(path), [entry(7, device, 2001, 4) for device in range(60)]
    store_sqlite._commit(connection, [store_sqlite._Job(1, added)])
    connection.close()
    again, whole_again = store_file.read_store(path)
    assert whole_again and set(again) == {*found, *added}
    return whole


@pytest.fixture
def unsynced(monkeypatch):
    """Thousands of files are made, and no power is cut."""

    class Unsynced(sqlite3.Connection):
        def execute(self, statement, *values):
            return super().execute(statement.replace("synchronous = FULL", "synchronous = OFF"), *values)

    monkeypatch.setattr(sqlite3, "connect", partial(sqlite3.connect, factory=Unsynced))
    monkeypatch.setattr(store_file, "sync", lambda *folders: None)


EXHAUSTIVE = bool(os.environ.get("FAIRVOLT_EXHAUSTIVE"))


def test_a_file_cut_at_any_length_is_recovered_from(tmp_path, stored, unsynced):
    content, entries = stored
    edges = {max(page + step, 0) for page in range(0, len(content), 4096) for step in (-1, 0, 1)}
    for length in range(len(content)) if EXHAUSTIVE else {5000, *edges, *range(120), *range(0, len(content), 199)}:
        require_recovery(tmp_path, content[:length], entries)


def test_a_file_with_any_bits_flipped_is_recovered_from(tmp_path, stored, unsynced):
    (content, entries), pick = stored, random.Random(1)
    used = [8 * at + bit for at, byte in enumerate(content) if any(content[at : at + 4]) for bit in range(8)]
    header, scattered = [[bit] for bit in range(800)], [pick.sample(used, pick.choice([1, 1, 5])) for _ in range(700)]
    harmless = 0
    for bits in [[bit] for bit in used] + header + scattered if EXHAUSTIVE else header + scattered:
        damaged = bytearray(content)
        for bit in bits:
            damaged[bit // 8] ^= 1 << bit % 8
        harmless += require_recovery(tmp_path, damaged, entries)
    assert harmless > 0


def test_records_that_damage_has_spared_are_kept(tmp_path, stored):
    content, entries = stored
    (tmp_path / "records.sqlite").write_bytes(content[:61] + b"\1" + content[62:])
    disk = SqliteDisk(tmp_path)
    assert disk.is_blank(1)
    assert set(reopened(disk).load([1, 2, 300])) == entries


def test_a_file_that_is_damaged_while_the_host_runs_is_written_again(tmp_path, monkeypatch, caplog):
    disk, commit = SqliteDisk(tmp_path), store_sqlite._commit
    written(disk, 0, A)

    def fail_once(*arguments):
        monkeypatch.setattr(store_sqlite, "_commit", commit)
        raise sqlite3.DatabaseError("database disk image is malformed")

    monkeypatch.setattr(store_sqlite, "_commit", fail_once)
    assert written(disk, 1, B) == [(B, False)]
    assert written(disk, 2, C) == [(C, True)]
    assert reopened(disk).load([1, 2]) == [A, C]
    assert [record.event for record in caplog.records] == ["store_write_failed", "store_damaged"]


def test_writing_it_again_undoes_no_write_that_is_reported_as_synced(tmp_path, monkeypatch):
    disk, commit, later = SqliteDisk(tmp_path), store_sqlite._commit, entry(1, 1, 1001, ids=2)
    written(disk, 0, A)

    def fail_once(*arguments):
        monkeypatch.setattr(store_sqlite, "_commit", commit)
        disk.write(1, [later])
        raise sqlite3.DatabaseError("database disk image is malformed")

    monkeypatch.setattr(store_sqlite, "_commit", fail_once)
    disk.write(1, [B])
    is_synced = dict(awaited(disk, 2, 2))[later]
    assert reopened(disk).load([1]) == [later if is_synced else A]


def test_a_file_of_another_format_is_refused(tmp_path):
    connection = sqlite3.connect(tmp_path / "records.sqlite")
    connection.execute("PRAGMA user_version = 9")
    connection.close()
    with pytest.raises(InputError, match="has format 9"):
        SqliteDisk(tmp_path)


def test_a_released_file_opens_whole_and_is_marked_before_it_gets_a_record_of_today(tmp_path):
    """Or an earlier release would take those records for damage, and go on without them."""
    folder = shutil.copytree(Path(__file__).parent / "written_by_00ae572" / "host-0", tmp_path / "host")
    before = store_file.read_store(folder / "records.sqlite")
    disk = SqliteDisk(folder)
    assert written(disk, 1, new := entry(900, 900, 1001)) == [(new, True)]
    disk.close()
    with closing(sqlite3.connect(disk.path)) as connection:
        assert connection.execute("PRAGMA user_version").fetchone() == (3,)
    after = store_file.read_store(disk.path)
    assert before.entries and before.whole and after == ([*before.entries, new], True)


WRITER = """
import itertools, sys
from fairvolt.control.registry.records import Entry, DeviceRecord
from fairvolt.host.store_sqlite import SqliteDisk
disk = SqliteDisk(sys.argv[1])
for version in itertools.count():
    disk.write(0, [Entry(1, 1, version, DeviceRecord(1, version, 1.0, True, 0.5).encode())])
    for entry, synced in disk.poll(0):
        if synced:
            print(entry.version, flush=True)
"""


def test_all_that_was_reported_outlasts_a_sigkill(tmp_path):
    with subprocess.Popen([sys.executable, "-c", WRITER, tmp_path], stdout=subprocess.PIPE) as writer:
        reported = {int(writer.stdout.readline()) for _ in range(2000)}
        writer.kill()
    disk = SqliteDisk(tmp_path)
    assert reported <= {stored.version for stored in disk.load([1])}
    disk.close()
