"""Times that an export writes as numbers, or in another form with no colon.

To pass over them would put the rows on the wrong days.
"""

import re
from contextlib import suppress
from datetime import datetime

import numpy as np
import pandas as pd

from fairvolt.scenario.profiles import Times
from fairvolt.scenario.timestamps import DAY_S, UNZONED, ZONED
from fairvolt.units import Array

_DATES = "%Y%m%d", "%m%d%Y", "%d%m%Y", "%y%m%d", "%d%b%Y", "%Y-%m-%d", "%A, %B %d, %Y"
_CLOCKS = "", *(gap + clock for gap in ("", " ", "T") for clock in ("%H", "%H%M", "%H%M%S"))
_UNIX_PER_S = 1, 1e3, 1e6, 1e9
_FORMATTING = re.compile(r"\.0+$|,(?=\d{3}\b)")  # that a spreadsheet gives to whole numbers
_SPREADSHEETS_1970 = 25_569  # as a day of theirs
_YEARS_S = 20 * 365 * DAY_S, 130 * 365 * DAY_S  # from 1990 to 2100
_LEAST_READ = 0.9  # of the cells. The rest are then NaN
_JITTER = 0.02  # of a step
_SPAN_S = 300 * DAY_S, 3 * 366 * DAY_S


def numbered_times(cells: Array) -> tuple[Times, bool] | None:
    """With whether they are dates alone. None unless the column runs through a year, as no meter's number does."""
    first = _FORMATTING.sub("", next(filter(None, cells), ""))
    forms = [date + clock for date in _DATES for clock in _CLOCKS if _is_written_as(first, date + clock)]
    if not forms and not first.replace(".", "", 1).isdigit():
        return None
    cells = np.array([_FORMATTING.sub("", cell) for cell in cells], object)
    numbers, readings = np.asarray(pd.to_numeric(cells, errors="coerce"), float), []
    for form in forms:
        moments = pd.to_datetime(cells, format=form, errors="coerce").to_numpy()
        readings.append(((moments - np.datetime64(0, "s")) / np.timedelta64(1, "s"), UNZONED))
    readings += [(numbers / per_s, ZONED) for per_s in _UNIX_PER_S]
    if _is_evenly_paced(days_s := np.round((numbers - _SPREADSHEETS_1970) * DAY_S)):  # as no meter's register is
        readings.append((days_s, UNZONED))
    for seconds, scale in readings:
        is_read = np.isfinite(seconds)
        if is_read.mean() > _LEAST_READ and _run_through_a_year(seconds[is_read]):
            return Times(seconds, 0 * seconds, scale), not (seconds % DAY_S).any()
    return None


def _is_written_as(cell: str, form: str) -> bool:
    with suppress(ValueError):
        return len(datetime.strptime(cell, form).strftime(form)) == len(cell) or "%B" in form
    return False


def _is_evenly_paced(seconds: Array) -> bool:
    """Rounding makes up to three steps of one, and a logger may stamp each row some seconds late."""
    steps_s, counts = np.unique(np.diff(seconds[np.isfinite(seconds)]), return_counts=True)
    usual_s = steps_s[np.argsort(counts)[-3:]]
    return bool(counts[np.isclose(steps_s[:, None], usual_s, rtol=_JITTER).any(axis=1)].sum() > counts.sum() / 2)


def _run_through_a_year(seconds: Array) -> bool:
    if not _YEARS_S[0] < seconds.min() < _YEARS_S[1]:
        return False
    steps_s = np.diff(seconds)
    is_in_order = min(np.mean(steps_s < 0), np.mean(steps_s > 0)) < 0.01  # but for clocks that go back
    return bool(is_in_order and _SPAN_S[0] < np.ptp(seconds) < _SPAN_S[1])
