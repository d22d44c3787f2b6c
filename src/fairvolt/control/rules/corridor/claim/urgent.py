"""Claims on the present. They leave the group unfair while they cross it, but voltage comes first."""

import numpy as np

from fairvolt.control.droop import PRESSED_PU
from fairvolt.control.reading import BAND_PU, DIRECTION, HIGH, LOW
from fairvolt.control.rows import RowState
from fairvolt.control.rule import View
from fairvolt.control.rules.corridor.claim.claims import Claims
from fairvolt.control.rules.corridor.frame import News
from fairvolt.control.rules.corridor.need.values import Needs
from fairvolt.control.rules.corridor.plan import GUARD, LIMIT, NEVER, PLACE, RESET, VALUE
from fairvolt.control.rules.corridor.thresholds import LAPSE_S, QUICK_S, SPILLING
from fairvolt.control.selection import which
from fairvolt.units import RATIO_LIMIT, TICKS_PER_S, Array

_TELLING_PU = 0.02  # with less strain, and the ratio on the move, a lane can tell little of its need
_FAR_OUT_PU = 0.062  # only a new shock takes a bus this far at once
_LASTING_PUSH, _RENEWED_S = 0.1, 4.5
_DEEP_SAG_PU = 0.02  # in one reading
_SAGGING_PU = -0.01  # a bus that is still higher than this has only lost some of its rise
_WIDE_S = 10.0  # of crossing
_FRESH_S = 1.5  # so soon after a shock, the needs that a lane has heard of are mostly older
_SHORT_RATIO = 0.7  # under 1, since a lane near the source underrates the sag
_HELD_SHARE = 0.89  # a claim adds its spare


class Pressing(RowState):
    """A bus claims the present at its limit. Where nobody need be fair, it does so already at its guard.

    A slow lane in a slide goes by where its bus is heading.
    """

    def __init__(self, count: int) -> None:
        self._places_at_shock = np.full((count, 2), NEVER)  # those marks as they were at its last shock

    def step(self, claims: Claims, raise_gain: float) -> None:
        needs, plan, voltage = claims.needs, claims.plan, claims.needs.voltage
        unbound = needs.sensed.in_shock() | plan.apart
        at = which(needs.sensed.since_shock_s == 0)
        self._places_at_shock[at] = plan.marks[at, PLACE : PLACE + 2]
        for side in (LOW, HIGH):
            strain_pu, other = voltage.strain_pu[:, side], 1 - side
            ahead_pu = needs.ahead_pu[:, side]
            guarded_pu = BAND_PU - needs.guard_pu[:, side]
            bearable_pu = np.where(unbound, guarded_pu, needs.pressed_pu) - ahead_pu
            if not len(at := which((strain_pu > bearable_pu) & needs.able)):
                continue
            at = at[needs.unsuspected_pu(at, side) > np.minimum(bearable_pu[at], PRESSED_PU)]
            gain = needs.limits.gain(at, np.where(plan.apart[at], raise_gain, 1))
            extra_pu = gain * needs.overdue_pu(at, side)
            if side == HIGH:
                extra_pu = np.maximum(extra_pu, needs.drooped_pu(at, claims.timetable.crossing_s[at]))
            pushes = needs.pushes(at, side, needs.helped(at, side), gain, 1, extra_pu)
            if len(rows := which(ahead_pu[at] > 0)):
                pushes[rows, GUARD] = np.maximum(pushes[rows, GUARD], _guard_ahead(needs, at[rows], side))
            pushes = needs.limits.sudden(pushes, at, side, needs.helped(at, side))
            # Needs that keep it out may be stale, or come from beyond a one-way cut. Those that are real come back.
            blocked = pushes[:, LIMIT] + VALUE.take(plan.levels[at, other, LIMIT].max(axis=1)) > 0
            stale = blocked & ~self._is_upheld(claims, at, side)
            # In a wide or slow zone, even a guard from before a shock would hold it back for too long.
            hindered = pushes[:, GUARD] + VALUE.take(plan.levels[at, other, GUARD].max(axis=1)) > 0
            overtaken = hindered & (needs.thrown_pu[at, side] > 0) & ((ahead_pu[at] > 0) | needs.sensed.in_shock()[at])
            stale |= overtaken & (strain_pu[at] + ahead_pu[at] > PRESSED_PU)
            hindered &= needs.sensed.since_shock_s[at] < _FRESH_S
            hindered &= plan.marks[at, PLACE + other] < claims.timetable.tick[at]
            # A high source puts many in their guard at any time.
            hindered &= (side == LOW) | (strain_pu[at] > PRESSED_PU)
            _reset_at_shock(claims, at[stale | hindered], other)
            claims.reset(at[stale], other)
            claims.make_now(at, side, pushes)

    def _is_upheld(self, claims: Claims, at: Array, side: int) -> Array:
        """Whether the other side's needs, which keep these buses out, still count as real."""
        needs, plan, other = claims.needs, claims.plan, 1 - side
        place, out_s = plan.marks[at, PLACE + other], needs.out_s[at, side]
        named = place > claims.timetable.tick[at]
        named &= (needs.voltage.strain_pu[at, side] < _FAR_OUT_PU) | (out_s > LAPSE_S)
        # A real conflict renews its mark every few seconds. One from before the last shock may have ended with it.
        outdated = (place == self._places_at_shock[at, other]) & (needs.sensed.since_shock_s[at] > _RENEWED_S)
        # Those that have only just come are as new as its own. A reset would leave their buses unprotected for a while.
        just_come = (DIRECTION[side] * needs.prior.lasting[at] > -_LASTING_PUSH) & (out_s < LAPSE_S)
        return (named & ~outdated) | just_come


