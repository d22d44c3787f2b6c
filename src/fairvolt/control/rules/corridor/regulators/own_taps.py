"""What a lane does differently behind a regulator that keeps its own settings, and so gives back what the zone does.

A common ratio moves the voltage that the regulator holds. Where that would wind its taps far up, the zone *gives up*:
each lane follows a curve of its own voltage, which acts mostly at the far roofs, where the regulator does not look.
"""

import numpy as np

from fairvolt.control.reading import BAND_PU, DIRECTIONS, HIGH, LOW
from fairvolt.control.rows import RowState
from fairvolt.control.rule import Lanes, View
from fairvolt.control.rules.corridor.agree.values import Prior
from fairvolt.control.rules.corridor.plan import GUARD, LIMIT, SPARE_RATIO
from fairvolt.control.rules.corridor.regulators.waiting import can_wait
from fairvolt.control.rules.corridor.sense.values import Voltage
from fairvolt.control.rules.corridor.thresholds import (
    EDGE_PU,
    GIVEN_UP_S,
    LAPSE_S,
)
from fairvolt.control.selection import which
from fairvolt.units import RATIO_LIMIT, TICK_S, Array

GUARD_PU = 0.01  # the most that own taps can move a bus without its being a shock
_NEEDY_PU = 0.012  # this near the limit, a bus needs its zone
_OWN_BAND_PU = 0.02  # of a usual control
_TAP_RANGE_PU = 0.2  # from a usual regulator's lowest tap to its highest
_LEAST_TAP_PU, _MOST_TAP_PU = 0.0025, 0.015
_LOST_PU, _RECALL_S = 0.034, 120.0  # six usual taps, within this long of its bus needing the zone to absorb
_LAST_AIM_PU = 0.047  # what is left of the guard where the taps would take the rest back
_AMPLE_SHARE = 0.4  # of the ratio at which the guard is down to that: with less, a zone keeps all of it
_LASTING_S = 60.0  # longer than a regulator's delay
_PROMPT_PU, _PROMPT_S = (0.04, 0.015), 6.0  # a strong zone that can wait for its plan yields it for this much help
_DESPERATE_S, _DESPERATE_FOR_S = 2.0, 300.0  # the first is of the last minute, out of band
_SPILL_STEP_PU = 0.01  # one phase's spill moves the others, so in larger steps they ring
_DARK_SUN = 0.2  # with less, a roof has too little to spill
_SPILL_GUARD_PU = 0.002  # so that those near the limit help one that is past it. Twice this in the dark


