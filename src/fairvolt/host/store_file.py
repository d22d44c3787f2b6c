"""The SQLite file of a host's records: its format, and what is done when it is damaged."""

import contextlib
import errno
import itertools
import re
import sqlite3
from collections.abc import Callable, Iterable
from operator import itemgetter
from pathlib import Path
from typing import NamedTuple, TypeVar

from fairvolt.control.facts.as_items import stored_item
from fairvolt.control.facts.fact import is_fact, stored_fact
from fairvolt.control.registry.old_pages import old_pages
from fairvolt.control.registry.records import Entry, is_record
from fairvolt.errors import require_format
from fairvolt.files import folders_naming, sync
from fairvolt.host.store_log import has_lost_commits, last_synced_commit
from fairvolt.logs import log
from fairvolt.saving import wait_to_read_again
from fairvolt.store.writes import HISTORY_KEY

STORE_FORMAT = 3  # the table is that of 1 and 2, whose releases cannot read today's rows
FILE_NAME = "records.sqlite"

_TABLE = """CREATE TABLE records (
    holder INTEGER NOT NULL, device INTEGER NOT NULL, version INTEGER NOT NULL, body BLOB NOT NULL,
    PRIMARY KEY (holder, device, version)) WITHOUT ROWID"""
# No query needs this. It repeats each key, so that SQLite's own check finds a changed or missing one.
_INDEX = "CREATE INDEX repeated_keys ON records (version, device, holder)"
_LATER_FORMATS = range(STORE_FORMAT + 1, 256)
_WRITE_VERSION_AT = 18  # in SQLite's header; a wrong one makes the file read-only, which no check reports
_NO_ROOM_FOR_INDEX = (sqlite3.SQLITE_IOERR_SHMOPEN, sqlite3.SQLITE_IOERR_SHMSIZE, sqlite3.SQLITE_CANTOPEN)
_NEEDS_UNDOING = sqlite3.SQLITE_READONLY_ROLLBACK  # a crash as the file was being made; only a writer can undo that
PARTS = ("-shm", "-wal", "-journal", "")
_NOT_THE_FILES_FAULT = (
    sqlite3.SQLITE_BUSY,
    sqlite3.SQLITE_LOCKED,
    sqlite3.SQLITE_PROTOCOL,
    sqlite3.SQLITE_FULL,
    sqlite3.SQLITE_CANTOPEN,
    sqlite3.SQLITE_PERM,
    sqlite3.SQLITE_IOERR,
)
# A damaged length or name can fail inside Python's binding, with no code of SQLite's.
FAILURES = (sqlite3.Error, OSError, UnicodeError, MemoryError)

_Read = TypeVar("_Read")


class Found(NamedTuple):
    entries: list[Entry]
    whole: bool  # False if anything that was stored may be missing


def read_store(path: Path, shelves: bool = False) -> Found:
    """A damaged file is set aside, and a new one gets the records that still pass their own checksums.

    For a disk that `shelves`, the old pages are left out.
    """
    tries = 0
    while True:
        entries: list[Entry] = []
        try:
            return Found(entries, _read_file(path, entries, shelves))
        except FileNotFoundError:
            return Found([], False)
        except FAILURES as error:
            if is_damage(error):
                return _salvaged(path, error, entries + readable_pages(path) if shelves else entries)
            wait_to_read_again(path, error, tries := tries + 1)


def open_store(path: Path) -> sqlite3.Connection:
    """For writing. It is created if need be."""
    path.parent.mkdir(parents=True, exist_ok=True)
    connection = sqlite3.connect(path, timeout=1.0, isolation_level=None)
    try:
        connection.execute("PRAGMA synchronous = FULL")
        connection.execute("PRAGMA fullfsync = ON")
        connection.execute("PRAGMA journal_mode = WAL")
        missing = [statement for statement in (_TABLE, _INDEX) if statement not in _schema(connection)]
        if missing or connection.execute("PRAGMA user_version").fetchone()[0] < STORE_FORMAT:
            statements = "; ".join(re.sub("TABLE|INDEX", r"\g<0> IF NOT EXISTS", statement) for statement in missing)
            connection.executescript(f"BEGIN IMMEDIATE; {statements}; PRAGMA user_version = {STORE_FORMAT}; COMMIT")
        sync(*folders_naming(path))  # a new file outlives a power cut only once its folder is synced
    except BaseException:
        connection.close()
        raise
    return connection


def write_log_again(connection: sqlite3.Connection) -> None:
    """A commit whose sync failed is read like any other, and no later sync need write it.

    So the log is written again.
    """
    if connection.execute("PRAGMA wal_checkpoint(RESTART)").fetchone()[0]:
        raise BlockingIOError(errno.EBUSY, "another process reads the store")
    connection.execute(f"PRAGMA user_version = {STORE_FORMAT}")  # any commit begins a new log


def is_damage(error: BaseException) -> bool:
    if isinstance(error, OSError):
        return False
    code = getattr(error, "sqlite_errorcode", sqlite3.SQLITE_CORRUPT)
    if code in (sqlite3.SQLITE_IOERR_READ, sqlite3.SQLITE_IOERR_SHORT_READ):
        return True
    return code & 0xFF not in (*_NOT_THE_FILES_FAULT, sqlite3.SQLITE_READONLY)


