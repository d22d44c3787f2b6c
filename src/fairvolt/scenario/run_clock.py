"""Which time of each profile falls on which second of the run."""

from dataclasses import dataclass, field
from typing import Any

import numpy as np

from fairvolt.scenario.limits import NEVER_S
from fairvolt.scenario.profiles import Profile
from fairvolt.scenario.timestamps import DAY_S, UNDATED, ZONED, Moment, moment
from fairvolt.units import TICK_S, Array

_LATE_START_S = 600  # a profile that starts this late, and after the run, counts from midnight or from 1970
_CLOCKS_CHANGE_AT_S = 2 * 3600
_LONGEST_ROW_S = 3600  # a row may stand for the time up to the next
_DARK = 0.05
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
        doubts = [profile.doubt]
        if profile_start is not None:
            start_s = _given_start_s(profile, profile_start)
        elif profile.scale and self.time_of_day_s is not None:
            start_s = self._start_of_day_s(profile, self.time_of_day_s) + at_s
            doubts.append(self._zone_doubt(profile, kind))
        else:
            start_s = self._first_row_s(profile, at_s) if profile.scale else 0
        if profile.scale and self.time_of_day_s is not None:
            doubts.append(self._cover_doubt(profile.rows - [start_s, 0], kind, self.time_of_day_s + at_s, at_s))
        self.doubts += [(f"{kind} profile at {at_s:g} s", doubt) for doubt in doubts if doubt]
        late_s, cure = profile.rows[0, 0] - start_s, f"write profile_start = {_moment(profile, profile.rows[0, 0])}"
        if late_s >= np.clip(self.duration_s, _LATE_START_S, NEVER_S):
            raise ValueError(
                f"its profile starts at t_s = {late_s:,.0f}, but the run lasts {self.duration_s:g} s; "
                f"for the first row to fall on at_s, {cure}"
            )
        if start_s > profile.rows[-1, 0] and (profile.scale or profile_start is not None):
            raise ValueError(f"at_s falls after the profile's last row; for it to fall on the first, {cure}")
        return profile.rows - [start_s, 0]

    def _first_row_s(self, profile: Profile, at_s: float) -> float:
        origin_s = profile.rows[0, 0] - at_s
        if abs(self._origins_s.setdefault(profile.scale, origin_s) - origin_s) > TICK_S:
            raise ValueError(
                "its profile's first timestamp is out of step with an earlier event's; "
                "give each a profile_start, the timestamp that falls on its at_s"
            )
        return float(profile.rows[0, 0])

    def _start_of_day_s(self, profile: Profile, time_of_day_s: float) -> float:
        """That time on the profile's first day, unless the profile plainly is of the next."""
        seconds = profile.rows[:, 0]
        local_s = seconds + self._zones_s(profile)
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

    def _cover_doubt(self, rows: Array, kind: str, from_s: float, at_s: float) -> str:
        """`rows` count from `at_s`, which is at `from_s` of the day. Meters of sun often leave out the night."""
        (first_s, first), (last_s, last) = rows[[0, -1]]
        slack_s = max(_LATE_START_S, min(np.median(np.diff(rows[:, 0])) if len(rows) > 1 else 0, _LONGEST_ROW_S))
        ends = (("starts", first_s, first, first_s), ("ends", last_s, last, self.duration_s - at_s - last_s))
        return "; ".join(
            f"it {verb} at {Moment(round(from_s + t_s) % DAY_S, UNDATED)}, so {value:g} is held for "
            f"{missing_s / 3600:.1f} h of the [day]"
            for verb, t_s, value, missing_s in ends
            if missing_s > slack_s and not (kind == "solar" and value < _DARK)
        )

    def _zone_doubt(self, profile: Profile, kind: str) -> str:
        if profile.scale == ZONED and self.utc_offset_s is None and not profile.zone_s.any():
            return "its times are in UTC, and [day] is in local time; give [day] its utc_offset_h, even if that is 0"
        seconds, sun = profile.rows.T
        if kind == "solar" and sun.any():
            turn = np.angle(sun @ np.exp(2j * np.pi * (seconds + self._zones_s(profile)) / DAY_S))
            peak_s = turn / (2 * np.pi) % 1 * DAY_S
            if np.ptp(seconds) >= DAY_S / 2 and abs(peak_s - DAY_S / 2) > _SUN_AT_NOON_WITHIN_S:
                return f"its sun is highest at about {peak_s / 3600:.0f} h; [day] is in local time, so check the zone"
        return ""


def _given_start_s(profile: Profile, profile_start: Any) -> float:
    start, (first_s, last_s) = moment(profile_start, profile.date_order), profile.rows[[0, -1], 0]
    if start.scale != profile.scale:
        raise ValueError(
            f"profile_start must be written like the profile's times, which are {profile.scale or 'seconds'}, "
            f"such as {_moment(profile, first_s)}"
        )
    on_next_day = (
        profile.scale == UNDATED and start.seconds < first_s - _LATE_START_S and start.seconds + DAY_S <= last_s
    )
    return start.seconds + DAY_S * on_next_day


def _moment(profile: Profile, seconds: float) -> Moment:
    row = min(int(np.searchsorted(profile.rows[:, 0], seconds)), len(profile.rows) - 1)
    return Moment(float(seconds), profile.scale, float(profile.zone_s[row]))
