"""Zone time: the host's clock plus an offset agreed over the radio."""

import numpy as np

from fairvolt.control.rows import RowState
from fairvolt.units import TICK_S, Array

LEAP_S = 30.0  # a longer step is a wrong clock or a long sleep, not time that a schedule should live through

_TOLERANCE_S = 0.15
_LATEST_S = 1e12


class Clock(RowState):
    """Never runs backward, and follows any neighbor that is ahead."""

    def __init__(self, count: int) -> None:
        self.time_s = np.zeros(count)
        self._host_s = np.full(count, np.nan)
        self.leapt = np.zeros(count, bool)  # its host's clock has leapt, so it may have slept

    def tick(self, host_s: Array) -> Array:
        """Advances zone time, and returns the lanes that have just started."""
        passed_s = host_s - self._host_s
        self._host_s = host_s.copy()
        odd = np.flatnonzero(~((passed_s >= 0) & (passed_s < LEAP_S)))
        started = odd[np.isnan(passed_s[odd])]
        self.leapt[odd] |= passed_s[odd] > 0
        passed_s[odd] = TICK_S
        self.time_s += passed_s
        self.time_s[started] = host_s[started]
        return started

    def follow(self, lane: Array, stamp_s: Array) -> Array:
        """Catches up with frames from the future, and returns the lanes that had to leap."""
        # A frame is at least a tick old when it is read.
        ahead = np.flatnonzero((stamp_s + TICK_S > self.time_s[lane] + _TOLERANCE_S) & (stamp_s < _LATEST_S))
        if not len(ahead):
            return ahead
        lane, then_s = lane[ahead], stamp_s[ahead] + TICK_S
        leaping = np.unique(lane[then_s > self.time_s[lane] + LEAP_S])
        np.maximum.at(self.time_s, lane, then_s)
        return leaping