def _guard_ahead(needs: Needs, at: Array, side: int) -> Array:
    """For where its bus will be when the help comes. A forecast spills no sun, and makes no conflict."""
    guard = needs.pushes(at, side, needs.helped(at, side), 1, 1, needs.ahead_pu[at, side])[:, GUARD]
    return np.minimum(guard, RATIO_LIMIT if side == LOW else 1)


class Foresight(RowState):
    """In a wide zone, news that the far end is short comes too late. A lane's own share of the sag says as much."""

    def __init__(self, settings: Array) -> None:
        self._far_share = np.maximum(settings["zone_swing_pu"] / settings["swing_pu"][:, 2], 1)  # of its own moves
        self._sag_pu = np.zeros(len(settings), np.float32)  # a deep one that it has yet to answer

    def step(self, claims: Claims) -> None:
        needs, voltage = claims.needs, claims.needs.voltage
        at = which((voltage.step_pu < -_DEEP_SAG_PU) & (claims.timetable.crossing_s > _WIDE_S))
        self._sag_pu[at] = -voltage.step_pu[at]
        self._sag_pu *= needs.sensed.since_shock_s < LAPSE_S
        if not len(at := which(self._sag_pu > 0)):
            return
        at = at[needs.able[at] & needs.sensed.in_shock()[at] & needs.terms.may_overshoot[at]]
        far_pu = voltage.own_strain_pu[at, LOW] + self._sag_pu[at] * (self._far_share[at] - 1) - BAND_PU
        # In a reversal it only stops pushing the other way, since to overshoot would deepen the next one.
        reversal = needs.prior.lasting[at] < -_LASTING_PUSH
        sagging = voltage.own_strain_pu[at, LOW] > _SAGGING_PU
        _reset_at_shock(claims, at[reversal & sagging & (far_pu > 0)], HIGH)
        self._sag_pu[at[~reversal]] = 0
        need = needs.prior.reached[at] + far_pu / (voltage.swing.inject[at] * self._far_share[at])
        at = at[(need > _SHORT_RATIO) & sagging & ~reversal]
        claims.guard_now(at, LOW, RATIO_LIMIT)


