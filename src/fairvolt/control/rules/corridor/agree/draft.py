"""A lane's copy of what its zone agrees on, while it is open to claims.

Each claim must see those before it, so this is the one thing that two stages change. Both go by its parts' methods.
"""

import numpy as np

from fairvolt.control.reading import clip
from fairvolt.control.rows import RowState
from fairvolt.control.rule import Lanes
from fairvolt.control.rules.corridor.agree.caps import Caps
from fairvolt.control.rules.corridor.agree.timetable import Timetable
from fairvolt.control.rules.corridor.plan import SPARE_RATIO, Plan, ramp
from fairvolt.control.rules.corridor.regulators.terms import Terms
from fairvolt.control.selection import which
from fairvolt.units import TICK_S, Array

_ROUNDING = 2 * SPARE_RATIO  # by which a claim may pass the pace


class Draft(RowState):
    def __init__(self, lanes: Lanes, terms: Terms, period_s: float) -> None:
        count = len(lanes.settings)
        self.plan, self.caps = Plan(count), Caps(count)
        self.timetable = Timetable(lanes, terms, period_s)
        self._ratio_per_s, self._paced = terms.ratio_per_s.copy(), np.isfinite(terms.ratio_per_s)
        self._deferred, self._ratio = np.zeros((2, count), np.float32)
        self._revision = -1  # of the plan, when `_ratio` was read from it

    def ratio_now(self) -> Array:
        return self._ratio if self._revision == self.plan.revision else self._note(self._planned_now())

    def keep_pace(self) -> Array:
        """As each tick opens. Returns `ratio_now`.

        A need that the other side has held back would land within one slot once that lets go. All defer it alike.
        """
        planned = self._planned_now()
        if len(at := which(self._paced)):
            rise = np.sign(planned[at]) * (self.plan.ratio[at, 1] - self.plan.ratio[at, 0]) - _ROUNDING
            excess_per_s = rise / self.timetable.period_s[at] - self._ratio_per_s[at]
            self._deferred[at] = clip(self._deferred[at] + excess_per_s * TICK_S, 0, abs(planned[at]))
        return self._note(planned)

    def _note(self, planned: Array) -> Array:
        self._ratio, self._revision = planned - clip(planned, -self._deferred, self._deferred), self.plan.revision
        return self._ratio

    def _planned_now(self) -> Array:
        """A slow inverter is sent the plan early, so that all outputs move together."""
        ratio, phase = self.plan.ratio, self.timetable.phase + self.timetable.head_start
        now, then = np.minimum(phase, 1), np.maximum(phase - 1, 0)
        rests = self.timetable.rests
        return ramp(ratio[:, 0], ratio[:, 1], now, rests) + (ramp(ratio[:, 1], ratio[:, 2], then, rests) - ratio[:, 1])
