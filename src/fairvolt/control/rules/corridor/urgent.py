"""Claims on the present, resets and conflicts. They leave the group unfair, but voltage comes first."""

import numpy as np

from fairvolt.control.droop import PRESSED_PU
from fairvolt.control.reading import BAND_PU, DIRECTION, HIGH, LOW, clip
from fairvolt.control.rows import RowState
from fairvolt.control.rule import Lanes
from fairvolt.control.rules.corridor.droop import EDGE_PU, LAPSE_S
from fairvolt.control.rules.corridor.plan import GUARD, KNOT, LIMIT, NEVER, PLACE, RESET, VALUE, level
from fairvolt.control.rules.corridor.planned import Planner
from fairvolt.control.selection import which
from fairvolt.control.settings import DISTRICTS
from fairvolt.units import RATIO_LIMIT, TICK_S, TICKS_PER_S, Array

_SPARE_SHARE = 0.12  # what such a claim has to spare, since a second would come late
_TELLING_PU = 0.02  # with less strain, and the ratio on the move, a lane can tell little of its need
_FAR_OUT_PU = 0.062  # only a new shock takes a bus this far at once
_SPILLING = 1.04
_WIDE_S = 3.0  # of crossing: in a narrower zone the plan is quick enough
_RELIEF_PU, _PEAK_FADE_PU = 0.005, 1e-4  # a tick
_SPILL_RESET_S = 20.0  # and a crossing between two, so that an underrated swing cannot make the zone ring
_NOTICE_TICKS = 20
_LEAN_WIDTH = 0.3  # in the log of how much more a lane moves one bus than the other
_LEAN_S = 5.0
_PLACE_TICKS = 30  # between two renewals
_PLACE_TICKS_PER_PU = 5000  # so that the neediest bus has the latest mark


