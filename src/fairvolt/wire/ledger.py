"""A list of lines that only grows, kept on disk, and the rows by which two processes make theirs alike.

Each says how many lines it holds, with a checksum of them all. Whoever has those and more sends the rest.
"""

import json
import os
import re
import threading
import zlib
from collections.abc import Callable, Iterable, Mapping
from pathlib import Path
from typing import NamedTuple, NoReturn

import numpy as np

from fairvolt.errors import require_format
from fairvolt.logs import log
from fairvolt.saving import Saver, append_synced, log_failure, read_whole, set_aside, write_whole
from fairvolt.units import Array

FORMAT = 3  # 1 had only installations, and 2 had one seal
_SEAL = re.compile(rb'^\{"format": (\d{1,9}), "crc32": (\d{1,10})(?:, "bytes": (\d{1,15}))?\}$', re.MULTILINE)
NO_JOIN = b'{"start":'  # begins a line that is no installation
_PIECE_BYTES = 256
HELD = np.dtype(
    [
        ("count", "<u4"),
        ("check", "<u4"),
        ("synced", "<u4"),
        ("settled", "?"),  # from a grid process: it has all that was ever acknowledged, and a majority has all this
        ("answered_count", "<u4"),  # what the other said, if its lines are not these
        ("answered_check", "<u4"),
        ("epochs", "<u4"),  # up to which a grid process reserves them, or a host has synced that
    ]
)
# A part of the line that turns one checksum into the next, so it fits in one place only, however late it comes.
PIECE = np.dtype(
    [("before", "<u4"), ("after", "<u4"), ("start", "<u2"), ("length", "<u2"), ("text", f"V{_PIECE_BYTES}")]
)
LINES_AT_ONCE = 40  # they share a socket's buffer with a tick's measurements
_MOST_UNFINISHED = 2000


class Superseded(Exception):
    """This process runs an installation that was never acknowledged, and another has its id. It must start again."""


class _End(NamedTuple):
    size_bytes: int
    check: int  # of every line before it, seals too


class Ledger:
    """Any thread may append."""

    def __init__(self, path: Path, saved: Callable[[], None] = lambda: None) -> None:
        self.lines: list[bytes] = []
        self._path, self._checks = path, [0]
        self._unfinished: dict[int, dict[int, dict[int, bytes]]] = {}  # by the checksums before and after, and start
        self._lock = threading.Lock()
        self._file_end: _End | None = None  # as this start's last save left it
        for line in read_ledger(path):
            self._add(line)
        self._saver = Saver(self._save, len(self), log_failure, saved)
        self._saver.confirm(path, 0)

    def __len__(self) -> int:
        return len(self.lines)

    @property
    def synced(self) -> int:
        return self._saver.saved

    @property
    def problem(self) -> OSError | None:
        return self._saver.problem

    def append(self, line: bytes, after: int) -> bool:
        """Only if the ledger still has that many lines."""
        return self.extend([line], after)

    def extend(self, lines: Iterable[bytes], after: int) -> bool:
        """As `append` of each, and whether any fitted. One save takes all, since each has every process speak."""
        count = after
        for line in lines:
            with self._lock:
                if count != len(self):
                    break
                self._add(line)
            count += 1
        if has_grown := count > after:
            with self._lock:
                self._saver.offer(len(self))
        return has_grown

    def held(self, theirs: np.void | None = None) -> Array:
        """Only the longer of two ledgers can tell that they differ, so it answers `theirs` with that."""
        held, synced, count = np.zeros(1, HELD), self.synced, len(self)
        held["count"], held["check"], held["synced"] = count, self._checks[count], synced
        if theirs is not None and self.differs_from(theirs):
            held["answered_count"], held["answered_check"] = theirs["count"], theirs["check"]
        return held

    def disowned(self) -> Array:
        """The word of a longer, settled ledger that differs from any that begins with all these lines."""
        word = self.held()
        word["answered_count"], word["answered_check"] = word["count"], word["check"]
        word["count"], word["settled"] = np.iinfo(np.uint32).max, True
        return word

    def differs_from(self, theirs: np.void) -> bool:
        """Neither is the beginning of the other."""
        if theirs["count"] <= len(self):
            return not self.begins_with(theirs["count"], theirs["check"])
        return bool(theirs["answered_count"]) and self.begins_with(theirs["answered_count"], theirs["answered_check"])

    def give_way(self) -> NoReturn:
        """To other lines. The next start gets them."""
        self.close()
        if self._path.exists():
            set_aside(self._path, "it holds an installation that was never acknowledged")
            write_ledger(self._path, [])
        raise Superseded

    def begins_with(self, count: int, check: int) -> bool:
        return count <= len(self) and self._checks[count] == check

    def pieces(self, first: int, end: int) -> Array:
        """Of the first of these lines."""
        rows = [
            (self._checks[at], self._checks[at + 1], start, len(line), line[start : start + _PIECE_BYTES])
            for at, line in enumerate(self.lines[first : min(end, first + LINES_AT_ONCE)], first)
            for start in range(0, len(line), _PIECE_BYTES)
        ]
        return np.array(rows, PIECE)

    def take(self, pieces: Array) -> bool:
        """Whether it has grown."""
        if len(self._unfinished) > _MOST_UNFINISHED:
            self._unfinished.clear()
        for before, after, start, length, text in pieces.tolist():
            self._unfinished.setdefault(before, {}).setdefault(after, {})[start] = text[: length - start]
        return self.extend(iter(self._next_line, None), len(self))

    def close(self) -> None:
        self._saver.close()

    def _next_line(self) -> bytes | None:
        before = self._checks[-1]
        for after, parts in self._unfinished.get(before, {}).items():
            if zlib.crc32(line := b"".join(parts[start] for start in sorted(parts)), before) == after:
                del self._unfinished[before]
                return line
        return None

    def _add(self, line: bytes) -> None:
        self._checks.append(zlib.crc32(line, self._checks[-1]))
        self.lines.append(line)

    def _save(self, count: int) -> None:
        """Lines are synced before their seal is written, so a seal that is wrong shows damage, and not a power cut."""
        end, self._file_end = self._file_end, None
        if not (end and self._path.exists() and self._path.stat().st_size == end.size_bytes):
            text, seal, end = _sealed(self.lines[:count])
            write_whole(self._path, text + seal)
        else:
            size_bytes = end.size_bytes
            text, seal, end = _sealed(self.lines[self.synced : count], end)
            append_synced(self._path, text)
            try:
                append_synced(self._path, seal)
            except OSError:  # a later sync may succeed without writing it
                os.truncate(self._path, size_bytes)
                raise
        self._file_end = end


