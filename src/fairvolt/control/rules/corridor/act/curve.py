"""The fixed curve of its own voltage that a lane follows when it is alone."""

import numpy as np

from fairvolt.compiled import F32, Flag, clip, inlined, maximum, where
from fairvolt.control.batch.rows import LaneState
from fairvolt.control.command.droop import PRESSED_PU
from fairvolt.control.rules.corridor.regulators.terms import Terms
from fairvolt.control.rules.corridor.sense.values import Voltage
from fairvolt.control.sensing.reading import HIGH, LOW, BySide
from fairvolt.units import TICK_S, Array

_FULL_PU, _WIDTH_PU, _LAG_S = 0.046, 0.02, 1.0
_WIDTH_PER_SWING = 0.18  # any steeper, and a whole zone on the curve would ring
_PLAY_PU, _SETTLED_S = 0.014, 12.0  # once settled, it does not follow every small move of those who hear each other
_SLOW = 1.39  # the usual inverter's slowness is 1.25


class Curve(LaneState):
    slow: Flag
    foot_pu: F32  # the strain at which it begins
    _width_pu: F32
    _near_pu: F32
    _lag_s: F32
    _felt_pu: BySide  # the strains that it follows

    def start(self, settings: Array, terms: Terms) -> None:
        slowness = 1 + settings["lag_s"] + settings["dead_s"] + settings["poll_s"] / 2
        steady_pu = _WIDTH_PER_SWING * settings["zone_swing_pu"] * slowness
        width_pu = clip(steady_pu, _WIDTH_PU, 2 * _WIDTH_PU)
        self.slow, self._width_pu, self.foot_pu = slowness > _SLOW, width_pu, _FULL_PU - width_pu
        self._near_pu = _FULL_PU - width_pu - terms.sudden_pu[:]
        self._lag_s = _LAG_S * np.maximum(steady_pu / width_pu, 1) ** 2

    @inlined
    def would_act(self, voltage: Voltage) -> bool:
        return (voltage.worst_pu() > self._near_pu) | voltage.stuck

    @inlined
    def ratio(self, voltage: Voltage, silent_s: float, most_absorbed: float) -> float:
        """What the curve asks for. It goes past 1, so that a lag reaches 1 in time."""
        play_pu = np.float64(where(silent_s > _SETTLED_S, _PLAY_PU, 0.0))
        low, high = self._feel(LOW, voltage, play_pu), self._feel(HIGH, voltage, play_pu)
        return maximum(low - high, -1.5 * most_absorbed)

    @inlined
    def _feel(self, side: int, voltage: Voltage, play_pu: float) -> float:
        strain_pu = voltage.strain_pu[side]
        least_pu = strain_pu - clip(PRESSED_PU - strain_pu, 0, play_pu)
        self._felt_pu[side] = clip(self._felt_pu[side], least_pu, strain_pu + play_pu)
        return clip(1 + (self._felt_pu[side] - _FULL_PU) / self._width_pu, 0, 1.5)

    @inlined
    def approach(self, base: float, ratio: float) -> float:
        """One tick's move from `base` toward the curve's `ratio`."""
        return clip(base + (ratio - base) * (TICK_S / self._lag_s), -1, 1)
