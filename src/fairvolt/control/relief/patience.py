"""Voltage comes first for 150 s, and taps or a cloud may end an overload. So an estimate waits as long as it can."""

import numpy as np

from fairvolt.control.batch.rows import RowState
from fairvolt.control.relief.need import Case, next_bars, steps_to_go
from fairvolt.units import Array

_RELIEVED_BY_S = 125
_VARS_GONE_S = (36, 60)  # slowly enough for the zone to make up for them, if its rounds leave the time
_LENT, _TAKEN_BACK = 0.25, 0.025  # of its vars, in a stride
_MOST_OUT_STRIDES, _EARNED = 20, 1 / 6  # 10 s in a minute
_FORGOTTEN = 4  # seconds of an overload, in each with room


class Patience(RowState):
    """A row for each duty."""

    def __init__(self, count: int) -> None:
        self.is_new = np.ones(count, bool)
        self._over_s = np.zeros(count)  # for how long it has been estimating an overload, at most
        self._lent, self._out_strides = np.zeros((2, count))

    def lent_vars(self, duties: Array, is_out: Array, barred: Array) -> Array:
        """Once a stride. With its vars barred, its droop could do nothing for its bus until it had reached a spill.

        So it gets them back while that bus is over the band, but not for longer than its zone takes to answer.
        """
        out_strides = (self._out_strides[duties] + np.where(is_out, 1, -_EARNED)).clip(0, _MOST_OUT_STRIDES)
        lends = is_out & (out_strides < _MOST_OUT_STRIDES)
        self._lent[duties] = (self._lent[duties] + np.where(lends, _LENT, -_TAKEN_BACK)).clip(0, barred)
        self._out_strides[duties] = out_strides
        return self._lent[duties]

    def begin(self, duties: Array, is_at_work: Array) -> None:
        """One that starts beside an inverter that is at work cannot know for how long it has been."""
        self._over_s[duties], self.is_new[duties] = _RELIEVED_BY_S * is_at_work, False

    def bars(self, duties: Array, case: Case, last: Array, round_s: Array, unseen_s: Array) -> Array:
        """To claim in this round. An overload may have been there for `unseen_s` before they began to estimate."""
        step = round_s / (_RELIEVED_BY_S - 3 * round_s).clip(*_VARS_GONE_S)
        bars = next_bars(case, last, step)
        over_s = self._over_s[duties] + round_s * np.where(bars.any(axis=1), 1, -_FORGOTTEN)
        self._over_s[duties] = over_s.clip(0, _RELIEVED_BY_S)
        is_due = over_s + unseen_s + round_s * (2 + steps_to_go(case, step)) > _RELIEVED_BY_S
        return bars * (is_due | last.any(axis=1))[:, None]
