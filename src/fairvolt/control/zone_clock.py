"""Zone time: the host's clock plus an offset agreed over the radio."""

import numpy as np

from fairvolt.control.rows import RowState
from fairvolt.control.selection import which
from fairvolt.units import TICK_S, Array

TIME_DIGITS = 2  # so that a short stamp tells it exactly
_LEAP_S = 3.0  # a neighbor further ahead has another clock; it has not lived through more of the schedule
_TOLERANCE_S = 0.15
_LATEST_S = 1e12


class Clock(RowState):
    """Follows any neighbor that is ahead."""

    def __init__(self, count: int, least_hop_s: Array | float = 0) -> None:
        self._unseen_s = np.maximum(least_hop_s - TICK_S, np.zeros(count))
        self.time_s = np.zeros(count)
        self._offset_s = np.zeros(count)

    def tick(self, host_s: Array) -> None:
        self.time_s = np.round(host_s + self._offset_s, TIME_DIGITS)

    def follow(self, lane: Array, stamp_s: Array) -> tuple[Array, Array]:
        """Catches up with frames from the future. Returns the lanes that did, and those of them that had to leap."""
        # A frame is at least a tick old when it is read.
        ahead = which((stamp_s + TICK_S > self.time_s[lane] + _TOLERANCE_S) & (stamp_s < _LATEST_S))
        if not len(ahead):
            return ahead, ahead
        lane, then_s = lane[ahead], stamp_s[ahead] + TICK_S
        # It is older on a slow radio. To allow for that at every small step would let a quicker one run the clock away.
        unseen_s = self._unseen_s[lane]
        then_s += unseen_s * (then_s > self.time_s[lane] + unseen_s)
        leaping = np.unique(lane[then_s > self.time_s[lane] + _LEAP_S])
        before_s = self.time_s[lane]
        np.maximum.at(self.time_s, lane, np.round(then_s, TIME_DIGITS))
        self._offset_s[lane] += self.time_s[lane] - before_s
        return lane, leaping
