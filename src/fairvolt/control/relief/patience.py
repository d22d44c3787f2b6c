"""Voltage comes first for 150 s, and taps or a cloud may end an overload. So an estimate waits as long as it can."""

import numpy as np

from fairvolt.control.batch.rows import RowState
from fairvolt.control.relief.need import Case, next_bars, steps_to_go
from fairvolt.units import Array

_RELIEVED_BY_S = 125
_VARS_GONE_S = (36, 60)  # slowly enough for the zone to make up for them, if its rounds leave the time
_FORGOTTEN = 4  # seconds of an overload, in each with room


class Patience(RowState):
    """A row for each duty."""

    def __init__(self, count: int) -> None:
        self.is_new = np.ones(count, bool)
        self._over_s = np.zeros(count)  # for how long it has been estimating an overload, at most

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
