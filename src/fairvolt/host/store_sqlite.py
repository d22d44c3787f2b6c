"""A host's real disk: one SQLite file, written by its own thread so that no sync ever holds up a tick."""

import contextlib
import queue
import sqlite3
import struct
import threading
import time
from collections import deque
from collections.abc import Sequence
from functools import partial
from itertools import chain
from pathlib import Path
from typing import NamedTuple

from fairvolt.control.registry.old_pages import Holding
from fairvolt.control.registry.records import LEAST_PAGE_BYTES, Entry
from fairvolt.host.store import Disk, PagesRead, Written
from fairvolt.host.store_file import (
    FAILURES,
    FILE_NAME,
    is_damage,
    open_store,
    read_store,
    read_unopened,
    readable_pages,
    replace_damaged,
    write_log_again,
)
from fairvolt.logs import log

_WAITING_LIMIT = 65_536
_REST_AFTER_FAILURE_S = 0.5
_ROWS_PER_STATEMENT = 240
_CLOSE_S = 2.0
_PAGES_PER_TICK = 2000  # each takes some 10 µs to read and to search
_FEWEST_READS, _MOST_READS = 4, 64  # holdings at a time
_KEY = struct.Struct(">III")


class _Job(NamedTuple):
    serial: int
    entries: Sequence[Entry]
    cleared: Sequence[int] = ()  # holders whose rows these entries replace
    reported: bool = True
    paged: Sequence[int] = ()  # those of them that keep their pages
    read: Sequence[Holding] = ()
    is_image: bool = False  # all that the file is to have, since it may have lost some


