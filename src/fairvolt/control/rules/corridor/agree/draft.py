"""A lane's copy of what its zone agrees on, while it is open to claims.

Each claim must see those before it, so this is the one thing that two stages change. Both go by its parts' methods.
"""

import numpy as np

from fairvolt.compiled import F32, clip, compiled, inlined, maximum, minimum, where
from fairvolt.control.rows import LaneState
from fairvolt.control.rule import Lanes
from fairvolt.control.rules.corridor.agree.caps import Caps
from fairvolt.control.rules.corridor.agree.timetable import Timetable
from fairvolt.control.rules.corridor.plan import SPARE_RATIO, Plan, ramp
from fairvolt.control.rules.corridor.regulators.terms import Terms
from fairvolt.units import TICK_S

_ROUNDING = 2 * SPARE_RATIO  # by which a claim may pass the pace


class Draft(LaneState):
    plan: Plan
    caps: Caps
    timetable: Timetable
    _ratio_per_s: F32
    _deferred: F32
    _ratio_now: F32

    def start(self, lanes: Lanes, terms: Terms, period_s: float) -> None:
        self.plan.start()
        self.caps.start()
        self.timetable.start(lanes, terms, period_s)
        self._ratio_per_s = terms.ratio_per_s[:]

    @inlined
    def ratio_now(self) -> float:
        return self._ratio_now

    @compiled
    def settle(self) -> None:
        """Lets the ratios follow whatever has changed."""
        self.plan.settle()
        if self.plan.revised:
            self._read(self._planned_now())

    @inlined
    def keep_pace(self) -> float:
        """As each tick opens. Returns `ratio_now`.

        A need that the other side has held back would land within one slot once that lets go. All defer it alike.
        """
        planned, change = self._planned_now(), self.plan.ratio[1] - self.plan.ratio[0]
        rise = where(planned < 0, -change, change) - _ROUNDING
        excess_per_s = rise / self.timetable.period_s - self._ratio_per_s
        deferred = clip(self._deferred + excess_per_s * TICK_S, 0, abs(planned))
        self._deferred = where(self._ratio_per_s < np.inf, deferred, self._deferred)
        self._read(planned)
        return self._ratio_now

    @inlined
    def _read(self, planned: float) -> None:
        self._ratio_now = planned - clip(planned, -self._deferred, self._deferred)
        self.plan.note_read()

    @inlined
    def _planned_now(self) -> float:
        """A slow inverter is sent the plan early, so that all outputs move together."""
        ratio, phase, rests = self.plan.ratio, self.timetable.phase + self.timetable.head_start, self.timetable.rests
        now, then = minimum(phase, 1), maximum(phase - 1, 0)
        return ramp(ratio[0], ratio[1], now, rests) + (ramp(ratio[1], ratio[2], then, rests) - ratio[1])
