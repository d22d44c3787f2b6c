"""How fast a silent lane moves what it adds to its curve, and how much slack it keeps over a spill.

It has 10 s to bring its bus back, and soon after that it must hold still. So it pushes briskly and keeps the overshoot.
"""

import numpy as np

from fairvolt.compiled import F32, Flag, clip, inlined, maximum, minimum, where
from fairvolt.control.batch.rows import LaneState
from fairvolt.control.rules.corridor.sense.values import Voltage
from fairvolt.control.sensing.reading import LOW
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
_LEAP_GAIN = 4.0  # times its share: most of its zone may be dead, or dark
_SHOCK_S = 0.3  # a push that begins so soon answers the weather, and its neighbors' vars have yet to come


class Solo(LaneState):
    _slow: Flag
    _delay_s: F32
    _near_share: F32  # of the far end's swing, that its own is
    _earlier_pu: F32
    _by_spill_pu: F32
    _proven: Flag
    _relieved: Flag
    _steady: Flag

    def start(self, settings: Array, delay_s: Array, slow: Array) -> None:
        self._near_share = np.minimum(settings["swing_pu"][:, 2] / settings["zone_swing_pu"].clip(1e-6), 1)
        self._delay_s, self._slow, self._earlier_pu = delay_s, slow, 1

    @inlined
    def watch(self, voltage: Voltage) -> None:
        self._earlier_pu += (voltage.smooth_pu - self._earlier_pu) * (TICK_S / _TREND_S)

    @inlined
    def pace(
        self, voltage: Voltage, pushing: bool, rising: int, left_pu: float, swing_pu: float, for_s: float
    ) -> float:
        """In ratio a second, for a move with `left_pu` to go. `rising` is 1 if it raises the voltage, and else -1.

        It stops for what is already on its way, whoever has sent that.
        """
        delay_s = self._delay_s
        quickens_s = minimum(2 * delay_s, _QUICKENS_S)
        hurried_s = for_s - where(pushing, _PUSHES_GENTLY_S, quickens_s)
        creep = CREEP_PER_S * clip(hurried_s / quickens_s, 0, MOST_CREEP)
        if pushing:
            creep += _FIRST_CREEP_PER_S
        elif self._slow:
            creep = minimum(creep, _SLOW_CREEP_PER_S)
        elif self._steady:
            creep *= _STEADY_CREEP
        full = left_pu / (2 * swing_pu * delay_s) + creep
        return full * self.unmet_share(voltage, rising, left_pu, where(pushing, 1.0, _EASING_LEAD))

    @inlined
    def unmet_share(self, voltage: Voltage, rising: int, left_pu: float, delays: float) -> float:
        """Of `left_pu`, once the voltage has gone on moving for so many delays."""
        trend_pu_s = rising * (voltage.smooth_pu - self._earlier_pu) / _TREND_S
        coming_pu = maximum(trend_pu_s, 0) * maximum(self._delay_s - _USUAL_DELAY_S, 0) * delays
        return maximum(1 - coming_pu / maximum(left_pu, 1e-6), 0)

    @inlined
    def leap(self, voltage: Voltage, applied: float, shortfall_pu: float) -> float:
        """The ratio that it gives at once for a sag. If all are alive, that takes the far end to 1.0 pu at most."""
        move_pu = minimum(_LEAP_GAIN * shortfall_pu, voltage.strain_pu[LOW]) * self._near_share
        return voltage.swing.ratio(voltage.swing.voltage_pu(applied) + move_pu)

    @inlined
    def note(self, calm_s: float, settled: bool, out_s: float, easing: bool, slack_pu: float) -> None:
        """`calm_s` is since the weather surely moved, and `out_s` for how long it has pushed for a bus that was out.

        A bus that goes out with the vars at work proves a spill needed. More slack than any overshoot makes is weather.
        """
        proof = (out_s > 0) & (calm_s - out_s > _SHOCK_S)
        self._proven = (self._proven | proof) & (calm_s > 0)
        relieved = slack_pu > _OVERSHOOT_PU + _OVERSHOOT_PU_S * self._delay_s
        relieved |= settled & (slack_pu > _WIDE_HOLD_PU) & self._slow
        self._relieved = (self._relieved | relieved) & easing
        self._steady = (settled | self._proven) & ~self._relieved
        self._by_spill_pu *= settled & self._steady & self._slow

    @inlined
    def spill_hold_pu(self, ratio: float, swing_pu: float) -> float:
        """It keeps no more slack than its spill would make if the whole zone did the same."""
        spill = -ratio - 1 - _SMALL_SPILL
        steady_pu = where(self._slow, _WIDE_HOLD_PU, _STEADY_HOLD_PU)
        # Once settled, a hold that shrank with the spill would turn a little noise into letting go of it all.
        self._by_spill_pu = maximum(spill * swing_pu, self._by_spill_pu)
        return minimum(np.float64(self._by_spill_pu), where(self._steady, steady_pu, _HOLD_PU))
