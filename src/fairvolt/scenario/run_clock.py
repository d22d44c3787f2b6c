"""Which time of each profile falls on which second of the run."""

from dataclasses import dataclass, field
from typing import Any

import numpy as np

from fairvolt.scenario.limits import NEVER_S
from fairvolt.scenario.profiles import Profile
from fairvolt.scenario.timestamps import DAY_S, UNDATED, UNZONED, ZONED, Moment, is_date_alone, moment
from fairvolt.units import TICK_S, Array

_LATE_START_S = 600  # a profile that starts this late, and after the run, counts from midnight or from 1970
_CLOCKS_CHANGE_AT_S = 2 * 3600
_LONGEST_ROW_S = 3600  # a row may stand for the time up to the next
_DARK = 0.05
_LEAST_LOGGED_ROWS, _STEADY_SHARE, _GAP_STEPS = 6, 0.7, 2.5
_SUN_AT_NOON_WITHIN_S = 4 * 3600


@dataclass
class RunClock:
    duration_s: float = np.inf
    time_of_day_s: float | None = None  # at the start, if the run is a [day]
    utc_offset_s: float | None = None
    doubts: list[tuple[str, str]] = field(default_factory=list)  # what about, and why
    _origins_s: dict[str, float] = field(default_factory=dict)  # for each scale, the time at the start of the run

    def count(self, profile: Profile, kind: str, at_s: float, profile_start: Any) -> Array:
        """Rows of (seconds from `at_s`, value). Raises ValueError with what `profile_start` should be."""
        clock_s = None if self.time_of_day_s is None else self.time_of_day_s + at_s
        doubts = [profile.doubt]
        if clock_s is not None and profile.scale and (profile_start is None or is_date_alone(profile_start)):
            start_s = self._start_of_day_s(profile, clock_s - at_s, profile_start) + at_s
            doubts.append(self._zone_doubt(profile, kind))
        else:
            if profile_start is not None:
                start_s = _given_start_s(profile, profile_start)
            else:
                start_s = self._first_row_s(profile, at_s) if profile.scale else 0
            if clock_s is not None:
                doubts.append(_shift_doubt(profile, kind, start_s, clock_s))
        rows = profile.rows - [start_s, 0]
        if profile.scale and clock_s is not None:
            doubts.append(self._cover_doubt(rows, kind, clock_s, at_s))
        doubts.append(self._gap_doubt(rows, kind, clock_s, at_s))
        self.doubts += [(f"{kind} profile at {at_s:g} s", doubt) for doubt in doubts if doubt]
        late_s, cure = rows[0, 0], f"write profile_start = {_moment(profile, profile.rows[0, 0])}"
        if clock_s is not None and not profile.scale and late_s >= self.duration_s:
            raise ValueError(
                f"its profile starts at t_s = {late_s:,.0f}, after the [day]; give the t_s that falls on "
                f"{_clock(clock_s)}. If the first row is at midnight, "
                f"write profile_start = {_moment(profile, profile.rows[0, 0] + clock_s)}"
            )
        if late_s >= np.clip(self.duration_s, _LATE_START_S, NEVER_S):
            raise ValueError(
                f"its profile starts at t_s = {late_s:,.0f}, but the run lasts {self.duration_s:g} s; "
                f"for the first row to fall on at_s, {cure}"
            )
        if start_s > profile.rows[-1, 0] and (profile.scale or profile_start is not None):
            raise ValueError(f"at_s falls after the profile's last row; for it to fall on the first, {cure}")
        return rows

    def _first_row_s(self, profile: Profile, at_s: float) -> float:
        origin_s = profile.rows[0, 0] - at_s
        if abs(self._origins_s.setdefault(profile.scale, origin_s) - origin_s) > TICK_S:
            raise ValueError(
                "its profile's first timestamp is out of step with an earlier event's; "
                "give each a profile_start, the timestamp that falls on its at_s"
            )
        return float(profile.rows[0, 0])

    def _start_of_day_s(self, profile: Profile, time_of_day_s: float, date: Any) -> float:
        """That time on `date`, or else on the profile's first day, unless the profile plainly is of the next."""
        seconds = profile.rows[:, 0]
        local_s = seconds + self._zones_s(profile)
        if date is not None:
            midnight = moment(date, profile.date_order)
            if midnight.scale != profile.scale and (midnight.scale, profile.scale) != (UNZONED, ZONED):
                raise _unlike(profile)
            return (
                midnight.seconds + time_of_day_s - self._zone_at_s(profile, local_s, midnight.seconds + time_of_day_s)
            )
        wanted_s = local_s[0] - local_s[0] % DAY_S + time_of_day_s + np.array([0, DAY_S])
        starts_s = [each - self._zone_at_s(profile, local_s, each) for each in wanted_s]
        first, second = (min(seconds[-1], each + self.duration_s) - max(seconds[0], each) for each in starts_s)
        if first < self.duration_s / 2 and second > max(first, 0):
            raise ValueError(
                "its profile covers more of this [day] on its second date than on its first; "
                f"for the second, write profile_start = {_moment(profile, starts_s[1])}"
            )
        return float(starts_s[0])

    def _zones_s(self, profile: Profile) -> Array:
        if profile.scale == ZONED and self.utc_offset_s is not None:
            return np.full(len(profile.rows), self.utc_offset_s)
        return profile.zone_s

    def _zone_at_s(self, profile: Profile, local_s: Array, wanted_s: float) -> float:
        """Where the zone changes between two rows, it does so at night."""
        zones_s, after = self._zones_s(profile), int(np.argmax(np.append(local_s[:-1], np.inf) >= wanted_s))
        change_s = local_s[after] - (local_s[after] - _CLOCKS_CHANGE_AT_S) % DAY_S
        return float(zones_s[after if wanted_s >= min(change_s, local_s[after]) else max(after - 1, 0)])

    def _cover_doubt(self, rows: Array, kind: str, clock_s: float, at_s: float) -> str:
        """`rows` count from `at_s`, which is at `clock_s` of the day."""
        (first_s, first), (last_s, last) = rows[[0, -1]]
        slack_s = max(_LATE_START_S, min(np.median(np.diff(rows[:, 0])) if len(rows) > 1 else 0, _LONGEST_ROW_S))
        ends = (("starts", first_s, first, 0, first_s), ("ends", last_s, last, last_s, self.duration_s - at_s))
        return "; ".join(
            f"it {verb} at {_clock(clock_s + t_s)}, so {value:g} is held for "
            f"{(to_s - from_s) / 3600:.1f} h of the [day]"
            for verb, t_s, value, from_s, to_s in ends
            if to_s - from_s > slack_s and not _is_night(kind, value, clock_s + from_s, clock_s + to_s)
        )

    def _gap_doubt(self, rows: Array, kind: str, clock_s: float | None, at_s: float) -> str:
        """Only a logger's rows, which come at a steady pace, can be missing. Those written by hand are corners."""
        seconds, values = rows.T
        steps_s = np.diff(seconds)
        step_s = np.median(steps_s) if len(steps_s) >= _LEAST_LOGGED_ROWS else 0
        if not step_s or np.mean(np.abs(steps_s - step_s) <= step_s / 10) < _STEADY_SHARE:
            return ""
        within_s, higher = np.diff(seconds.clip(0, self.duration_s - at_s)), np.maximum(values[:-1], values[1:])
        is_gap = within_s > max(_GAP_STEPS * step_s, min(_LATE_START_S, self.duration_s / 20))
        if clock_s is not None:
            is_gap &= ~_is_night(kind, higher, clock_s + seconds[:-1], clock_s + seconds[1:])
        if not is_gap.any():
            return ""
        row, others = np.argmax(within_s * is_gap), is_gap.sum() - 1
        begins, ends = (f"{t_s + at_s:g} s" if clock_s is None else _clock(clock_s + t_s) for t_s in seconds[row:][:2])
        return (
            f"it has a row every {step_s:g} s but none between {begins} and {ends}, so the run follows a straight line "
            f"from {values[row]:g} to {values[row + 1]:g} there" + f"; it has {others:,} more such gaps" * bool(others)
        )

    def _zone_doubt(self, profile: Profile, kind: str) -> str:
        if profile.scale == ZONED and self.utc_offset_s is None and not profile.zone_s.any():
            return "its times are in UTC, and [day] is in local time; give [day] its utc_offset_h, even if that is 0"
        odd = _odd_sun(profile, kind, self._zones_s(profile))
        return odd and f"{odd}; [day] is in local time, so check the zone"


