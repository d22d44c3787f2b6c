"""Claims on the present. They leave the group unfair while they cross it, but voltage comes first."""

import numpy as np

from fairvolt.compiled import F32, compiled, inlined, integer, maximum, minimum, single, where
from fairvolt.control.batch.rows import LaneState
from fairvolt.control.command.droop import PRESSED_PU
from fairvolt.control.rules.corridor.claim.claims import SLIDE_S, Claims
from fairvolt.control.rules.corridor.frame import News
from fairvolt.control.rules.corridor.need.values import Needs
from fairvolt.control.rules.corridor.plan import GUARD, KNOTS, LIMIT, NEVER, PLACE, RESET, Ticks, level
from fairvolt.control.rules.corridor.regulators.values import Pushes, as_fine_as
from fairvolt.control.rules.corridor.thresholds import LAPSE_S, QUICK_S, SLIDE_POLL_S, SPILLING
from fairvolt.control.sensing.reading import BAND_PU, HIGH, LOW, direction_of
from fairvolt.units import RATIO_LIMIT, TICK_S, TICKS_PER_S, Array

_TELLING_PU = 0.02  # with less strain, and the ratio on the move, a lane can tell little of its need
_FAR_OUT_PU = 0.062  # only a new shock takes a bus this far at once
_SURELY_OUT_PU = 0.08
_LASTING_PUSH, _RENEWED_S = 0.1, 4.5
_DEEP_SAG_PU = 0.02  # in one reading
_SAGGING_PU = -0.01  # a bus that is still higher than this has only lost some of its rise
_WIDE_S = 10.0  # of crossing
_FRESH_S = 1.5  # so soon after a shock, the needs that a lane has heard of are mostly older
_SHORT_RATIO = 0.7  # under 1, since a lane near the source underrates the sag
_ROOMY_PU = 0.04  # a high bus with less strain does not object soon after a reset
_OVERSHOT_PU, _OVERSHOOT_S = 0.047, 16.0
_HELD_SHARE = 0.89  # a claim adds its spare


