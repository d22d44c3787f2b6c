"""Claims on the present. They leave the group unfair while they cross it, but voltage comes first."""

import numpy as np

from fairvolt.control.reading import BAND_PU, DIRECTION, HIGH, LOW, clip
from fairvolt.control.rows import RowState
from fairvolt.control.rules.corridor.needs import Needs
from fairvolt.control.rules.corridor.plan import GUARD, KNOT, LIMIT, NEVER, RECRUIT, RESET, VALUE, level
from fairvolt.units import RATIO_LIMIT, TICK_S, TICKS_PER_S, Array

_SPELL_ENDS_S = 2.0  # as the promises define a spell


class Urgent(RowState):
    def __init__(self, count: int) -> None:
        self.patient = np.zeros(count, bool)  # it has drifted out, and waits for the plan to bring it back fairly
        self.wants_witness = np.zeros(count, bool)
        self._spell_s, self._relieved_s, self._droop_s, self._out_s = (
            np.zeros((count, 2), np.float32, order="F") for _ in range(4)
        )
        self._known_reset = np.full((count, 2), NEVER, order="F")

    def step(self, needs: Needs, able: Array, push: Array) -> None:
        """`push` is what this lane's droop adds to the group's ratio."""
        known = needs.known
        self.patient[:] = self.wants_witness[:] = False
        for side in (LOW, HIGH):
            if len(at := np.flatnonzero(known.forecast.shocked[:, side] & able)):
                self._reset(needs, at, side)
        for side, direction in enumerate(DIRECTION):
            busy = (known.reading.strain_pu[:, side] > known.tuning.pressed_pu) | (direction * push > 0)
            if len(at := np.flatnonzero(busy | (self._spell_s[:, side] > 0))):
                self._watch(needs, at, side, busy[at], able[at], np.maximum(direction * push[at], 0))
            # After a reset everyone says anew what they need.
            reset = known.plan.marks[:, RESET + side]
            at = np.flatnonzero((reset > self._known_reset[:, side]) & able)
            self._known_reset[:, side] = reset
            if len(at):
                share = known.forecast.swing_share[at]
                base, release = direction * known.forecast.reached[at], known.tuning.reset_release / share
                pushes = needs.pushes(at, side, base, 0 * share, needs.boldness[at, side] / share, release)
                telling = (pushes[:, GUARD] > 0) | (base <= 0)
                claim_now(needs, at[telling], side, pushes[telling])

    def _watch(self, needs: Needs, at: Array, side: int, busy: Array, able: Array, push: Array) -> None:
        known, tuning = needs.known, needs.known.tuning
        strain_pu, crossing_s = known.reading.strain_pu[at, side], known.timetable.crossing_s[at]
        relieved_s = self._relieved_s[at, side] = (self._relieved_s[at, side] + TICK_S) * ~busy
        going_on = relieved_s < _SPELL_ENDS_S
        spell_s = self._spell_s[at, side] = (self._spell_s[at, side] + TICK_S) * going_on
        # After a shock the promises allow time to become fair again. Without one, a short spell is the lesser harm.
        response_s = needs.response_s[at] + known.reading.meter.poll_s[at] / 2
        patient = (spell_s < tuning.patience_s - 2 * response_s - tuning.spread_share * crossing_s) & able & (push == 0)
        patient &= known.forecast.since_shock_s[at] > np.maximum(tuning.settle_s - crossing_s, tuning.settle_s / 3)
        held = needs.on_its_own(at, side)
        patient &= (strain_pu < np.where(needs.fought[at], tuning.fought_far_out_pu, tuning.far_out_pu)) & ~held
        self.patient[at[patient]] = True
        unusual_pu = known.neighbors.doubt_pu(known.reading, at, side)[0]
        telling = going_on & able & (unusual_pu == 0) & ~held
        droop_s = self._droop_s[at, side] = (self._droop_s[at, side] + TICK_S * (push > 0)) * telling
        out_s = self._out_s[at, side] = (self._out_s[at, side] + TICK_S * (~patient & (strain_pu > BAND_PU))) * telling

        # Droop that lasts, or a bus that stays out, shows that the swing is overrated or that others droop too.
        overdue = clip(out_s - 2 * response_s - tuning.overdue_s, 0, tuning.most_overdue)
        share = tuning.droop_share * clip((droop_s - 2 * response_s) / tuning.droop_tells_s, 0, 1)
        boldness = np.maximum(needs.boldness[at, side], np.minimum(droop_s / tuning.bold_after_s, 1) ** 2)
        boldness *= np.where(needs.tapped[at], tuning.tapped_gain, 1)
        share = np.maximum(share, overdue / tuning.most_overdue * (strain_pu > BAND_PU)) * boldness
        base = DIRECTION[side] * known.forecast.reached[at] + share * push
        # Member regulators act within seconds, so a claim that has to cross the zone would land on top of their taps.
        gentle = patient | (needs.tapped[at] & (spell_s < tuning.tap_wait_s))
        rows = np.flatnonzero(busy & able & (~gentle | (known.forecast.calm_s[at] > crossing_s)))
        lanes, ahead_s = at[rows], (response_s + crossing_s / 2)[rows]
        gain = ((1 + overdue) * boldness)[rows] / known.forecast.swing_share[lanes]
        pushes = needs.pushes(lanes, side, base[rows], ahead_s, gain, 1)
        claim_now(needs, lanes, side, pushes, np.where(gentle[rows], tuning.fair_step, np.inf)[:, None])
        self._recruit(needs, at[(out_s > tuning.recruit_after_s + response_s) & (strain_pu > tuning.pressed_pu)], side)

    def _recruit(self, needs: Needs, at: Array, side: int) -> None:
        """A bus that the other side's bound leaves out of band gets help from those nearest it in voltage."""
        tuning, plan, timetable = needs.known.tuning, needs.known.plan, needs.known.timetable
        blocked = VALUE.take(plan.levels[at, :, LIMIT, 0]).sum(axis=1) > 0
        at = at[blocked & ~needs.on_its_own(at, side) & (timetable.tick[at] % TICKS_PER_S == 0)]
        depth_pu = timetable.left(plan, at, RECRUIT + side, tuning.recruit_fade_pu_s) + tuning.recruit_pu_s
        timetable.raise_to(plan, at, RECRUIT + side, tuning.recruit_fade_pu_s, np.minimum(depth_pu, BAND_PU))

    def _reset(self, needs: Needs, at: Array, side: int) -> None:
        """A shock toward `side` has left the other side's needs behind."""
        known, tuning, other = needs.known, needs.known.tuning, 1 - side
        at = at[known.plan.levels[at, other, GUARD, 1] > 0]
        tick, wait_s = known.timetable.tick[at], known.timetable.crossing_s[at] + tuning.lapse_s
        since_s = (tick[:, None] - known.plan.marks[at, RESET : RESET + 2]) * TICK_S
        relieved = (known.reading.strain_pu[at, other] < BAND_PU - tuning.relief_pu) & (
            known.forecast.calm_s[at] > wait_s
        )
        relieved &= (tick - needs.led_tick[at, other]) * TICK_S < wait_s + 2 * known.timetable.period_s[at]
        relieved &= DIRECTION[other] * known.plan.ratio[at, 1] > tuning.lookout_ratio
        pressed = known.reading.strain_pu[at, side] > tuning.pressed_pu
        at = at[(pressed | relieved) & (since_s[:, other] > wait_s) & (since_s[:, side] > tuning.lapse_s)]
        witnessed = known.neighbors.since_shock_s[at, side] < tuning.lapse_s
        self.wants_witness[at[~witnessed]] = True
        known.plan.mark(at[witnessed], RESET + other, known.timetable.tick[at[witnessed]])


