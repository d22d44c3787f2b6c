"""A profile of sun, load or source voltage: from a meter's file, or a list, to rows of (seconds, value)."""

from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np

from fairvolt.scenario import keys, limits
from fairvolt.scenario.csv_table import Table, read_table
from fairvolt.scenario.problems import Problems, quoted
from fairvolt.scenario.timestamps import DAY_S, LATEST_S, UNDATED, ZONED, date_orders, day_of, is_timestamp, moment
from fairvolt.units import Array

TIME_COLUMNS = ("t_s", "time", "timestamp", "datetime", "date_time")
NIGHT_OFFSET = 0.05  # a meter of sun reads up to this much below 0


class Times(NamedTuple):
    seconds: Array
    zone_s: Array
    scale: str = ""
    date_order: str = ""


@dataclass(frozen=True)
class Profile:
    rows: Array  # (seconds, value), in order of time
    zone_s: Array  # how far each row's clock is ahead of UTC
    scale: str  # of its `Moment`s
    date_order: str
    doubt: str  # what is odd about it, if anything


def read_profile(value: Any, kind: str, folders: Sequence[Path] | None, date_order: str = "") -> Profile:
    """`value` is a list, or the name of a file in one of `folders`."""
    low, high = keys.LEVEL_RANGES[kind]
    least, doubt = low - NIGHT_OFFSET * (kind == "solar"), ""
    if isinstance(value, list) and len(value) <= limits.MAX_PROFILE_ROWS:
        pairs = keys.list_of(keys.list_of(keys.number(-LATEST_S, LATEST_S), 2))(value)
        seconds, values = np.array(pairs).reshape(-1, 2).T
        times = Times(seconds, 0 * seconds)
        for extreme in (values.min(), values.max()) if len(values) else ():
            keys.LEVELS[kind](low if least <= extreme < low else float(extreme))
    elif isinstance(value, str) and folders:
        paths, problems = [folder / value for folder in folders], Problems()
        path = next((path for path in paths if path.is_file()), paths[0])
        table = read_table(
            path, ["value"], max_rows=limits.MAX_PROFILE_ROWS, problems=problems, others=[*TIME_COLUMNS, "date"]
        )
        column = time_column(table) or "t_s"
        times, values = read_times(table, column, date_order), table.numbers("value", least, high, share=True)
        _check_order(table, column, times)
        problems.raise_any()
        doubt = _check_repeats(table, column, times, values)
        problems.raise_any()
    else:
        raise ValueError(f"{quoted(value)} is not {'a file name or ' if folders else ''}a list of [t_s, value]")
    if not len(values):
        raise ValueError("has no rows")
    order = np.argsort(times.seconds, kind="stable")
    rows = np.column_stack([times.seconds, np.maximum(values, low)])[order]
    return Profile(rows, times.zone_s[order], times.scale, times.date_order, doubt)


def time_column(table: Table) -> str | None:
    return next((name for name in (*TIME_COLUMNS, "date") if name in table), None)


def read_times(table: Table, column: str, date_order: str = "", date_column: str = "date") -> Times:
    """A cell that cannot be read is noted in the table's problems, and then there is no `scale`."""
    first = table.first(column)
    if not is_timestamp(first):
        if column != "t_s" and first:
            table.problems.add(
                f"{table.path}, {column}: plain numbers could be in any unit; name a column of seconds t_s"
            )
        return Times(table.numbers(column, -LATEST_S, LATEST_S), np.zeros(len(table)))
    cells = table.text(column)
    if date_column in table and column != date_column and not day_of(first):
        cells = table.text(date_column) + " " + cells
    orders = [date_order] if date_order else date_orders(map(day_of, cells))
    # Whether 01/06 is in January or June does not matter within one day.
    date_order = orders[0] if len(orders) == 1 else ""
    cure = "write every row like 2026-06-01T10:00:00Z"
    if len(orders) > 1:
        cure = "the dates can be read either way, so give the event " + " or ".join(
            f'date_order = "{o}"' for o in orders
        )
    (seconds, zone_s), why, scale = np.zeros((2, len(cells))), np.full(len(cells), "", object), ""
    for row, cell in enumerate(cells):
        try:
            found = moment(cell, date_order)
            seconds[row], zone_s[row], scale = found.seconds, found.zone_s, scale or found.scale
            if found.scale != scale:
                why[row] = f"{quoted(cell)} follows {scale}; {cure}"
        except ValueError as error:
            why[row] = str(error)
    table.complain(column, why != "", lambda row: why[row])
    if scale == ZONED and not why.any() and _are_spans(seconds, zone_s):
        table.problems.add(
            f"{table.path}, {column}: the time zone keeps changing, as when {quoted(cells[0])} is a span of time; "
            "give each row one time, such as the middle of its span"
        )
    if scale == UNDATED:
        seconds += DAY_S * np.cumsum(np.diff(seconds, prepend=0) < -0.75 * DAY_S)  # past midnight
    return Times(seconds, zone_s, "" if why.any() else scale, date_order)


def _check_order(table: Table, column: str, times: Times) -> None:
    if times.scale not in ("", ZONED):
        back = np.diff(seconds := times.seconds, prepend=seconds[0]) * np.sign(seconds[-1] - seconds[0]) < 0
        table.complain(column, back, "the clock turns back here; sort the rows, or give dates with their time zone")


def _are_spans(seconds: Array, zone_s: Array) -> bool:
    """The end of `10:00-11:00` reads as a zone. A real clock has at most a summer's and a winter's, beside UTC."""
    length_s = (-zone_s - (seconds + zone_s)) % DAY_S
    return len(set(zone_s.tolist()) - {0}) > 2 or bool(np.ptp(zone_s) and not np.ptp(length_s))


def _check_repeats(table: Table, column: str, times: Times, values: Array) -> str:
    """Two values at one timestamp are refused. In plain seconds they are a step, and doubted unless it is a stair's."""
    order = np.argsort(times.seconds, kind="stable")
    earlier, later = order[:-1], order[1:]
    clash = (times.seconds[earlier] == times.seconds[later]) & (values[earlier] != values[later])
    twin = np.full(len(values), -1)
    twin[later[clash]] = earlier[clash]

    def why(row: int) -> str:
        return f"row {table.rows[twin[row]]} has the same time and another value; keep one series in a file"

    if times.scale:
        table.complain(column, twin >= 0, lambda row: why(row) + ", and give a clock that turns back its time zone")
        return ""
    rows = np.flatnonzero(twin >= 0)
    odd = rows[(twin[rows] != rows - 1) | (rows < 2) | (values[rows - 2] != values[rows - 1])]
    return f"{table.path}, row {table.rows[odd[0]]}: {why(odd[0])}, unless this is a step" if len(odd) else ""
