"""Voltage comes first for 150 s, and taps or a cloud may end an overload. So an estimate waits as long as it can."""

import numpy as np

from fairvolt.control.batch.rows import RowState
from fairvolt.control.relief.need import Case, lasting_bars, next_bars, steps_to_go
from fairvolt.units import TICK_S, Array

_RELIEVED_BY_S = 125
_VARS_GONE_S = (36, 60)  # slowly enough for the zone to make up for them, if its rounds leave the time
_WITHOUT_PLAN_S = 5  # after a start, when a ratio of 0 would make all vars look unused, and bar them in one step
_FORGOTTEN = 4  # seconds of overload that each second of room cancels


class Patience(RowState):
    """A row for each duty."""

    def __init__(self, count: int) -> None:
        self.is_new = np.ones(count, bool)
        self._room_s = np.zeros(count)  # for how long it has seen room in this round
        self._begun_tick = np.zeros(count, int)
        self._over_s = np.zeros(count)  # for how long it has been estimating an overload, at most

    def begin(self, tick: int, duties: Array, is_at_work: Array) -> None:
        """A controller that starts beside a working inverter cannot know how long that has worked.

        It assumes the longest.
        """
        self._over_s[duties], self.is_new[duties] = _RELIEVED_BY_S * is_at_work, False
        self._begun_tick[duties] = tick

    def glance(self, duties: Array, case: Case, passed_s: float) -> None:
        """An overload that has only just begun would count for all of a long round.

        So it also looks within the round.
        """
        is_over = np.any(
            [abs(each.fed(each.ratio, each.vars_ratio)) > each.allowed for each in (case, case.unspilled())], 0
        )
        self._room_s[duties] += passed_s * ~is_over

    def bars(self, tick: int, duties: Array, case: Case, last: Array, round_s: Array, unseen_s: Array) -> Array:
        """The bars to claim in this round.

        An overload may have been there for `unseen_s` before the estimates began.
        """
        step = round_s / (_RELIEVED_BY_S - 3 * round_s).clip(*_VARS_GONE_S)
        bars = next_bars(case, needed := lasting_bars(case), last, step)
        over_s = self._over_s[duties] + np.where(
            bars.any(axis=1), (round_s - self._room_s[duties]).clip(0), -_FORGOTTEN * round_s
        )
        self._room_s[duties] = 0
        self._over_s[duties] = over_s.clip(0, _RELIEVED_BY_S)
        is_due = over_s + unseen_s + round_s * (2 + steps_to_go(case, needed, step)) > _RELIEVED_BY_S
        has_plan = (tick - self._begun_tick[duties]) * TICK_S > _WITHOUT_PLAN_S
        return bars * (has_plan & (is_due | last.any(axis=1)))[:, None]
