"""A zone's timetable: how far apart its instants are, and how far ahead a claim must be made to reach everyone."""

import numpy as np

from fairvolt.control.reading import clip
from fairvolt.control.rows import RowState
from fairvolt.control.rule import Lanes
from fairvolt.control.rules.schedule import bounds as b
from fairvolt.control.rules.schedule.tuning import Tuning
from fairvolt.units import TICK_S, TICKS_PER_S, Array

_FLIGHTS_TIMED = 5
_SLOWEST_FLIGHT_S = 3.0
_RESEND_S = 0.6  # even the narrowest zone may lose a frame
_GOLDEN = 0.6180339887


class Horizon(RowState):
    def __init__(self, lanes: Lanes, tuning: Tuning) -> None:
        settings, count = lanes.settings, len(lanes.settings)
        self._hops, self._usual_hop_s = settings["hops"].astype(np.float32), settings["hop_s"].copy()
        self.crossing_s = self._hops * self._usual_hop_s + _RESEND_S
        usual_s = self.crossing_s.astype(np.float64)
        self._period_s = np.maximum(clip(usual_s, *tuning.period_s), np.minimum(usual_s / 3, 8))
        self._period_s = np.maximum(self._period_s, usual_s / 4.5)
        self.period_s = self._period_s.astype(np.float32)
        self._stagger = settings["zone"] * _GOLDEN % 1  # so that zones do not flood at the same instants
        self._flown_ticks, self._flights = np.zeros(count, np.int32), np.zeros(count, np.int32)
        self._last_hop_s, self._twice_hop_s = np.zeros(count, np.float32), np.zeros(count, np.float32)

    def place(self, time_s: Array, at: Array | slice) -> Array:
        """Zone time in slots."""
        return time_s / self._period_s[at] + self._stagger[at]

    def far_knot(self, at: Array) -> Array:
        """The nearest knot that a claim made now reaches everyone before."""
        return clip(np.ceil(self.crossing_s[at] / self.period_s[at] + 0.85), 2, b.KNOTS - 2).astype(np.intp)

    def time_flights(self, bounds: b.Bounds, lane: Array, age_s: Array) -> None:
        """A lane whose frames take much longer than the survey said tells its zone."""
        # One flight a tick, and three slow batches running, so that the backlog after a stall cannot pass for that.
        youngest_s = np.full(len(self._flights), _SLOWEST_FLIGHT_S)
        np.minimum.at(youngest_s, lane, age_s)
        self._flown_ticks[lane] += np.rint(youngest_s[lane] * TICKS_PER_S).astype(np.int32)
        self._flights[lane] += 1
        at = lane[self._flights[lane] >= _FLIGHTS_TIMED]
        timed_s = self._flown_ticks[at] / self._flights[at] * TICK_S
        hop_s = np.minimum(timed_s, self._twice_hop_s[at])
        self._twice_hop_s[at], self._last_hop_s[at] = np.minimum(timed_s, self._last_hop_s[at]), timed_s
        self._flown_ticks[at] = self._flights[at] = 0
        slow = hop_s > 0.1 + 1.3 * np.maximum(self._usual_hop_s[at], bounds.levels[at, b.SLOW, b.KNOTS // 2] * TICK_S)
        if slow.any():
            bounds.claim(
                at[slow], b.SLOW, np.ceil(timed_s[slow, None] * TICKS_PER_S).astype(np.uint8).repeat(b.KNOTS, 1)
            )

    def follow(self, bounds: b.Bounds, at: Array) -> None:
        hop_s = np.maximum(self._usual_hop_s[at], bounds.levels[at, b.SLOW, 0] * TICK_S)
        self.crossing_s[at] = np.minimum(_RESEND_S + self._hops[at] * hop_s, (b.KNOTS - 3) * self.period_s[at])