class Pressing(LaneState):
    """A bus claims the present at its limit. Where nobody need be fair, it does so already at its guard.

    A slow lane in a slide goes by where its bus is heading.
    """

    _raise_gain: F32
    _places_at_shock: Ticks  # those marks as they were at its last shock

    def start(self, raise_gain: float) -> None:
        self._raise_gain, self._places_at_shock = raise_gain, NEVER

    @inlined
    def step(self, claims: Claims) -> None:
        needs = claims.needs
        if needs.sensed.since_shock_s == 0:
            for side in range(2):
                self._places_at_shock[side] = claims.plan.marks[PLACE + side]
        for side in range(2):
            if is_pressed(claims, side):
                self._press(claims, side)

    @compiled
    def _press(self, claims: Claims, side: int) -> None:
        needs, plan, other = claims.needs, claims.plan, 1 - side
        strain_pu, ahead_pu, helped = needs.voltage.strain_pu[side], needs.own.ahead_pu[side], needs.helped(side)
        gain = needs.limits.gain(self._raise_gain if plan.apart else 1.0)
        extra_pu = gain * needs.overdue_pu(side)
        if side == HIGH:
            extra_pu = maximum(extra_pu, needs.drooped_pu(claims.timetable.crossing_s))
        guard, limit = needs.pushes(side, helped, gain, single(1), extra_pu)
        if ahead_pu > 0:
            guard = as_fine_as(side, maximum(guard, _guard_ahead(needs, side)))
        pushes = needs.limits.sudden(Pushes(guard, limit), side, helped)
        # Needs that keep it out may be stale, or come from beyond a one-way cut. Those that are real come back.
        stale = pushes.limit + plan.most_needed(other, LIMIT, KNOTS) > 0 and not self._is_upheld(claims, side)
        # In a wide or slow zone, even a guard from before a shock would hold it back for too long.
        hindered = pushes.guard + plan.most_needed(other, GUARD, KNOTS) > 0
        overtaken = hindered and needs.own.thrown_pu[side] > 0 and (ahead_pu > 0 or needs.sensed.in_shock())
        stale |= overtaken and strain_pu + ahead_pu > PRESSED_PU
        stale |= side == LOW and _has_fallen_from_own_spill(claims)
        hindered &= needs.sensed.since_shock_s < _FRESH_S + needs.voltage.poll_s - TICK_S
        hindered &= plan.marks[PLACE + other] < claims.timetable.tick
        hindered &= side == LOW or strain_pu > PRESSED_PU  # a high source puts many in their guard at any time
        last_reset = plan.marks[RESET + other]
        if stale or hindered:
            _reset_at_shock(claims, other)
        if stale:
            claims.reset(other, LAPSE_S)
        is_sure = ahead_pu == 0 and needs.voltage.poll_s < SLIDE_POLL_S  # or what it can bear is outdated
        if plan.marks[RESET + other] != last_reset and needs.terms.resets_gently and is_sure:
            _leave_standing(claims, other, -maximum(pushes.guard, helped))
        claims.make_now_as_gained(side, pushes)

    @inlined
    def _is_upheld(self, claims: Claims, side: int) -> bool:
        """Whether the other side's needs, which keep this bus out, still count as real."""
        needs, other = claims.needs, 1 - side
        place, out_s = claims.plan.marks[PLACE + other], needs.own.out_s[side]
        named = place > claims.timetable.tick and (needs.voltage.strain_pu[side] < _FAR_OUT_PU or out_s > LAPSE_S)
        # A real conflict renews its mark every few seconds. One from before the last shock may have ended with it.
        outdated = place == self._places_at_shock[other] and needs.sensed.since_shock_s > _RENEWED_S
        # Those that have only just come are as new as its own. A reset would leave their buses unprotected for a while.
        just_come = direction_of(side) * needs.prior.lasting > -_LASTING_PUSH
        # So have those that answered a slide's reset, though `lasting` still holds the push from before it.
        just_come |= needs.own.since_thrown_s[side] < _OVERSHOOT_S and claims.was_overtaken(other, _OVERSHOOT_S)
        return (named and not outdated) or (just_come and out_s < LAPSE_S)


@compiled
def _leave_standing(claims: Claims, side: int, push: float) -> None:
    """With a reset of that side: as much of its headroom as this lane's bus can bear.

    Slow lanes take seconds to claim anew. To give nothing meanwhile would throw them out, and the zone would ring.
    """
    if push > 0:
        claims.make(side, level(minimum(push, 1.0)), level(-RATIO_LIMIT), 0, claims.timetable.horizon())


@inlined
def is_pressed(claims: Claims, side: int) -> bool:
    needs, own = claims.needs, claims.needs.own
    unbound = needs.sensed.in_shock() | claims.plan.apart
    # A claim ahead of a slide may have overshot, and fairness is not yet due again.
    overshot = (needs.helped(side) < -_LASTING_PUSH) & (own.since_thrown_s[1 - side] < _OVERSHOOT_S)
    pressed_pu = where(overshot & ~claims.plan.at_odds, _OVERSHOT_PU, own.pressed_pu)
    bearable_pu = where(unbound, BAND_PU - own.guard_pu[side], pressed_pu) - own.ahead_pu[side]
    strained = (needs.voltage.strain_pu[side] > bearable_pu) & own.able
    return strained and needs.unsuspected_pu(side) > minimum(bearable_pu, PRESSED_PU)


@inlined
def _has_fallen_from_own_spill(claims: Claims) -> bool:
    """Its bus may seem to bear that spill only because inverters that wait to re-enter have yet to follow it."""
    needs = claims.needs
    has_asked = claims.plan.ratio[1] < -SPILLING and claims.made_lately(HIGH)
    return has_asked and needs.sensed.in_shock() and needs.terms.judges_spill and not claims.plan.at_odds


