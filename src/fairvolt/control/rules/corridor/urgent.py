"""Claims on the present. They leave the group unfair while they cross it, but voltage comes first."""

import numpy as np

from fairvolt.control.reading import BAND_PU, DIRECTION, HIGH, LOW, clip
from fairvolt.control.rows import RowState
from fairvolt.control.rules.corridor.needs import Needs
from fairvolt.control.rules.corridor.plan import GUARD, LIMIT, NEVER, RECRUIT, RESET, VALUE
from fairvolt.control.selection import Selection, which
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
        self.patient[:] = self.wants_witness[:] = False
        for side in (LOW, HIGH):
            if len(at := which(needs.forecast.shocked[:, side] & able)):
                self._reset(needs, at, side)
        resets = needs.plan.marks[:, RESET : RESET + 2]
        for side, direction in enumerate(DIRECTION):
            busy = (needs.reading.strain_pu[:, side] > needs.tuning.pressed_pu) | (direction * push > 0)
            if len(at := which(busy | (self._spell_s[:, side] > 0))):
                self._watch(needs, at, side, busy[at], able[at], np.maximum(direction * push[at], 0))
            if len(at := which((resets[:, side] > self._known_reset[:, side]) & able)):
                _claim_anew(needs, at, side)
        self._known_reset[:] = resets
        np.maximum(needs.plan.reset_tick, resets, out=needs.plan.reset_tick)

    def impatient_s(self, at: Selection, side: int) -> Array:
        return self._spell_s[at, side] * ~self.patient[at]

    def _watch(self, needs: Needs, at: Array, side: int, busy: Array, able: Array, push: Array) -> None:
        tuning, aims, forecast = needs.tuning, needs.aims, needs.forecast
        strain_pu, crossing_s = needs.reading.strain_pu[at, side], needs.timetable.crossing_s[at]
        response_s = aims.response_s[at] + needs.reading.meter.poll_s[at] / 2
        relieved_s = self._relieved_s[at, side] = (self._relieved_s[at, side] + TICK_S) * ~busy
        going_on = relieved_s < _SPELL_ENDS_S
        spell_s = self._spell_s[at, side] = (self._spell_s[at, side] + TICK_S) * going_on
        # After a shock the promises allow time to become fair again. Without one, a short spell is the lesser harm.
        early = spell_s < tuning.patience_s - 2 * response_s - tuning.spread_share * crossing_s
        own = aims.on_its_own(at, side)
        patient = early & able & (push == 0) & ~own
        patient &= forecast.since_shock_s[at] > np.maximum(tuning.settle_s - crossing_s, tuning.settle_s / 3)
        patient &= strain_pu < np.where(aims.fought[at], tuning.fought_far_out_pu, tuning.far_out_pu)
        self.patient[at[patient]] = True
        # A strain that no neighbor shares may be a bad sensor's, so its own droop and the plan get a try first.
        unusual_pu, dismissed_pu = needs.neighbors.doubt_pu(needs.reading, at, side)
        credible = (unusual_pu == 0) | ((dismissed_pu == 0) & ~early & (strain_pu > BAND_PU))
        telling = going_on & able & (unusual_pu == 0) & ~own
        droop_s = self._droop_s[at, side] = (self._droop_s[at, side] + TICK_S * (push > 0)) * telling
        out_s = self._out_s[at, side] = (self._out_s[at, side] + TICK_S * (~patient & (strain_pu > BAND_PU))) * telling

        # Member regulators act within seconds, so a claim that must cross a wide zone would land on top of their taps.
        credible &= ~aims.tapped[at] | (spell_s > crossing_s) | (out_s > tuning.tapped_out_s + 2 * response_s)
        if len(rows := which(busy & able & credible & ~patient)):
            _claim(needs, at[rows], side, push[rows], droop_s[rows], out_s[rows], response_s[rows])
        # With its own droop spent, it keeps a guard: the buses in its care may be worse off than it can tell.
        spent = (abs(DIRECTION[side] * push + forecast.reached[at]) > 0.95 * RATIO_LIMIT) & telling & (side == LOW)
        pleading = (out_s > tuning.recruit_after_s + response_s) & (strain_pu > tuning.pressed_pu)
        _recruit(needs, at[pleading | (spent & (strain_pu > BAND_PU - tuning.guard_pu / 2))], side)

    def _reset(self, needs: Needs, at: Array, side: int) -> None:
        """A shock toward `side` has left the other side's needs behind."""
        tuning, other = needs.tuning, 1 - side
        if not len(at := at[needs.plan.levels[:, other, GUARD, 1][at] > 0]):
            return
        strain_pu, wait_s = needs.reading.strain_pu[at], needs.timetable.crossing_s[at] + tuning.lapse_s
        calm = needs.forecast.calm_s[at] > wait_s + tuning.relief_calm_s
        relieved = calm & (strain_pu[:, other] < BAND_PU - tuning.relief_pu) & needs.is_leading(at, other)
        relieved &= DIRECTION[other] * needs.plan.ratio[at, 1] > tuning.lookout_ratio
        # The last reset's own effects look like a shock too.
        wait_s = np.where(strain_pu[:, side] > tuning.reversal_pu, tuning.lapse_s, wait_s)
        rested = (needs.since_reset_s(at, other) > wait_s) & (needs.since_reset_s(at, side) > tuning.lapse_s)
        at = at[((strain_pu[:, side] > tuning.pressed_pu) | relieved) & rested]
        witnessed = needs.neighbors.since_shock_s[at, side] < tuning.lapse_s
        self.wants_witness[at[~witnessed]] = True
        needs.plan.mark(at[witnessed], RESET + other, needs.timetable.tick[at[witnessed]])


