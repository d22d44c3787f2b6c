"""Claims for the first knot that the whole group can move toward together, so that it stays fair."""

import numpy as np

from fairvolt.control.reading import BAND_PU, DIRECTION, HIGH
from fairvolt.control.rules.corridor.needs import Needs
from fairvolt.control.rules.corridor.plan import CHARGE, GUARD, KNOT, LIMIT, RECRUIT, RESET, VALUE, level
from fairvolt.control.selection import ALL, Selection, among, columns, which
from fairvolt.units import TICK_S, Array


def plan_ahead(needs: Needs, at: Selection, able: Array, common: Array, own: Array, charge_drift: Array) -> None:
    """`common` is the group's ratio and `own` this lane's, droop included."""
    far, able = np.ceil(needs.timetable.reachable(at)).astype(np.intp), able[at]
    for side, direction in enumerate(DIRECTION):
        recharge = _recharge(needs, at, side, np.where(able, direction * charge_drift[at], -np.inf), far)
        bidding = (_may_matter(needs, at, side, far) & able) | (recharge > 0)
        if len(rows := which(bidding)):
            lanes = among(at, bidding)
            _plan_side(needs, lanes, side, far[rows], direction * common[lanes], direction * own[lanes], recharge[rows])


def _may_matter(needs: Needs, at: Selection, side: int, far: Array) -> Array:
    """A cheap bound on each lane's need, since most have far too much room to have a say."""
    tuning, plan, timetable, direction = needs.tuning, needs.plan, needs.timetable, DIRECTION[side]
    drift_pu = needs.forecast.trend_pu_s[:, side][at] * ((far * timetable.period_s[at]) + needs.aims.response_s[at])
    guard_pu = 2 * tuning.guard_pu + tuning.guard_pu_per_s * (timetable.crossing_s[at] + needs.aims.response_s[at])
    room_pu = BAND_PU - needs.reading.strain_pu[:, side][at] - drift_pu - guard_pu - 2 * needs.reading.meter.step_pu[at]
    planned = direction * plan.ratio_at(at, far)
    floor = np.where(
        planned < 0, planned - tuning.lookout_ratio, np.maximum(VALUE.take(plan.level_at(at, side, LIMIT, far)), 0)
    )
    spare_pu = np.maximum(direction * needs.forecast.reached[at] - floor, 0) * needs.aims.largest_swing_pu[at]
    return (room_pu < spare_pu) | needs.claimed_lately(at, side)


def _plan_side(needs: Needs, at: Array, side: int, far: Array, now: Array, own: Array, recharge: Array) -> None:
    """`now` and `own` are the group's push and this lane's."""
    tuning, aims, timetable, forecast = needs.tuning, needs.aims, needs.timetable, needs.forecast
    planned, reached = DIRECTION[side] * needs.plan.ratio_at(at, far), DIRECTION[side] * forecast.reached[at]
    ahead_s = ((far - timetable.phase[at]) * timetable.period_s[at] + aims.response_s[at]).astype(np.float32)
    # Just after a shock the shortfall has been claimed for the present, and must not be counted again.
    opposed, shaken = planned < 0, forecast.since_shock_s[at] < timetable.crossing_s[at]
    gain = np.where(shaken, 1 / tuning.swing_doubt, tuning.swing_doubt)
    gain = np.where(aims.tapped[at], tuning.tapped_gain * ~shaken, gain).astype(np.float32)
    # All see a shock at once, so what it can bear is then judged as if the whole opposite push had arrived.
    base = np.where(opposed & shaken, np.minimum(np.minimum(reached, now), own), reached)
    exact = needs.pushes(at, side, base, ahead_s, aims.boldness[at, side] * gain, 1)
    # Room that its own droop has made is not the zone's to take.
    if len(rows := which((own > now) & (needs.reading.strain_pu[:, side][at] > BAND_PU - tuning.guard_pu))):
        rows = rows[needs.neighbors.doubt_pu(needs.reading, at[rows], side)[0] == 0]
        most = aims.most(at[rows], side).min(axis=1, keepdims=True)
        exact[rows] = np.maximum(exact[rows], np.minimum(reached[rows, None], most))
    _withdraw(needs, at, side, exact)
    exact[:, GUARD] = np.maximum(exact[:, GUARD], recharge)
    # A bus that can bear the other side's push stays quiet until that push comes near what it can bear.
    floor = np.where(opposed, planned - tuning.lookout_ratio, -np.maximum(now, 0))
    if not len(rows := which(exact[:, GUARD] > floor)):
        return
    at, far, exact, opposed = at[rows], far[rows], columns(exact, ALL, rows).T, opposed[rows]
    _object(needs, at, side, exact, far)
    # Letting go takes only part of the slack, so that a wrong swing cannot make the zone ring.
    base = np.maximum(reached, now)[rows]
    spilling = (base > 1 + tuning.free_curtailment) & (side == HIGH) & ~aims.regulated[at]
    release = np.where(spilling, np.float32(tuning.spill_release_share), np.float32(tuning.release_share))
    eased = needs.pushes(at, side, base, ahead_s[rows], 0, release)
    eased = np.where((opposed | aims.tapped[at])[:, None], exact, np.maximum(exact, eased))
    _bid(needs, at, side, exact, eased, far, opposed | (eased[:, GUARD] > 0))