class Urgent(RowState):
    def __init__(self, lanes: Lanes, planner: Planner) -> None:
        count, self._planner = len(lanes.settings), planner
        self._district, self._sway = lanes.settings["district"].copy(), lanes.settings["sway"].copy()
        self._peak_pu, self._last_common = np.zeros((2, count), np.float32)  # the first is of its high strain
        self._torn = np.zeros(count, bool)  # both sides have said where they are
        self._known_reset = np.full((count, 2), NEVER, order="F")

    def step(self, able: Array) -> None:
        needs, plan = self._planner.needs, self._planner.plan
        shocked = needs.neighbors.in_shock()
        for side in (LOW, HIGH):
            bearable_pu = np.where(shocked, BAND_PU - needs.guard_pu[:, side], needs.droop.pressed_pu)
            if len(at := which((needs.reading.strain_pu[:, side] > bearable_pu) & able)):
                suspect_pu = needs.neighbors.doubt_pu(needs.reading, at, side).suspect_pu
                self._press(
                    at[needs.reading.strain_pu[at, side] - suspect_pu > np.minimum(bearable_pu[at], PRESSED_PU)], side
                )
        self._peak_pu = np.maximum(self._peak_pu - _PEAK_FADE_PU, np.minimum(needs.reading.strain_pu[:, HIGH], BAND_PU))
        if len(at := which((plan.ratio[:, 1] < -_SPILLING) & (self._planner.timetable.crossing_s > _WIDE_S))):
            self._end_needless_spill(at[able[at]])
        for side in (LOW, HIGH):
            # After a reset, everyone says what they still need.
            if len(at := which((plan.marks[:, RESET + side] > self._known_reset[:, side]) & able)):
                self._known_reset[at, side] = plan.marks[at, RESET + side]
                at = at[needs.reading.strain_pu[at, side] > _TELLING_PU]
                base = DIRECTION[side] * needs.reached[at]
                pushes = needs.pushes(at, side, base, needs.regulated.gain(at, 1), 1)
                if side == HIGH:  # a bus with room tries doing without a spill
                    near = needs.reading.strain_pu[at, side] > EDGE_PU - 2 * _RELIEF_PU
                    pushes[~near] = np.minimum(pushes[~near], 1)
                telling = pushes[:, GUARD] > 0
                self.claim(at[telling], side, pushes[telling])
        if len(at := which(plan.crossed | (plan.lean != 0))):
            self._take_sides(at, able[at])

    def in_step(self, common: Array) -> Array:
        """The ratio to apply. A withdrawn spill ends a moment later, for all that have heard by then at once."""
        plan, tick = self._planner.plan, self._planner.timetable.tick
        if len(at := which((common <= -1) & (tick < plan.marks[:, RESET + HIGH] + _NOTICE_TICKS))):
            common[at] = np.minimum(common[at], self._last_common[at])
        self._last_common = common.copy()
        return common

    def object(self, at: Array, common: Array) -> None:
        """The ratio has just left its plan. A bus that it would push out says at once what it can bear."""
        needs = self._planner.needs
        for side, direction in enumerate(DIRECTION):
            lanes = at[(direction * common[at] < 0) & (needs.reading.strain_pu[at, side] > _TELLING_PU)]
            if len(lanes):
                # In a wide zone much of the change has come before the news of it.
                release = 1.25 + self._planner.timetable.crossing_s[lanes] / 10
                pushes = needs.pushes(lanes, side, direction * needs.reached[lanes], 1, release)
                harmed = pushes[:, LIMIT] > direction * common[lanes]
                self.claim(lanes[harmed], side, pushes[harmed])

    def claim(self, at: Array, side: int, pushes: Array) -> None:
        """Each raise is a flood, so it is made only when it matters, and then with something to spare."""
        if not len(at):
            return
        planner, guard = self._planner, pushes[:, GUARD].copy()
        regulated, levels = planner.needs.regulated, planner.plan.levels
        # Member regulators take over within seconds, so beside them a claim starts to fade at once.
        last = np.where(regulated.member[at] & (guard > 0), 1, np.ceil(planner.timetable.reachable(at)) + 1)
        held = VALUE.take(np.where(np.maximum(last - 2, 1)[:, None, None] >= KNOT, levels[at, side], 255).min(axis=2))
        opposite = VALUE.take(levels[at, 1 - side, GUARD])
        short = (guard > held[:, GUARD]) | ((opposite[:, 1] >= -RATIO_LIMIT) & (pushes[:, LIMIT] > held[:, LIMIT]))
        short &= guard > -opposite.max(axis=1).clip(0)
        spare = _SPARE_SHARE * (guard + _SPARE_SHARE) * ((guard > 0) & ~regulated.behind[at])
        pushes[:, GUARD] = np.minimum(guard + spare, np.where((guard > 1) & (side == LOW), np.inf, guard.clip(1)))
        planner.claim(at[short], side, level(pushes[short])[..., None], 0, last[short])

    def _press(self, at: Array, side: int) -> None:
        needs, plan, timetable = self._planner.needs, self._planner.plan, self._planner.timetable
        reading, direction, other = needs.reading, DIRECTION[side], 1 - side
        gain = needs.regulated.gain(at, 1)
        pushes = needs.pushes(at, side, direction * needs.reached[at], gain, 1, gain * needs.overdue_pu(at, side))

        # Needs that keep it out may be stale, or come from beyond a one-way cut. Those that are real come back.
        blocked = pushes[:, LIMIT] + VALUE.take(plan.levels[at, other, LIMIT].max(axis=1)) > 0
        upheld = plan.marks[at, PLACE + other] > timetable.tick[at]
        upheld &= (reading.strain_pu[at, side] < _FAR_OUT_PU) | (needs.out_s[at, side] > LAPSE_S)
        self._reset(at[blocked & ~upheld], other)
        self.claim(at, side, pushes)

    def _end_needless_spill(self, at: Array) -> None:
        """To wait for the horizon could take longer than the promises allow a needless spill."""
        needs = self._planner.needs
        strain_pu, peak_pu = needs.reading.strain_pu[at, HIGH], self._peak_pu[at]
        relieved = (peak_pu - strain_pu > _RELIEF_PU) & (peak_pu > EDGE_PU - 3 * _RELIEF_PU)
        at = at[relieved & self._planner.is_leading(at, HIGH) & (needs.calm_s[at] > LAPSE_S)]
        at = at[needs.pushes(at, HIGH, -needs.reached[at], 1, 1)[:, LIMIT] < _SPILLING]
        at = self._reset(at, HIGH, _SPILL_RESET_S)
        self.claim(at, HIGH, np.tile([1.0, 0.0], (len(at), 1)))

    def _reset(self, at: Array, side: int, rest_s: float = LAPSE_S) -> Array:
        plan, timetable = self._planner.plan, self._planner.timetable
        at = at[(timetable.tick[at] - plan.marks[at, RESET + side]) * TICK_S > timetable.crossing_s[at] + rest_s]
        plan.mark(at, RESET + side, timetable.tick[at])
        return at

    def _take_sides(self, at: Array, able: Array) -> None:
        """Where the limits cross, each side's neediest bus says where it is, and every lane leans toward the nearer."""
        needs, plan, timetable = self._planner.needs, self._planner.plan, self._planner.timetable
        until = timetable.tick[at] + (timetable.crossing_s[at] + LAPSE_S) * TICKS_PER_S + 2 * _PLACE_TICKS
        for side in (LOW, HIGH):
            past_pu = needs.reading.strain_pu[at, side] - EDGE_PU
            mark = (until + np.minimum(past_pu, 0.02) * _PLACE_TICKS_PER_PU).astype(np.int64)
            if len(rows := which(able & (past_pu > -0.009) & (mark > plan.marks[at, PLACE + side] + _PLACE_TICKS))):
                lanes, mark = at[rows], mark[rows] // DISTRICTS * DISTRICTS + self._district[at[rows], side]
                own = needs.pushes(lanes, side, DIRECTION[side] * needs.reached[lanes], 1, 1)[:, LIMIT]
                crossing = own + VALUE.take(plan.levels[lanes, 1 - side, LIMIT, :3].max(axis=1)) > 0
                plan.mark(lanes[crossing], PLACE + side, mark[crossing])
        places = plan.marks[at, PLACE : PLACE + 2]
        low, high = self._sway[at[:, None], places % DISTRICTS].T
        low_told, high_told = (places > plan.marks[at, RESET : RESET + 2]).T
        # Those in between help a side that has nothing more to ask for.
        low_spent, high_spent = (VALUE.take(plan.levels[at, :, LIMIT, 0]) >= RATIO_LIMIT).T
        lean = np.where(
            low_told & high_told,
            clip((low - high) / _LEAN_WIDTH + low_spent - high_spent, -1, 1),
            1.0 * low_told - high_told,
        )
        # Two buses of one side may take turns at being the neediest, so it leans to where they are on average.
        known = plan.lean[at] * (low_told & high_told & self._torn[at])
        self._torn[at] = low_told & high_told
        plan.lean[at] = np.where(known == 0, lean, known + (lean - known) * (TICK_S / _LEAN_S)) * plan.crossed[at]
        plan.choose(at[~plan.changed[at]])
