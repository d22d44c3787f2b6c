"""While the plan's limits cross, each side has a *cap* on its need. Unlike a need, a cap can fall within seconds.

So it has a date: the later one wins, and then the higher value. Both are in one key, which merges by max.
"""

import numpy as np

from fairvolt.control.rows import RowState
from fairvolt.control.rules.corridor.agree.timetable import Timetable
from fairvolt.control.rules.corridor.plan import CAP_VALUES, NEVER, Plan
from fairvolt.control.rules.corridor.thresholds import CAP_LEAD_S, CAP_OVERDUE_S, CAP_RENEWAL_S
from fairvolt.control.selection import which
from fairvolt.units import TICK_S, Array

_LIFE_CROSSINGS = 2.5


class Caps(RowState):
    def __init__(self, count: int) -> None:
        self.key = np.full((count, 2), NEVER)  # see `plan.cap_key`
        self.quiet_s = np.zeros((count, 2), np.float32)  # since the cap last changed
        self.capped = np.zeros(count, bool)

    def merge(self, plan: Plan, timetable: Timetable, lane: Array, key: Array | None) -> Array:
        """Returns the deliveries whose sender is behind."""
        if key is None:
            return lane[:0]
        theirs, mine = _if_current(timetable, lane, key), self.key[lane]
        row, side = np.nonzero(theirs > mine)
        self.take(plan, lane[row], side, theirs[row, side])
        return which(((theirs < mine) & (theirs != NEVER)).any(axis=1))

    def take(self, plan: Plan, at: Array, side: Array | int, key: Array) -> None:
        np.maximum.at(self.key, (at, np.broadcast_to(side, at.shape)), key)
        self.quiet_s[at, side], self.capped[at] = 0, True
        plan.touch(at)

    def age(self, timetable: Timetable, at: Array) -> None:
        """By one tick."""
        self.quiet_s[at] += TICK_S
        self.key[at] = _if_current(timetable, at, self.key[at])
        self.capped[at] = (self.key[at] != NEVER).any(axis=1)


def _if_current(timetable: Timetable, at: Array, key: Array) -> Array:
    age_s, crossing_s = (timetable.tick[at, None] - key // CAP_VALUES) * TICK_S, timetable.crossing_s[at, None]
    life_s = CAP_RENEWAL_S + 2 * CAP_OVERDUE_S + _LIFE_CROSSINGS * crossing_s
    return np.where((age_s < life_s) & (age_s > -2 * (CAP_LEAD_S + crossing_s)), key, NEVER)
