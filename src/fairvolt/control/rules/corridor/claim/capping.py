"""Closes a split as far as both sides can bear, within seconds. The plan cannot: a need in it stands for a horizon.

While the plan's limits cross, each side has a *cap* on its need: what its neediest bus needs just now. The lane that
set it *holds* it, and lowers it whenever it has room. Any lane that needs more outbids it. One side's letting go gives
the other more room, so both may do so at once.
"""

import numpy as np

from fairvolt.control.droop import PRESSED_PU
from fairvolt.control.inverter_model import response_s
from fairvolt.control.reading import DIRECTION, HIGH, LOW, clip
from fairvolt.control.rows import RowState
from fairvolt.control.rule import Lanes
from fairvolt.control.rules.corridor.claim.claims import Claims
from fairvolt.control.rules.corridor.plan import LIMIT, NEVER, RESET, TRADE, VALUE, cap_key, read_cap
from fairvolt.control.rules.corridor.regulators.terms import Terms
from fairvolt.control.rules.corridor.thresholds import (
    CAP_LEAD_S,
    CAP_OVERDUE_S,
    CAP_RENEWAL_S,
    EDGE_PU,
)
from fairvolt.control.selection import which
from fairvolt.units import RATIO_LIMIT, TICK_S, TICKS_PER_S, Array

_FIRST_TURN, _TURN_PER_RATIO, _LAST_TURN_RATIO = 0.25, 0.5, 1.5  # in crossings: those with more room wait longer
_ROUND_S, _ROUND_SHARE = 1.0, 0.1  # between two steps down, and more for each second of crossing
_QUICK_S, _RESPONSES = 0.25, 2.0  # a slower inverter or meter gets longer rounds
_WARY_S = 3.0  # after its own droop, whose room is not the zone's to take
_RELEASE = 1.2  # of a little room: over 1, since only its own side follows
_SAFE_RELEASE, _DARED_PU = 0.6, 0.004  # of much room, so that a swing of half the truth does no harm
_CLOSING_SHARE, _FAIR_STEP = 0.6, 0.02  # the most of a split that one step closes, and how much more
_LEAST_STEP, _LEAST_SHARE = 0.004, 0.03  # and that share of the split
_RAMPING = 0.05  # its own output is this far behind: the last step has yet to show
_OUTBID = 0.03  # a bus that has room lets the cap fall this far below its need
_MOST_ARRIVING = 0.25  # and further while a step arrives. A larger step may come from one who has not heard of this bus
_NEAR_ODDS = 0.04  # levels that are this near to crossing may do so again by rounding
_SHALLOW, _NEARER_PU, _NOISES = 0.2, 0.0004, 1.5  # in a split narrower than this, buses go nearer their limits
_KEPT_PU_PER_RATIO, _MOST_KEPT_PU = 0.001, 0.002
_NOTICE_SHARE, _BID_TICKS = 0.5, 20  # of a crossing; and bids within one such span count as made together
_OVERRULED, _CONTESTED_S = 0.1, 60.0