def claim_now(needs: Needs, at: Array, side: int, pushes: Array, step: Array | float = np.inf) -> None:
    """Each raise is a flood, so it is made only when it matters, and then with something to spare."""
    tuning, plan = needs.known.tuning, needs.known.plan
    planned, held = DIRECTION[side] * plan.ratio[at], VALUE.take(plan.levels[at, side, :, :2].min(axis=2))
    opposed = plan.levels[at, 1 - side, GUARD, 1] > 0
    short = (pushes[:, GUARD] > held[:, GUARD]) | (opposed & (pushes[:, LIMIT] > held[:, LIMIT]))
    short &= pushes[:, GUARD] > np.minimum(-VALUE.take(plan.levels[at, 1 - side, GUARD].max(axis=1)), 0).clip(
        -RATIO_LIMIT
    )
    spare = (
        tuning.urgent_extra
        * (abs(pushes) + tuning.urgent_extra)
        * ~(opposed | needs.tapped[at] | needs.fought[at])[:, None]
    )
    pushes = np.minimum(pushes + spare, np.where((pushes > 1) & (side == LOW), RATIO_LIMIT, np.maximum(pushes, 1)))
    most = VALUE.searchsorted(planned + step, "right") - 1
    # Member regulators take over within seconds, so beside them a claim starts to fade at once.
    last = np.ceil(needs.known.timetable.reachable(at)) + 1
    last = np.where(needs.tapped[at] & (pushes[:, GUARD] > 0), np.minimum(last, tuning.tapped_knots), last)
    span = (last[:, None] >= KNOT) & short[:, None]
    plan.claim(at, side, (np.minimum(level(pushes)[..., None], most[:, None]) * span[:, None]).astype(np.uint8))
    needs.led_tick[at[short], side] = needs.known.timetable.tick[at[short]]