def _reset_at_shock(claims: Claims, at: Array, side: int) -> None:
    """In a wide zone each shock may reset a side, however recent the last reset.

    All date it from the shock. Otherwise the latest reset would cross the zone, and void what was claimed since.
    """
    needs, timetable = claims.needs, claims.timetable
    at = at[(timetable.crossing_s[at] > _WIDE_S) & (needs.response_s[at] < QUICK_S) & needs.terms.may_overshoot[at]]
    at = at[needs.sensed.in_shock()[at]]
    tick = timetable.tick[at] - np.rint(needs.sensed.since_shock_s[at] * TICKS_PER_S).astype(np.int64)
    tick -= tick % TICKS_PER_S
    due = tick > claims.plan.marks[at, RESET + side] + LAPSE_S * TICKS_PER_S
    claims.plan.mark(at[due], RESET + side, tick[due])


def take_over(claims: Claims) -> None:
    """A reflex that has barely held its bus shows that few others help. By the swing, it would ask for too little."""
    if (reflex := claims.needs.effort.vain_reflex) is not None:
        at = which((reflex > 0) & claims.needs.able & ~claims.plan.at_odds)
        claims.guard_now(at, LOW, reflex[at])


def resume(claims: Claims, view: View, news: News) -> None:
    """If its neighbors have restarted too and nobody has a plan, what they all still do becomes the plan."""
    if view.held_ratio is None:
        return
    at = np.unique(news.lane[news.resuming])
    at = at[np.asarray(view.resuming)[at] & ~claims.plan.active[at]]
    at = at[claims.needs.sensed.seen_ticks[at] > TICKS_PER_S]
    for side, direction in enumerate(DIRECTION):
        held = at[direction * view.held_ratio[at] > 0]
        # Standby curves may have pushed both ways in one zone, which is no conflict.
        claims.guard_now(held, side, direction * view.held_ratio[held] * _HELD_SHARE)


def void_stale(claims: Claims, silent_s: Array) -> None:
    """A lane whose curve works against the plan that it last heard resets that side, for when it is heard again."""
    applied = claims.needs.effort.applied
    if len(at := which((silent_s > LAPSE_S) & (applied != 0))):
        for side, direction in enumerate(DIRECTION):
            opposed = (direction * applied[at] < -_LASTING_PUSH) & (direction * claims.plan.ratio[at, 1] > 0)
            claims.reset(at[opposed], side)


def claim_anew(claims: Claims) -> None:
    """After a reset, everyone says what they still need."""
    needs = claims.needs
    for side in (LOW, HIGH):
        if len(at := claims.plan.take_voided(side, needs.able)):
            at = at[needs.voltage.strain_pu[at, side] > _TELLING_PU]
            pushes = needs.pushes(at, side, needs.helped(at, side), needs.limits.gain(at, 1), 1)
            # Unless a spill has been claimed again, a bus with room tries doing without.
            roomy = needs.has_room(at) & (side == HIGH)
            roomy &= (VALUE.take(claims.plan.levels[at, HIGH, LIMIT, 1]) < SPILLING) | ~needs.terms.judges_spill[at]
            pushes[roomy] = np.minimum(pushes[roomy], 1)
            claims.make_now(at[needy := pushes[:, GUARD] > 0], side, pushes[needy])


def object_to(claims: Claims, at: Array, common: Array) -> None:
    """The ratio has just left its plan. A bus that it would push out says at once what it can bear."""
    needs = claims.needs
    for side, direction in enumerate(DIRECTION):
        if len(lanes := at[(direction * common[at] < 0) & (needs.voltage.strain_pu[at, side] > _TELLING_PU)]):
            # In a wide zone much of the change has come before the news of it.
            release = 1.25 + claims.timetable.crossing_s[lanes] / 10
            # A side that asks for everything will take all that it is offered, and no offer ends that conflict.
            release[VALUE.take(claims.plan.levels[lanes, 1 - side, LIMIT, 0]) >= RATIO_LIMIT] = 1
            pushes = needs.pushes(lanes, side, needs.helped(lanes, side), 1, release)
            harmed = pushes[:, LIMIT] > direction * common[lanes]
            claims.make_now(lanes[harmed], side, pushes[harmed])