def _shift_doubt(profile: Profile, kind: str, start_s: float, clock_s: float) -> str:
    """For a profile whose `start_s` falls on `clock_s` of a [day], whatever its own clock says."""
    start, (first_s, last_s) = _moment(profile, start_s), profile.rows[[0, -1], 0]
    shift = f"its {'' if profile.scale else 't_s = '}{start} falls on {_clock(clock_s)}"
    cure = "give profile_start that time of day" if profile.scale else "give profile_start the t_s of that time of day"
    if odd := _odd_sun(profile, kind, clock_s - start_s):
        return f"{odd}, since {shift}; {cure}"
    if profile.scale:
        is_midnight = (start_s + start.zone_s) % DAY_S == 0
    else:
        has_whole_days = (last_s - first_s + _LONGEST_ROW_S) // DAY_S > (last_s - first_s - 1) // DAY_S
        is_midnight = has_whole_days and 0 <= first_s - start_s <= _LONGEST_ROW_S
    if is_midnight and clock_s % DAY_S:
        return f"{shift}; if that is its midnight, write profile_start = {_moment(profile, start_s + clock_s)}"
    return ""


def _odd_sun(profile: Profile, kind: str, to_clock_s: Array | float) -> str:
    seconds, sun = profile.rows.T
    if kind == "solar" and np.ptp(seconds) >= DAY_S / 2 and sun.any():
        peak_s = np.angle(sun @ np.exp(2j * np.pi * (seconds + to_clock_s) / DAY_S)) / (2 * np.pi) % 1 * DAY_S
        if abs(peak_s - DAY_S / 2) > _SUN_AT_NOON_WITHIN_S:
            return f"its sun is highest at about {peak_s / 3600:.0f} h"
    return ""


