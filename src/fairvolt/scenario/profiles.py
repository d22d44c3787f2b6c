"""A profile of sun, load or source voltage: from a meter's file, or a list, to rows of (t_s, value)."""

import re
from collections.abc import Sequence
from dataclasses import dataclass
from datetime import UTC, date, datetime, time
from pathlib import Path
from typing import Any

import numpy as np

from fairvolt.scenario import keys, limits
from fairvolt.scenario.csv_table import Table, read_table
from fairvolt.scenario.problems import Problems, quoted
from fairvolt.units import Array

_TIME_COLUMNS = ("t_s", "time", "timestamp", "datetime", "date_time")
_LATEST_S = 1e11  # room for Unix time
_DAY_S = 86_400
_NIGHT_OFFSET = 0.05  # a meter of sun reads up to this much below 0
_ISO_DATE = re.compile(r"\d{4}-\d\d-\d\d")
_CLOCK = re.compile(r"(?:([^:]+?),?[ T]+)?(\d\d?):(\d\d)(?::(\d\d(?:[.,]\d+)?))?\s*(?:([ap])\.?m\.?)?", re.I)


@dataclass(frozen=True)
class Moment:
    seconds: float
    scale: str  # "" for plain seconds; only moments of one scale can be compared
    zone_s: float = 0.0


_SECONDS = Moment(0.0, "")


@dataclass(frozen=True)
class Profile:
    rows: Array  # (seconds, value), in order of time
    scale: str = ""
    zone_s: float = 0.0  # how far its first timestamp's zone is ahead of UTC

    def at_time_of_day(self, clock_s: float) -> Moment:
        """That time on the profile's first day, by its own clock."""
        first_s = self.rows[0, 0] + self.zone_s
        return Moment(first_s - first_s % _DAY_S + clock_s - self.zone_s, self.scale)

    def counted_from(self, start: Moment | None) -> Array:
        """Rows of (t_s, value). Without a start, seconds count from 0 and timestamps from the first of them."""
        if start is None:
            return self.rows - [self.rows[0, 0] if self.scale else 0, 0]
        if start.scale != self.scale:
            raise ValueError(f"must be written like the profile's times, which are {self.scale or 'seconds'}")
        if start.seconds > self.rows[-1, 0]:
            raise ValueError("comes after the profile's last row")
        return self.rows - [start.seconds, 0]


def read_profile(value: Any, kind: str, folders: Sequence[Path] | None) -> Profile:
    """`value` is a list, or the name of a file in one of `folders`."""
    low, high = keys.LEVEL_RANGES[kind]
    least = low - _NIGHT_OFFSET * (kind == "solar")
    if isinstance(value, list) and len(value) <= limits.MAX_PROFILE_ROWS:
        pairs = keys.list_of(keys.list_of(keys.number(-_LATEST_S, _LATEST_S), 2))(value)
        (seconds, values), first = np.array(pairs).reshape(-1, 2).T, _SECONDS
        for extreme in (values.min(), values.max()) if len(values) else ():
            keys.LEVELS[kind](low if least <= extreme < low else float(extreme))
    elif isinstance(value, str) and folders:
        paths, problems = [folder / value for folder in folders], Problems()
        path = next((path for path in paths if path.is_file()), paths[0])
        table = read_table(
            path, ["value"], max_rows=limits.MAX_PROFILE_ROWS, problems=problems, others=[*_TIME_COLUMNS, "date"]
        )
        seconds, first = _times(table)
        values = table.numbers("value", least, high, share=True)
        problems.raise_any()
    else:
        raise ValueError(f"{quoted(value)} is not {'a file name or ' if folders else ''}a list of [t_s, value]")
    if not len(values):
        raise ValueError("has no rows")
    rows = np.column_stack([seconds, np.maximum(values, low)])[np.argsort(seconds, kind="stable")]
    return Profile(rows, first.scale, first.zone_s)


def moment(value: Any) -> Moment:
    """Seconds, or a timestamp, as TOML or a cell gives it."""
    if not isinstance(value, str | date | time):
        return Moment(keys.number(-_LATEST_S, _LATEST_S)(value), "")
    text = str(value).strip()
    clock = _CLOCK.fullmatch(text)
    if clock is None:
        try:
            stamp = datetime.fromisoformat(text.upper().removesuffix(" UTC") + "Z" * text.upper().endswith(" UTC"))
        except ValueError:
            raise ValueError(f"{quoted(text)} is not a time such as 2026-06-01T10:00:00Z or 10:00:00") from None
        seconds = stamp.replace(tzinfo=stamp.tzinfo or UTC).timestamp()
        if (zone := stamp.utcoffset()) is None:
            return Moment(seconds, "dates and times with no zone")
        return Moment(seconds, "dates and times with a zone", zone.total_seconds())
    day, hour, minute, second, half = clock.groups("")
    if int(hour) > (12 if half else 24) or int(minute) > 59:
        raise ValueError(f"{quoted(text)} is not a time of day")
    hours = int(hour) % 12 + 12 * (half.lower() == "p") if half else int(hour)
    seconds = 3600 * hours + 60 * int(minute) + float(second.replace(",", ".") or 0)
    if _ISO_DATE.fullmatch(iso := day.replace("/", "-")):
        midnight = moment(iso)
        return Moment(midnight.seconds + seconds, midnight.scale)
    # Whether 01/06 is in January or June does not matter within one day.
    return Moment(seconds, f"times on {day}" if day else "times of day")


def _times(table: Table) -> tuple[Array, Moment]:
    """Each row's seconds, and the first row's moment."""
    column = next((name for name in (*_TIME_COLUMNS, "date") if name in table), "t_s")
    first = table.first(column)
    if ":" not in first and not _ISO_DATE.match(first):
        if column != "t_s" and first:
            table.problems.add(
                f"{table.path}, {column}: plain numbers could be in any unit; name a column of seconds t_s"
            )
        return table.numbers(column, -_LATEST_S, _LATEST_S), _SECONDS
    cells = table.text(column)
    if "date" in table and column != "date" and not _ISO_DATE.match(first):
        cells = table.text("date") + " " + cells
    seconds, why, scale = np.zeros(len(cells)), np.full(len(cells), "", object), ""
    for row, cell in enumerate(cells):
        try:
            found = moment(cell)
            seconds[row], scale = found.seconds, scale or found.scale
            if found.scale != scale:
                why[row] = f"{quoted(cell)} follows {scale}; write every row like 2026-06-01T10:00:00Z"
        except ValueError as error:
            why[row] = str(error)
    table.complain(column, why != "", lambda row: why[row])
    if scale == "times of day":
        seconds += _DAY_S * np.cumsum(np.diff(seconds, prepend=0) < -0.75 * _DAY_S)  # past midnight
    steps = np.diff(seconds, prepend=seconds[0])
    if not scale.endswith("a zone") and not why.any():
        back = steps * np.sign(seconds[-1] - seconds[0]) < 0
        table.complain(column, back, "the clock turns back here; sort the rows, or give dates with their time zone")
    return seconds, _SECONDS if why.any() else moment(cells[0])
