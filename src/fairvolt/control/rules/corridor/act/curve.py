"""The fixed curve of its own voltage that a lane follows when it is alone, or its zone has given up."""

import numpy as np

from fairvolt.control.droop import PRESSED_PU, SILENCE_S
from fairvolt.control.reading import BAND_PU, HIGH, clip
from fairvolt.control.rows import RowState
from fairvolt.control.rules.corridor.regulators.terms import Terms
from fairvolt.control.rules.corridor.sense.values import Voltage
from fairvolt.units import TICK_S, Array

_FULL_PU, _WIDTH_PU, _LAG_S = 0.046, 0.02, 1.0
_WIDTH_PER_SWING = 0.18  # any steeper, and a whole zone on the curve would ring
_PLAY_PU, _SETTLED_S = 0.014, 12.0  # once settled, it does not follow every small move of those who hear each other
_SLOW = 1.39  # the usual inverter's slowness is 1.25


class Curve(RowState):
    def __init__(self, settings: Array, terms: Terms) -> None:
        slowness = 1 + settings["lag_s"] + settings["dead_s"] + settings["poll_s"] / 2
        self.slow = slowness > _SLOW
        steady_pu = _WIDTH_PER_SWING * settings["zone_swing_pu"] * slowness
        self._width_pu = clip(steady_pu, _WIDTH_PU, 2 * _WIDTH_PU)
        self.foot_pu = _FULL_PU - self._width_pu  # the strain at which it begins
        self._near_pu = self.foot_pu - terms.sudden_pu
        self._lag_s = _LAG_S * np.maximum(steady_pu / self._width_pu, 1) ** 2
        self._felt_pu = np.zeros((len(settings), 2), np.float32)  # the strains that it follows

    def would_act(self, voltage: Voltage) -> Array:
        return (np.maximum(*voltage.strain_pu.T) > self._near_pu) | voltage.stuck

    def ratio(self, at: Array, strain_pu: Array, silent_s: Array, absorbs: Array, most_absorbed: Array) -> Array:
        """What the curve asks for. It goes past 1, so that a lag reaches 1 in time."""
        play_pu = _PLAY_PU * (silent_s[:, None] > _SETTLED_S)
        least_pu = strain_pu - clip(PRESSED_PU - strain_pu, 0, play_pu)
        self._felt_pu[at] = clip(self._felt_pu[at], least_pu, strain_pu + play_pu)
        low, high = clip(1 + (self._felt_pu[at].T - _FULL_PU) / self._width_pu[at], 0, 1.5)
        # In a zone that has given up, every var that is not needed would be answered. A slow lane needs the room.
        late = clip(1 + (strain_pu[:, HIGH] - BAND_PU) / _WIDTH_PU, 0, 1.5)
        high = np.where((silent_s > SILENCE_S) | self.slow[at], high, late)
        return np.maximum(low - high * absorbs, -1.5 * most_absorbed)

    def approach(self, at: Array, base: Array, ratio: Array, common: Array, alone: Array) -> Array:
        """One tick's move from `base` toward the curve's `ratio`. A lane that hears keeps the common one beside it."""
        beside_common = np.where(common * ratio < 0, ratio + common, np.where(abs(common) > abs(ratio), common, ratio))
        lag_s = np.where(alone, self._lag_s[at], self._lag_s[at] ** 0.75)  # or droop has to do the curve's work
        return clip(base + (np.where(alone, ratio, beside_common) - base) * (TICK_S / lag_s), -1, 1)
