"""A host's real disk: one SQLite file, written by its own thread so that no sync ever holds up a tick."""

import contextlib
import queue
import sqlite3
import threading
import time
from collections import deque
from collections.abc import Sequence
from pathlib import Path
from typing import NamedTuple

from fairvolt.control.registry.records import Entry
from fairvolt.host.store import Disk, Written
from fairvolt.host.store_file import FAILURES, FILE_NAME, is_damage, open_store, read_store, replace_damaged
from fairvolt.logs import log

_WAITING_LIMIT = 65_536
_REST_AFTER_FAILURE_S = 0.5
_ROWS_PER_STATEMENT = 240
_CLOSE_S = 2.0


class _Job(NamedTuple):
    serial: int
    entries: Sequence[Entry]
    cleared: Sequence[int] = ()  # holders whose rows these entries replace
    reported: bool = True


class SqliteDisk(Disk):
    """All that waits when a sync ends goes into the next transaction."""

    def __init__(self, folder: Path) -> None:
        self.path = Path(folder) / FILE_NAME
        self.syncs = 0
        stored, whole = read_store(self.path)
        super().__init__(stored, blank=not whole)
        self._file_behind = threading.Event()
        if stored and not whole:  # a full disk may have had no room for what was salvaged
            self._file_behind.set()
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

    def poll(self, tick: int) -> list[Written]:
        behind = self._file_behind.is_set()
        finished = super().poll(tick)
        if behind:  # the image has all that a damaged file had
            self._file_behind.clear()
            self._jobs.put(_Job(0, self.load(self._image), reported=False))
        return finished

    def _interrupt(self, tick: int, holders: set[int]) -> None:
        if self._waiting:
            self._interrupted.update(dict.fromkeys(holders, self._serial))
            self._restored(holders)

    def _restored(self, holders: set[int]) -> None:
        if holders:
            self._jobs.put(_Job(0, self.load(holders), sorted(holders), reported=False))

    def _work(self) -> None:
        connection: sqlite3.Connection | None = None
        jobs: list[_Job | None] = []  # the first round has none, and creates the file
        while True:
            batch = [job for job in jobs if job]
            try:
                connection = connection or open_store(self.path)
                if batch:
                    _commit(connection, batch)
                    self.syncs += 1
                synced = True
            except FAILURES as error:
                log("store_write_failed", level="error", file=str(self.path), problem=str(error))
                if connection:
                    connection.close()
                connection, synced = None, False
                if is_damage(error):
                    with contextlib.suppress(*FAILURES):
                        replace_damaged(self.path, error)
                if is_damage(error) or not all(job.reported for job in batch):
                    self._file_behind.set()
                time.sleep(_REST_AFTER_FAILURE_S)
            self._done.extend((job, synced) for job in batch if job.reported)
            if None in jobs:
                break
            jobs = [self._jobs.get()]
            jobs += [self._jobs.get() for _ in range(self._jobs.qsize())]
        if connection:
            connection.close()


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
