"""Claims for the first knot that the whole group can move toward together, so that it stays fair."""

from typing import Annotated, Any

import numpy as np

from fairvolt.compiled import F32, U8, cells, inlined, integer, maximum, minimum, single, where
from fairvolt.control.batch.rows import LaneState
from fairvolt.control.rules.corridor.agree.draft import Timetable
from fairvolt.control.rules.corridor.claim.claims import Claims
from fairvolt.control.rules.corridor.claim.recharge import LOOKOUT_RATIO, Recharge, is_off_target
from fairvolt.control.rules.corridor.need.values import KEEP_PU
from fairvolt.control.rules.corridor.options import Options
from fairvolt.control.rules.corridor.plan import GUARD, LIMIT, SPARE_RATIO, Plan, level
from fairvolt.control.rules.corridor.regulators.values import Pushes
from fairvolt.control.rules.corridor.thresholds import FREE_SPILL, SPILLING
from fairvolt.control.sensing.reading import HIGH, LOW, BySide, direction_of
from fairvolt.units import Array

_FIRST_TURN = 0.7  # in slots: how long the others leave a renewal to the lane that set the bound,
_TURN_PER_RATIO = 8.0  # and how much longer for each unit of ratio that they need less
_ARRIVING, _ARRIVING_S = 0.1, 15.0  # with so much on its way after a reset, a bus cannot tell what it will bear

_ByRank = Annotated[Any, cells(np.float64, 2)]


class Planning(LaneState):
    """Its methods are called in their order, from `begin` on for one side and then the other."""

    _recharge: Recharge
    _raise_gain: F32
    _spreading_gain: F32
    _release_share: F32
    _horizon: U8
    _far_ratio: F32  # there,
    _earlier_ratio: F32  # and a knot before
    _far_need: BySide  # at the limit
    # Pushes for that side.
    _now: F32
    _planned: F32  # at the horizon,
    _before: F32  # and a knot earlier
    _recharging: F32
    _exact: _ByRank
    _eased: _ByRank

    def start(self, settings: Array, options: Options) -> None:
        self._recharge.start(settings, options)
        self._raise_gain, self._spreading_gain = options.raise_gain, 1 / options.raise_gain
        self._release_share = options.release_share

    @inlined
    def find_horizon(self, timetable: Timetable) -> None:
        self._horizon = timetable.horizon()

    @inlined
    def look_ahead(self, plan: Plan) -> None:
        """Each lane has a knot of its own, which would keep the other loops from being vectorized."""
        far = self._horizon
        self._earlier_ratio, self._far_ratio = plan.ratio[far - 1], plan.ratio[far]
        self._far_need[LOW], self._far_need[HIGH] = plan.need(LOW, LIMIT, far), plan.need(HIGH, LIMIT, far)

    @inlined
    def begin(self, side: int, charge_drift: float) -> bool:
        """Says whether it may want to `recharge`."""
        self._recharging = -np.inf
        return is_off_target(direction_of(side) * charge_drift)

    @inlined
    def recharge(self, claims: Claims, side: int, charge_drift: float) -> None:
        self._recharging = self._recharge.push(claims, side, direction_of(side) * charge_drift, self._horizon)

    @inlined
    def consider(self, claims: Claims, side: int, common: float) -> bool:
        """Says whether it may have to claim."""
        direction = direction_of(side)
        self._now, self._before = direction * common, direction * self._earlier_ratio
        self._planned = planned = direction * self._far_ratio
        floor = where(planned < 0, planned - LOOKOUT_RATIO, maximum(self._far_need[side], 0))
        return claims.needs.may_need(side, floor) | claims.made_lately(side) | (self._recharging > 0)

    @inlined
    def weigh(self, claims: Claims, side: int) -> None:
        """What it needs, and the same with only a share of its slack released. Quicker for a tile than for a few."""
        needs, now, reached = claims.needs, self._now, claims.needs.helped(side)
        # While a claim on the present spreads, its shortfall must not be counted again.
        spreading = needs.prior.calm_s < claims.timetable.notice_s()
        spreading |= needs.voltage.strain_pu[side] > needs.own.pressed_pu
        gain = needs.limits.gain(where(spreading, self._spreading_gain, self._raise_gain))
        base, extra_pu = where(spreading, minimum(reached, now), reached), where(spreading, 0.0, needs.overdue_pu(side))
        if side == HIGH:
            extra_pu = maximum(extra_pu, needs.brightening_pu((self._horizon + 1) * claims.timetable.period_s))
            extra_pu += needs.foreseen_loss_pu()
        guard, limit = needs.reckon(side, base, gain, single(1), extra_pu)
        wanted, before = Pushes(maximum(guard, self._recharging), limit), maximum(self._before, reached)
        self._exact[GUARD], self._exact[LIMIT] = needs.limits.planned(wanted, side, before, claims.timetable.period_s)
        release = maximum(needs.limits.least_spill_release * (side == HIGH), self._release_share)
        base = where(spreading, now, maximum(reached, now))
        self._eased[GUARD], self._eased[LIMIT] = needs.reckon(side, base, 0, release)

    @inlined
    def has_need(self) -> bool:
        """A bus that can bear the other side's push stays quiet until that push comes near what it can bear."""
        return self._exact[GUARD] > where(self._planned < 0, self._planned - LOOKOUT_RATIO, -maximum(self._now, 0))

    @inlined
    def claim(self, claims: Claims, side: int) -> None:
        needs, now, planned, opposed = claims.needs, self._now, self._planned, self._planned < 0
        eased = exact = Pushes(self._exact[GUARD], self._exact[LIMIT])
        if claims.is_receding(side):
            return
        if opposed and claims.was_overtaken(side, _ARRIVING_S) and abs(needs.helped(side) - now) > _ARRIVING:
            return
        # From beyond 1.0 pu, what it can bear rests wholly on its swing. An overrated one would make a false conflict.
        if opposed and needs.voltage.strain_pu[side] < 0 and needs.terms.anticipates:
            return
        if not (opposed or needs.limits.counts_on_taps):
            binds = claims.plan.levels[1 - side, GUARD, 1] > 0
            limit = exact.limit if binds else maximum(exact.limit, self._eased[LIMIT])
            eased = Pushes(maximum(exact.guard, self._eased[GUARD]), limit)
        if not opposed and needs.awaits_reading(side, now):
            eased = Pushes(maximum(eased.guard, now), eased.limit)
        # A spill has just been withdrawn. To plan it again by the swing would void that trial before it shows.
        if side == HIGH and needs.helped(side) > SPILLING > maximum(now, planned) and needs.has_room():
            exact, eased = exact.at_most(1 + FREE_SPILL), eased.at_most(1 + FREE_SPILL)
        spare = minimum(SPARE_RATIO, KEEP_PU / needs.voltage.swing.inject) * (exact.guard > self._recharging)
        if opposed or eased.guard > 0:
            _bid(claims, side, exact, eased, spare, integer(self._horizon))


