"""Daylight saving in times that name no zone. It shows by an hour that is missing in spring or repeated in autumn."""

import numpy as np
import pandas as pd

from fairvolt.scenario.timestamps import DAY_S
from fairvolt.scenario.year_clock import seconds_of_year
from fairvolt.units import Array

_HOUR_S = 3600
_SUNDAY = 3  # 1970 began on a Thursday
# The first days of the weeks in which clocks go forward and back: North America, Europe, Australia and New Zealand.
_WEEKS = (("03-08", "11-01"), ("03-25", "10-25"), ("10-01", "04-01"), ("09-24", "04-01"))


def summer_shift_s(local_s: Array, values: Array) -> Array:
    """How far each time, counted from 1970, is ahead of standard time."""
    has_reading = np.isfinite(values) & ~_is_copy(local_s, values)
    days, day = np.unique(local_s // DAY_S, return_inverse=True)
    at_night = (local_s % DAY_S >= _HOUR_S) & (local_s % DAY_S < 4 * _HOUR_S)
    rows, by_night = (np.bincount(day, each, len(days)) for each in (has_reading, has_reading & at_night))
    moments_s, repeats = np.unique(local_s[has_reading], return_counts=True)
    an_hour = round(_HOUR_S / np.median(np.diff(moments_s))) if len(moments_s) > 1 else 0  # in rows
    is_sunday = days % 7 == _SUNDAY
    if not an_hour or np.median(rows) < 20:
        return np.zeros(len(local_s))
    lacks_night = (by_night <= np.median(by_night) - an_hour) & (rows > 20 * an_hour)
    # A few readings may be missing on any day, so its count alone can hide either sign.
    repeated = np.bincount(days.searchsorted(moments_s // DAY_S), repeats - 1, len(days))
    is_short = (rows == 23 * an_hour) | lacks_night & is_sunday & (rows <= 23 * an_hour)
    is_long = (rows == 25 * an_hour) | (2 * repeated >= an_hour) & (repeated <= an_hour)
    starts_s, found = seconds_of_year(days * DAY_S), []
    odd = [1 + np.flatnonzero(each[1:-1]) for each in (is_short, is_long)]  # a file may begin and end at any hour
    if len(odd[0]) == len(odd[1]) == 1 and _are_a_summer_apart(*days[np.concatenate(odd)]):
        found.append((np.inf, starts_s[odd[0][0]] + 2.5 * _HOUR_S, starts_s[odd[1][0]] + 2 * _HOUR_S))
    for weeks in _WEEKS:
        # A day more, since an hour 25 falls on the Monday.
        spring, autumn = (_within(starts_s, first, length) for first, length in zip(weeks, (7, 8), strict=True))
        short, long = spring & is_short, autumn & is_long
        # Any meter may miss an hour, so that counts alone only on the very night, and if no other night lacks one.
        signs = 2 * (short.any() and long.any()) + (long & is_sunday).any()
        signs += int((short & is_sunday & lacks_night).any() and lacks_night.sum() == 1)
        forward, back = _likeliest(short, spring & is_sunday), _likeliest(long, autumn & is_sunday)
        if signs and forward.any() and back.any():
            found.append((signs, starts_s[forward][0] + 2.5 * _HOUR_S, starts_s[back][0] + 2 * _HOUR_S))
    if not found:
        return np.zeros(len(local_s))
    (_, from_s, to_s), t_s = max(found, key=lambda each: each[0]), seconds_of_year(local_s)
    return _HOUR_S * ((t_s >= from_s) ^ (t_s >= to_s) ^ (from_s > to_s))


def _are_a_summer_apart(*days: float) -> bool:
    """Whether clocks may go forward on one and back on the other, in any country: at weekends near the equinoxes."""
    months = sorted(int(np.datetime64(int(day), "D").astype("datetime64[M]").astype(int)) % 12 + 1 for day in days)
    return months[0] in (3, 4) and months[1] in (9, 10, 11) and all(day % 7 in range(1, _SUNDAY + 1) for day in days)


def _is_copy(local_s: Array, values: Array) -> Array:
    """Rows that an export has twice. If only one day has any, they may be an hour that came again with one value."""
    is_copy = pd.DataFrame({"time": local_s, "value": values}).duplicated().to_numpy() & np.isfinite(values)
    return is_copy & (len(np.unique(local_s[is_copy] // DAY_S)) > 1)


def _within(starts_s: Array, first: str, days: int) -> Array:
    first_s = seconds_of_year(np.array([np.datetime64(f"1970-{first}", "s")]).astype(float))
    return (starts_s >= first_s) & (starts_s < first_s + days * DAY_S)


def _likeliest(seen: Array, sundays: Array) -> Array:
    return next((days for days in (seen & sundays, seen) if days.any()), sundays)