def _is_night(kind: str, value: Any, from_s: Any, to_s: Any) -> Any:
    """Meters of sun often leave out the night, which has no noon in it."""
    return (kind == "solar") & (value < _DARK) & ((from_s - DAY_S / 2) // DAY_S == (to_s - DAY_S / 2) // DAY_S)


def _clock(clock_s: float) -> str:
    return str(Moment(round(clock_s) % DAY_S, UNDATED))


def _unlike(profile: Profile) -> ValueError:
    return ValueError(
        f"profile_start must be written like the profile's times, which are {profile.scale or 'seconds'}, "
        f"such as {_moment(profile, profile.rows[0, 0])}"
    )


def _given_start_s(profile: Profile, profile_start: Any) -> float:
    start, (first_s, last_s) = moment(profile_start, profile.date_order), profile.rows[[0, -1], 0]
    if start.scale != profile.scale:
        raise _unlike(profile)
    on_next_day = (
        profile.scale == UNDATED and start.seconds < first_s - _LATE_START_S and start.seconds + DAY_S <= last_s
    )
    return start.seconds + DAY_S * on_next_day


def _moment(profile: Profile, seconds: float) -> Moment:
    row = min(int(np.searchsorted(profile.rows[:, 0], seconds)), len(profile.rows) - 1)
    return Moment(float(seconds), profile.scale, float(profile.zone_s[row]))
