"""How slowly an inverter follows its commands, as its own readings show it. The installer's figure may be wrong."""

import numpy as np

from fairvolt.compiled import F32, F64, clip, inlined, maximum, minimum
from fairvolt.control.batch.rows import LaneState
from fairvolt.control.sensing.measured import Measured
from fairvolt.units import TICK_S, TICKS_PER_S, Array

_LONGEST_GAP_TICKS = TICKS_PER_S
_TELLING_SHARE = 1e-3  # of the first output: a smaller move is rounding


class SeenLag(LaneState):
    """The energy by which an output has fallen behind its commands, over how far it has moved, is its mean delay.

    The widest move tells it best: since the start, a gap in the readings, or the last time that it gave nothing.
    """

    _most_unseen_kws: F32
    _pending_s: F32
    _tick: F64
    _behind_kws: F32
    _first_kw: F32
    _widest_kw: F32
    _lag_s: F32

    def start(self, delay_s: Array, kw: Array) -> None:
        self._most_unseen_kws, self._pending_s = delay_s * kw, 2 * delay_s + TICK_S
        self._tick, self._lag_s = -np.inf, np.inf

    @inlined
    def step(self, seen: Measured) -> float:
        """With poll and dead time, and rather too long. Infinite until the output has moved."""
        ticks, self._tick = seen.tick - self._tick, seen.tick
        unbroken = 0 <= ticks <= _LONGEST_GAP_TICKS
        behind_kws = (self._behind_kws + (seen.cmd_kw - seen.p_kw) * (ticks if unbroken else 0.0) * TICK_S) * unbroken
        if seen.p_kw == 0:  # it may have tripped, and what it missed then is no lag
            pending_kws, unbroken = seen.cmd_kw * self._pending_s, False
            behind_kws = clip(behind_kws, minimum(pending_kws, 0), maximum(pending_kws, 0))
        if not unbroken:
            self._first_kw, self._widest_kw = seen.p_kw, self._widest_kw * 0
        moved_kw, self._behind_kws = seen.p_kw - self._first_kw, behind_kws
        if abs(moved_kw) > maximum(self._widest_kw, _TELLING_SHARE * abs(self._first_kw)):
            # Commands that were waiting out their delay at the first reading move the output too.
            unseen_kws = self._most_unseen_kws * (self._first_kw != 0)
            self._lag_s, self._widest_kw = (behind_kws * np.sign(moved_kw) + unseen_kws) / abs(moved_kw), abs(moved_kw)
        return self._lag_s
