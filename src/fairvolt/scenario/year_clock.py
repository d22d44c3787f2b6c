"""A year as 365 days of quarter hours on the local clock."""

import numpy as np

from fairvolt.scenario.timestamps import DAY_S
from fairvolt.units import Array

DAYS, STEP_S = 365, 900
YEAR_S, STEPS_A_DAY = DAYS * DAY_S, DAY_S // STEP_S
MIDDLES_S = (np.arange(DAYS * STEPS_A_DAY) + 0.5) * STEP_S  # since the year began
MONTH_OF_DAY = np.repeat(np.arange(12), [31, 28, 31, 30, 31, 30, 31, 31, 30, 31, 30, 31])

_FIRST_DAYS = np.searchsorted(MONTH_OF_DAY, np.arange(12))


def seconds_of_year(local_s: Array) -> Array:
    """From local times counted from 1970, of any year. A 29 February gives NaN."""
    stamps = np.floor(local_s).astype("datetime64[s]")
    months = stamps.astype("datetime64[M]")
    month, within_s = months.astype(int) % 12, (stamps - months).astype(int)
    return np.where((month == 1) & (within_s >= 28 * DAY_S), np.nan, _FIRST_DAYS[month] * DAY_S + within_s)


def in_quarter_hours(t_s: Array, values: Array) -> Array:
    """Readings within one quarter hour are averaged, and rarer ones are joined by straight lines."""
    _, step, count = np.unique(t_s // STEP_S, return_inverse=True, return_counts=True)
    return np.interp(MIDDLES_S, np.bincount(step, t_s) / count, np.bincount(step, values) / count, period=YEAR_S)
