"""What a lane needs from its zone. Few lanes need anything in a tick, so it is worked out for those that are asked."""

from dataclasses import dataclass

import numpy as np

from fairvolt.control.droop import PRESSED_PU
from fairvolt.control.reading import BAND_PU, DIRECTION, HIGH, LOW, clip
from fairvolt.control.rules.corridor.act.values import Effort
from fairvolt.control.rules.corridor.agree.values import Prior
from fairvolt.control.rules.corridor.guard import RESERVE_GUARD_PU
from fairvolt.control.rules.corridor.plan import GUARD, LIMIT
from fairvolt.control.rules.corridor.regulators.terms import Terms
from fairvolt.control.rules.corridor.regulators.values import Limits
from fairvolt.control.rules.corridor.sense.values import Sensed, Voltage
from fairvolt.control.rules.corridor.thresholds import EDGE_PU, LAPSE_S, SOLAR_SHARE, SPREAD_SHARE
from fairvolt.control.selection import Selection
from fairvolt.units import Array

KEEP_PU = 0.001  # slack smaller than this is kept
DROOPED_S = 2.0  # a push by droop is averaged over this time
_DROOPED_SHARE = 0.5  # since not all lanes droop as much
_OVERDUE_GAIN = 1.5  # for each second that a bus stays out, it asks for this multiple of its excess on top,
_OVERDUE_PU = 0.0003  # and this for the square of those seconds, as the deadline nears
_BEREFT_HASTE = 2.0  # more of those seconds for each, where much of the zone may be idle
_DEADLINE_S = 10.0
_LET_GO = 0.01
_ROOM_PU = 0.003
_OUTWEIGHED_PU = 0.02  # the most doubt that a long spell overrules
_LIKELY_SOLAR_SHARE = 0.85
_NEARLY_ALL_TRADED = 1.5


