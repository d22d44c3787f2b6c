"""How a lane changes the plan: it raises a side's needs, or resets them."""

from dataclasses import dataclass

import numpy as np

from fairvolt.control.reading import LOW
from fairvolt.control.rules.corridor.droop import LAPSE_S
from fairvolt.control.rules.corridor.needs import Needs
from fairvolt.control.rules.corridor.plan import GUARD, KNOT, LIMIT, RESET, VALUE, Plan, level
from fairvolt.control.rules.corridor.timetable import Timetable
from fairvolt.control.selection import Selection
from fairvolt.units import RATIO_LIMIT, TICK_S, Array

_SPARE_SHARE = 0.12  # what a claim on the present has to spare, since a second would come late


@dataclass(frozen=True)
class Claims:
    needs: Needs
    plan: Plan
    timetable: Timetable

    def make(self, at: Array, side: int, levels: Array, first: Array | int, last: Array) -> None:
        """For the knots from `first` to `last`. `levels` is (lanes, rank, knots or 1)."""
        if len(at):
            plan, span = self.plan, (np.reshape(first, (-1, 1)) <= KNOT) & (last[:, None] >= KNOT)
            plan.claim(at, side, (levels * span[:, None]).astype(np.uint8))
            earlier = plan.led_level[at, side] * self.made_lately(at, side)
            plan.led_level[at, side] = np.maximum(levels[:, GUARD].max(axis=1), earlier)
            plan.led_tick[at, side] = self.timetable.tick[at]

    def make_now(self, at: Array, side: int, pushes: Array) -> None:
        """From the present on. Each raise is a flood, so it is made only when it matters."""
        if not len(at):
            return
        regulated, levels, guard = self.needs.regulated, self.plan.levels, pushes[:, GUARD].copy()
        # Member regulators take over within seconds, so beside them a claim starts to fade at once.
        last = np.where(
            regulated.members.counts_on_taps[at] & (guard > 0), 1, np.ceil(self.timetable.reachable(at)) + 1
        )
        held = VALUE.take(np.where(np.maximum(last - 2, 1)[:, None, None] >= KNOT, levels[at, side], 255).min(axis=2))
        opposite = VALUE.take(levels[at, 1 - side, GUARD])
        short = (guard > held[:, GUARD]) | ((opposite[:, 1] >= -RATIO_LIMIT) & (pushes[:, LIMIT] > held[:, LIMIT]))
        short &= guard > -opposite.max(axis=1).clip(0)
        spare = _SPARE_SHARE * (guard + _SPARE_SHARE) * ((guard > 0) & ~regulated.behind[at])
        pushes[:, GUARD] = np.minimum(guard + spare, np.where((guard > 1) & (side == LOW), np.inf, guard.clip(1)))
        self.make(at[short], side, level(pushes[short])[..., None], 0, last[short])

    def reset(self, at: Array, side: int, rest_s: float = LAPSE_S) -> Array:
        """Voids a side's needs, unless the last reset is under a crossing and `rest_s` old. Returns who did."""
        tick, crossing_s = self.timetable.tick, self.timetable.crossing_s
        at = at[(tick[at] - self.plan.marks[at, RESET + side]) * TICK_S > crossing_s[at] + rest_s]
        self.plan.mark(at, RESET + side, tick[at])
        return at

    def is_leading(self, at: Array, side: int) -> Array:
        """Its own claim may be the one in force."""
        return self.made_lately(at, side) & (self.plan.led_level[at, side] >= self.plan.levels[at, side, GUARD, 1])

    def made_lately(self, at: Selection, side: int) -> Array:
        timetable = self.timetable
        since_s = (timetable.tick[at] - self.plan.led_tick[:, side][at]) * TICK_S
        return since_s < timetable.crossing_s[at] + 3 * timetable.period_s[at]
