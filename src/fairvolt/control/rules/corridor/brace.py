"""Beside member regulators each lane undoes part of a shock by itself, at once, and lets go as the taps take over.

It answers the jump and not the voltage, and then only lets go. A curve that is as quick rings on slow meters.
"""

import numpy as np

from fairvolt.control.inverter_model import response_s
from fairvolt.control.reading import BAND_PU, Reading, clip
from fairvolt.control.rows import RowState
from fairvolt.control.rule import Lanes
from fairvolt.units import TICK_S, Array

_JUMP_PU = 0.012  # a little more than a shock; whatever room it leaves adds to that
_DRIFT_PU_S = 0.004  # about what the taps can follow
_AIM_PU = 0.03
_GAIN, _MOST_GAIN = 4.0, 2.0  # for its excess over the aim, and for the jump: lanes that have room do nothing
_LASTS_S, _FADES_S = 24.0, 16.0  # of the 30 s in which the group need not be fair
_EASE_PU, _EASE_S = 0.02, 2.0  # with more room than this it lets go sooner


class Brace(RowState):
    """Arrays are (lanes, side)."""

    def __init__(self, lanes: Lanes) -> None:
        self._swing_pu = lanes.settings["swing_pu"][:, [2, 1]].copy()
        self._arrival_s = 1 + response_s(lanes.settings)
        self._before_pu = np.full_like(self._swing_pu, np.inf)
        self._helped_pu, self.left_s, self.push = np.zeros((3, *self._swing_pu.shape), np.float32)

    def step(self, at: Array, reading: Reading, helped: Array) -> None:
        """`helped` is the push that its zone has reached toward each side."""
        strain_pu, push, left_s = reading.strain_pu[at], self.push[at], self.left_s[at]
        before_pu = np.minimum(self._before_pu[at] + _DRIFT_PU_S * TICK_S, strain_pu)
        helped_pu = (helped + push) * self._swing_pu[at]
        most_helped_pu = self._helped_pu[at] = np.maximum(self._helped_pu[at] - _DRIFT_PU_S * TICK_S, helped_pu)
        jump_pu = strain_pu - before_pu - _MOST_GAIN * (most_helped_pu - helped_pu)  # help that ends is no shock
        least_pu = np.maximum(_JUMP_PU, _DRIFT_PU_S * reading.meter.poll_s[at, None])  # a polled drift is no jump
        # A jump soon after its own push the other way may be that push's doing.
        shocked = (jump_pu > least_pu + np.maximum(BAND_PU - strain_pu, 0)) & (left_s[:, ::-1] < _FADES_S)
        self._before_pu[at] = np.where(reading.seeing[at, None], np.where(shocked, strain_pu, before_pu), np.inf)
        push -= push * TICK_S / np.maximum(left_s, TICK_S) * (left_s < _FADES_S)
        undone_pu = shocked * clip(_GAIN * (strain_pu - _AIM_PU), 0, np.minimum(_MOST_GAIN * jump_pu, strain_pu))
        push += (undone_pu - np.maximum(_EASE_PU - strain_pu, 0) * (TICK_S / _EASE_S)) / self._swing_pu[at]
        self.push[at] = clip(push, 0, 1) * ~shocked[:, ::-1]
        self.left_s[at] = np.where(shocked, _LASTS_S, np.maximum(left_s - TICK_S, 0))

    def is_arriving(self, at: Array) -> Array:
        return self.left_s[at] > _LASTS_S - self._arrival_s[at, None]

    def relief_pu(self, at: Array) -> Array:
        """What it would do if the whole zone did the same."""
        return self.push[at] * self._swing_pu[at]
