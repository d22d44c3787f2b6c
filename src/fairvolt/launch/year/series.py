"""A year of load or sun from a planner's CSV file."""

from dataclasses import dataclass, replace
from pathlib import Path

import numpy as np
from scipy.ndimage import grey_opening, median_filter

from fairvolt.errors import InputError
from fairvolt.launch.year.load_units import Unit, is_no_load, unit_in
from fairvolt.launch.year.row_times import (
    CALENDAR,
    ZONE_COLUMNS,
    are_local,
    in_order,
    row_times,
    stamped_columns,
    words_of,
)
from fairvolt.launch.year.summer_time import summer_shift_s
from fairvolt.scenario import limits
from fairvolt.scenario.csv_cells import column_name, column_names
from fairvolt.scenario.csv_table import Table, read_table
from fairvolt.scenario.problems import Problems, quoted, read_text
from fairvolt.scenario.profiles import TIME_COLUMNS, Times
from fairvolt.scenario.timestamps import DAY_S, UNZONED, ZONED
from fairvolt.scenario.year_clock import DAYS, MIDDLES_S, STEP_S, STEPS_A_DAY, YEAR_S, in_quarter_hours, seconds_of_year
from fairvolt.units import Array

_NOT_VALUES = (*TIME_COLUMNS, "date", *CALENDAR, *ZONE_COLUMNS, "index", "step")
_OWN_WORDS = {"load": {"load", "demand"}, "sun": {"sun", "solar", "pv", "ghi"}}
_USUAL_NAMES = ("value", "mult", "pu", "kw", "mw", "kwh", "mwh", "load", *sorted(_OWN_WORDS["sun"]))
_ROWS_A_DAY = (24, 48, 96, 144, 288, 1440)
_LEAP_DAY = 59
_LONGEST_LINE_S = 3 * 3600  # a longer gap is filled from other days
_MOST_MISSING = 0.1
_UNIT_COLUMNS = ("unit", "units", "uom", "unit_of_measure")
_MOST_CLASHES = 0.002  # of the times, that have two values. One hour does when the clocks go back
_ROWS_OF_A_PACE = 23  # fewer that lie further apart are readings between gaps

# How a file's times were read, as a study says it.
NO_TIMES = "Its rows have no dates, and were read from midnight on 1 January, in local standard time"
NO_ZONE = "Its times name no zone, and were read as local standard time"
_LOCAL = "Its times were read as local standard time"
_SUMMER = "Its times follow daylight saving, and were moved to standard time"


@dataclass(frozen=True)
class Series:
    values: Array  # for each quarter hour, in the file's unit
    column: str
    filled_h: float  # for which the file has no readings
    row_h: float  # from one reading to the next, as a rule
    clock: str = NO_TIMES
    was_in_utc: bool = False  # by the file's own word
    unit: Unit | None = None
    doubts: tuple[str, ...] = ()

    def from_utc(self, utc_offset_h: float) -> "Series":
        """For times that name no zone."""
        values = np.interp(MIDDLES_S - 3600 * utc_offset_h, MIDDLES_S, self.values, period=YEAR_S)
        return replace(self, values=values, clock=f"Its times were read as UTC, and moved to UTC{utc_offset_h:+g}")