def _bid(needs: Needs, at: Array, side: int, exact: Array, eased: Array, far: Array, may: Array) -> None:
    tuning, plan = needs.tuning, needs.plan
    held, after = (
        VALUE.take([plan.level_at(at, side, rank, knot) for rank in (GUARD, LIMIT)]).T for knot in (far, far + 1)
    )
    # Its need at the limit matters only against the other side.
    binds = np.array([may, may & (plan.level_at(at, 1 - side, GUARD, far) > 0)]).T
    short = (binds & (exact > held + 1e-4)).any(axis=1)
    # A raise has a little to spare, so that near ties cause no second flood.
    spare = np.minimum(tuning.spare_ratio, tuning.keep_pu / needs.reading.swing.inject[at])[:, None]
    bid = np.where(short[:, None], np.minimum(eased + spare, np.maximum(eased, 1)), np.minimum(eased, held))
    bid[:, GUARD] = bid.max(axis=1)
    bid[:, LIMIT] -= bid[:, LIMIT] % tuning.unopposed_step * ~binds[:, LIMIT]
    # Whoever set the bound renews it first, so that the others find their need met. They follow by how near they come.
    gap = held[:, GUARD] - bid[:, GUARD]
    turn = tuning.turn_per_ratio * (held[:, GUARD] - exact[:, GUARD]) + tuning.first_turn
    turn = np.where(needs.is_leading(at, side), np.minimum(tuning.leader_turn_share * turn, tuning.last_turn), turn)
    waited = needs.timetable.reachable(at) + 1 - far
    bidding = short | ((binds & (bid > after + 1e-4)).any(axis=1) & (waited > turn))
    if not np.count_nonzero(bidding):
        return
    # It holds for a knot more than it must, so that a late renewal is harmless, and for two in steady weather.
    last = far + 1 + (~short & (gap <= 0))
    at, levels, far, last = at[bidding], level(bid[bidding])[..., None], far[bidding], last[bidding]
    # When a slow radio has pushed the horizon out, the knots in between have had no claim. They must not dip.
    first = far - needs.timetable.extra_knots(at)
    needs.claim(
        at,
        side,
        np.where(
            far[:, None, None] > KNOT,
            np.minimum(levels, plan.levels[at, side, GUARD, first - 1][:, None, None]),
            levels,
        ),
        first,
        last,
    )


