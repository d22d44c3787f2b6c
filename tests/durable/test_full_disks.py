"""A store that cannot be read as usual is not an empty one."""

import sqlite3
import subprocess
import sys
from contextlib import closing

import pytest

from fairvolt import saving
from fairvolt.control.registry.records import DeviceRecord, Entry
from fairvolt.host import store_file

ENTRY = Entry(1, 1, 1001, DeviceRecord(1, 1001, 0.5, True, 0.5).encode())
WRITER = """
import os, pathlib, sys
from fairvolt.host.store_file import open_store
connection = open_store(pathlib.Path(sys.argv[1], "records.sqlite"))
connection.execute("INSERT INTO records VALUES (1, 1, 1001, ?)", [bytes.fromhex(sys.argv[2])])
os._exit(0) if sys.argv[3] == "killed" else connection.close()
"""
START_WITHOUT_ROOM = """
import resource, sys, time
from fairvolt.host.store_sqlite import SqliteDisk
limits = resource.getrlimit(resource.RLIMIT_FSIZE)
resource.setrlimit(resource.RLIMIT_FSIZE, (0, limits[1]))
disk = SqliteDisk(sys.argv[1])
print(len(entries := disk.load([1])), disk.is_blank(1))
resource.setrlimit(resource.RLIMIT_FSIZE, limits)
synced = False
while not synced:
    disk.write(0, [entries[0]._replace(holder=2)])
    while not (finished := disk.poll(0)):
        time.sleep(0.01)
    synced = finished[0][1]
disk.close()
"""


def python(program, *arguments):
    return subprocess.run(
        [sys.executable, "-c", program, *arguments], capture_output=True, text=True, timeout=60
    ).stdout


@pytest.mark.parametrize("end", ["closed", "killed", "damaged"])
def test_a_start_on_a_full_disk_finds_its_records(tmp_path, end):
    python(WRITER, tmp_path, ENTRY.body.hex(), end)
    path = tmp_path / store_file.FILE_NAME
    if end == "damaged":
        with closing(sqlite3.connect(path)) as connection:
            connection.execute("PRAGMA user_version = 999")
    assert python(START_WITHOUT_ROOM, tmp_path) == f"1 {end == 'damaged'}\n"
    assert store_file.read_store(path) == ([ENTRY, ENTRY._replace(holder=2)], True)


@pytest.mark.parametrize("comes_back", [True, False])
def test_a_start_waits_for_a_store_that_it_cannot_read(tmp_path, monkeypatch, comes_back):
    python(WRITER, tmp_path, ENTRY.body.hex(), "closed")
    path = tmp_path / store_file.FILE_NAME
    with closing(sqlite3.connect(path, isolation_level=None)) as other:
        other.execute("PRAGMA locking_mode = EXCLUSIVE")
        other.execute("BEGIN EXCLUSIVE")
        monkeypatch.setattr(saving.time, "sleep", lambda seconds: comes_back and other.close())
        monkeypatch.setattr(saving, "_READ_TRIES", 2)
        if comes_back:
            assert store_file.read_store(path) == ([ENTRY], True)
        else:
            with pytest.raises(SystemExit, match="cannot read its records"):
                store_file.read_store(path)