def read_series(path: Path, option: str, column: str | None = None, utc_offset_h: float | None = None) -> Series:
    """`option` is what the file was given as, for messages."""
    if column is None and (values := _bare_numbers(path)) is not None:
        return gaps_filled(path, "", _evenly(path, len(values)), values)
    named, problems = [column_name(column)] if column else [], Problems()
    names = column_names(path, {*named, *_NOT_VALUES, *_USUAL_NAMES, "demand", "kva", "mva"})
    if not names and not named:
        raise _no_column(path, option, "have no header that is known")
    read = [name for name in names if names.count(name) == 1 or name in (*_NOT_VALUES, *_USUAL_NAMES)]
    table = read_table(path, named, max_rows=limits.MAX_PROFILE_ROWS, problems=problems, others=read)
    stamped = stamped_columns(table, read)
    column = named[0] if named else _value_column(path, option, [name for name in names if name not in stamped])
    values = table.numbers(column, needed=False, default=np.nan, share=True)
    times = row_times(table, stamped)
    problems.raise_any()
    unit = unit_in(column) or _unit_of_rows(table)
    if not times:
        t_s = _evenly(path, len(values))
        return gaps_filled(path, column, t_s, values[in_order(table, [name for name in read if name != column])], unit)
    t_s, clock = _dated(path, times, values, utc_offset_h)
    if clock == NO_ZONE and are_local(table, stamped):
        clock = _LOCAL
    series, was_in_utc = gaps_filled(path, column, t_s, values, unit), times.scale == ZONED and not times.zone_s.any()
    return replace(series, clock=clock, was_in_utc=was_in_utc, doubts=series.doubts + _clashes(times.seconds, values))


def _unit_of_rows(table: Table) -> Unit | None:
    """A column in which no cell is a unit names something else, such as a plant's."""
    columns = ({unit_in(f"({cell})") for cell in {*table.text(name)} if cell.strip("-")} for name in _UNIT_COLUMNS)
    units = {unit for own in columns if any(own) for unit in own}
    if len(units) > 1:
        raise InputError(f"{table.path}: its rows have different units; keep one series in a file")
    return next(iter(units), None)


def _clashes(t_s: Array, values: Array) -> tuple[str, ...]:
    rows = np.unique(np.column_stack([t_s, values])[np.isfinite(values)], axis=0)
    count = len(rows) - len(np.unique(rows[:, 0]))
    doubt = f"{count:,} rows have another row's time and not its value, and were averaged. Keep one series in a file"
    return (doubt,) * (count > _MOST_CLASHES * len(rows))


def _bare_numbers(path: Path) -> Array | None:
    """One in each line and no header, as OpenDSS reads a shape."""
    try:
        lines = read_text(path, limits.MAX_CSV_BYTES).strip().splitlines()
        values = np.array([line.strip(' \t,;"') or "nan" for line in lines], float)
    except ValueError:
        return None
    return np.where(np.isfinite(values), values, np.nan)


def _value_column(path: Path, option: str, names: list[str]) -> str:
    others = [name for name in names if name not in (*_NOT_VALUES, *_UNIT_COLUMNS)]
    own, foreign = _OWN_WORDS[option], _OWN_WORDS["sun" if option == "load" else "load"]
    possible = [name for name in others if words_of(name) & own or not words_of(name) & foreign]
    possible = [name for name in possible if not is_no_load(name)]
    usual = [name for name in possible if not words_of(name).isdisjoint(_USUAL_NAMES)]
    likely = usual or [name for name in possible if words_of(name) & own or len(others) == 1]
    if "value" in others or len(likely) == 1:
        return "value" if "value" in others else likely[0]
    found = f"could be any of {', '.join(map(quoted, others))}" if others else "have no header that is known"
    if others and not possible:
        found = f"are under {', '.join(map(quoted, others))}, which is no name for the {option}"
    raise _no_column(path, option, found)


def _no_column(path: Path, option: str, why: str) -> InputError:
    return InputError(f"{path}: its values {why}; call their column value, or name it with --{option}-column")


def _evenly(path: Path, count: int) -> Array:
    """Each row is the mean of an equal part of the year."""
    for days in (DAYS, DAYS + 1):
        if count % days == 0 and count // days in _ROWS_A_DAY:
            t_s = (np.arange(count) + 0.5) * days * DAY_S / count
            day = t_s // DAY_S
            return t_s if days == DAYS else np.where(day == _LEAP_DAY, np.nan, t_s - DAY_S * (day > _LEAP_DAY))
    raise InputError(f"{path}: has {count:,} values and no dates; a year has 8,760 hours or 35,040 quarter hours")


