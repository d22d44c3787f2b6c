"""Claims for the first knot that the whole group can move toward together, so that it stays fair."""

import numpy as np

from fairvolt.control.reading import DIRECTION
from fairvolt.control.rules.corridor.needs import Needs
from fairvolt.control.rules.corridor.plan import CHARGE, GUARD, KNOT, LIMIT, RECRUIT, RESET, VALUE, level
from fairvolt.control.rules.corridor.urgent import claim_now
from fairvolt.units import TICK_S, TICKS_PER_S, Array


class Planner:
    def step(self, needs: Needs, at: Array, common: Array, own: Array, charge_drift: Array) -> None:
        """`common` is the group's ratio and `own` this lane's, droop included."""
        tuning, plan, timetable, forecast = (
            getattr(needs.known, n) for n in ("tuning", "plan", "timetable", "forecast")
        )
        reachable = timetable.reachable(at)
        far, period_s = np.ceil(reachable).astype(np.intp), timetable.period_s[at]
        ahead_s = (far - timetable.phase[at]) * period_s + needs.response_s[at]
        least_share, most_share = forecast.swing_shares(at)
        # A shortfall that it has just claimed for the present must not be counted again.
        gain = np.where(forecast.since_shock_s[at] > timetable.crossing_s[at], 1 / least_share, 1 / most_share)
        gain = np.where(needs.tapped[at], tuning.tapped_gain / forecast.swing_share[at], gain)
        for side, direction in enumerate(DIRECTION):
            planned, reached, now = (
                direction * plan.ratio[at, far],
                direction * forecast.reached[at],
                direction * common[at],
            )
            # What it can bear is judged as if all the opposite push had arrived; what it can spare, as if its own had.
            opposed = planned < 0
            least_base = np.where(
                opposed & (forecast.since_shock_s[at] < timetable.crossing_s[at]),
                np.minimum(np.minimum(reached, now), direction * own[at]),
                reached,
            )
            exact = needs.pushes(
                at, side, least_base, ahead_s, needs.boldness[at, side] * gain, 1 / forecast.swing_share[at]
            )
            recharge = self._recharge(needs, at, side, direction * charge_drift[at], far)
            self._withdraw(needs, at, side, exact)
            # A bus that can bear the other side's push stays quiet until that push comes near what it can bear.
            floor = np.where(opposed, planned - tuning.lookout_ratio, 0)
            rows = np.flatnonzero(
                np.maximum(np.maximum(exact[:, GUARD], recharge), (exact[:, GUARD] + now) / 2 - 4 * opposed) > floor
            )
            if not len(rows):
                continue
            lanes, exact = at[rows], exact[rows]
            most_base = np.where(opposed, least_base, np.maximum(reached, now))[rows]
            eased = needs.pushes(
                lanes, side, most_base, ahead_s[rows], 0 * most_base, tuning.release_share / most_share[rows]
            )
            exact[:, GUARD] = np.maximum(exact[:, GUARD], recharge[rows])
            # If the plan would push its bus well out of band before that knot, it must object at once.
            beyond = exact[:, LIMIT] - (direction * plan.ratio[lanes] + 4 * (far[rows, None] < KNOT)).min(axis=1)
            harmed = (
                opposed[rows]
                & (exact[:, LIMIT] < 0)
                & (beyond * needs.known.reading.swing.inject[lanes] > tuning.harm_pu)
            )
            claim_now(needs, lanes[harmed], side, exact[harmed])
            waited = (reachable + 1 - far)[rows]
            self._bid(
                needs,
                lanes,
                side,
                exact,
                np.where(
                    (opposed | needs.tapped[at])[rows, None],
                    exact,
                    np.maximum(exact, eased),
                ),
                far[rows],
                waited,
            )

    def _withdraw(self, needs: Needs, at: Array, side: int, exact: Array) -> None:
        """A bound of its own that keeps the other side out of band, and that it no longer needs, goes at once."""
        tuning, plan, timetable = needs.known.tuning, needs.known.plan, needs.known.timetable
        rows = np.flatnonzero(
            timetable.tick[at] - needs.led_tick[at, side]
            < (timetable.crossing_s[at] + 2 * timetable.period_s[at]) * TICKS_PER_S
        )
        at, exact = at[rows], exact[rows]
        limits = VALUE.take(plan.levels[at, :, LIMIT, 0])
        stale = (
            (limits.sum(axis=1) > 0)
            & (limits[:, side] < 0)
            & (plan.marks[at, RECRUIT + 1 - side] > timetable.tick[at])
            & ((limits[:, side] - exact[:, GUARD]) * needs.known.reading.swing.inject[at] > tuning.stale_pu)
        )
        since_s = np.minimum(
            (timetable.tick[at] - plan.marks[at, RESET + side]) * TICK_S / 2, needs.known.forecast.calm_s[at]
        )
        stale &= since_s > needs.response_s[at] + 1 + timetable.crossing_s[at] / 3
        plan.mark(at[stale], RESET + side, timetable.tick[at[stale]])
        claim_now(needs, at[stale], side, exact[stale])

    def _bid(self, needs: Needs, at: Array, side: int, exact: Array, eased: Array, far: Array, waited: Array) -> None:
        """`eased` gives up only part of any slack, so that a wrong swing cannot make the zone ring."""
        tuning, plan, timetable = needs.known.tuning, needs.known.plan, needs.known.timetable
        held, after = (VALUE.take(plan.levels[at, side, :, knot]) for knot in (far, far + 1))
        # Its need at the limit matters only against the other side, or in the reserve.
        binds = np.c_[np.ones(len(at), bool), plan.levels[at, 1 - side, GUARD, far] > 0]
        short = (binds & (exact > held + 1e-4)).any(axis=1)
        # A raise has a little to spare, so that near ties cause no second flood.
        spare = np.minimum(tuning.spare_ratio, tuning.keep_pu / needs.known.reading.swing.inject[at])[:, None]
        bid = np.where(short[:, None], np.minimum(eased + spare, np.maximum(eased, 1)), np.minimum(eased, held))
        bid[:, GUARD] = bid.max(axis=1)
        # Whoever needs most renews first, so that the others find their need met.
        gap = held[:, GUARD] - bid[:, GUARD]
        turn = np.minimum(
            tuning.turn_per_ratio * (gap + tuning.turn_by_gap * (held[:, GUARD] - exact[:, GUARD])), tuning.last_turn
        )
        bidding = short | ((binds & (bid > after + 1e-4)).any(axis=1) & (waited > turn))
        needs.led_tick[at[bidding], side] = timetable.tick[at[bidding]]
        # It holds for a knot more than it must, so that a late renewal is harmless, and for two in steady weather.
        last = far + 1 + (~short & (gap <= 0))
        span = (far[:, None] <= KNOT) & (last[:, None] >= KNOT) & bidding[:, None]
        plan.claim(at, side, level(bid)[..., None] * span[:, None])

    def _recharge(self, needs: Needs, at: Array, side: int, drift: Array, far: Array) -> Array:
        """The battery furthest from its target asks for a gentle push, while the opposite ones are nearer theirs."""
        tuning, plan, timetable = needs.known.tuning, needs.known.plan, needs.known.timetable
        wanted = np.full(len(at), -np.inf, np.float32)
        if not len(rows := np.flatnonzero(drift > tuning.recharge_deadband)):
            return wanted
        lanes, drift, fade = at[rows], drift[rows], tuning.charge_fade_per_s
        news = drift > timetable.left(plan, lanes, CHARGE + side, fade)
        timetable.raise_to(plan, lanes[news], CHARGE + side, fade, drift[news] + tuning.recharge_deadband / 4)
        lead = drift - timetable.left(plan, lanes, CHARGE + 1 - side, fade) - tuning.recharge_deadband
        push = np.minimum(tuning.recharge_gain * lead, tuning.most_recharge)
        push = np.minimum(push, DIRECTION[side] * needs.known.forecast.reached[lanes] + tuning.lookout_ratio / 2)
        free = (push > 2 * tuning.spare_ratio) & (VALUE.take(plan.levels[lanes, 1 - side, GUARD, far[rows]]) <= 0)
        wanted[rows[free]] = push[free]
        return wanted