@dataclass(frozen=True)
class Needs:
    voltage: Voltage  # as heeded
    sensed: Sensed
    limits: Limits
    terms: Terms
    prior: Prior
    effort: Effort
    able: Array  # it may claim
    guard_pu: Array  # (lanes, side)
    pressed_pu: Array  # the strain at which it stops waiting for the plan
    out_s: Array  # (lanes, side): for how long its bus has been pressed
    response_s: Array  # of its inverter
    # What a slow lane makes of a shock, (lanes, side); otherwise 0.
    thrown_pu: Array  # how far the weather has been moving its bus toward that side, up to its last reading
    jump_pu: Array  # the part of that which came in this tick, if it is a shock by itself
    ahead_pu: Array  # how much further it will get before help can come
    _surely_reached: Array  # a slow lane's `Prior.reached`, if its zone is later than it thinks; else NaN
    _ward_is_idle: Array  # when dead, and the lane so slow that it has time for only one more try
    idle_spill_s: Array  # for how long its zone's spill has seemed needless, by a swing that it trusts
    _distrust_s: Array  # for how much longer it does not
    _age_s: Array
    _drooped: Array  # its own mean push down,
    _drooping_s: Array  # and for how long
    _battery_guard_pu: Array
    _largest_swing_pu: Array
    _spill_credit: Array  # the share of a spill's swing that it counts on
    _raise_gain: float

    def helped(self, at: Selection, side: int) -> Array:
        """The push that its zone has reached for this side."""
        return DIRECTION[side] * self.prior.reached[at]

    def may_need(self, at: Selection, side: int, push: Array) -> Array:
        """A cheap bound: False for the many lanes that have room even if the zone's push falls to this."""
        room_pu = BAND_PU - self.voltage.strain_pu[:, side][at] - self.guard_pu[:, side][at]
        room_pu -= 2 * (KEEP_PU + self.voltage.resolution_pu[at])
        return room_pu < np.maximum(self.helped(at, side) - push, 0) * self._largest_swing_pu[at]

    def pushes(
        self,
        at: Array,
        side: int,
        base: Array,
        gain: Array | float,
        release: Array | float,
        extra_pu: Array | float = 0,
    ) -> Array:
        """(lanes, rank): what its bus needs, if the zone's push is `base` now.

        A shortfall counts `gain` times, and slack `release` times. It asks for `extra_pu` on top.
        """
        voltage, direction = self.voltage, DIRECTION[side]
        base_pu, step_pu = direction * voltage.swing.voltage_pu(direction * base, at), voltage.resolution_pu[at]
        # Room that its own droop has made is not the zone's to take.
        relief_pu = self.effort.own_relief_pu(at, side)
        doubt = self.sensed.testimony.doubt_pu(at, side, relief_pu)
        if side == HIGH:
            doubt = doubt._replace(unusual_pu=doubt.unusual_pu + self.limits.unspilled_pu[at])
        elif np.count_nonzero(believed := self.prior.at_odds[at] & (self.prior.traded[at] > _NEARLY_ALL_TRADED)):
            # Or it would get the reserve only by staying out, and lose it whenever that has brought it in.
            doubt = doubt._replace(unusual_pu=np.where(believed, doubt.suspect_pu, doubt.unusual_pu))
        cared_pu = voltage.strain_pu[at, side]
        strain_pu = cared_pu + clip(voltage.own_strain_pu[at, side] + relief_pu - cared_pu, 0, relief_pu) + step_pu / 2

        aims_pu = self._aims_pu(at, side, base)
        excess_pu = strain_pu - np.array([doubt.impossible_pu, doubt.unusual_pu, doubt.suspect_pu]) - aims_pu
        # Slack as small as the meter's doubt is kept, so that noise moves nothing, but no solar is spilled for it.
        slack_pu = np.minimum(excess_pu, 0)
        slack_pu[:2] = np.minimum(slack_pu[:2] + (KEEP_PU + step_pu) * ((side == LOW) | (base <= 1)), 0)
        # Only the guard errs on the safe side: an inflated need at the limit could pass for a conflict.
        shortfall_pu = np.maximum(excess_pu, 0) * np.array([gain, gain, np.minimum(gain, 1)]).reshape(3, -1)
        # A drift that has got deep into the guard is a fast one.
        shortfall_pu[:2] += 2 * np.maximum(excess_pu - (BAND_PU - aims_pu) / 3, 0)[:2] * (np.asarray(gain) > 1)
        released_pu = slack_pu * release
        if side == HIGH:  # by shares, a needless spill would outlast the promise
            np.minimum(released_pu[1], slack_pu[1] * (self.idle_spill_s[at] > 0), out=released_pu[1])

        moved_pu = base_pu + shortfall_pu + released_pu + extra_pu
        guard, reserve, limit = direction * voltage.swing.ratio(direction * moved_pu, at)
        limit -= np.fmax(base - direction * self._surely_reached[at], 0)
        pushes = np.minimum([guard, limit], np.maximum(reserve, 1)).T
        if side == HIGH:
            credible_pu = strain_pu - doubt.unusual_pu + extra_pu * (doubt.unusual_pu < _OUTWEIGHED_PU)
            pushes = np.minimum(pushes, self._most_spill(at, base, base_pu, credible_pu, release)[:, None])
        pushes = np.minimum(pushes, self.limits.most[at, side])
        pushes[:, GUARD] = np.maximum(pushes[:, GUARD], pushes[:, LIMIT])
        return pushes

    def _aims_pu(self, at: Array, side: int, base: Array) -> Array:
        """(3, lanes): the strain that it aims for with the headroom, with the reserve, and at the limit."""
        aim_pu = self.limits.aim_pu[at, side]
        guard_pu = RESERVE_GUARD_PU * clip(base - 0.8, 0.3, 0.8) if side == HIGH else self._battery_guard_pu[at]
        aims_pu = np.maximum(np.array([aim_pu, BAND_PU - guard_pu, np.full_like(aim_pu, EDGE_PU)]), aim_pu)
        if side == HIGH:  # the vars keep their guard, or they would go with the spill and put the bus out
            aims_pu[1:] = np.maximum(aims_pu[1:], self.limits.spill_aim_pu[at])
        return aims_pu

    def _most_spill(self, at: Array, base: Array, base_pu: Array, credible_pu: Array, release: Array | float) -> Array:
        """As a push. No solar is spilled for a bus that the vars alone might keep in band."""
        swing = self.voltage.swing
        vars_pu = -swing.voltage_pu(-np.ones(len(at), np.float32), at) - base_pu
        # Just after a reversal droop still pushes up, and its neighbors' likely does too.
        vars_pu += swing.voltage_pu(np.maximum(self.effort.push[at], 0), at)
        for_ward = self.sensed.covering[at] & ~self.limits.doubts_ward[at]
        credit = self._spill_credit[at] * self.limits.spill_swings[at] / (1 + for_ward)
        vars_pu *= np.where(vars_pu > 0, self._raise_gain, credit)
        # What is being spilled goes by shares, like any slack, since the swing may be underrated.
        kept_spill = (base - 1) * SOLAR_SHARE * (release < 1) - self.terms.dropped_spill[at]
        least_spill = 1 + np.maximum(self.terms.free_spill[at], kept_spill)
        return np.where(credible_pu - vars_pu > PRESSED_PU, np.inf, least_spill)

    def overdue_pu(self, at: Array, side: int) -> Array:
        """A bus that stays out shows that the swing is overrated, or that much of the zone is dead."""
        out_s, shock_s = self.out_s[at, side], np.minimum(self.sensed.since_shock_s[at], self._age_s[at])
        # Droop may bring a dead ward's bus in for a moment. Its deadline still runs from the shock, or the start.
        relapsed = self.sensed.covering[at] & self.terms.claims_for_droop[at]
        relapsed &= (out_s > 0) & (out_s < shock_s) & (shock_s < _DEADLINE_S)
        out_s = np.where(relapsed, shock_s, out_s)
        bereft = self.sensed.covering[at] & self._ward_is_idle[at]
        overdue_s = np.maximum(
            out_s - (np.float32(2) - bereft) * self.response_s[at] - self.voltage.poll_s[at] - 0.5, 0
        )
        overdue_s = np.minimum(overdue_s, np.maximum(self.limits.since_waiting_s[at] - 0.5, 0))
        excess_pu = np.maximum(self.voltage.strain_pu[at, side] - BAND_PU, 0)
        urgent_s = np.minimum(overdue_s * (1 + np.float32(_BEREFT_HASTE) * bereft), 8)
        return np.minimum(overdue_s, 2) * _OVERDUE_GAIN * excess_pu + urgent_s**2 * _OVERDUE_PU

    def drooped_pu(self, at: Array, crossing_s: Array) -> Array:
        """Droop that goes on spilling beyond the plan hides from the zone how much more is needed."""
        lasted_s = self._drooping_s[at] - 2 * self.response_s[at] - SPREAD_SHARE * crossing_s - DROOPED_S
        credible = (self.sensed.testimony.doubt_pu(at, HIGH).unusual_pu <= 0) & self.terms.claims_for_droop[at]
        push = _DROOPED_SHARE * self._drooped[at] * clip(lasted_s / DROOPED_S, 0, 1) * (self.prior.reached[at] < -1)
        return self.voltage.spilled_pu(at, 1 + push * credible)

    def unsuspected_pu(self, at: Array, side: int) -> Array:
        """Its strain, without a jump that nobody shares."""
        return self.voltage.strain_pu[at, side] - self.sensed.testimony.doubt_pu(at, side).suspect_pu

    def has_room(self, at: Array) -> Array:
        """Enough to try doing without a spill."""
        return self.voltage.strain_pu[at, HIGH] <= EDGE_PU - _ROOM_PU

    def could_do_without_spill(self, at: Array) -> Array:
        """By a wary reckoning, and by twice the swing once that has been belied."""
        swings = np.where(self._distrust_s[at] > 0, 2, _LIKELY_SOLAR_SHARE)
        by_spill_pu = np.maximum(self.voltage.spilled_pu(at, self.helped(at, HIGH)), 0)
        return self.voltage.strain_pu[at, HIGH] + swings * by_spill_pu < PRESSED_PU

    def awaits_reading(self, at: Array, side: int, push: Array) -> Array:
        """Its inverter is polled far more slowly than it was told, and may not yet show what has been let go."""
        late = self.voltage.poll_s[at] > 2 * self.response_s[at] + LAPSE_S
        return late & (DIRECTION[side] * self.prior.lasting[at] - push > _LET_GO)
