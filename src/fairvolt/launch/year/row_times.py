"""When each row of a planner's file was read. Exports name their columns freely, so times are found by their cells."""

import re
from collections.abc import Sequence

import numpy as np
import pandas as pd

from fairvolt.errors import InputError
from fairvolt.launch.year.numbered_times import numbered_times
from fairvolt.scenario.csv_table import Table
from fairvolt.scenario.problems import quoted
from fairvolt.scenario.profiles import TIME_COLUMNS, Times, read_times
from fairvolt.scenario.timestamps import DAY_S, UNZONED, ZONED, day_of, is_timestamp
from fairvolt.scenario.year_clock import DAYS
from fairvolt.units import Array

HOURS = ("hour", "hours", "hr", "hh", "he", "hour_ending", "hour_beginning")
_MONTHS, _DAYS, _MINUTES = ("month", "mo", "mon", "mth", "mm"), ("day", "dy", "dd"), ("minute", "mi")
_DAYS_OF_YEAR = ("doy", "day_of_year", "dayofyear", "yday", "jday", "julian_day", "julian")
CALENDAR = ("year", "yr", "yyyy", *_MONTHS, *_DAYS, *_DAYS_OF_YEAR, *_MINUTES, *HOURS)
ZONE_COLUMNS = ("tz", "timezone", "time_zone")

_NAMED_ZONES = {
    *(place + season for place in ("e", "c", "m", "p", "a", "h", "ak") for season in ("st", "dt", "pt")),
    *(place + season for place in ("ae", "ac", "aw", "nz") for season in ("st", "dt")),
    *("cet", "cest", "eet", "eest", "bst", "ist", "jst", "sast", "lst", "local", "standard", "prevailing"),
}
_OF_THE_FILE = re.compile("updated|created|modified|exported|published|received|inserted")  # times of no reading
_START, _END = re.compile("start|begin"), re.compile("(?<![a-z])end|(interval|hour|period)end")
_LEAP_JANUARY = np.datetime64("2000-01")  # its year has every date


def words_of(column: str) -> set[str]:
    return set(re.findall("[a-z]+", column))


def stamped_columns(table: Table, names: Sequence[str]) -> list[str]:
    """The likeliest first: a local time, then one of the usual names, and UTC last."""
    found = [name for name in names if name in (*TIME_COLUMNS, "date") or _is_time(table.first(name))]
    found = found or [name for name in names if len(table) and numbered_times(table.text(name))]
    return sorted(
        found,
        key=lambda name: (
            _OF_THE_FILE.search(name) is not None,
            "local" not in words_of(name),
            _is_utc(name),
            name not in TIME_COLUMNS,
        ),
    )


def row_times(table: Table, stamped: Sequence[str]) -> Times | None:
    """None if the rows have only their order."""
    if not len(table) or not stamped:
        if len(table) and _named(table, _MONTHS) and _named(table, _DAYS):
            return _from_calendar(table)
        return _from_days_of_year(table) if len(table) and _named(table, _DAYS_OF_YEAR) else None
    dates = [name for name in stamped if is_timestamp(table.first(name)) and ":" not in table.first(name)]
    column = next((name for name in stamped if name not in dates), stamped[0])
    if column != "t_s" and (numbered := numbered_times(table.text(column))):
        times, is_date_alone = numbered
        if len(unread := np.flatnonzero(np.isnan(times.seconds))):
            raise InputError(f"{table.path}: data row {unread[0] + 1:,} has no time under {quoted(column)}")
    else:
        times = read_times(table, column, date_column=dates[0] if dates else "date")
        is_date_alone = times.scale == UNZONED and not (times.seconds % DAY_S).any()
    later_s = _into_day_s(table) if is_date_alone else _to_middle_s(column, times.seconds + times.zone_s)
    times = times._replace(seconds=times.seconds + later_s)
    has_date_apart = bool(dates) and not day_of(table.first(column))
    is_utc = _is_utc(column) or (has_date_apart and _is_utc(dates[0]) and not _names_local_time(column))
    is_utc |= (
        bool(zones := _zones_of_rows(table))
        and zones <= {"utc", "gmt", "z", "etc/utc"}
        and not _names_local_time(column)
    )
    return times._replace(scale=ZONED) if times.scale == UNZONED and is_utc else times


def are_local(table: Table, stamped: Sequence[str]) -> bool:
    """Of times that are not known to be in UTC: whether the file says that they are not."""
    names = [name for name in stamped if not _OF_THE_FILE.search(name)]
    return any(_names_local_time(name) or _is_utc(name) for name in names) or bool(_zones_of_rows(table))


