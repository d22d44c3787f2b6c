"""Zone time: the host's clock plus an offset agreed over the radio."""

import numpy as np

from fairvolt.compiled import F64, Flag, inlined, maximum
from fairvolt.control.batch.rows import LaneState
from fairvolt.units import TICK_S, Array

STEPS_PER_S = 100  # so that a short stamp tells it exactly
_LEAP_S = 3.0  # a neighbor further ahead has another clock; it has not lived through more of the schedule
_TOLERANCE_S = 0.15
_LATEST_S = 1e12


class Clock(LaneState):
    """Follows any neighbor that is ahead. A lane's tick is `read`, then `hear` for each frame, then `catch_up`."""

    _unseen_s: F64
    _offset_s: F64
    time_s: F64
    _heard_s: F64  # the latest time that it knows of
    leaping: Flag  # that is another clock's

    def start(self, least_hop_s: Array | float) -> None:
        self._unseen_s = np.maximum(least_hop_s - TICK_S, 0)

    @inlined
    def read(self, host_s: float) -> None:
        self.time_s = self._heard_s = _in_steps(host_s + self._offset_s)
        self.leaping = False

    @inlined
    def hear(self, stamp_s: float) -> None:
        then_s = stamp_s + TICK_S  # a frame is at least a tick old when it is read
        if then_s > self.time_s + _TOLERANCE_S and stamp_s < _LATEST_S:
            # It is older on a slow radio. To allow for that at every small step would let a quicker one run away.
            if then_s > self.time_s + self._unseen_s:
                then_s += self._unseen_s
            self.leaping |= then_s > self.time_s + _LEAP_S
            self._heard_s = maximum(self._heard_s, _in_steps(then_s))

    @inlined
    def is_behind(self) -> bool:
        return self._heard_s > self.time_s

    @inlined
    def catch_up(self) -> bool:
        """With frames from the future. Says whether there were any."""
        behind = self.is_behind()
        if behind:
            self._offset_s += self._heard_s - self.time_s
            self.time_s = self._heard_s
        return behind


@inlined
def _in_steps(time_s: float) -> float:
    return np.rint(time_s * STEPS_PER_S) / STEPS_PER_S
