"""A lane's copy of what its zone agrees on, while it is open to claims.

Each claim must see the claims before it. So this is the only state that two stages change, and both do so through the
methods of its parts.
"""

import numpy as np

from fairvolt.compiled import F32, Flag, clip, compiled, inlined, maximum, minimum, where
from fairvolt.control.batch.rows import LaneState
from fairvolt.control.rule import Lanes
from fairvolt.control.rules.corridor.agree.caps import Caps
from fairvolt.control.rules.corridor.agree.pace import Pace
from fairvolt.control.rules.corridor.agree.timetable import Timetable
from fairvolt.control.rules.corridor.plan import LIMIT, SPARE_RATIO, TRIAL, Plan, ramp, trial_spill
from fairvolt.control.rules.corridor.regulators.terms import Terms
from fairvolt.control.sensing.reading import LOW
from fairvolt.units import TICK_S

_ROUNDING = 2 * SPARE_RATIO  # by which a claim may pass the pace
_NEARLY_ALL = 0.99  # of the headroom


class Draft(LaneState):
    voided_by = ("zone",)

    plan: Plan
    caps: Caps
    timetable: Timetable
    has_trials: Flag
    trial: F32  # the trial spill, if that is more than the needs ask for; else 0
    _most_trial: F32  # the most trial spill that the low side can bear
    _ratio_per_s: F32
    _deferred: F32
    _pace: Pace
    _ratio_now: F32

    def start(self, lanes: Lanes, terms: Terms, period_s: float) -> None:
        self.plan.start()
        self.caps.start()
        self._pace.start(lanes.settings, terms)
        self.timetable.start(lanes, terms, period_s)
        self._ratio_per_s, self.has_trials = terms.ratio_per_s[:], terms.judges_spill[:]

    @inlined
    def ratio_now(self) -> float:
        return self._ratio_now

    @compiled
    def settle(self) -> None:
        """Lets the ratios follow whatever has changed."""
        self.plan.settle()
        if self.plan.revised:
            trial, self._most_trial = self.trial, -1 - self.plan.need(LOW, LIMIT, 1)
            planned = self._planned_now()
            self._pace.revise(planned)
            self._read(planned)
            if self.trial > trial:
                self.plan.note_urgent()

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
        self._pace.follow(planned)
        self._read(planned)
        return self._ratio_now

    @inlined
    def _read(self, planned: float) -> None:
        planned -= self._pace.behind()
        trial = minimum(trial_spill(self.plan.marks[TRIAL] - self.timetable.tick), self._most_trial)
        self.trial = trial = trial * (self.has_trials & (planned < -_NEARLY_ALL) & (trial > maximum(-1 - planned, 0)))
        self._ratio_now = where(trial > 0, -1 - trial, planned - clip(planned, -self._deferred, self._deferred))
        self.plan.note_read()

    @inlined
    def _planned_now(self) -> float:
        """A slow inverter is sent the plan early, so that all outputs move together."""
        ratio, phase, rests = self.plan.ratio, self.timetable.phase + self.timetable.head_start, self.timetable.rests
        now, then = minimum(phase, 1), maximum(phase - 1, 0)
        return ramp(ratio[0], ratio[1], now, rests) + (ramp(ratio[1], ratio[2], then, rests) - ratio[1])