class SqliteDisk(Disk):
    """All that waits when a sync ends goes into the next transaction."""

    def __init__(self, folder: Path, shelves: bool = False) -> None:
        self.path = Path(folder) / FILE_NAME
        self.syncs, self.has_failed = 0, False
        stored, whole = read_store(self.path, shelves)
        super().__init__(stored, not whole, shelves)
        self._file_behind = threading.Event()
        self._jobs: queue.SimpleQueue[_Job | None] = queue.SimpleQueue()
        if stored and not whole:  # a full disk may have had no room for what was salvaged
            self._write_image()
        self._done: deque[tuple[_Job, bool]] = deque()
        self._serial = self._waiting = 0
        self._unread: deque[Holding] = deque()
        self._read: deque[PagesRead] = deque()
        self._reading, self._reads_at_once = 0, _FEWEST_READS
        self._interrupted: dict[int, int] = {}  # for a holder, the last job from before its crash
        self._losing: set[int] = set()  # holders that lost their disks in the last crash
        self._is_synced = False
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

    def is_synced(self) -> bool:
        if not self._is_synced and self._jobs.empty():
            self._jobs.put(_Job(0, ()))
        return self._is_synced

    def read_pages(self, holdings: Sequence[Holding]) -> None:
        self._unread += holdings
        if some := [self._unread.popleft() for _ in range(min(self._reads_at_once - self._reading, len(self._unread)))]:
            self._reading += len(some)
            self._jobs.put(_Job(0, (), read=some))

    def pages_read(self) -> list[PagesRead]:
        read, count = [], 0
        while self._read and count < _PAGES_PER_TICK:
            read.append(self._read.popleft())
            count += len(read[-1][1] or ()) + 1
        if read:
            self._reading -= len(read)
            self._reads_at_once = min(max(2 * _PAGES_PER_TICK * len(read) // count, _FEWEST_READS), _MOST_READS)
            self.read_pages(())
        return read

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
            self._write_image()
        return finished

    def crash(self, tick: int, holders: set[int], state: str) -> None:
        self._losing = holders if state == "lost" else set()
        super().crash(tick, holders, state)

    def _write_image(self) -> None:
        self._jobs.put(_Job(0, self.load(self._image), reported=False, is_image=True))

    def _interrupt(self, tick: int, holders: set[int]) -> None:
        if self._waiting:
            self._interrupted.update(dict.fromkeys(holders, self._serial))
            self._restored(holders)

    def _restored(self, holders: set[int]) -> None:
        if holders:
            paged = [holder for holder in holders if self.shelves and holder not in self._losing]
            self._jobs.put(_Job(0, self.load(holders), sorted(holders), False, paged))

    def _work(self) -> None:
        connection: sqlite3.Connection | None = None
        jobs: list[_Job | None] = []  # the first round has none, and creates the file
        awaits_image = False
        while True:
            batch = []
            for job in filter(None, jobs):
                awaits_image &= not job.is_image
                if awaits_image and job.reported and job.entries:  # the image is older, and would undo this write
                    self._done.append((job, False))
                else:
                    batch.append(job)
            read: dict[Holding, dict[int, bytes] | None] = dict.fromkeys(each for job in batch for each in job.read)
            try:
                connection = connection or open_store(self.path)
                if read:
                    read |= _pages_of(connection, list(read))
                if not (self._is_synced or (batch and all(job.read for job in batch))):
                    write_log_again(connection)
                    self._is_synced = True
                if not all(job.read for job in batch):
                    _commit(connection, batch)
                    self.syncs += 1
                synced = True
            except FAILURES as error:
                log("store_write_failed", level="error", file=str(self.path), problem=str(error))
                if connection:
                    connection.close()
                connection, synced, self._is_synced, self.has_failed = None, False, False, True
                if is_damage(error):
                    with contextlib.suppress(*FAILURES):
                        replace_damaged(self.path, error, readable_pages(self.path) if self.shelves else ())
                elif None in read.values():  # on a full disk the file cannot be opened for writing
                    with contextlib.suppress(*FAILURES):
                        read |= read_unopened(self.path, partial(_pages_of, holdings=list(read)))
                if is_damage(error) or not all(job.reported for job in batch):
                    awaits_image = True
                    self._file_behind.set()
                time.sleep(_REST_AFTER_FAILURE_S)
            self._done.extend((job, synced) for job in batch if job.reported)
            self._read.extend((each, read[each]) for job in batch for each in job.read)
            if None in jobs:
                break
            jobs = [self._jobs.get()]
            jobs += [self._jobs.get() for _ in range(self._jobs.qsize())]
        if connection:
            connection.close()


def _pages_of(connection: sqlite3.Connection, holdings: list[Holding]) -> dict[Holding, dict[int, bytes]]:
    """As one row, for the reason that `_run` gives."""
    pages: dict[Holding, dict[int, bytes]] = {holding: {} for holding in holdings}
    (text,) = connection.execute(
        "SELECT group_concat(printf('%08x%08x%08x', holder, device, version) || hex(body)) FROM records WHERE"
        f" (holder, device) IN (SELECT * FROM (VALUES {', '.join(['(?, ?)'] * len(holdings))})) AND length(body) >= ?",
        [*chain.from_iterable(holdings), LEAST_PAGE_BYTES],
    ).fetchone()
    for row in map(bytes.fromhex, text.split(",") if text else ()):
        holder, device, version = _KEY.unpack_from(row)
        if Entry(holder, device, version, body := row[_KEY.size :]).is_page:
            pages[holder, device][version] = body
    return pages


def _commit(connection: sqlite3.Connection, batch: Sequence[_Job]) -> None:
    cleared: set[int] = set()
    bodies: dict[tuple, bytes | None] = {}
    for job in batch:
        if holders := set(job.cleared):
            cleared |= holders
            bodies = {key: body for key, body in bodies.items() if key[0] not in holders}
        bodies.update((entry[:3], entry.body) for entry in job.entries)
    connection.execute("BEGIN IMMEDIATE")
    emptied = {holder for job in batch for holder in {*job.cleared} - {*job.paged}}
    _run(connection, "DELETE FROM records WHERE holder IN (VALUES {})", [(holder,) for holder in emptied])
    if paged := [(holder,) for holder in cleared - emptied]:
        connection.create_function("is_page", 4, lambda *row: Entry(*row).is_page)
        _run(
            connection,
            "DELETE FROM records WHERE holder IN (VALUES {}) AND NOT is_page(holder, device, version, body)",
            paged,
        )
    erased = [key for key, body in bodies.items() if body is None]
    _run(connection, "DELETE FROM records WHERE (holder, device, version) IN (SELECT * FROM (VALUES {}))", erased)
    kept = [(*key, body) for key, body in bodies.items() if body is not None]
    _run(connection, "INSERT OR REPLACE INTO records VALUES {}", kept)
    connection.execute("COMMIT")


def _run(connection: sqlite3.Connection, statement: str, rows: Sequence[tuple]) -> None:
    """After each statement this thread may wait 5 ms for the interpreter. So each statement takes many rows."""
    for first in range(0, len(rows), _ROWS_PER_STATEMENT):
        some = rows[first : first + _ROWS_PER_STATEMENT]
        places = ", ".join([f"({', '.join('?' * len(some[0]))})"] * len(some))
        connection.execute(statement.format(places), [value for row in some for value in row])