class BesideOwnTaps(RowState):
    def __init__(self, lanes: Lanes) -> None:
        settings, count, swing_pu = lanes.settings, len(lanes.settings), lanes.settings["zone_swing_pu"]
        # A weaker zone runs out of headroom before the taps are far up, so it can afford to stay fair.
        self._can_wind, self._overpowers = swing_pu > _TAP_RANGE_PU / 2, swing_pu > _TAP_RANGE_PU
        self._most_once_given_up = np.where(self._overpowers, _OWN_BAND_PU / np.maximum(swing_pu, 1e-6), 1)
        self._spill_step = _SPILL_STEP_PU / np.maximum(settings["swing_pu"][:, 0], 1e-6)
        self._most_if_held = settings["most_absorbed"].copy()
        self._held_terms_pu = settings["held_strain_pu"].copy()
        self._climbed_pu, self._drift_pu, self._recall_s = np.zeros((3, count), np.float32)
        prompt = self._can_wind & can_wait(settings)
        self._yielding_ratio = (_PROMPT_PU / settings["swing_pu"][:, [2, 1]].clip(1e-6)).clip(0, 1).astype(np.float32)
        self._yielding_ratio[~prompt] = 1
        self._lasting = np.zeros(count, np.float32)  # its zone's mean ratio
        self._lasting_s = np.where(prompt, _PROMPT_S, _LASTING_S)
        self._desperate_s = np.zeros(count, np.float32)  # counts down, since the curves failed its bus
        self.light = np.ones(count, np.float32)  # 1 unless its roof is dark
        self._vars_backfire = settings["vars_backfire"].copy()
        self._was_fresh, self._held_low, self.given_up, self.spills_first = np.zeros((4, count), bool)

    def step(self, at: Array, view: View, voltage: Voltage, prior: Prior, out_s: Array) -> tuple[Array, Array, Array]:
        """The least strain that each aims for on each side, the most that it absorbs, and who tell of giving up.

        `out_s` is how long its bus has lately been out.
        """
        reached, left_s = prior.reached[at], prior.given_up_s[at]
        terms_pu, strain_pu, sun = self._held_terms_pu[at], voltage.strain_pu[at, HIGH], view.sun[at]
        held_pu = terms_pu[..., 0] + terms_pu[..., 1] * np.fmax(sun[:, None], 0) + voltage.shift_pu[at]
        self._held_low[at] = held_pu[:, LOW] > EDGE_PU
        lasting = self._lasting[at] + (reached - self._lasting[at]) * (TICK_S / self._lasting_s[at])
        self._lasting[at] = lasting * (abs(lasting) > 1e-6)

        # It renews the mark while its curve is at work, or that would let go at once.
        outmatched = self._overpowers[at] | (self._can_wind[at] & (reached < -1))
        hopeless = self.given_up[at] | (outmatched & (held_pu[:, HIGH] > EDGE_PU))
        at_once = self.given_up[at] | self._vars_backfire[at]
        lost = hopeless & (strain_pu > np.where(at_once, BAND_PU - _OWN_BAND_PU, _LAST_AIM_PU))
        lost |= self._can_wind[at] & (self._count_climbs(at, voltage, reached) > _LOST_PU)
        self.given_up[at] = lost | (left_s > 0)
        self.spills_first[at] = self.given_up[at] & self._vars_backfire[at]
        self.light[at] = np.fmin(sun / _DARK_SUN, 1).clip(0.01)

        failing = (out_s > _DESPERATE_S) & (strain_pu > EDGE_PU) & self.given_up[at] & ~self._vars_backfire[at]
        self._desperate_s[at] = np.where(failing, _DESPERATE_FOR_S, self._desperate_s[at] - TICK_S)
        insists = (self._desperate_s[at] > 0) & (self._most_if_held[at] == RATIO_LIMIT)
        least_pu = np.minimum(held_pu * self.given_up[at, None], np.where(insists, _LAST_AIM_PU, np.inf)[:, None])
        may_be_held = held_pu[:, HIGH] > EDGE_PU - _OWN_BAND_PU
        giving_up = at[lost & (left_s < GIVEN_UP_S / 2)]
        return least_pu, np.where(may_be_held, self._most_if_held[at], RATIO_LIMIT), giving_up

    def spill_guard_pu(self, at: Array, view: View) -> Array:
        """What a lane that spills first adds to its high strain."""
        guarded = self.spills_first[at] & (view.silent_s[at] < LAPSE_S)  # alone, it holds over enough slack
        return _SPILL_GUARD_PU * (2 - self.light[at]) * guarded

    def yielded_pu(self, aim_pu: Array) -> Array:
        """The guard shrinks as its zone helps more. The taps answer that help, and a crash would leave them there."""
        share = (DIRECTIONS * self._lasting).T / self._yielding_ratio
        spent = (share - _AMPLE_SHARE) / (1 - _AMPLE_SHARE)
        return aim_pu + np.maximum(_LAST_AIM_PU - aim_pu, 0) * spent.clip(0, 1)

    def _count_climbs(self, at: Array, voltage: Voltage, reached: Array) -> Array:
        """How far taps have lifted it against its zone. Under a cloud they count double: they would never come down."""
        absorbing = reached < -SPARE_RATIO
        needy = absorbing & (voltage.strain_pu[at, HIGH] > BAND_PU - _NEEDY_PU)
        self._recall_s[at] = np.where(needy, _RECALL_S, self._recall_s[at] - TICK_S)
        climbed_pu = self._climbed_pu[at] + self._tap_pu(at, voltage) * (2 - absorbing)
        self._climbed_pu[at] = np.maximum(climbed_pu, 0) * (self._recall_s[at] > 0)
        return self._climbed_pu[at]

    def _tap_pu(self, at: Array, voltage: Voltage) -> Array:
        """This tick's jump if it is a tap. A polled drift has jumps of that size too, but one after another."""
        jump_pu, drift_pu = voltage.step_pu[at], self._drift_pu[at]
        is_tap = (abs(jump_pu) > _LEAST_TAP_PU) & (abs(jump_pu) < _MOST_TAP_PU) & (abs(drift_pu) < abs(jump_pu) / 3)
        self._drift_pu[at] = np.where(self._was_fresh[at], jump_pu * ~is_tap, drift_pu)
        self._was_fresh[at] = voltage.fresh[at]  # a new reading shows in `step_pu` one tick later
        return jump_pu * is_tap

    def limit(self, most: Array, side: int, helped: Array) -> None:
        """No battery's reserve goes to a bus that the taps hold low. A zone that has given up keeps no guard.

        It shares little else either, unless the curves have failed a bus. `most` is changed in place.
        """
        if side == LOW and len(at := which(self._held_low)):
            most[at] = np.minimum(most[at], 1)
        if side == HIGH and len(at := which(self.given_up)):
            stepped = np.maximum(helped[at] + self._spill_step[at], 1)
            shared = np.where(self._desperate_s[at] > 0, stepped, self._most_once_given_up[at])
            most[at, GUARD], most[at, LIMIT] = 0, np.minimum(most[at, LIMIT], shared)
            most[at[self.spills_first[at] & (self.light[at] > 0.5)]] = 0
