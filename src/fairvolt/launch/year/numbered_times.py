"""Times that an export writes as plain numbers. To pass over them would put the rows on the wrong days."""

import re

import numpy as np
import pandas as pd

from fairvolt.scenario.profiles import Times
from fairvolt.scenario.timestamps import DAY_S, UNZONED, ZONED
from fairvolt.units import Array

_PACKED = {8: "%Y%m%d", 10: "%Y%m%d%H", 12: "%Y%m%d%H%M", 14: "%Y%m%d%H%M%S"}  # by their digits
_FORMATTING = re.compile(r"\.0+$|,(?=\d{3}\b)")  # that a spreadsheet gives to whole numbers
_SPREADSHEETS_1970 = 25_569  # as a day of theirs
_YEARS_S = 20 * 365 * DAY_S, 130 * 365 * DAY_S  # from 1990 to 2100
_SPAN_S = 300 * DAY_S, 3 * 366 * DAY_S


def numbered_times(cells: Array) -> tuple[Times, bool] | None:
    """With whether they are dates alone. None unless the column runs through a year, as no meter's number does."""
    if not _FORMATTING.sub("", cells[0]).replace(".", "", 1).isdigit():
        return None
    cells = np.array([_FORMATTING.sub("", cell) for cell in cells], object)
    numbers, readings = np.asarray(pd.to_numeric(cells, errors="coerce"), float), []
    if form := _PACKED.get(len(cells[0])):
        moments = pd.to_datetime(cells, format=form, errors="coerce").to_numpy()
        readings.append(((moments - np.datetime64(0, "s")) / np.timedelta64(1, "s"), UNZONED))
    readings += [(numbers, ZONED), (numbers / 1000, ZONED), (np.round((numbers - _SPREADSHEETS_1970) * DAY_S), UNZONED)]
    for seconds, scale in readings:
        if _run_through_a_year(seconds):
            return Times(seconds, 0 * seconds, scale), not (seconds % DAY_S).any()
    return None


def _run_through_a_year(seconds: Array) -> bool:
    if not (np.isfinite(seconds).all() and _YEARS_S[0] < seconds.min() < _YEARS_S[1]):
        return False
    steps_s = np.diff(seconds)
    is_in_order = min(np.mean(steps_s < 0), np.mean(steps_s > 0)) < 0.01  # but for clocks that go back
    return bool(is_in_order and _SPAN_S[0] < np.ptp(seconds) < _SPAN_S[1])
