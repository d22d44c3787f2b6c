"""Where things lie in a record that rolls, whose pieces say in their names what they hold.

Every tick is first written to `detail/`. Once the audit has judged a period, one tick a second of it stays in the
record's own tables, and the detail goes: to `breaches/` if it lies around one.
"""

import fcntl
import os
import re
import time
from bisect import bisect_right
from collections import defaultdict
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import NamedTuple

from fairvolt.record import layout
from fairvolt.units import TICKS_PER_S

DETAIL, BREACHES, AUDIT, ACCOUNTS, EARLIER_LOGS = "detail", "breaches", "audit", "accounts", "earlier-logs"
FOLDERS = (DETAIL, BREACHES, AUDIT, ACCOUNTS, EARLIER_LOGS)
SHELF = "earlier-records"  # those of a cluster's earlier editions

PERIOD_TICKS = 240 * TICKS_PER_S
LEAD_IN_TICKS = 120 * TICKS_PER_S  # the longest that a promise looks back is 100 s: a shock, 30 s, and a minute
GRACE_TICKS = 20 * TICKS_PER_S  # for answers and reports of silence, which are logged after their ticks
MOST_BEHIND_S = 40  # a piece, and the time for which a slow disk may hold it up
SHOWN_TICKS = 3600 * TICKS_PER_S

_STEM = re.compile(r"(region\d+-)tick(\d+)-to(\d+)-at(\d+)")


class Piece(NamedTuple):
    first_tick: int
    end_tick: int
    unix_s: int  # at its first tick
    region: str  # as `layout.region_prefix` gives it
    shelf: Path

    @property
    def stem(self) -> str:
        return f"{self.region}tick{self.first_tick:010}-to{self.end_tick:010}-at{self.unix_s}"

    @property
    def paths(self) -> tuple[Path, Path]:
        return layout.piece_paths(self.shelf, self.stem)

    @property
    def findings_path(self) -> Path:
        """Of a light piece, which is one period."""
        return self.shelf / AUDIT / self.region[:-1] / f"{self.stem}.npz"

    @property
    def failed_reads(self) -> int:
        with suppress(OSError):
            return self._failed_reads_path.stat().st_size
        return 0

    def note_failed_read(self) -> None:
        """On the disk, since each try is by another process."""
        with suppress(OSError), self._failed_reads_path.open("ab") as file:
            file.write(b".")

    @property
    def _failed_reads_path(self) -> Path:
        return self.shelf / f".{self.stem}.failed-reads"

    def unix_s_at(self, tick: int) -> int:
        return self.unix_s + (tick - self.first_tick) // TICKS_PER_S

    def size_bytes(self) -> int:
        return sum(map(size_bytes, (*self.paths, self.findings_path)))

    def move_to(self, shelf: Path) -> None:
        self._failed_reads_path.unlink(missing_ok=True)
        for path, target in zip(self.paths, self._replace(shelf=shelf).paths, strict=True):
            target.parent.mkdir(parents=True, exist_ok=True)
            with suppress(FileNotFoundError):  # a killed process may have moved half of it
                path.replace(target)

    def remove(self) -> None:
        # The signals go last, since they say that it exists.
        for path in (self._failed_reads_path, self.findings_path, *self.paths):
            path.unlink(missing_ok=True)


def pieces_on(shelf: Path, region: str = "region") -> defaultdict[str, list[Piece]]:
    """By region, in order of time."""
    found = defaultdict(list)
    for path in sorted((shelf / layout.SIGNALS).glob(f"{region}*.arrow")):
        if name := _STEM.fullmatch(path.stem):
            found[name[1]].append(Piece(int(name[2]), int(name[3]), int(name[4]), name[1], shelf))
    return found


def lead_in(detail: list[Piece], tick: int) -> list[Piece]:
    """Those that an audit from this tick on reads first. A hole in the record does not count toward their length."""
    taken: list[Piece] = []
    ticks = 0
    for piece in reversed(detail):
        if piece.first_tick < tick and ticks < LEAD_IN_TICKS:
            taken.insert(0, piece)
            ticks += min(piece.end_tick, tick) - piece.first_tick
    return taken


def other_records(out: Path) -> list[Path]:
    """The shelved ones of the same cluster."""
    return sorted(set((out.parent if out.parent.name == SHELF else out / SHELF).glob("*")) - {out})


def has_findings(out: Path) -> bool:
    return any(out.glob(f"{AUDIT}/region*/months"))


def earlier_detail(out: Path, region: str, end_tick: int) -> list[Piece]:
    """That of an earlier edition's record which ends at just this tick."""
    for record in reversed(other_records(out)):
        if (pieces := pieces_on(record / DETAIL, region)[region]) and pieces[-1].end_tick == end_tick:
            return pieces
    return []


def month_of(unix_s: float) -> str:
    return time.strftime("%Y-%m", time.localtime(unix_s))


def next_month_s(unix_s: int) -> int:
    """Not by `mktime`, which may take the later of two midnights where clocks go back."""
    return unix_s + bisect_right(range(unix_s, unix_s + 32 * 86_400), month_of(unix_s), key=month_of)


def month_path(out: Path, region: str, month: str) -> Path:
    return out / AUDIT / region[:-1] / "months" / f"{month}.npz"


def month_paths(out: Path, region: str) -> list[Path]:
    return sorted(month_path(out, region, "").parent.glob("[0-9]*.npz"))


def size_bytes(path: Path) -> int:
    """As the disk counts it, in whole blocks."""
    with suppress(FileNotFoundError):
        return max((found := path.stat()).st_size, found.st_blocks * 512)
    return 0


def roll_log(out: Path, path: Path, tick: int) -> None:
    """Its writers open it anew for each line, so none is lost."""
    if path.exists() and not (target := out / EARLIER_LOGS / f"{path.stem}-to{tick:010}.jsonl").exists():
        target.parent.mkdir(exist_ok=True)
        path.rename(target)


def earlier_logs(out: Path, path: Path) -> list[tuple[int, Path]]:
    """The parts of this log that have rolled, each with the tick at which it did."""
    return [
        (int(part.stem[-10:]), part) for part in sorted(out.glob(f"{EARLIER_LOGS}/{path.stem}-to{'[0-9]' * 10}.jsonl"))
    ]


@contextmanager
def locked(folder: Path, how: int = fcntl.LOCK_EX) -> Iterator[None]:
    handle = os.open(folder, os.O_RDONLY)
    try:
        fcntl.flock(handle, how)
        yield
    finally:
        os.close(handle)


@contextmanager
def region_locked(out: Path, region: str, writing: bool) -> Iterator[None]:
    folder = out / AUDIT / region[:-1]
    with suppress(OSError):  # a read-only record has no writer either
        folder.mkdir(parents=True, exist_ok=True)
    with locked(folder if folder.is_dir() else out, fcntl.LOCK_EX if writing else fcntl.LOCK_SH):
        yield