def _claim(needs: Needs, at: Array, side: int, push: Array, droop_s: Array, out_s: Array, response_s: Array) -> None:
    """Droop that lasts, or a bus that stays out, shows that the swing is overrated or that others droop too."""
    tuning, excess_pu = needs.tuning, np.maximum(needs.reading.strain_pu[at, side] - BAND_PU, 0)
    overdue = clip((out_s - 2 * response_s - tuning.overdue_s) / tuning.escalation_s, 0, 1)
    extra_pu = tuning.most_overdue * overdue * excess_pu
    lasted = clip((droop_s - 2 * response_s) / tuning.droop_tells_s, 0, 1)
    share = np.maximum(tuning.droop_share * lasted, np.minimum(extra_pu / tuning.far_pu, overdue))
    boldness = np.maximum(needs.aims.boldness[at, side], np.minimum(droop_s / tuning.droop_tells_s, 1) ** 2)
    boldness *= np.where(needs.aims.tapped[at], tuning.tapped_gain, 1)
    extra = boldness * (share * push + extra_pu / needs.reading.swing.inject[at])
    base, ahead_s = (
        DIRECTION[side] * needs.forecast.reached[at] + extra,
        response_s + needs.timetable.crossing_s[at] / 2,
    )
    needs.claim_now(at, side, needs.pushes(at, side, base, ahead_s, boldness, 1))


def _claim_anew(needs: Needs, at: Array, side: int) -> None:
    """After a reset, everyone says what they still need."""
    base = DIRECTION[side] * needs.forecast.reached[at]
    pushes = needs.pushes(at, side, base, 0, needs.aims.boldness[at, side], needs.tuning.reset_release)
    telling = (pushes[:, GUARD] > 0) | (base <= 0)
    needs.claim_now(at[telling], side, pushes[telling])


def _recruit(needs: Needs, at: Array, side: int) -> None:
    """A bus that the other side's bound leaves out of band gets help from those nearest it in voltage."""
    tuning, plan, timetable = needs.tuning, needs.plan, needs.timetable
    if len(at := at[timetable.tick[at] % TICKS_PER_S == 0]):
        at = at[VALUE.take(plan.levels[at, :, LIMIT, 0]).sum(axis=1) > 0]
        depth_pu = timetable.left(plan, at, RECRUIT + side, tuning.recruit_fade_pu_s) + tuning.recruit_pu_s
        depth_pu += tuning.recruit_gain * np.maximum(needs.reading.strain_pu[at, side] - BAND_PU, 0)
        depth_pu = np.minimum(depth_pu, tuning.most_recruit_pu)
        timetable.raise_to(plan, at, RECRUIT + side, tuning.recruit_fade_pu_s, depth_pu)