def write_ledger(path: Path, lines: list[bytes], write: Callable[[Path, bytes], None] | None = None) -> None:
    text, seal, _ = _sealed(lines)
    (write or write_whole)(path, text + seal)


def _sealed(lines: list[bytes], after: _End | None = None) -> tuple[bytes, bytes, _End]:
    """Their text, and the seal that vouches for all of the file up to it.

    The checksum must stay one that earlier releases can verify. It leaves out the ends of lines, so the size has them.
    """
    after = after or _End(0, _first_check(FORMAT))
    text, check = b"\n".join([*lines, b""]), zlib.crc32(b"".join(lines), after.check)
    size_bytes = after.size_bytes + len(text)
    seal = b'{"format": %d, "crc32": %d, "bytes": %d}' % (FORMAT, check, size_bytes)
    return text, seal + b"\n", _End(size_bytes + len(seal) + 1, zlib.crc32(seal, check))


def _first_check(of_format: int) -> int:
    """It covers the number of any later format, so that a damaged number is not taken for one."""
    return 0 if of_format in (1, 2) else zlib.crc32(b"%d" % of_format)


def read_ledger(path: Path) -> list[bytes]:
    """What follows the last seal was never synced, or its own seal is damaged. The disk then counts as an old one."""
    if (content := read_whole(path)) is None:
        return []
    *_, seal = None, *_SEAL.finditer(content)
    lines = content[: seal.start()].split(b"\n")[:-1] if seal else []
    if not (seal and _vouches(seal, lines)):
        set_aside(path, "its checksum is wrong")
        return []
    require_format(path, int(seal[1]), 1, 2, FORMAT)
    if unsealed := content[seal.end() + 1 :]:
        log("unsealed_end", level="warning", file=str(path), left_out_bytes=len(unsealed))
    return [line for line in lines if not _SEAL.match(line)]


def _vouches(seal: re.Match[bytes], lines: list[bytes]) -> bool:
    found, check, size_bytes = map(int, seal.groups(seal.start()))
    has_its_breaks = size_bytes == seal.start() and (found not in (1, 2) or _are_whole(lines))
    return has_its_breaks and check == zlib.crc32(b"".join(lines), _first_check(found))


def _are_whole(lines: list[bytes]) -> bool:
    """Seals had no size while a ledger held one word, pairs of numbers, or JSON objects."""
    if re.fullmatch(rb"\w+\n|(\d+ \d+\n)*", b"\n".join([*lines, b""])):
        return True
    try:
        return all(isinstance(json.loads(line), dict) for line in lines)
    except ValueError:
        return False


def write_numbers(path: Path, by_process: Mapping[int, int]) -> None:
    write_ledger(path, [b"%d %d" % item for item in sorted(by_process.items())])


def read_numbers(path: Path) -> dict[int, int]:
    return {int(process): int(number) for process, number in map(bytes.split, read_ledger(path))}