def _dated(path: Path, times: Times, values: Array, utc_offset_h: float | None) -> tuple[Array, str]:
    if not times.scale:
        return np.where(times.seconds <= YEAR_S, times.seconds % YEAR_S, np.nan), NO_TIMES
    if times.scale not in (ZONED, UNZONED):
        raise InputError(f"{path}: each time needs a date that can be read one way only, as in 2026-06-01 10:00")
    if times.scale == ZONED and utc_offset_h is None and not times.zone_s.any():
        raise InputError(f"{path}: its times are in UTC; say with --utc-offset-h how far the feeder's clock is ahead")
    # Standard time, as in weather files: the sun does not move with the clocks.
    ahead_s = times.zone_s.min() if utc_offset_h is None else 3600 * utc_offset_h
    local_s = times.seconds + ahead_s * (times.scale == ZONED)
    if (days := len(np.unique(local_s // DAY_S))) > DAYS + 14:  # a typical year's months each end in a day of their own
        raise InputError(f"{path}: has {days:,} days; keep one year")
    if len(np.unique(local_s)) < (1 - _MOST_MISSING) * len(local_s):
        raise InputError(f"{path}: many rows have the same time; keep one series in a file, with its time of day")
    if times.scale == ZONED:
        return seconds_of_year(
            local_s
        ), f"Its times name their zone, and were put on the clock of UTC{ahead_s / 3600:+g}"
    shift_s = summer_shift_s(local_s, values)
    return seconds_of_year(local_s - shift_s), _SUMMER if shift_s.any() else NO_ZONE


def gaps_filled(path: Path, column: str, t_s: Array, values: Array, unit: Unit | None = None) -> Series:
    """A long gap takes the same time of the nearest days, since a straight line would put sun into its nights."""
    kept = np.isfinite(t_s) & np.isfinite(values)
    t_s, values = t_s[kept], values[kept]
    moments_s, moment = np.unique(t_s, return_inverse=True)
    spans_s = np.diff(moments_s, append=moments_s[:1] + YEAR_S)
    around_s = np.sort(np.r_[t_s, t_s - YEAR_S, t_s + YEAR_S, -np.inf, np.inf])
    after = around_s.searchsorted(MIDDLES_S)
    missing = (around_s[after] - around_s[after - 1] > _LONGEST_LINE_S).reshape(DAYS, STEPS_A_DAY)
    if missing.mean() > _MOST_MISSING or missing.all(axis=0).any():
        raise InputError(
            f"{path}: has no readings for {missing.mean():.0%} of the year; a year needs one at least every "
            f"{_LONGEST_LINE_S // 3600} hours, on nine days in ten"
        )
    row_s, doubts = float(np.median(spans_s)), tuple[str, ...]()
    if unit and unit.is_energy:  # a meter that is read more often shows less each time
        # Missing readings can outnumber the others for a while, but only a slower meter leaves no short span at all.
        slowest_s = np.maximum(grey_opening(spans_s, _ROWS_OF_A_PACE, mode="wrap"), row_s)
        paces_s = np.minimum(median_filter(spans_s, _ROWS_OF_A_PACE, mode="wrap"), slowest_s)
        paces_s = np.where(spans_s == np.roll(paces_s, -1), spans_s, np.roll(paces_s, 1))
        values = values * row_s / paces_s[moment]
        if other_days := round(paces_s[abs(paces_s / row_s - 1) > 0.25].sum() / DAY_S):
            doubts = (
                f"for {other_days} days its readings come at another pace, and each was taken as the {unit.name} since "
                "the last. If rows are missing there instead, empty the rest of them too",
            )
    year, days = in_quarter_hours(t_s, values).reshape(missing.shape), np.arange(DAYS)
    for step, gaps in enumerate(missing.T):
        year[gaps, step] = np.interp(days[gaps], days[~gaps], year[~gaps, step], period=DAYS)
    return Series(year.ravel(), column, float(missing.sum() * STEP_S / 3600), row_s / 3600, unit=unit, doubts=doubts)