@inlined
def _bid(claims: Claims, side: int, exact: Pushes, eased: Pushes, spare: float, far: int) -> None:
    plan, timetable = claims.plan, claims.timetable
    held, held_limit = plan.need(side, GUARD, far), plan.need(side, LIMIT, far)
    # Its need at the limit matters only against the other side. Until then it is told roughly, and is no news.
    binds = plan.levels[1 - side, GUARD, far] > 0
    short = exact.guard > held + 1e-4 or (binds and exact.limit > held_limit + 1e-4)
    if short:
        guard, limit = minimum(eased.guard + spare, maximum(eased.guard, 1)), eased.limit
    else:
        guard, limit = minimum(eased.guard, held), minimum(eased.limit, held_limit)
    guard = maximum(guard, limit)
    if not short:
        fading = guard > plan.need(side, GUARD, far + 1) + 1e-4
        fading |= binds and limit > plan.need(side, LIMIT, far + 1) + 1e-4
        if not fading:
            return
        # The low side's need has single precision.
        turn = (
            _turn(claims, side, held - single(exact.guard)) if side == LOW else _turn(claims, side, held - exact.guard)
        )
        if not timetable.reachable() + 1 - far > turn:
            return
    if not binds:
        limit -= limit % LOOKOUT_RATIO
    # It holds for a knot more than it must, so that a late renewal is harmless, and for two in steady weather.
    steady = not short and guard >= held
    last = far + 1 + (steady and (side == LOW or guard < SPILLING))  # a spill must be able to end in time
    guard_level, limit_level = level(guard), level(limit)
    # Knots that have had no claim must not dip.
    first = far - timetable.skipped_knots()
    between = plan.levels[side, GUARD, first - 1]
    claims.make(side, min(guard_level, between), min(limit_level, between), first, far - 1)
    claims.make(side, guard_level, limit_level, far, last)


@inlined
def _turn(claims: Claims, side: int, unneeded: float) -> float:
    """Whoever set the bound renews it first, so that the others find their need met. The neediest follow."""
    turn = _TURN_PER_RATIO * unneeded + _FIRST_TURN
    return minimum(turn / 7, _FIRST_TURN) if claims.is_leading(side) else turn
