"""Closes a split as far as both sides can bear, within seconds. The plan cannot: a need in it stands for a horizon.

While the plan's limits cross, each side has a *cap* on its need: what its neediest bus needs just now. The lane that
set it *holds* it, and lowers it whenever it has room. Any lane that needs more outbids it. One side's letting go gives
the other more room, so both may do so at once.
"""

import numpy as np

from fairvolt.compiled import F32, Flag, clip, compiled, inlined, integer, maximum, minimum, where
from fairvolt.control.batch.rows import LaneState
from fairvolt.control.command.droop import PRESSED_PU
from fairvolt.control.inverter.model import response_s
from fairvolt.control.rules.corridor.claim.claims import Claims
from fairvolt.control.rules.corridor.plan import (
    LIMIT,
    NEVER,
    RESET,
    SOON_KNOTS,
    TRADE,
    Ticks,
    cap_date,
    cap_key,
    cap_value,
)
from fairvolt.control.rules.corridor.regulators.terms import Terms
from fairvolt.control.rules.corridor.thresholds import CAP_LEAD_S, CAP_OVERDUE_S, CAP_RENEWAL_S, EDGE_PU
from fairvolt.control.sensing.reading import HIGH, LOW, direction_of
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


class Capping(LaneState):
    _written: Ticks  # its own last cap
    _pressed_tick: Ticks
    _overruled_tick: Ticks
    _at_odds_s: F32
    _slow_s: F32
    _allowed: Flag
    _nearer_pu: F32

    def start(self, settings: Array, terms: Terms) -> None:
        self._written = self._pressed_tick = self._overruled_tick = NEVER
        self._slow_s = slow_s = np.maximum(response_s(settings) - _QUICK_S, 0)
        # Slow inverters would overshoot. Lanes that are not allowed only outbid.
        self._allowed = terms.sets_caps[:] & (slow_s == 0)
        self._nearer_pu = (PRESSED_PU - EDGE_PU - _NOISES * settings["noise_pu"]).clip(0, _NEARER_PU)

    @inlined
    def holds(self, claims: Claims, side: int) -> bool:
        """The cap in force is its own."""
        return claims.caps.key[side] == self._written[side] and self._written[side] != NEVER

    @inlined
    def is_busy(self, claims: Claims) -> bool:
        """Or else `step` has nothing to do."""
        return claims.plan.at_odds | claims.caps.capped | (self._at_odds_s != 0)

    @inlined
    def step(self, claims: Claims, torn: bool) -> None:
        plan, caps = claims.plan, claims.caps
        self._at_odds_s = self._at_odds_s + TICK_S if plan.at_odds and self._allowed else 0.0
        # After a reversal the limits may cross with nobody following the stale side. That is no split.
        if caps.capped or (
            self._at_odds_s > 0 and (torn or plan.marks[RESET + LOW] == plan.marks[RESET + HIGH] == NEVER)
        ):
            caps.age(claims.timetable)
            if claims.needs.own.able:
                self._bid(claims, LOW)
                self._bid(claims, HIGH)
            for side in range(2):
                plan.apply_cap(side, cap_value(caps.key[side]))

    @compiled
    def _bid(self, claims: Claims, side: int) -> None:
        needs, plan, tick = claims.needs, claims.plan, claims.timetable.tick
        crossing_s, quiet_s, slow_s = claims.timetable.crossing_s, claims.caps.quiet_s[side], self._slow_s
        cap, held = cap_value(claims.caps.key[side]), _held(claims, side)
        width = _held(claims, LOW) + _held(claims, HIGH)
        # While sun is spilled for a spent low side, the high side keeps no more room than in a shallow split.
        trading = plan.marks[TRADE] > tick and plan.capped_need(LOW) >= RATIO_LIMIT
        depth = minimum(width, _SHALLOW) if trading and side == HIGH else width
        nearer_pu, strain_pu = self._aim_nearer_pu(depth), needs.voltage.strain_pu[side]
        release = minimum(_RELEASE, _SAFE_RELEASE + _DARED_PU / maximum(EDGE_PU - strain_pu, 1e-6))
        release /= 1 + minimum(slow_s, 1)
        extra_pu = needs.overdue_pu(side) - nearer_pu * release
        need = clip(needs.pushes(side, needs.helped(side), 1, release, extra_pu).limit, -RATIO_LIMIT, RATIO_LIMIT)
        if strain_pu > PRESSED_PU or direction_of(side) * needs.effort.push > 0:
            self._pressed_tick[side] = tick

        arriving = minimum(abs(needs.prior.reached - plan.ratio[0]), _MOST_ARRIVING)
        lowered = maximum(need, held - _CLOSING_SHARE * maximum(width, 0) - _FAIR_STEP)
        if need > cap + where(strain_pu > EDGE_PU + nearer_pu, _LEAST_STEP, _OUTBID + arriving):
            self._write(claims, side, need, True, False)
        elif self.holds(claims, side):
            lowers = (
                need < held - _LEAST_STEP - _LEAST_SHARE * abs(depth)
                and width > -_FAIR_STEP
                and quiet_s > _ROUND_S + _ROUND_SHARE * crossing_s + _RESPONSES * slow_s
                and tick > self._pressed_tick[side] + (_WARY_S + _RESPONSES * slow_s) * TICKS_PER_S
                and direction_of(side) * (needs.effort.applied - needs.prior.reached) < _RAMPING
            )
            if (lowers and plan.at_odds) or (quiet_s > CAP_RENEWAL_S and _is_near_odds(claims)):
                self._write(claims, side, lowered if lowers else cap, False, True)
        elif plan.at_odds and self._at_odds_s > _RESPONSES * slow_s:
            # If there is no cap, or its holder has gone, the neediest are the first to set one.
            turn_s = crossing_s * (_FIRST_TURN + _TURN_PER_RATIO * clip(held - need, 0, _LAST_TURN_RATIO))
            if (quiet_s - CAP_RENEWAL_S - CAP_OVERDUE_S if cap < np.inf else self._at_odds_s) > turn_s:
                self._write(claims, side, lowered, False, False)

    @inlined
    def _aim_nearer_pu(self, width: float) -> float:
        """Past the edge where that may close the split, and short of it where the conflict is deep anyway."""
        nearer_pu = self._nearer_pu * clip(2 - 2 * width / _SHALLOW, 0, 1)
        return nearer_pu - clip(_KEPT_PU_PER_RATIO * (width - _SHALLOW), 0, _MOST_KEPT_PU)

    @compiled
    def _write(self, claims: Claims, side: int, value: float, outbids: bool, renews: bool) -> None:
        """A higher bid is dated ahead, so that it beats whatever the holder writes before it has heard."""
        tick, notice = claims.timetable.tick, _NOTICE_SHARE * claims.timetable.crossing_s * TICKS_PER_S
        key, written = claims.caps.key[side], cap_value(self._written[side])
        # A holder beyond a one-way cut never hears. A lane that it has overruled keeps its own dates ahead.
        if outbids and written < np.inf and minimum(value, written) > cap_value(key) + _OVERRULED:
            self._overruled_tick[side] = tick
        contested = tick < self._overruled_tick[side] + _CONTESTED_S * TICKS_PER_S
        contested |= cap_date(key) > tick + notice + 2 * _BID_TICKS
        ahead = tick + notice * outbids + (2 * notice + CAP_LEAD_S * TICKS_PER_S) * contested
        date = max(integer(ahead), cap_date(key) + (not outbids))
        self._written[side] = cap_key(date if renews else -(-date // _BID_TICKS) * _BID_TICKS, value)
        claims.caps.take(claims.plan, side, self._written[side])


@inlined
def _held(claims: Claims, side: int) -> float:
    return minimum(cap_value(claims.caps.key[side]), claims.plan.need(side, LIMIT, 1))


@inlined
def _is_near_odds(claims: Claims) -> bool:
    near = False
    for knot in range(SOON_KNOTS):
        near |= claims.plan.need(LOW, LIMIT, knot) + claims.plan.need(HIGH, LIMIT, knot) > -_NEAR_ODDS
    return near
