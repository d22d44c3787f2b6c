"""While the plan's limits cross, each side has a *cap* on its need. Unlike a need, a cap can fall within seconds.

A merge by max would never let it fall, so a cap has a date: the later cap wins, and then the higher value. Both are in
one key, which merges by max.
"""

from typing import Any

from fairvolt.compiled import Flag, inlined
from fairvolt.control.batch.rows import LaneState
from fairvolt.control.rules.corridor.agree.timetable import Timetable
from fairvolt.control.rules.corridor.plan import NEVER, NO_PARTS, Plan, Ticks, cap_date, caps_above
from fairvolt.control.rules.corridor.thresholds import CAP_LEAD_S, CAP_OVERDUE_S, CAP_RENEWAL_S
from fairvolt.control.sensing.reading import HIGH, LOW, BySide
from fairvolt.units import TICK_S

_LIFE_CROSSINGS = 2.5


class Caps(LaneState):
    key: Ticks  # see `plan.cap_key`
    quiet_s: BySide  # since the cap last changed
    capped: Flag
    is_claimed: Flag  # these two are as in `Plan`
    _unclaimed: Ticks

    def start(self) -> None:
        self.key = NEVER

    @inlined
    def outdate(self, timetable: Timetable, keys: Ticks) -> bool:
        """Whether a frame with these keys is behind."""
        outdated = False
        for side in range(2):
            outdated |= keys[side] < self.key[side] and _is_current(timetable, keys[side])
        return outdated

    @inlined
    def merge(self, plan: Plan, timetable: Timetable, keys: Ticks) -> None:
        for side in range(2):
            if keys[side] > self.key[side] and _is_current(timetable, keys[side]):
                self.take(plan, side, keys[side])

    @inlined
    def take(self, plan: Plan, side: int, key: int) -> None:
        self._note_claim()
        self.key[side], self.quiet_s[side], self.capped = max(self.key[side], key), 0.0, True
        plan.touch()

    @inlined
    def age(self, timetable: Timetable) -> None:
        """By one tick."""
        self._note_claim()
        for side in range(2):
            self.quiet_s[side] += TICK_S
            if not _is_current(timetable, self.key[side]):
                self.key[side] = NEVER
        self.capped = self.key[LOW] != NEVER or self.key[HIGH] != NEVER

    @inlined
    def open_to_claims(self) -> None:
        self.is_claimed = False

    @inlined
    def _note_claim(self) -> None:
        if not self.is_claimed:
            self._unclaimed[LOW], self._unclaimed[HIGH], self.is_claimed = self.key[LOW], self.key[HIGH], True

    @inlined
    def claimed_parts(self) -> Any:
        return caps_above(self.key, self._unclaimed) if self.is_claimed else NO_PARTS


@inlined
def _is_current(timetable: Timetable, key: int) -> bool:
    age_s, crossing_s = (timetable.tick - cap_date(key)) * TICK_S, timetable.crossing_s
    life_s = CAP_RENEWAL_S + 2 * CAP_OVERDUE_S + _LIFE_CROSSINGS * crossing_s
    return -2 * (CAP_LEAD_S + crossing_s) < age_s < life_s
