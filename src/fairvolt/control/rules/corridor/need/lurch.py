"""Tells a quick move of the weather from its zone's own moves, and says where it is heading.

A slow inverter that waits for the limit is seconds late, so it acts on this. A quick inverter has no need to.
"""

from math import nan

import numpy as np

from fairvolt.compiled import F32, Flag, Floats, clip, inlined, kernel, maximum, minimum, tiles, where, width
from fairvolt.control.batch.rows import LaneState
from fairvolt.control.command.droop import PRESSED_PU
from fairvolt.control.inverter.model import response_s
from fairvolt.control.rules.corridor.regulators.terms import Terms
from fairvolt.control.rules.corridor.sense.values import Voltage
from fairvolt.control.rules.corridor.thresholds import QUICK_S, SHOCK_PU, SLIDE_POLL_S
from fairvolt.control.sensing.reading import HIGH, LOW, BySide, direction_of
from fairvolt.units import TICK_S, Array

_SAMPLE_S = 0.75  # at least, or noise would hide the rate
_SWINGS = 2.0  # its zone's moves may be this many times as large as they seem
_SHOWING_RESPONSES = 2.0  # its zone's moves may take this many response times to show
_GENTLE_PU_PER_S = 0.001  # so much of them counts once, or a plan that fades would hide the start of a slide
_LATE_S = 2.0  # by which ramp limits and lost frames may keep a zone behind its estimate
_QUICKENING = 3.0  # a larger rise from one sample to the next is a step, which heads nowhere
_SPREADING_S, _MOST_AHEAD_PU = 1.5, 0.03
_SURE_PU, _SOON_S = 0.006, 3.0  # a slide this long that will put it out so soon need not be a shock yet
_IMPATIENT_S = 1.5  # only a lane this slow acts on such a slide. A quicker one can wait, and is more often misled


class Lurch(LaneState):
    """`OwnNeeds` says what the public fields mean."""

    allowed: Flag
    surely_reached: F32
    ahead_pu: BySide
    thrown_pu: BySide
    jump_pu: BySide
    pu_per_s: BySide
    _response_s: F32
    _noise_pu: F32
    _slowest_pu_per_s: F32
    _was_fresh: Flag
    _is_due: Flag  # for a sample
    _since_s: F32  # since the last one
    _moved_pu: F32
    _zone_helped_pu: F32  # at the last sample, by its zone's ratio
    _own_helped_pu: F32  # at the last sample, by its own ratio
    _expected_pu: BySide
    _run_pu: BySide

    def start(self, settings: Array, terms: Terms) -> None:
        self._response_s, self._noise_pu = response_s(settings), settings["noise_pu"]
        self._slowest_pu_per_s = terms.slowest_slide_pu_s
        self.allowed = terms.anticipates[:] & (response_s(settings) > QUICK_S)
        self.surely_reached = np.where(self.allowed, 0, nan)

    def unshown(self) -> Array:
        """For each lane, the share of what it expected at its last sample that has yet to show in the coming tick."""
        self._exponents(exponents := np.empty(len(self), np.float32))
        return np.exp(exponents, out=exponents)  # NumPy's is vectorized, and Numba's is not

    @kernel
    def _exponents(self, exponents: Floats) -> None:
        for tile in range(tiles(self)):
            for i in range(width(self, tile)):
                lane = self[tile, i]
                exponents[lane.row] = -(lane._since_s + TICK_S) / (_SHOWING_RESPONSES * lane._response_s)

    @inlined
    def watch(self, voltage: Voltage, reached: float) -> None:
        self._since_s += TICK_S
        self._moved_pu += voltage.step_pu
        self.jump_pu[LOW] = self.jump_pu[HIGH] = 0.0
        self.surely_reached += (reached - self.surely_reached) * (TICK_S / _LATE_S)
        self.surely_reached *= abs(self.surely_reached) > 1e-6  # subnormal numbers are slow
        # A reading shows a tick after it came.
        due = (self._was_fresh & (self._since_s > _SAMPLE_S)) | (abs(voltage.step_pu) > SHOCK_PU)
        self._is_due, self._was_fresh = due & self.allowed, voltage.fresh

    @inlined
    def sample(self, voltage: Voltage, reached: float, applied: float, unshown: float) -> None:
        if not self._is_due:
            return
        zone_pu, own_pu = voltage.swing.voltage_pu(reached), voltage.swing.voltage_pu(applied)
        for side in range(2):
            self._follow(side, voltage, self._weather_pu(side, zone_pu, own_pu, unshown))
        self._zone_helped_pu, self._own_helped_pu, self._since_s, self._moved_pu = zone_pu, own_pu, 0.0, 0.0

    @inlined
    def _weather_pu(self, side: int, zone_pu: float, own_pu: float, unshown: float) -> float:
        """The move toward this side since the last sample, less all that control could have done."""
        toward = -direction_of(side)
        done_pu = maximum((zone_pu - self._zone_helped_pu) * toward, (own_pu - self._own_helped_pu) * toward)
        gentle_pu = clip(done_pu, 0, _GENTLE_PU_PER_S * self._since_s) * (self._since_s < SLIDE_POLL_S)
        expected_pu = self._expected_pu[side] * unshown + _SWINGS * maximum(done_pu, 0) - (_SWINGS - 1) * gentle_pu
        # Help that a sag has brought hides that the sag goes on, so it is added back. For a rise that could cost sun,
        # so it is not.
        hidden_pu = maximum(zone_pu - self._zone_helped_pu, 0) * ((side == LOW) & (self.ahead_pu[side] > 0))
        beyond_pu = maximum(self._moved_pu * toward + hidden_pu, 0) - expected_pu
        self._expected_pu[side] = where(beyond_pu < -1e-6, -beyond_pu, 0.0)
        return maximum(beyond_pu, 0)

    @inlined
    def _follow(self, side: int, voltage: Voltage, weather_pu: float) -> None:
        shock_pu = SHOCK_PU + voltage.resolution_pu
        moving = weather_pu > self._slowest_pu_per_s * self._since_s + self._noise_pu
        run_pu, pu_per_s = (self._run_pu[side] + weather_pu) * moving, weather_pu / self._since_s * moving
        ahead_pu = minimum(pu_per_s, _QUICKENING * self.pu_per_s[side]) * (self._response_s + _SPREADING_S)
        self._run_pu[side], self.pu_per_s[side] = run_pu, pu_per_s
        soon_out = (ahead_pu > 0) & (voltage.strain_pu[side] + pu_per_s * _SOON_S > PRESSED_PU)
        thrown = (run_pu > shock_pu) | soon_out & (run_pu > _SURE_PU) & (self._response_s > _IMPATIENT_S)
        self.thrown_pu[side], self.ahead_pu[side] = run_pu * thrown, clip(ahead_pu, 0, _MOST_AHEAD_PU) * thrown
        self.jump_pu[side] = weather_pu * (weather_pu > shock_pu)