def _object(needs: Needs, at: Array, side: int, exact: Array, far: Array) -> None:
    """If the plan would push its bus well out of band before a claim can fairly stop that, it objects at once."""
    if not len(rows := which(exact[:, LIMIT] < 0)):
        return
    at, exact, far = at[rows], exact[rows], far[rows]
    planned = np.where(far >= KNOT[:, None], DIRECTION[side] * columns(needs.plan.ratio, ALL, at), 0).min(axis=0)
    harmed = (exact[:, LIMIT] - planned) * needs.reading.swing.inject[at] > needs.tuning.harm_pu
    needs.claim_now(at[harmed], side, exact[harmed])


def _withdraw(needs: Needs, at: Array, side: int, exact: Array) -> None:
    """A bound that it no longer needs goes at once if it keeps the other side out of band, or spills solar."""
    tuning, plan, timetable = needs.tuning, needs.plan, needs.timetable
    if not len(rows := which(needs.is_leading(at, side))):
        return
    at, exact = at[rows], exact[rows]
    limits, crossing_s = VALUE.take(plan.levels[at, :, LIMIT, 0]), timetable.crossing_s[at]
    stale = (limits.sum(axis=1) > 0) & (exact[:, GUARD] < 0) & (plan.marks[at, RECRUIT + 1 - side] > timetable.tick[at])
    stale &= plan.marks[at, RECRUIT + side] < timetable.tick[at]
    stale &= (limits[:, side] - exact[:, LIMIT]) * needs.reading.swing.inject[at] > tuning.stale_pu
    if side == HIGH:
        spills = (plan.ratio[at, :3].max(axis=1) < -1 - 2 * tuning.free_curtailment) & (exact[:, GUARD] < 1)
        spills &= needs.forecast.since_shock_s[at] < tuning.settle_s - crossing_s
        # An underrated swing would make the zone ring, so it keeps a share of the slack, and takes no shock for real
        # that the last reset may have caused. Taps are different: they do take over.
        wary = spills & ~needs.aims.regulated[at]
        exact = exact + (1 - tuning.spill_release_share) * (-plan.ratio[at, :1] - exact) * wary[:, None]
        reset_to_shock_s = (timetable.tick[at] - plan.reset_tick[at, side]) * TICK_S - needs.forecast.since_shock_s[at]
        stale |= spills & ~(wary & (reset_to_shock_s < tuning.settle_s))
    since_s = np.minimum(needs.since_reset_s(at, side) - crossing_s / 3, needs.forecast.calm_s[at])
    stale &= since_s > needs.aims.response_s[at] + 1 + crossing_s / 3
    plan.mark(at[stale], RESET + side, timetable.tick[at[stale]])
    needs.claim_now(at[stale], side, exact[stale])


def _recharge(needs: Needs, at: Selection, side: int, drift: Array, far: Array) -> Array:
    """The battery furthest from its target asks for a gentle push, while the opposite ones are nearer theirs."""
    tuning, plan, timetable = needs.tuning, needs.plan, needs.timetable
    wanted = np.full(len(far), -np.inf, np.float32)
    if not len(rows := which(drifted := drift > tuning.recharge_deadband)):
        return wanted
    lanes, drift, fade = among(at, drifted), drift[rows], tuning.charge_fade_per_s
    news = drift > timetable.left(plan, lanes, CHARGE + side, fade)
    timetable.raise_to(plan, lanes[news], CHARGE + side, fade, drift[news] + tuning.recharge_deadband / 2)
    lead = drift - timetable.left(plan, lanes, CHARGE + 1 - side, fade) - tuning.recharge_deadband
    push = np.minimum(
        tuning.recharge_gain * lead, np.minimum(tuning.most_recharge, needs.aims.most(lanes, side)[:, GUARD] / 2)
    )
    push = np.minimum(push, DIRECTION[side] * needs.forecast.reached[lanes] + tuning.lookout_ratio / 2)
    free = (push > 2 * tuning.spare_ratio) & (VALUE.take(plan.levels[lanes, 1 - side, GUARD, far[rows]]) <= 0)
    wanted[rows[free]] = push[free]
    return wanted