def in_order(table: Table, others: Sequence[str]) -> Array:
    """The rows of a file with no dates, by their hour of the year. No other column may show another calendar."""
    if hours := _named(table, HOURS):
        numbers = pd.to_numeric(table.text(hours), errors="coerce")
        if np.isfinite(numbers).all() and len(np.unique(numbers)) >= 24 * DAYS and np.ptp(numbers) < 24 * (DAYS + 1):
            return np.argsort(numbers, kind="stable")
    for name in others:
        cells = table.text(name)
        kinds, changes = len({*cells}), np.sum(cells[1:] != cells[:-1])
        is_calendar = kinds in (12, DAYS, DAYS + 1) and changes <= kinds
        numbers, words = {*map(int, re.findall(r"(?<!\d)\d\d?(?!\d)", cells[0]))}, words_of(cells[0].lower())
        if is_calendar and not ("jan" in "".join(words) or (numbers <= {0, 1} and not words)):
            raise InputError(
                f"{table.path}: begins with {quoted(cells[0])} under {quoted(name)}, and so perhaps not on 1 January; "
                "give each row its date, or the columns month, day and hour in numbers"
            )
    return np.arange(len(table))


def _zones_of_rows(table: Table) -> set[str]:
    return {cell.lower() for name in ZONE_COLUMNS for cell in {*table.text(name)} if cell}


def _to_middle_s(column: str, local_s: Array) -> float:
    """A row that is dated by the start or the end of its interval has that interval's mean."""
    sign, spans_s = bool(_START.search(column)) - bool(_END.search(column)), np.diff(np.unique(local_s))
    if not (sign and len(spans_s) and np.isfinite(row_s := float(np.median(spans_s)))):
        return 0
    return 0 if (local_s % row_s).all() else sign * row_s / 2


def _named(table: Table, names: Sequence[str]) -> str:
    return next((name for name in names if name in table), "")


def _is_time(cell: str) -> bool:
    """Also one that cannot be read, since to pass over that would put the rows on the wrong days."""
    return re.search(r"\d:\d\d|^\d+([-/.])\w+\1\d+$", cell) is not None or (
        is_timestamp(cell) and ":" not in cell and " " in cell
    )


def _is_utc(column: str) -> bool:
    """`Time (UTC-5)` is a local time."""
    return re.search(r"(utc|gmt)(?![_+]*0?[1-9])", column) is not None


def _names_local_time(column: str) -> bool:
    return bool(words_of(column) & _NAMED_ZONES) or (re.search("utc|gmt", column) is not None and not _is_utc(column))


def _from_calendar(table: Table) -> Times:
    """A typical year's months come from many years, so a column of those is not read."""
    month, day = table.numbers(_named(table, _MONTHS), 1, 12), table.numbers(_named(table, _DAYS), 1, 31)
    table.problems.raise_any()
    days = (_LEAP_JANUARY + month.astype(int) - 1).astype("datetime64[D]").astype(int)
    return Times(86_400 * (days + day - 1) + _into_day_s(table), 0 * day, UNZONED)


def _from_days_of_year(table: Table) -> Times | None:
    """None if they run from the year's start, and so their order is enough."""
    day = table.numbers(_named(table, _DAYS_OF_YEAR), 0, 367)
    table.problems.raise_any()
    january = (_LEAP_JANUARY + np.timedelta64(12 * int(day.max() < 366), "M")).astype("datetime64[D]").astype(int)
    if day[0] < 2 and (np.diff(day) >= 0).all():
        return None
    return Times(86_400 * (january + day - (day.min() >= 1)) + _into_day_s(table), 0 * day, UNZONED)


def _into_day_s(table: Table) -> Array:
    """Hours count from 0, or from 1 if each is named by its end. With no minutes, a row is the mean of its hour."""
    if not (column := _named(table, HOURS)):
        return np.zeros(len(table))
    hour = table.numbers(column, 0, 25)  # the day on which the clocks go back has 25
    if minutes := _named(table, _MINUTES):
        minute, is_ending = table.numbers(minutes, 0, 60), not (hour == 0).any()
        if not is_ending or (minute % 60).any():
            return 3600 * (hour - is_ending) + 60 * minute
    if (hour % 1 > 0).any():
        return 3600 * hour
    return 3600 * (hour + (0.5 if (hour == 0).any() else -0.5))