def replace_damaged(path: Path, error: BaseException, saved: Iterable[Entry] = ()) -> None:
    """Nothing is deleted: the file and its log keep a name of their own beside the new one."""
    names = (f"damaged-{f'{count}-' * (count > 1)}{path.name}" for count in itertools.count(1))
    aside = next(name for name in names if not any(path.parent.glob(f"{name}*")))
    for part in PARTS:
        with contextlib.suppress(FileNotFoundError):
            path.with_name(path.name + part).rename(path.with_name(aside + part))
    log("store_damaged", level="error", file=str(path), problem=str(error)[:200], kept_as=aside)
    with contextlib.closing(open_store(path)) as connection:
        connection.execute("BEGIN IMMEDIATE")
        connection.executemany("INSERT OR REPLACE INTO records VALUES (?, ?, ?, ?)", saved)
        connection.execute("COMMIT")


def readable_pages(path: Path) -> list[Entry]:
    """The pages that can still be read from a damaged file, which nobody has open."""
    entries: list[Entry] = []
    with contextlib.suppress(*FAILURES):
        _read_file(path, entries)
    return [entry for entry in entries if entry.is_page]


def _read_file(path: Path, entries: list[Entry], shelves: bool = False) -> bool:
    with path.open("rb") as file:  # first, since closing any descriptor of the file drops SQLite's locks
        writable = file.read(_WRITE_VERSION_AT + 1)[_WRITE_VERSION_AT:] in (b"\1", b"\2")
    synced = last_synced_commit(path.with_name(f"{path.name}-shm"))
    is_whole = read_unopened(path, lambda connection: _read_checked(connection, path, writable, entries, shelves))
    if has_lost_commits(path.with_name(f"{path.name}-wal"), synced):
        raise sqlite3.DatabaseError("its log is damaged")
    return is_whole


def read_unopened(path: Path, read: Callable[[sqlite3.Connection], _Read]) -> _Read:
    """It works on a full disk too."""
    # Read-only, or closing would copy the log into the file and sync both: a start must not wait for a slow disk.
    address = f"{path.absolute().as_uri()}?mode=ro"
    try:
        with contextlib.closing(sqlite3.connect(address, timeout=0.2, uri=True)) as connection:
            return read(connection)
    except sqlite3.OperationalError as error:
        if (code := getattr(error, "sqlite_errorcode", None)) not in (*_NO_ROOM_FOR_INDEX, _NEEDS_UNDOING):
            raise
    if code == _NEEDS_UNDOING:
        with contextlib.closing(sqlite3.connect(path, timeout=0.2)) as connection:
            return read(connection)
    # On a full disk the log's index is kept in memory. No writer can have the file open, as it would have an index.
    with contextlib.closing(sqlite3.connect(f"{address}&vfs=unix-none", uri=True)) as connection:
        connection.execute("PRAGMA locking_mode = EXCLUSIVE")
        return read(connection)


def _salvaged(path: Path, damage: BaseException, readable: list[Entry]) -> Found:
    """The store's history says which items it has had, and would go on vouching for one that the damage took."""
    entries = [row for row in readable if not ((item := stored_item(row)) and item.key == HISTORY_KEY)]
    try:
        replace_damaged(path, damage, entries)
    except FAILURES as failure:
        log("store_write_failed", level="error", file=str(path), problem=str(failure))
    return Found(entries, False)


def _read_checked(
    connection: sqlite3.Connection, path: Path, writable: bool, entries: list[Entry], shelves: bool
) -> bool:
    """Adds to `entries` as it reads, and raises on any damage. False for a file that was only just created."""
    connection.execute("BEGIN")
    (found,), schema = connection.execute("PRAGMA user_version").fetchone(), _schema(connection)
    if not found and not schema and (writable or not path.stat().st_size):
        return False
    are_sound = _TABLE in schema and _read_rows(connection, entries, shelves)
    (verdict,) = connection.execute("PRAGMA integrity_check(1)").fetchone()
    looks_ours = schema in ({_TABLE}, {_TABLE, _INDEX}) and are_sound
    if found in _LATER_FORMATS and verdict == "ok" and not looks_ours:
        require_format(path, found, STORE_FORMAT)
    if verdict != "ok":
        raise sqlite3.DatabaseError(verdict)
    if not 1 <= found <= STORE_FORMAT or not looks_ours or not writable:
        raise sqlite3.DatabaseError("its header, its table or a record is not as it was written")
    return True


def _read_rows(connection: sqlite3.Connection, entries: list[Entry], shelves: bool) -> bool:
    """Whether all are sound."""
    rows, are_sound = connection.execute("SELECT holder, device, version, body FROM records NOT INDEXED"), True
    for (_, device), held in itertools.groupby(rows, itemgetter(0, 1)):
        first = len(entries)
        for row in held:
            entries += [Entry(*row)] if (is_sound := _is_sound(row)) else []
            are_sound &= is_sound
        if shelves and len(own := entries[first:]) > 2 and not is_fact(own[0]):
            old = set(old_pages(device, {entry.version: entry.body or b"" for entry in own}) or ())
            entries[first:] = [entry for entry in own if entry.version not in old]
    return are_sound


def _schema(connection: sqlite3.Connection) -> set[str]:
    return {sql for (sql,) in connection.execute("SELECT sql FROM sqlite_master")}


def _is_sound(row: tuple) -> bool:
    typed = isinstance(row[3], bytes) and all(isinstance(key, int) and 0 <= key < 2**32 for key in row[:3])
    return typed and bool(is_record(*row[1:]) or stored_fact(Entry(*row)) or stored_item(Entry(*row)))
