"""What a lane needs from its zone. Few lanes need anything in a tick, so it is worked out for those that are asked."""

from math import inf
from typing import NamedTuple

import numpy as np

from fairvolt.compiled import (
    F32,
    F64,
    Flag,
    clip,
    compiled,
    double,
    fmax,
    inlined,
    maximum,
    minimum,
    single,
    where,
)
from fairvolt.control.batch.rows import LaneState
from fairvolt.control.command.droop import PRESSED_PU
from fairvolt.control.rules.corridor.act.values import Effort
from fairvolt.control.rules.corridor.agree.values import Prior
from fairvolt.control.rules.corridor.guard import RESERVE_GUARD_PU
from fairvolt.control.rules.corridor.plan import GUARD, LIMIT
from fairvolt.control.rules.corridor.regulators.terms import Terms
from fairvolt.control.rules.corridor.regulators.values import Limits, Pushes
from fairvolt.control.rules.corridor.sense.values import Sensed, Voltage
from fairvolt.control.rules.corridor.thresholds import EDGE_PU, LAPSE_S, SOLAR_SHARE, SPILLING, SPREAD_SHARE
from fairvolt.control.sensing.reading import BAND_PU, HIGH, LOW, BySide, FlagBySide, direction_of

KEEP_PU = 0.001  # slack smaller than this is kept
DROOPED_S = 2.0  # a push by droop is averaged over this time
_DROOP_RESPONSES = 5.0  # until the room that it made has surely gone
_DROOPED_SHARE = 0.5  # since not all lanes droop as much
_DUE_RESPONSES = 2.0, 1.2  # until it is overdue. A slow lane has less, or a second claim would miss the deadline
_OVERDUE_GAIN = 1.5  # for each second that a bus stays out, it asks for this multiple of its excess on top
_OVERDUE_PU = 0.0003  # it also asks for this times the square of those seconds, as the deadline nears
_BEREFT_HASTE = 2.0  # each of those seconds counts this much more where much of the zone may be idle
_SURELY_PRESSED_PU = 0.04985
_DEADLINE_S = 10.0
_NEARLY_SPENT = 0.98
_LET_GO = 0.01
_ROOM_PU = 0.003
_OUTWEIGHED_PU = 0.02  # the most doubt that a long spell overrules
_LIKELY_SOLAR_SHARE = 0.85
_SPILL_LEVEL = 0.026
_GUARD_PER_SPILL = 0.25
_NEARLY_ALL_TRADED = 1.5


class OwnNeeds(LaneState):
    """What this stage adds to the values before it."""

    able: Flag  # it may claim
    outdated: Flag  # its side has been reset since its reading
    guard_pu: BySide
    sunny_aim_pu: F32  # see `SunnyGuard`
    pressed_pu: F32  # the strain at which it stops waiting for the plan
    out_s: BySide  # for how long its bus has been pressed
    response_s: F32  # of its inverter
    # What a slow lane makes of a shock; otherwise 0.
    thrown_pu: BySide  # how far the weather has been moving its bus toward that side, up to its last reading
    jump_pu: BySide  # the part of that which came in this tick, if it is a shock by itself
    ahead_pu: BySide  # how much further it will get before help can come
    since_thrown_s: BySide  # by a slide
    is_sliding: FlagBySide  # toward that side at its last sample, shock or not
    surely_reached: F32  # a slow lane's `Prior.reached`, if its zone is later than it thinks; else NaN
    sunrise_pu_per_s: F32  # how fast its own sun lifts its bus, if that is gently
    coming_pu: F32  # as in `LaneView`
    mean_high_pu: F32  # its strain over a few readings: of a roof's many guardians, one always reads high
    idle_spill_s: F32  # for how long its zone's spill has seemed needless, by a swing that it trusts
    distrust_s: F32  # for how much longer it distrusts its swing
    age_s: F32
    since_droop_s: BySide
    droops_again: FlagBySide  # its last droop came soon after the one before
    drooped: F32  # its own mean push down by droop
    drooping_s: F32  # for how long that has lasted
    battery_guard_pu: F32
    largest_swing_pu: F32
    spill_credit: F64  # the share of a spill's swing that it counts on
    raise_gain: F64

    @inlined
    def anticipates(self) -> bool:
        """It is slow, and goes by where a jump or a slide is heading."""
        return not np.isnan(self.surely_reached)

    @inlined
    def longest_out_s(self) -> float:
        return maximum(self.out_s[LOW], self.out_s[HIGH])