@inlined
def _guard_ahead(needs: Needs, side: int) -> float:
    """For where its bus will be when the help comes. A forecast spills no sun, and makes no conflict."""
    guard = needs.pushes(side, needs.helped(side), 1, single(1), needs.own.ahead_pu[side]).guard
    return minimum(guard, RATIO_LIMIT if side == LOW else 1.0)


class Foresight(LaneState):
    """In a wide zone, news that the far end is short comes too late. A lane's own share of the sag says as much."""

    _far_share: F32  # of its own moves
    _sag_pu: F32  # a deep one that it has yet to answer

    def start(self, settings: Array) -> None:
        self._far_share = np.maximum(settings["zone_swing_pu"] / settings["swing_pu"][:, 2], 1)

    @inlined
    def watch(self, claims: Claims) -> None:
        step_pu = claims.needs.voltage.step_pu
        is_deep = (step_pu < -_DEEP_SAG_PU) & (claims.timetable.crossing_s > _WIDE_S)
        self._sag_pu = where(claims.needs.sensed.since_shock_s < LAPSE_S, where(is_deep, -step_pu, self._sag_pu), 0.0)

    @inlined
    def step(self, claims: Claims) -> None:
        needs = claims.needs
        if self._sag_pu > 0 and needs.own.able and needs.sensed.in_shock() and needs.terms.may_overshoot:
            self._answer(claims)

    @compiled
    def _answer(self, claims: Claims) -> None:
        prior, voltage = claims.needs.prior, claims.needs.voltage
        far_pu = voltage.own_strain_pu[LOW] + self._sag_pu * (self._far_share - 1) - BAND_PU
        sagging = voltage.own_strain_pu[LOW] > _SAGGING_PU
        # In a reversal it only stops pushing the other way, since to overshoot would deepen the next one.
        if prior.lasting < -_LASTING_PUSH:
            if sagging and far_pu > 0:
                _reset_at_shock(claims, HIGH)
            return
        self._sag_pu = 0.0
        if sagging and prior.reached + far_pu / (voltage.swing.inject * self._far_share) > _SHORT_RATIO:
            claims.guard_now(LOW, RATIO_LIMIT)


@inlined
def _is_reversal(needs: Needs, side: int) -> bool:
    """Away from this side. A slow lane may take its zone's own move for a shock, above all in a conflict."""
    was_helped = maximum(needs.helped(side), direction_of(side) * needs.prior.lasting) > _LASTING_PUSH
    is_far_out = needs.voltage.strain_pu[1 - side] > _FAR_OUT_PU and not needs.prior.at_odds
    return was_helped and (needs.own.thrown_pu[1 - side] > 0 or is_far_out)


@compiled
def _reset_at_shock(claims: Claims, side: int) -> None:
    """In a wide or slow zone each shock may reset a side, however recent the last reset.

    All date it from the shock. Otherwise the latest reset would cross the zone, and void what was claimed since.
    A slow lane does not round that date down, or readings from before the shock would pass for new ones.
    """
    needs, timetable = claims.needs, claims.timetable
    may_reset = timetable.crossing_s > _WIDE_S and needs.own.response_s < QUICK_S and needs.terms.may_overshoot
    if needs.own.anticipates():
        may_reset = _is_reversal(needs, side)
    if may_reset and needs.sensed.in_shock():
        tick = timetable.tick - integer(np.rint(needs.sensed.since_shock_s * TICKS_PER_S))
        tick -= 1 if needs.own.anticipates() else tick % TICKS_PER_S
        if tick > claims.plan.marks[RESET + side] + LAPSE_S * TICKS_PER_S:
            claims.plan.mark(RESET + side, tick)


@inlined
def take_over(claims: Claims) -> None:
    """A reflex that has barely held its bus shows that few others help. By the swing, it would ask for too little."""
    reflex = claims.needs.effort.vain_reflex
    if reflex > 0 and claims.needs.own.able and not claims.plan.at_odds:
        claims.guard_now(LOW, reflex)


