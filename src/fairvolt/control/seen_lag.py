"""How slowly an inverter follows its commands, as its own readings show it. The installer's figure may be wrong."""

import numpy as np

from fairvolt.control.rows import RowState
from fairvolt.units import TICK_S, TICKS_PER_S, Array

_LONGEST_GAP_TICKS = TICKS_PER_S
_TELLING_SHARE = 1e-3  # of the first output: a smaller move is rounding


class SeenLag(RowState):
    """The energy by which an output has fallen behind its commands, over how far it has moved, is its mean delay.

    The widest move tells it best: since the start, a gap in the readings, or the last time that it gave nothing.
    """

    def __init__(self, delay_s: Array, kw: Array) -> None:
        rows, self._most_unseen_kws, self._pending_s = len(delay_s), delay_s * kw, 2 * delay_s + TICK_S
        self._tick = np.full(rows, -np.inf)
        self._behind_kws, self._first_kw, self._widest_kw = np.zeros((3, rows), np.float32)
        self._lag_s = np.full(rows, np.inf, np.float32)

    def step(self, measured: Array, at: Array) -> Array:
        """For the rows `at`, with poll and dead time, and rather too long. Infinite until the output has moved."""
        tick, output_kw, asked_kw = measured["tick"][at], measured["p_kw"][at], measured["cmd_kw"][at]
        ticks = tick - self._tick[at]
        unbroken = (ticks >= 0) & (ticks <= _LONGEST_GAP_TICKS)
        behind_kws = (self._behind_kws[at] + (asked_kw - output_kw) * np.where(unbroken, ticks, 0) * TICK_S) * unbroken
        # With no output it may have tripped, and what it missed then is no lag.
        pending_kws, flows = asked_kw * self._pending_s[at], output_kw != 0
        clipped_kws = behind_kws.clip(np.minimum(pending_kws, 0), np.maximum(pending_kws, 0))
        behind_kws, unbroken = np.where(flows, behind_kws, clipped_kws), unbroken & flows
        first_kw = np.where(unbroken, self._first_kw[at], output_kw)
        moved_kw, widest_kw = output_kw - first_kw, self._widest_kw[at] * unbroken
        wider = abs(moved_kw) > np.maximum(widest_kw, _TELLING_SHARE * abs(first_kw))
        # Commands that were waiting out their delay at the first reading move the output too.
        unseen_kws = self._most_unseen_kws[at] * (first_kw != 0)
        lag_s = np.divide(behind_kws * np.sign(moved_kw) + unseen_kws, abs(moved_kw), out=self._lag_s[at], where=wider)
        self._tick[at], self._behind_kws[at], self._first_kw[at], self._lag_s[at] = tick, behind_kws, first_kw, lag_s
        self._widest_kw[at] = np.where(wider, abs(moved_kw), widest_kw)
        return lag_s