class Capping(RowState):
    def __init__(self, lanes: Lanes, terms: Terms) -> None:
        settings, count = lanes.settings, len(lanes.settings)
        self._written = np.full((count, 2), NEVER)  # its own last cap
        self._pressed_tick, self._overruled_tick = np.full((2, count, 2), NEVER)
        self._at_odds_s = np.zeros(count, np.float32)
        self._slow_s = np.maximum(response_s(settings) - _QUICK_S, 0).astype(np.float32)
        # Slow inverters would overshoot. Lanes that are not allowed only outbid.
        self._allowed = terms.sets_caps & (self._slow_s == 0)
        self._nearer_pu = clip(PRESSED_PU - EDGE_PU - _NOISES * settings["noise_pu"], 0, _NEARER_PU)

    def holds(self, claims: Claims) -> Array:
        """(lanes, side): the cap in force is its own."""
        return (claims.caps.key == self._written) & (self._written != NEVER)

    def step(self, claims: Claims, torn: Array) -> None:
        plan, caps = claims.plan, claims.caps
        self._at_odds_s = (self._at_odds_s + TICK_S) * (plan.at_odds & self._allowed)
        at = which(caps.capped | (self._at_odds_s > 0))
        # After a reversal the limits may cross with nobody following the stale side. That is no split.
        at = at[caps.capped[at] | torn[at] | (plan.marks[at, RESET : RESET + 2] == NEVER).all(axis=1)]
        if not len(at):
            return
        caps.age(claims.timetable, at)
        for side in (LOW, HIGH):
            self._bid(claims, at[claims.needs.able[at]], side)
        _, cap = read_cap(caps.key[at])
        plan.apply_caps(at, cap)

    def _bid(self, claims: Claims, at: Array, side: int) -> None:
        needs, plan, tick = claims.needs, claims.plan, claims.timetable.tick[at]
        crossing_s, quiet_s, at_odds = claims.timetable.crossing_s[at], claims.caps.quiet_s[at, side], plan.at_odds[at]
        limits, (_, caps) = VALUE.take(plan.levels[at, :, LIMIT, :3]), read_cap(claims.caps.key[at])
        held = np.minimum(caps, limits[..., 1])
        width, held, cap = held.sum(axis=1), held[:, side], caps[:, side]
        # While sun is spilled for a spent low side, the high side keeps no more room than in a shallow split.
        trading = (plan.marks[at, TRADE] > tick) & (plan.capped_need(at, LOW) >= RATIO_LIMIT)
        depth = np.where(trading & (side == HIGH), np.minimum(width, _SHALLOW), width)
        nearer_pu, strain_pu = self._aim_nearer_pu(at, depth), needs.voltage.strain_pu[at, side]
        release = np.minimum(_RELEASE, _SAFE_RELEASE + _DARED_PU / np.maximum(EDGE_PU - strain_pu, 1e-6))
        release /= 1 + np.minimum(self._slow_s[at], 1)
        extra_pu = needs.overdue_pu(at, side) - nearer_pu * release
        need = needs.pushes(at, side, needs.helped(at, side), 1, release, extra_pu)[:, LIMIT]
        need = clip(need, -RATIO_LIMIT, RATIO_LIMIT)
        pressed = (strain_pu > PRESSED_PU) | (DIRECTION[side] * needs.effort.push[at] > 0)
        self._pressed_tick[at[pressed], side] = tick[pressed]

        capped = np.isfinite(cap)
        holds = self.holds(claims)[at, side]
        arriving = np.minimum(abs(needs.prior.reached[at] - plan.ratio[at, 0]), _MOST_ARRIVING)
        outbids = need > cap + np.where(strain_pu > EDGE_PU + nearer_pu, _LEAST_STEP, _OUTBID + arriving)
        # If there is no cap, or its holder has gone, the neediest are the first to set one.
        turn_s = crossing_s * (_FIRST_TURN + _TURN_PER_RATIO * clip(held - need, 0, _LAST_TURN_RATIO))
        opens = (
            ~holds & at_odds & (np.where(capped, quiet_s - CAP_RENEWAL_S - CAP_OVERDUE_S, self._at_odds_s[at]) > turn_s)
        )
        opens &= self._at_odds_s[at] > _RESPONSES * self._slow_s[at]
        lowers = (need < held - _LEAST_STEP - _LEAST_SHARE * abs(depth)) & (width > -_FAIR_STEP)
        lowers &= quiet_s > _ROUND_S + _ROUND_SHARE * crossing_s + _RESPONSES * self._slow_s[at]
        lowers &= tick > self._pressed_tick[at, side] + (_WARY_S + _RESPONSES * self._slow_s[at]) * TICKS_PER_S
        lowers &= DIRECTION[side] * (needs.effort.applied[at] - needs.prior.reached[at]) < _RAMPING
        due = (limits.sum(axis=1).max(axis=1) > -_NEAR_ODDS) & (quiet_s > CAP_RENEWAL_S)
        renews = holds & ~outbids & ((lowers & at_odds) | due)
        if len(rows := which(outbids | opens | renews)):
            lowered = np.maximum(need, held - _CLOSING_SHARE * np.maximum(width, 0) - _FAIR_STEP)
            value = np.where(renews & ~lowers, cap, np.where(outbids, need, lowered))
            self._write(claims, at[rows], side, value[rows], outbids[rows], renews[rows])

    def _aim_nearer_pu(self, at: Array, width: Array) -> Array:
        """Past the edge where that may close the split, and short of it where the conflict is deep anyway."""
        nearer_pu = self._nearer_pu[at] * clip(2 - 2 * width / _SHALLOW, 0, 1)
        return nearer_pu - clip(_KEPT_PU_PER_RATIO * (width - _SHALLOW), 0, _MOST_KEPT_PU)

    def _write(self, claims: Claims, at: Array, side: int, value: Array, outbids: Array, renews: Array) -> None:
        """A higher bid is dated ahead, so that it beats whatever the holder writes before it has heard."""
        tick, notice = claims.timetable.tick[at], _NOTICE_SHARE * claims.timetable.crossing_s[at] * TICKS_PER_S
        (date, cap), (_, written) = read_cap(claims.caps.key[at, side]), read_cap(self._written[at, side])
        # A holder beyond a one-way cut never hears. A lane that it has overruled keeps its own dates ahead.
        overruled = outbids & np.isfinite(written) & (np.minimum(value, written) > cap + _OVERRULED)
        self._overruled_tick[at[overruled], side] = tick[overruled]
        contested = tick < self._overruled_tick[at, side] + _CONTESTED_S * TICKS_PER_S
        contested |= date > tick + notice + 2 * _BID_TICKS
        ahead = tick + notice * outbids + (2 * notice + CAP_LEAD_S * TICKS_PER_S) * contested
        date = np.maximum(ahead.astype(np.int64), date + ~outbids)
        date = np.where(renews, date, -(-date // _BID_TICKS) * _BID_TICKS)
        key = self._written[at, side] = cap_key(date, value)
        claims.caps.take(claims.plan, at, side, key)
