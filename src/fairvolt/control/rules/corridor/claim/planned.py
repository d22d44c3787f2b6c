"""Claims for the first knot that the whole group can move toward together, so that it stays fair."""

from fairvolt.compiled import F32, compiled, inlined, maximum, minimum, single
from fairvolt.control.reading import HIGH, LOW, direction_of
from fairvolt.control.rows import LaneState
from fairvolt.control.rules.corridor.claim.claims import Claims
from fairvolt.control.rules.corridor.claim.recharge import LOOKOUT_RATIO, Recharge
from fairvolt.control.rules.corridor.need.values import KEEP_PU
from fairvolt.control.rules.corridor.options import Options
from fairvolt.control.rules.corridor.plan import GUARD, LIMIT, SPARE_RATIO, level
from fairvolt.control.rules.corridor.regulators.values import Pushes
from fairvolt.control.rules.corridor.thresholds import FREE_SPILL, SPILLING
from fairvolt.units import Array

_FIRST_TURN = 0.7  # in slots: how long the others leave a renewal to the lane that set the bound,
_TURN_PER_RATIO = 8.0  # and how much longer for each unit of ratio that they need less


class Planning(LaneState):
    _recharge: Recharge
    _raise_gain: F32
    _spreading_gain: F32
    _release_share: F32

    def start(self, settings: Array, options: Options) -> None:
        self._recharge.start(settings, options)
        self._raise_gain, self._spreading_gain = options.raise_gain, 1 / options.raise_gain
        self._release_share = options.release_share

    @inlined
    def step(self, claims: Claims, common: float, charge_drift: float) -> None:
        """For a lane that is able to claim."""
        plan, far = claims.plan, claims.timetable.horizon()
        for side in range(2):
            direction = direction_of(side)
            recharge = self._recharge.push(claims, side, direction * charge_drift, far)
            planned = direction * plan.ratio[far]
            floor = planned - LOOKOUT_RATIO if planned < 0 else maximum(plan.need(side, LIMIT, far), 0)
            if claims.needs.may_need(side, floor) or claims.made_lately(side) or recharge > 0:
                self._plan_side(claims, side, far, direction * common, recharge)

    @compiled
    def _plan_side(self, claims: Claims, side: int, far: int, now: float, recharge: float) -> None:
        needs, plan = claims.needs, claims.plan
        planned, reached = direction_of(side) * plan.ratio[far], needs.helped(side)
        # While a claim on the present spreads, its shortfall must not be counted again.
        spreading = needs.prior.calm_s < claims.timetable.notice_s()
        spreading |= needs.voltage.strain_pu[side] > needs.own.pressed_pu
        if spreading:
            base, gain, extra_pu = minimum(reached, now), self._spreading_gain, single(0)
        else:
            base, gain, extra_pu = reached, self._raise_gain, needs.overdue_pu(side)
        guard, limit = needs.pushes(side, base, needs.limits.gain(gain), single(1), extra_pu)
        before = maximum(direction_of(side) * plan.ratio[far - 1], reached)
        exact = needs.limits.planned(Pushes(maximum(guard, recharge), limit), side, before, claims.timetable.period_s)
        # A bus that can bear the other side's push stays quiet until that push comes near what it can bear.
        opposed = planned < 0
        if not exact.guard > (planned - LOOKOUT_RATIO if opposed else -maximum(now, 0)):
            return
        eased = exact
        if not (opposed or needs.limits.counts_on_taps):
            eased = self._eased(claims, side, exact, now if spreading else maximum(reached, now))
        if not opposed and needs.awaits_reading(side, now):
            eased = Pushes(maximum(eased.guard, now), eased.limit)
        # A spill has just been withdrawn. To plan it again by the swing would void that trial before it shows.
        if side == HIGH and reached > SPILLING > maximum(now, planned) and needs.has_room():
            exact, eased = exact.at_most(1 + FREE_SPILL), eased.at_most(1 + FREE_SPILL)
        spare = minimum(SPARE_RATIO, KEEP_PU / needs.voltage.swing.inject) * (exact.guard > recharge)
        if opposed or eased.guard > 0:
            _bid(claims, side, exact, eased, spare, far)

    @inlined
    def _eased(self, claims: Claims, side: int, exact: Pushes, base: float) -> Pushes:
        """With only a share of its slack released."""
        release = maximum(claims.needs.limits.least_spill_release * (side == HIGH), self._release_share)
        guard, limit = claims.needs.pushes(side, base, 0, release)
        binds = claims.plan.levels[1 - side, GUARD, 1] > 0
        return Pushes(maximum(exact.guard, guard), exact.limit if binds else maximum(exact.limit, limit))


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
