"""When each row of a planner's file was read. Exports name their columns freely, so times are found by their cells."""

import re
from collections.abc import Sequence

import numpy as np

from fairvolt.errors import InputError
from fairvolt.launch.year.numbered_times import numbered_times
from fairvolt.scenario.csv_table import Table
from fairvolt.scenario.problems import quoted
from fairvolt.scenario.profiles import TIME_COLUMNS, Times, read_times
from fairvolt.scenario.timestamps import UNZONED, ZONED, day_of, is_timestamp
from fairvolt.units import Array

HOURS = ("hour", "hours", "hr", "hh", "he", "hour_ending", "hour_beginning")
_MONTHS, _DAYS, _MINUTES = ("month", "mo", "mon", "mth", "mm"), ("day", "dy", "dd"), ("minute", "mi")
_DAYS_OF_YEAR = ("doy", "day_of_year", "dayofyear", "yday", "jday", "julian_day", "julian")
CALENDAR = ("year", "yr", "yyyy", *_MONTHS, *_DAYS, *_DAYS_OF_YEAR, *_MINUTES, *HOURS)

_LEAP_JANUARY = np.datetime64("2000-01")  # its year has every date


def words_of(column: str) -> set[str]:
    return set(re.findall("[a-z]+", column))


def stamped_columns(table: Table, names: Sequence[str]) -> list[str]:
    """The likeliest first: a local time, then one of the usual names, and UTC last."""
    found = [name for name in names if name in (*TIME_COLUMNS, "date") or _is_time(table.first(name))]
    found = found or [name for name in names if len(table) and numbered_times(table.text(name))]
    return sorted(found, key=lambda name: ("local" not in words_of(name), _is_utc(name), name not in TIME_COLUMNS))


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
        times, is_date_alone = read_times(table, column, date_column=dates[0] if dates else "date"), column in dates
    if is_date_alone:
        times = times._replace(seconds=times.seconds + _into_day_s(table))
    has_date_apart = bool(dates) and not day_of(table.first(column))
    is_utc = _is_utc(column) or (has_date_apart and _is_utc(dates[0]) and not names_local_time(column))
    return times._replace(scale=ZONED) if times.scale == UNZONED and is_utc else times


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


def names_local_time(column: str) -> bool:
    return "local" in words_of(column) or (re.search("utc|gmt", column) is not None and not _is_utc(column))


def _from_calendar(table: Table) -> Times:
    """A typical year's months come from many years, so a column of those is not read."""
    month, day = table.numbers(_named(table, _MONTHS), 1, 12), table.numbers(_named(table, _DAYS), 1, 31)
    table.problems.raise_any()
    days = (_LEAP_JANUARY + month.astype(int) - 1).astype("datetime64[D]").astype(int)
    return Times(86_400 * (days + day - 1) + _into_day_s(table), 0 * day, UNZONED)


def _from_days_of_year(table: Table) -> Times | None:
    """None if they begin with the year, and so their order is enough."""
    day = table.numbers(_named(table, _DAYS_OF_YEAR), 0, 367)
    table.problems.raise_any()
    january = (_LEAP_JANUARY + np.timedelta64(12 * int(day.max() < 366), "M")).astype("datetime64[D]").astype(int)
    return Times(86_400 * (january + day - 1) + _into_day_s(table), 0 * day, UNZONED) if day[0] >= 2 else None


def _into_day_s(table: Table) -> Array:
    """Hours count from 0, or from 1 if each is named by its end. With no minutes, a row is the mean of its hour."""
    if not (column := _named(table, HOURS)):
        return np.zeros(len(table))
    hour = table.numbers(column, 0, 25)  # the day on which the clocks go back has 25
    if minutes := _named(table, _MINUTES):
        return 3600 * hour + 60 * table.numbers(minutes, 0, 60)
    if (hour % 1 > 0).any():
        return 3600 * hour
    return 3600 * (hour + (0.5 if (hour == 0).any() else -0.5))
