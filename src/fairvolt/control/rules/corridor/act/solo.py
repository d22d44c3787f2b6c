"""How fast a silent lane moves what it adds to its curve, and how much slack it keeps over a spill.

It has 10 s to bring its bus back, and soon after that it must hold still. So it pushes briskly and keeps the overshoot.
"""

import numpy as np

from fairvolt.control.reading import clip
from fairvolt.control.rows import RowState
from fairvolt.control.rules.corridor.sense.values import Voltage
from fairvolt.units import TICK_S, Array

CREEP_PER_S, MOST_CREEP = 0.25, 3

_TREND_S = 1.0
_USUAL_DELAY_S = 0.8  # so quick a lane need not look ahead
_FIRST_CREEP_PER_S, _PUSHES_GENTLY_S = 0.07, 1.5
_QUICKENS_S = 3.0  # at most, or a slow inverter would miss its deadlines
_EASING_LEAD = 2.5  # in delays: no command hurries a slow roof's sun back
_STEADY_CREEP = 0.15  # what is left to let go of is then too little to risk another spell
_SLOW_CREEP_PER_S = 0.06  # a slow zone has let go of all that is on its way before any of it shows
_SMALL_SPILL = 0.1  # does too little to be worth any slack
_HOLD_PU, _STEADY_HOLD_PU, _WIDE_HOLD_PU = 0.002, 0.003, 0.01  # the last for a great overshoot, or a tap
_OVERSHOOT_PU, _OVERSHOOT_PU_S = 0.005, 0.007  # of a push, and more for each second of delay
_SHOCK_S = 0.3  # a push that begins so soon answers the weather, and its neighbors' vars have yet to come


class Solo(RowState):
    def __init__(self, delay_s: Array, slow: Array) -> None:
        self._slow = slow.copy()
        self._delay_s, self._earlier_pu = delay_s.copy(), np.ones(len(delay_s), np.float32)
        self._by_spill_pu = np.zeros(len(delay_s), np.float32)
        self._proven, self._relieved, self._steady = np.zeros((3, len(delay_s)), bool)

    def watch(self, voltage: Voltage) -> None:
        self._earlier_pu += (voltage.smooth_pu - self._earlier_pu) * np.float32(TICK_S / _TREND_S)

    def pace(
        self, voltage: Voltage, at: Array, pushing: Array, rising: Array, left_pu: Array, swing_pu: Array, for_s: Array
    ) -> Array:
        """In ratio a second, for a move with `left_pu` to go. `rising` is 1 if it raises the voltage, and else -1.

        It stops for what is already on its way, whoever has sent that.
        """
        delay_s, trend_pu_s = self._delay_s[at], rising * (voltage.smooth_pu[at] - self._earlier_pu[at]) / _TREND_S
        coming_pu = (
            np.maximum(trend_pu_s, 0) * np.maximum(delay_s - _USUAL_DELAY_S, 0) * np.where(pushing, 1, _EASING_LEAD)
        )
        quickens_s = np.minimum(2 * delay_s, _QUICKENS_S)
        hurried_s = for_s - np.where(pushing, _PUSHES_GENTLY_S, quickens_s)
        creep = _FIRST_CREEP_PER_S * pushing + CREEP_PER_S * clip(hurried_s / quickens_s, 0, MOST_CREEP)
        eased = np.where(self._steady[at], creep * _STEADY_CREEP, creep)
        creep = np.where(pushing, creep, np.where(self._slow[at], np.minimum(creep, _SLOW_CREEP_PER_S), eased))
        full = left_pu / (2 * swing_pu * delay_s) + creep
        return full * np.maximum(1 - coming_pu / np.maximum(left_pu, 1e-6), 0)

    def note(self, at: Array, calm_s: Array, settled: Array, out_s: Array, easing: Array, slack_pu: Array) -> None:
        """`calm_s` is since the weather surely moved, and `out_s` for how long it has pushed for a bus that was out.

        A bus that goes out with the vars at work proves a spill needed. More slack than any overshoot makes is weather.
        """
        proof = (out_s > 0) & (calm_s - out_s > _SHOCK_S)
        self._proven[at] = (self._proven[at] | proof) & (calm_s > 0)
        relieved = slack_pu > _OVERSHOOT_PU + _OVERSHOOT_PU_S * self._delay_s[at]
        relieved |= settled & (slack_pu > _WIDE_HOLD_PU) & self._slow[at]
        self._relieved[at] = (self._relieved[at] | relieved) & easing
        self._steady[at] = (settled | self._proven[at]) & ~self._relieved[at]
        self._by_spill_pu[at] *= settled & self._steady[at] & self._slow[at]

    def spill_hold_pu(self, at: Array, ratio: Array, swing_pu: Array, spills_first: Array) -> Array:
        """It keeps no more slack than its spill would make if the whole zone did the same."""
        spill = np.where(spills_first, -ratio, -ratio - 1 - _SMALL_SPILL)
        steady_pu = np.where(spills_first | self._slow[at], _WIDE_HOLD_PU, _STEADY_HOLD_PU)
        # Once settled, a hold that shrank with the spill would turn a little noise into letting go of it all.
        by_spill_pu = self._by_spill_pu[at] = np.maximum(spill * swing_pu, self._by_spill_pu[at])
        return np.minimum(by_spill_pu, np.where(self._steady[at], steady_pu, _HOLD_PU))
