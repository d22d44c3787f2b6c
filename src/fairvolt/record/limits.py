"""The export limits that were given by hand. Each zone gets hundreds a day, so they lie apart from the other events.

A record that rolls keeps only those that may have been in force in the ticks that it can still audit.
"""

import json
import math
from collections import defaultdict
from collections.abc import Iterable, Mapping, Sequence
from contextlib import suppress
from pathlib import Path
from typing import Any

from fairvolt.files import append_lines
from fairvolt.record import layout, rolling
from fairvolt.saving import write_whole
from fairvolt.scenario.order_events import lasts_s, order_id
from fairvolt.units import TICKS_PER_S

UNNUMBERED = -1  # as an event: it has no lasting place in any list

_LINGERS_S = 120.0  # in an inverter, or on a controller that has yet to hear of the next
_LONGEST_S = 86_400.0  # for detail that no audit takes away
_COMPARED_BYTES = 2 << 20

Table = Mapping[str, Any]


def is_limit(table: Table) -> bool:
    return table.get("order") == "limit"


def note_limits(out: Path, tables: Iterable[Table]) -> None:
    note_once(out / layout.LIMITS, tables)


def note_once(path: Path, tables: Iterable[Table]) -> None:
    """Grid processes may share the record, and are told at the same time. So only the latest lines are compared."""
    with rolling.locked(path.parent):
        noted = set[bytes]()
        with suppress(FileNotFoundError), path.open("rb") as file:
            file.seek(max(path.stat().st_size - _COMPARED_BYTES, 0))
            noted.update(file.read().splitlines())
        if new := [table for table in tables if json.dumps(table).encode() not in noted]:
            append_lines(path, new)


def forget_old_limits(out: Path, tick: int) -> None:
    if not (path := out / layout.LIMITS).exists():
        return
    first_ticks = (pieces[0].first_tick for pieces in rolling.pieces_on(out / rolling.DETAIL).values())
    before_s = max(min(first_ticks, default=0) / TICKS_PER_S, tick / TICKS_PER_S - _LONGEST_S) - _LINGERS_S
    ends = (each for each in _tables(_read(out / layout.EVENTS).splitlines()) if "ends" in each)
    resumed = {(each["zone"], order_id(name)) for each in ends for name in each["ends"]}
    with rolling.locked(out):
        tables = _tables(_read(path).splitlines())
        if len(kept := _of_use(tables, before_s, resumed)) < len(tables):
            write_whole(path, "".join(f"{json.dumps(table)}\n" for table in kept).encode())


def _of_use(tables: Sequence[Table], before_s: float, resumed: set[tuple[str, int]]) -> list[Table]:
    """A limit has a line from each time that it was given, and one from each acknowledgment."""
    lines: dict[tuple[str, bool], dict[int, list[Table]]] = defaultdict(lambda: defaultdict(list))
    for table in tables:
        lines[_kind_of(table)][order_id(table["id"])].append(table)
    kept = set()
    for kind, limits in lines.items():
        covers = [
            (_begins_s(own[0]), _until_s(own))
            for id_, own in limits.items()
            if _begins_s(own[0]) < before_s and any(each["held_by"] for each in own)
            if not (own[0].get("in_s") and (kind[0], id_) in resumed)
        ]
        for id_, own in limits.items():
            last_s = max(_begins_s(each) for each in own if each is own[0] or not each["held_by"])
            if _until_s(own) > max([before_s, *(until_s for begins_s, until_s in covers if begins_s > last_s)]):
                kept.add((kind, id_))
    return [table for table in tables if (_kind_of(table), order_id(table["id"])) in kept]


class NewLimits:
    """The lines that the file has gained since the last look, though it may have been written anew."""

    def __init__(self, out: Path) -> None:
        self._path, self._stamp, self._seen = out / layout.LIMITS, (0, -math.inf), set[bytes]()

    def tables(self) -> list[Table]:
        with suppress(OSError):
            if (stamp := ((found := self._path.stat()).st_ino, found.st_size)) != self._stamp:
                seen, lines = self._seen, self._path.read_bytes().split(b"\n")[:-1]
                self._stamp, self._seen = stamp, set(lines)
                return _tables(line for line in lines if line not in seen)
        return []


def _kind_of(table: Table) -> tuple[str, bool]:
    """A limit displaces only others of its zone, and standing ones only if it is one."""
    return table["zone"], bool(table.get("standing"))


def _until_s(lines: Sequence[Table]) -> float:
    return max(float(table["at_s"] + lasts_s(table)) for table in lines)


def _begins_s(table: Table) -> float:
    return float(table["at_s"] + table.get("in_s", 0))


def _read(path: Path) -> bytes:
    return path.read_bytes() if path.exists() else b""


def _tables(lines: Iterable[bytes]) -> list[Table]:
    tables = []
    for line in lines:
        with suppress(ValueError):  # a power cut may have torn it
            tables.append(json.loads(line))
    return [table for table in tables if isinstance(table, dict)]