@inlined
def keep_freed_vars(claims: Claims) -> None:
    """The plan's spill has faded in a silence. If the vars went with it, the bus would be out before any new claim."""
    if claims.needs.effort.freeing_push > 0 and claims.needs.own.able:
        claims.guard_now(HIGH, claims.needs.effort.freeing_push)


@compiled
def resume(claims: Claims, news: News, held_ratio: float) -> None:
    """If its neighbors have restarted too and nobody has a plan, what they all still do becomes the plan."""
    not_alone = False
    for delivery in news.of(claims.plan.row):
        not_alone |= news.told(delivery).resuming
    # A first claim for a later knot is no plan for now: the vars would end before it began.
    is_idle = claims.needs.prior.ratio == 0
    if not_alone and is_idle and claims.needs.sensed.seen_ticks > TICKS_PER_S and abs(held_ratio) > 0:
        # Standby curves may have pushed both ways in one zone, which is no conflict.
        claims.guard_now(LOW if held_ratio > 0 else HIGH, abs(held_ratio) * _HELD_SHARE)


@inlined
def void_stale(claims: Claims, silent_s: float) -> None:
    """A lane whose curve works against the plan that it last heard resets that side, for when it is heard again."""
    if silent_s > LAPSE_S:
        for side in range(2):
            direction = direction_of(side)
            if direction * claims.needs.effort.applied < -_LASTING_PUSH and direction * claims.plan.ratio[1] > 0:
                claims.reset(side, LAPSE_S)


@inlined
def claim_anew(claims: Claims) -> None:
    """After a reset, everyone says what they still need."""
    needs = claims.needs
    for side in range(2):
        may_answer = needs.own.able and not claims.is_receding(side)
        if may_answer and claims.plan.take_voided(side) and _knows_its_need(needs, side):
            _claim_anew(claims, side)


@inlined
def _knows_its_need(needs: Needs, side: int) -> bool:
    """A bus that is not near its limit does if it would be far out without its zone's push."""
    strain_pu = needs.voltage.strain_pu[side]
    helped_pu = direction_of(side) * needs.voltage.swing.voltage_pu(needs.prior.reached)
    return (strain_pu > _TELLING_PU) | (strain_pu + helped_pu > _SURELY_OUT_PU)


@compiled
def _claim_anew(claims: Claims, side: int) -> None:
    needs = claims.needs
    pushes = needs.pushes(side, needs.helped(side), needs.limits.gain(single(1)), single(1))
    # Unless a spill has been claimed again, a bus with room tries doing without.
    claimed_again = claims.plan.need(HIGH, LIMIT, 1) >= SPILLING and needs.terms.judges_spill
    if side == HIGH and needs.has_room() and not claimed_again:
        pushes = pushes.at_most(1.0)
    if pushes.guard > 0:
        claims.make_now_as_gained(side, pushes)


@inlined
def is_pushed_toward_limit(needs: Needs, common: float) -> bool:
    strain_pu = needs.voltage.strain_pu
    return (common < 0) & (strain_pu[LOW] > _TELLING_PU) | (common > 0) & (strain_pu[HIGH] > _TELLING_PU)


@inlined
def object_to(claims: Claims, common: float) -> None:
    """The ratio has just left its plan. A bus that `is_pushed_toward_limit` says at once what it can bear."""
    side = LOW if common < 0 else HIGH
    if claims.is_receding(side):
        return
    if side == HIGH and claims.was_overtaken(side, SLIDE_S) and claims.needs.voltage.strain_pu[side] < _ROOMY_PU:
        return
    # A side that asks for everything will take all that it is offered, and no offer ends that conflict.
    # Otherwise, in a wide zone, much of the change has come before the news of it.
    insatiable = claims.plan.need(1 - side, LIMIT, 0) >= RATIO_LIMIT
    pushes = claims.need_now(side, 1.0 if insatiable else 1.25 + claims.timetable.crossing_s / 10)
    if pushes.limit > -abs(common):
        claims.make_now(side, pushes)