class Needs(NamedTuple):
    """The needs of a batch, or of the one lane that `at` gives. All other methods are for one lane."""

    voltage: Voltage  # as heeded
    sensed: Sensed
    limits: Limits
    terms: Terms
    prior: Prior
    effort: Effort
    own: OwnNeeds

    @inlined
    def at(self, place: int | tuple[int, int]) -> "Needs":
        """`place` is a row, or `(tile, i)`."""
        limits = self.limits[place]
        return Needs(
            limits.heeded,
            self.sensed[place],
            limits,
            self.terms[place],
            self.prior[place],
            self.effort[place],
            self.own[place],
        )

    @inlined
    def helped(self, side: int) -> float:
        """The push that its zone has reached for this side."""
        return direction_of(side) * self.prior.reached

    @inlined
    def may_need(self, side: int, push: float) -> bool:
        """A cheap bound: False for the many lanes that have room even if the zone's push falls to this."""
        room_pu = BAND_PU - self.voltage.strain_pu[side] - self.own.guard_pu[side]
        room_pu -= 2 * (KEEP_PU + self.voltage.resolution_pu)
        return room_pu < maximum(self.helped(side) - push, 0) * self.own.largest_swing_pu * self.voltage.swing_multiple

    @compiled
    def pushes(self, side: int, base: float, gain: float, release: float, extra_pu: float = 0) -> Pushes:
        """`reckon`, for a single lane."""
        return self.reckon(side, base, gain, release, extra_pu)

    @inlined
    def reckon(self, side: int, base: float, gain: float, release: float, extra_pu: float = 0) -> Pushes:
        """What its bus needs, if the zone's push is `base` now.

        A shortfall counts `gain` times, and slack `release` times. It asks for `extra_pu` on top.
        """
        voltage, direction, more_pu = self.voltage, direction_of(side), single(extra_pu)
        base_pu, step_pu = direction * voltage.swing.voltage_pu(direction * base), voltage.resolution_pu
        # Room that its own droop has made is not the zone's to take.
        relief_pu = self.effort.own_relief_pu(side)
        impossible_pu, suspect_pu, unusual_pu = self.sensed.testimony.doubt_pu(side, relief_pu)
        if side == HIGH:
            unusual_pu += self.limits.unspilled_pu
        elif self.prior.at_odds & (self.prior.traded > _NEARLY_ALL_TRADED):
            # Otherwise its bus would get the reserve only by staying out, and lose it whenever that has brought it in.
            unusual_pu = suspect_pu
        cared_pu = voltage.strain_pu[side]
        strain_pu = cared_pu + clip(voltage.own_strain_pu[side] + relief_pu - cared_pu, 0, relief_pu) + step_pu / 2

        headroom_aim_pu, reserve_aim_pu, limit_aim_pu = self._aims_pu(side, base)
        # Slack as small as the meter's doubt is kept, so that noise moves nothing, but no solar is spilled for it.
        kept_pu = (KEEP_PU + step_pu) * (~self._reserve_costs_sun(side) | (base <= self.sensed.free_push))
        shortfall_pu, slack_pu = _against_guard(strain_pu - impossible_pu, headroom_aim_pu, gain, kept_pu)
        guard = self._push_for(side, base_pu + shortfall_pu + slack_pu * release + more_pu)

        shortfall_pu, slack_pu = _against_guard(strain_pu - unusual_pu, reserve_aim_pu, gain, kept_pu)
        released_pu = slack_pu * release
        # Released by shares, a needless spill would outlast the promise.
        if (side == HIGH) & (self.own.idle_spill_s > 0):
            released_pu = minimum(released_pu, slack_pu)
        if (side == HIGH) & (base > SPILLING) & self.terms.judges_spill:
            # A need is rounded up, so a release of less than one level would never take effect.
            level_pu = _SPILL_LEVEL * voltage.swing.curtail
            released_pu = minimum(released_pu, -level_pu * (slack_pu < -level_pu))
        free_push = self.sensed.free_push
        if (free_push < 1) & (
            (side == LOW) | (base < SPILLING)
        ):  # by shares, vars that cost sun would outlast the promise too
            released_pu = minimum(released_pu, slack_pu)
        most = double(maximum(self._push_for(side, base_pu + shortfall_pu + released_pu + more_pu), free_push))

        # Only the guard errs on the safe side: an inflated need at the limit could pass for a conflict.
        excess_pu = strain_pu - suspect_pu - limit_aim_pu
        shortfall_pu, released_pu = maximum(excess_pu, 0) * minimum(gain, 1), minimum(excess_pu, 0) * release
        released_pu *= ~self._owes_room_to_droop(side)
        limit = self._push_for(side, base_pu + shortfall_pu + released_pu + more_pu)
        # A zone on the move may have given less than it seems: later on its way up, and sooner on its way down.
        moving = base - direction * self.own.surely_reached
        limit -= fmax(where(excess_pu > 0, abs(moving), moving), 0)

        if side == HIGH:
            credible_pu = strain_pu - unusual_pu + extra_pu * (unusual_pu < _OUTWEIGHED_PU)
            most = minimum(most, self._most_spill(base, base_pu, credible_pu, release))
            most = minimum(most, where(self._leaves_spill_to_trial(), 1 + self.terms.free_spill, inf))
        at_limit = minimum(minimum(limit, most), self.limits.most[side, LIMIT])
        return Pushes(maximum(minimum(minimum(guard, most), self.limits.most[side, GUARD]), at_limit), at_limit)

    @inlined
    def _owes_room_to_droop(self, side: int) -> bool:
        """Slow droop overshoots. A conflict keeps no guard, so to give that room up would put the bus out again."""
        is_recent = self.own.since_droop_s[side] < _DROOP_RESPONSES * self.own.response_s
        return self.own.anticipates() & self.prior.at_odds & is_recent & self.own.droops_again[side]

    @inlined
    def _push_for(self, side: int, moved_pu: float) -> float:
        return direction_of(side) * self.voltage.swing.ratio(direction_of(side) * moved_pu)

    @inlined
    def _reserve_costs_sun(self, side: int) -> bool:
        return (side == HIGH) | (self.sensed.free_push < 1)

    @inlined
    def _aims_pu(self, side: int, base: float) -> tuple[float, float, float]:
        """The strain that it aims for with the headroom, with the reserve, and at the limit."""
        aim_pu = maximum(self.limits.aim_pu[side], where(side == HIGH, self.own.sunny_aim_pu, -inf))
        thin_pu = RESERVE_GUARD_PU * clip(base * (side == HIGH) - 0.8, 0.3, 0.8)
        # Near a source, a guard that grew as fast as the spill helps would ask for ever more of it.
        earned_pu = clip(_GUARD_PER_SPILL * self.voltage.spilled_pu(base), 0.3 * RESERVE_GUARD_PU, thin_pu)
        thin_pu = where(self.sensed.ward_is_highest, thin_pu, earned_pu)  # whose voltage is only an estimate
        guard_pu = where(self._reserve_costs_sun(side), thin_pu, self.own.battery_guard_pu)
        # The vars keep their guard, or they would go with the spill and put the bus out.
        least_pu = where(side == HIGH, maximum(aim_pu, self.limits.spill_aim_pu), aim_pu)
        return aim_pu, maximum(BAND_PU - guard_pu, least_pu), maximum(EDGE_PU, least_pu)

    @inlined
    def _most_spill(self, base: float, base_pu: float, credible_pu: float, release: float) -> float:
        """As a push. No solar is spilled for a bus that the vars alone might keep in band."""
        swing = self.voltage.swing
        # Just after a reversal droop still pushes up, and its neighbors' likely does too.
        vars_pu = swing.absorb - base_pu + swing.voltage_pu(maximum(self.effort.push, 0))
        for_ward = self.sensed.covering & ~self.limits.doubts_ward & ~self.is_bereft()
        credit = self.own.spill_credit * self.limits.spill_swings / (1 + for_ward)
        credited_pu = single(vars_pu * where(vars_pu > 0, self.own.raise_gain, credit))
        # A spill is released by shares, like any slack, since the swing may be underrated.
        kept_spill = (base - 1) * SOLAR_SHARE * (release < 1) - self.terms.dropped_spill
        return where(credible_pu - credited_pu > PRESSED_PU, inf, 1 + maximum(self.terms.free_spill, kept_spill))

    @inlined
    def is_bereft(self) -> bool:
        """It covers for a roof with no curve, and is too slow to find the spill for that by steps."""
        return self.sensed.covering_bare & self.own.anticipates()

    @inlined
    def _leaves_spill_to_trial(self) -> bool:
        does_without = (self.prior.next_ratio > -SPILLING) & (self.own.mean_high_pu <= _SURELY_PRESSED_PU)
        return (self.prior.trial > 0) | self.is_bereft() & (does_without | (self.helped(HIGH) < 1))

    @inlined
    def overdue_pu(self, side: int) -> float:
        """A bus that stays out shows that the swing is overrated, or that much of the zone is dead."""
        out_s, shock_s = self.own.out_s[side], minimum(self.sensed.since_shock_s, self.own.age_s)
        # Droop may bring a dead ward's bus in for a moment. Its deadline still runs from the shock, or the start.
        if self.sensed.covering & self.terms.claims_for_droop & (out_s > 0) & (shock_s < _DEADLINE_S):
            out_s = maximum(out_s, shock_s)
        bereft = single(self.is_bereft() & (self.prior.next_ratio < -SPILLING))
        due_s = where(self.own.anticipates(), _DUE_RESPONSES[1], _DUE_RESPONSES[0]) * self.own.response_s
        overdue_s = maximum(out_s - (1 - bereft) * due_s - self.voltage.poll_s - 0.5, 0)
        overdue_s = minimum(overdue_s, maximum(self.limits.since_waiting_s - 0.5, 0))
        excess_pu = maximum(self.voltage.strain_pu[side] - BAND_PU, 0)
        urgent_s = minimum(overdue_s * (1 + _BEREFT_HASTE * bereft), 8)
        return minimum(overdue_s, 2) * _OVERDUE_GAIN * excess_pu + urgent_s * urgent_s * _OVERDUE_PU

    @inlined
    def brightening_pu(self, ahead_s: float) -> float:
        """A spill keeps hardly a guard, so a planned one allows for the sun that will have come when it lands."""
        is_spent = (self.helped(HIGH) > _NEARLY_SPENT) & self.terms.claims_for_drift
        return minimum(self.own.sunrise_pu_per_s * single(ahead_s), RESERVE_GUARD_PU) * is_spent

    @inlined
    def foreseen_loss_pu(self) -> float:
        """To a full wire's bars. Where the zone's vars wind taps up, more of them ahead of time would only do that."""
        return self.own.coming_pu * (self.terms.claims_for_drift | self.terms.left_to_push)

    @inlined
    def drooped_pu(self, crossing_s: float) -> float:
        """Droop that goes on spilling beyond the plan hides from the zone how much more is needed."""
        lasted_s = self.own.drooping_s - 2 * self.own.response_s - SPREAD_SHARE * crossing_s - DROOPED_S
        credible = (self.sensed.testimony.doubt_pu(HIGH).unusual_pu <= 0) & self.terms.claims_for_droop
        push = _DROOPED_SHARE * self.own.drooped * clip(lasted_s / DROOPED_S, 0, 1) * (self.prior.reached < -1)
        return self.voltage.spilled_pu(1 + push * credible)

    @inlined
    def unsuspected_pu(self, side: int) -> float:
        """Its strain, without a jump that nobody shares."""
        return self.voltage.strain_pu[side] - self.sensed.testimony.doubt_pu(side).suspect_pu

    @inlined
    def has_room(self) -> bool:
        """Enough to try doing without a spill."""
        return self.voltage.strain_pu[HIGH] <= EDGE_PU - _ROOM_PU

    @inlined
    def could_do_without_spill(self) -> bool:
        """By a wary reckoning, and by twice the swing once that has been belied."""
        swings = where(self.own.distrust_s > 0, 2.0, _LIKELY_SOLAR_SHARE)
        return self.would_stay_in(double(swings))

    @inlined
    def would_stay_in(self, swings: float) -> bool:
        """Without its zone's spill, if that does so many times its swing."""
        by_spill_pu = maximum(self.voltage.spilled_pu(self.helped(HIGH)), 0)
        credible_pu = self.voltage.strain_pu[HIGH] - maximum(self.sensed.testimony.raised_pu, 0)
        return credible_pu + swings * by_spill_pu < PRESSED_PU

    @inlined
    def awaits_reading(self, side: int, push: float) -> bool:
        """Its inverter is polled far more slowly than it was told, and may not yet show what has been let go."""
        late = self.voltage.poll_s > 2 * self.own.response_s + LAPSE_S
        return late & (direction_of(side) * self.prior.lasting - push > _LET_GO)


@inlined
def _against_guard(strain_pu: float, aim_pu: float, gain: float, kept_pu: float) -> tuple[float, float]:
    """The shortfall as it counts, and the slack beyond what is kept."""
    excess_pu = strain_pu - aim_pu
    # A drift that has got deep into the guard is a fast one.
    deep_pu = 2 * maximum(excess_pu - (BAND_PU - aim_pu) / 3, 0) * (gain > 1)
    return maximum(excess_pu, 0) * gain + deep_pu, minimum(minimum(excess_pu, 0) + kept_pu, 0)
