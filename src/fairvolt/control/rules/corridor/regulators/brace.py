"""Beside member regulators each lane undoes part of a shock by itself, at once, and lets go as the taps take over.

It answers the jump and not the voltage, and then only lets go. A curve that is as quick rings on slow meters.
"""

import numpy as np

from fairvolt.control.inverter_model import response_s
from fairvolt.control.reading import BAND_PU, clip
from fairvolt.control.rows import RowState
from fairvolt.control.rule import Lanes
from fairvolt.control.rules.corridor.plan import SPARE_RATIO
from fairvolt.control.rules.corridor.regulators.terms import STEPPERS_JUMP_PU
from fairvolt.control.rules.corridor.sense.values import Voltage
from fairvolt.units import TICK_S, Array

_JUMP_PU = 0.012  # a little more than a shock; whatever room it leaves adds to that
_DRIFT_PU_S = 0.004  # about what the taps can follow
_SOUND_S = 0.25  # a reading is the median of three
_AIM_PU = 0.03
_GAIN, _MOST_GAIN = 4.0, 2.0  # for its excess over the aim, and for the jump: lanes that have room do nothing
_UNFAIR_S = 30.0  # after a shock, the group need not be fair for this long
_LASTS_S, _FADES_S = 24.0, 16.0
_REBOUND_PU, _BRIEF_S = 0.07, 6.0  # taps and pushes that overshoot leave less strain, and get a brief brace
_EASE_PU, _EASE_S = 0.02, 2.0  # with more room than this it lets go sooner


class Brace(RowState):
    """Arrays are (lanes, side)."""

    def __init__(self, lanes: Lanes) -> None:
        count = len(lanes.settings)
        self._swing_pu = lanes.settings["swing_pu"][:, [2, 1]].copy()
        self._arrival_s = 1 + response_s(lanes.settings)
        self._sound_s = np.zeros(count, np.float32)  # since its reading was last missing or stuck
        self._before_pu, self._helped_pu, self._helped, self._shaken_s = np.zeros((4, count, 2), np.float32)
        self.left_s, self.push = np.zeros((2, count, 2), np.float32)

    def step(self, at: Array, voltage: Voltage, helped: Array) -> None:
        """`helped` is the push that its zone has reached toward each side."""
        strain_pu, push, left_s = voltage.strain_pu[at], self.push[at], self.left_s[at]
        jump_pu, least_pu = self._jump_pu(at, voltage, helped), _DRIFT_PU_S * voltage.poll_s[at, None]
        beyond_pu = jump_pu - np.maximum(_JUMP_PU, least_pu)  # a polled drift is no jump
        # What control itself does is no shock, so a long brace for it would be unfair.
        rebound = ((self._shaken_s[at, ::-1] > 0) | (helped < -SPARE_RATIO)) & (strain_pu < _REBOUND_PU)
        self._shaken_s[at] = np.where((beyond_pu > 0) & ~rebound, _UNFAIR_S, self._shaken_s[at] - TICK_S)
        shocked = beyond_pu > np.maximum(BAND_PU - strain_pu, 0)
        shocked &= (strain_pu > BAND_PU) | (~rebound & (jump_pu > STEPPERS_JUMP_PU))
        self._before_pu[at] = np.where(shocked, voltage.own_strain_pu[at], self._before_pu[at])

        push -= np.maximum(helped - self._helped[at], 0)  # what its zone takes over, it need not do as well
        push -= push * TICK_S / np.maximum(left_s, TICK_S) * (left_s < _FADES_S)
        undone_pu = shocked * clip(_GAIN * (strain_pu - _AIM_PU), 0, np.minimum(_MOST_GAIN * jump_pu, strain_pu))
        push += (undone_pu - np.maximum(_EASE_PU - strain_pu, 0) * (TICK_S / _EASE_S)) / self._swing_pu[at]
        self.push[at], self._helped[at] = clip(push, 0, 1) * ~shocked[:, ::-1], helped
        self.left_s[at] = np.maximum(left_s - TICK_S, shocked * np.where(rebound, _BRIEF_S, _LASTS_S))

    def _jump_pu(self, at: Array, voltage: Voltage, helped: Array) -> Array:
        """How far its own bus has lately outrun a drift. Those in its care jump whenever a neighbor falls silent."""
        own_pu, helped_pu = voltage.own_strain_pu[at], (helped + self.push[at]) * self._swing_pu[at]
        self._sound_s[at] = (self._sound_s[at] + TICK_S) * (voltage.seeing & ~voltage.stuck)[at]
        # A jump soon after its own push the other way may be that push's doing.
        blind = (self.left_s[at, ::-1] >= _FADES_S) | (self._sound_s[at, None] < _SOUND_S)
        self._before_pu[at] = np.where(blind, own_pu, np.minimum(self._before_pu[at] + _DRIFT_PU_S * TICK_S, own_pu))
        self._helped_pu[at] = np.maximum(self._helped_pu[at] - _DRIFT_PU_S * TICK_S, helped_pu)
        return own_pu - self._before_pu[at] - _MOST_GAIN * (self._helped_pu[at] - helped_pu)  # help that ends is none

    def was_shaken(self, at: Array) -> Array:
        """A shock has lately thrown it toward that side."""
        return self._shaken_s[at] > 0

    def is_arriving(self, at: Array) -> Array:
        return self.left_s[at] > _LASTS_S - self._arrival_s[at, None]

    def relief_pu(self, at: Array) -> Array:
        """What it would do if the whole zone did the same."""
        return self.push[at] * self._swing_pu[at]
