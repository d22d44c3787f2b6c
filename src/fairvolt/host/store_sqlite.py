"""A host's real disk: one SQLite file, written by its own thread so that no sync ever holds up a tick."""

import contextlib
import logging
import os
import queue
import sqlite3
import threading
import time
from collections import deque
from collections.abc import Sequence
from pathlib import Path
from typing import NamedTuple

from fairvolt.control.registry.records import Entry
from fairvolt.errors import InputError
from fairvolt.host.store import Disk, Written

STORE_FORMAT = 1
FILE_NAME = "records.sqlite"

_WAITING_LIMIT = 65_536
_REST_AFTER_FAILURE_S = 0.5
_ROWS_PER_STATEMENT = 240
_CLOSE_S = 2.0
_DAMAGED = (sqlite3.SQLITE_CORRUPT, sqlite3.SQLITE_NOTADB)
_TABLE = """CREATE TABLE IF NOT EXISTS records (
    holder INTEGER NOT NULL, device INTEGER NOT NULL, version INTEGER NOT NULL, body BLOB NOT NULL,
    PRIMARY KEY (holder, device, version)) WITHOUT ROWID"""

_log = logging.getLogger(__name__)


class _Job(NamedTuple):
    serial: int
    entries: Sequence[Entry]
    cleared: Sequence[int] = ()  # holders whose rows these entries replace; such a job is not reported


class SqliteDisk(Disk):
    """All that waits when a sync ends goes into the next transaction."""

    def __init__(self, folder: Path) -> None:
        self.path = Path(folder) / FILE_NAME
        self.syncs = 0
        stored = _read(self.path)
        super().__init__(stored or (), blank=stored is None)
        self._jobs: queue.SimpleQueue[_Job | None] = queue.SimpleQueue()
        self._done: deque[tuple[_Job, bool]] = deque()
        self._serial = self._waiting = 0
        self._interrupted: dict[int, int] = {}  # for a holder, the last job from before its crash
        self._thread = threading.Thread(target=self._work, name="store", daemon=True)
        self._thread.start()

    def write(self, tick: int, entries: Sequence[Entry]) -> None:
        self._serial += 1
        job = _Job(self._serial, entries)
        self._waiting += len(entries)
        if self._waiting > _WAITING_LIMIT:
            self._done.append((job, False))
        else:
            self._jobs.put(job)

    def close(self) -> None:
        self._jobs.put(None)
        self._thread.join(_CLOSE_S)

    def _finished(self, tick: int) -> list[Written]:
        finished = []
        while self._done:
            job, synced = self._done.popleft()
            self._waiting -= len(job.entries)
            finished += [(e, synced) for e in job.entries if self._interrupted.get(e.holder, 0) < job.serial]
        return finished

    def _interrupt(self, tick: int, holders: set[int]) -> None:
        if self._waiting:
            self._interrupted.update(dict.fromkeys(holders, self._serial))
            self._restored(holders)

    def _restored(self, holders: set[int]) -> None:
        if holders:
            self._jobs.put(_Job(0, self.load(holders), sorted(holders)))

    def _work(self) -> None:
        connection: sqlite3.Connection | None = None
        jobs: list[_Job | None] = []  # the first round has none, and creates the file
        while True:
            batch = [job for job in jobs if job]
            try:
                connection = connection or _open(self.path)
                if batch:
                    _commit(connection, batch)
                    self.syncs += 1
                synced = True
            except (sqlite3.Error, OSError) as error:
                _log.error("cannot write %s: %s", self.path, error)
                if connection:
                    connection.close()
                connection, synced = None, False
                time.sleep(_REST_AFTER_FAILURE_S)
            self._done.extend((job, synced) for job in batch if not job.cleared)
            if None in jobs:
                break
            jobs = [self._jobs.get()]
            jobs += [self._jobs.get() for _ in range(self._jobs.qsize())]
        if connection:
            connection.close()


def sync_folder(folder: Path) -> None:
    """A new file outlives a power cut only once the folder that names it is synced."""
    descriptor = os.open(folder, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


def _read(path: Path) -> list[Entry] | None:
    """None if there is nothing usable: the controllers then get their records from their neighbors."""
    if not path.exists():
        return None
    try:
        # Read-only, or closing would copy the log into the file and sync both: a start must not wait for a slow disk.
        address = f"{path.absolute().as_uri()}?mode=ro"
        with contextlib.closing(sqlite3.connect(address, timeout=0.2, uri=True)) as connection:
            (found,) = connection.execute("PRAGMA user_version").fetchone()
            if found not in (0, STORE_FORMAT):
                raise InputError(f"{path} has format {found}; this version of fairvolt reads format {STORE_FORMAT}")
            rows = connection.execute("SELECT holder, device, version, body FROM records") if found else None
            return None if rows is None else [Entry(*row) for row in rows if _is_sound(row)]
    except sqlite3.Error as error:
        _log.error("cannot read %s: %s", path, error)
        if getattr(error, "sqlite_errorcode", 0) & 0xFF in _DAMAGED:
            for part in path.parent.glob(f"{path.name}*"):
                with contextlib.suppress(OSError):
                    part.replace(part.with_name(f"damaged-{part.name}"))
        return None


def _is_sound(row: tuple) -> bool:
    """A record's own checksum catches other damage."""
    return isinstance(row[3], bytes) and all(isinstance(key, int) and 0 <= key < 2**32 for key in row[:3])


def _open(path: Path) -> sqlite3.Connection:
    path.parent.mkdir(parents=True, exist_ok=True)
    connection = sqlite3.connect(path, timeout=1.0, isolation_level=None)
    try:
        connection.execute("PRAGMA synchronous = FULL")
        connection.execute("PRAGMA fullfsync = ON")
        connection.execute("PRAGMA journal_mode = WAL")
        if not connection.execute("PRAGMA user_version").fetchone()[0]:
            connection.executescript(f"BEGIN IMMEDIATE; {_TABLE}; PRAGMA user_version = {STORE_FORMAT}; COMMIT")
        for folder in path.absolute().parents[:2]:
            sync_folder(folder)
    except BaseException:
        connection.close()
        raise
    return connection


def _commit(connection: sqlite3.Connection, batch: Sequence[_Job]) -> None:
    cleared: set[int] = set()
    bodies: dict[tuple, bytes | None] = {}
    for job in batch:
        if holders := set(job.cleared):
            cleared |= holders
            bodies = {key: body for key, body in bodies.items() if key[0] not in holders}
        bodies.update((entry[:3], entry.body) for entry in job.entries)
    connection.execute("BEGIN IMMEDIATE")
    _run(connection, "DELETE FROM records WHERE holder IN (VALUES {})", [(holder,) for holder in cleared])
    erased = [key for key, body in bodies.items() if body is None]
    _run(connection, "DELETE FROM records WHERE (holder, device, version) IN (SELECT * FROM (VALUES {}))", erased)
    kept = [(*key, body) for key, body in bodies.items() if body is not None]
    _run(connection, "INSERT OR REPLACE INTO records VALUES {}", kept)
    connection.execute("COMMIT")


def _run(connection: sqlite3.Connection, statement: str, rows: Sequence[tuple]) -> None:
    """Many rows to a statement: after each one, this thread may wait 5 ms for a busy loop to yield the interpreter."""
    for first in range(0, len(rows), _ROWS_PER_STATEMENT):
        some = rows[first : first + _ROWS_PER_STATEMENT]
        places = ", ".join([f"({', '.join('?' * len(some[0]))})"] * len(some))
        connection.execute(statement.format(places), [value for row in some for value in row])
