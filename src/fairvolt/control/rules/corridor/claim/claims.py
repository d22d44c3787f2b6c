"""How a lane changes the plan: it raises a side's needs, or resets them."""

import numpy as np

from fairvolt.control.reading import LOW
from fairvolt.control.rows import RowState
from fairvolt.control.rules.corridor.agree.draft import Draft
from fairvolt.control.rules.corridor.need.values import Needs
from fairvolt.control.rules.corridor.plan import GUARD, KNOT, LIMIT, NEVER, RESET, VALUE, level
from fairvolt.control.rules.corridor.thresholds import LAPSE_S
from fairvolt.control.selection import Selection
from fairvolt.units import RATIO_LIMIT, TICK_S, Array

_SPARE_SHARE = 0.12  # what a claim on the present has to spare, since a second would come late


class Lead(RowState):
    """A lane's own part in the plan, (lanes, side)."""

    def __init__(self, count: int) -> None:
        self.tick = np.full((count, 2), NEVER, order="F")  # when it last made a claim
        self.level = np.zeros((count, 2), np.uint8, order="F")  # and the most that it has lately claimed

    def note(self, at: Array, side: int, tick: Array, level: Array) -> None:
        self.tick[at, side], self.level[at, side] = tick, level

    def forget(self, at: Array) -> None:
        self.tick[at] = NEVER


class Claims:
    """What every kind of claim works with, for one tick."""

    def __init__(self, needs: Needs, draft: Draft, lead: Lead) -> None:
        self.needs, self._lead = needs, lead
        self.plan, self.timetable, self.caps = draft.plan, draft.timetable, draft.caps

    def make(self, at: Array, side: int, levels: Array, first: Array | int, last: Array) -> None:
        """For the knots from `first` to `last`. `levels` is (lanes, rank, knots or 1)."""
        if len(at):
            plan, span = self.plan, (np.reshape(first, (-1, 1)) <= KNOT) & (last[:, None] >= KNOT)
            plan.claim(at, side, (levels * span[:, None]).astype(np.uint8))
            earlier = self._lead.level[at, side] * self.made_lately(at, side)
            self._lead.note(at, side, self.timetable.tick[at], np.maximum(levels[:, GUARD].max(axis=1), earlier))

    def make_now(self, at: Array, side: int, pushes: Array) -> None:
        """From the present on. Each raise is a flood, so it is made only when it matters."""
        if not len(at):
            return
        levels, guard = self.plan.levels, pushes[:, GUARD].copy()
        fades_at_once = self.needs.limits.counts_on_taps[at] & (guard > 0)
        last = np.where(fades_at_once, 1, np.ceil(self.timetable.reachable(at)) + 1)
        held = VALUE.take(np.where(np.maximum(last - 2, 1)[:, None, None] >= KNOT, levels[at, side], 255).min(axis=2))
        opposite = VALUE.take(levels[at, 1 - side, GUARD])
        short = (guard > held[:, GUARD]) | ((opposite[:, 1] >= -RATIO_LIMIT) & (pushes[:, LIMIT] > held[:, LIMIT]))
        short &= guard > -opposite.max(axis=1).clip(0)
        spare = _SPARE_SHARE * (guard + _SPARE_SHARE) * ((guard > 0) & self.needs.terms.may_overshoot[at])
        pushes[:, GUARD] = np.minimum(guard + spare, np.where((guard > 1) & (side == LOW), np.inf, guard.clip(1)))
        self.make(at[short], side, level(pushes[short])[..., None], 0, last[short])

    def guard_now(self, at: Array, side: int, push: Array | float) -> None:
        """A push that any bus of the other side may overrule."""
        pushes = np.full((len(at), 2), -RATIO_LIMIT, np.float32)
        pushes[:, GUARD] = push
        self.make_now(at, side, pushes)

    def reset(self, at: Array, side: int, rest_s: float = LAPSE_S) -> Array:
        """Voids a side's needs, unless the last reset is under a crossing and `rest_s` old. Returns who did."""
        tick, crossing_s = self.timetable.tick, self.timetable.crossing_s
        at = at[(tick[at] - self.plan.marks[at, RESET + side]) * TICK_S > crossing_s[at] + rest_s]
        self.plan.mark(at, RESET + side, tick[at])
        return at

    def is_leading(self, at: Array, side: int) -> Array:
        """Its own claim may be the one in force."""
        return self.made_lately(at, side) & (self._lead.level[at, side] >= self.plan.levels[at, side, GUARD, 1])

    def made_lately(self, at: Selection, side: int) -> Array:
        timetable = self.timetable
        since_s = (timetable.tick[at] - self._lead.tick[:, side][at]) * TICK_S
        return since_s < timetable.crossing_s[at] + 3 * timetable.period_s[at]
