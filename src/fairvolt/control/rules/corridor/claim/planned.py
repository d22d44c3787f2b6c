"""Claims for the first knot that the whole group can move toward together, so that it stays fair."""

import numpy as np

from fairvolt.control.reading import DIRECTION, HIGH, LOW
from fairvolt.control.rules.corridor.claim.claims import Claims
from fairvolt.control.rules.corridor.claim.recharge import LOOKOUT_RATIO, Recharge
from fairvolt.control.rules.corridor.need.values import KEEP_PU
from fairvolt.control.rules.corridor.options import Options
from fairvolt.control.rules.corridor.plan import GUARD, KNOT, LIMIT, SPARE_RATIO, VALUE, level
from fairvolt.control.rules.corridor.thresholds import (
    FREE_SPILL,
    SPILLING,
)
from fairvolt.control.selection import Selection, among, which
from fairvolt.units import Array

_FIRST_TURN = 0.7  # in slots: how long the others leave a renewal to the lane that set the bound,
_TURN_PER_RATIO = 8.0  # and how much longer for each unit of ratio that they need less


def plan_ahead(
    claims: Claims, options: Options, recharging: Recharge, at: Selection, common: Array, charge_drift: Array
) -> None:
    plan, far, able = claims.plan, np.ceil(claims.timetable.reachable(at)).astype(np.intp), claims.needs.able[at]
    for side, direction in enumerate(DIRECTION):
        recharge = recharging.push(claims, at, side, np.where(able, direction * charge_drift[at], -np.inf), far)
        planned, held = direction * plan.ratio_at(at, far), VALUE.take(plan.level_at(at, side, LIMIT, far))
        floor = np.where(planned < 0, planned - LOOKOUT_RATIO, np.maximum(held, 0))
        bidding = ((claims.needs.may_need(at, side, floor) | claims.made_lately(at, side)) & able) | (recharge > 0)
        if len(rows := which(bidding)):
            lanes = among(at, bidding)
            _plan_side(claims, options, lanes, side, far[rows], direction * common[lanes], recharge[rows])


def _plan_side(claims: Claims, options: Options, at: Array, side: int, far: Array, now: Array, recharge: Array) -> None:
    needs = claims.needs
    planned, reached = DIRECTION[side] * claims.plan.ratio_at(at, far), needs.helped(at, side)
    # While a claim on the present spreads, its shortfall must not be counted again.
    opposed, spreading = planned < 0, needs.prior.calm_s[at] < claims.timetable.notice_s(at)
    spreading |= needs.voltage.strain_pu[at, side] > needs.pressed_pu[at]
    gain = needs.limits.gain(at, np.where(spreading, 1 / options.raise_gain, options.raise_gain))
    base = np.where(spreading, np.minimum(reached, now), reached)
    exact = needs.pushes(at, side, base, gain, 1, needs.overdue_pu(at, side) * ~spreading)
    exact[:, GUARD] = np.maximum(exact[:, GUARD], recharge)
    before = np.maximum(DIRECTION[side] * claims.plan.ratio_at(at, far - 1), reached)
    exact = needs.limits.planned(exact, at, before, claims.timetable.period_s[at])
    # A bus that can bear the other side's push stays quiet until that push comes near what it can bear.
    if len(rows := which(exact[:, GUARD] > np.where(opposed, planned - LOOKOUT_RATIO, -np.maximum(now, 0)))):
        at, exact, opposed = at[rows], exact[rows], opposed[rows]
        release = np.maximum(needs.limits.least_spill_release[at] * (side == HIGH), options.release_share)
        eased = needs.pushes(at, side, np.where(spreading, now, np.maximum(reached, now))[rows], 0, release)
        eased[:, LIMIT] = np.where(claims.plan.levels[at, 1 - side, GUARD, 1] > 0, exact[:, LIMIT], eased[:, LIMIT])
        eased = np.where((opposed | needs.limits.counts_on_taps[at])[:, None], exact, np.maximum(exact, eased))
        waits = needs.awaits_reading(at, side, now[rows]) & ~opposed
        eased[waits, GUARD] = np.maximum(eased[waits, GUARD], now[rows][waits])
        if side == HIGH:
            # A spill has just been withdrawn. To plan it again by the swing would void that trial before it shows.
            trying = (reached[rows] > SPILLING) & (np.maximum(now, planned)[rows] < SPILLING) & needs.has_room(at)
            exact[trying], eased[trying] = (np.minimum(each[trying], 1 + FREE_SPILL) for each in (exact, eased))
        spare = np.minimum(SPARE_RATIO, KEEP_PU / needs.voltage.swing.inject[at]) * (exact[:, GUARD] > recharge[rows])
        _bid(claims, at, side, exact, eased, spare[:, None], far[rows], opposed | (eased[:, GUARD] > 0))


def _bid(
    claims: Claims, at: Array, side: int, exact: Array, eased: Array, spare: Array, far: Array, may: Array
) -> None:
    plan, timetable = claims.plan, claims.timetable
    held, after = (
        VALUE.take([plan.level_at(at, side, rank, knot) for rank in (GUARD, LIMIT)]).T for knot in (far, far + 1)
    )
    # Its need at the limit matters only against the other side. Until then it is told roughly, and is no news.
    binds = np.array([may, may & (plan.level_at(at, 1 - side, GUARD, far) > 0)]).T
    short = (binds & (exact > held + 1e-4)).any(axis=1)
    bid = np.where(short[:, None], np.minimum(eased + spare, np.maximum(eased, 1)), np.minimum(eased, held))
    bid[:, LIMIT] = np.minimum(bid[:, LIMIT], eased[:, LIMIT])
    bid[:, GUARD] = bid.max(axis=1)
    bid[:, LIMIT] -= bid[:, LIMIT] % LOOKOUT_RATIO * ~binds[:, LIMIT]
    # Whoever set the bound renews it first, so that the others find their need met. The neediest follow.
    turn = _TURN_PER_RATIO * (held[:, GUARD] - exact[:, GUARD]) + _FIRST_TURN
    turn = np.where(claims.is_leading(at, side), np.minimum(turn / 7, _FIRST_TURN), turn)
    renewing = (binds & (bid > after + 1e-4)).any(axis=1) & (timetable.reachable(at) + 1 - far > turn)
    if not len(rows := which(short | renewing)):
        return
    # It holds for a knot more than it must, so that a late renewal is harmless, and for two in steady weather.
    steady = ~short & (bid[:, GUARD] >= held[:, GUARD])
    last = far + 1 + (steady & ((side == LOW) | (bid[:, GUARD] < SPILLING)))  # a spill must be able to end in time
    at, levels, far = at[rows], level(bid[rows])[..., None], far[rows]
    # Knots that have had no claim must not dip.
    first = far - timetable.skipped_knots(at)
    between = np.minimum(levels, plan.levels[at, side, GUARD, first - 1][:, None, None])
    claims.make(at, side, np.where(far[:, None, None] > KNOT, between, levels), first, last[rows])
