"""Tells a quick move of the weather from its zone's own, and says where it is heading.

A slow inverter that waits for the limit is seconds late. A quick one is not, and does without this.
"""

import numpy as np

from fairvolt.control.inverter_model import response_s
from fairvolt.control.reading import DIRECTION, clip
from fairvolt.control.rows import RowState
from fairvolt.control.rules.corridor.regulators.terms import Terms
from fairvolt.control.rules.corridor.sense.values import Voltage
from fairvolt.control.rules.corridor.thresholds import QUICK_S, SHOCK_PU
from fairvolt.control.selection import which
from fairvolt.units import TICK_S, Array

_TOWARD = -np.array(DIRECTION, np.float32)  # a rise of the voltage, as a strain of each side
_SAMPLE_S = 0.75  # at least, or noise would hide the rate
_SLOWEST_PU_PER_S = 0.0015  # the guard and the plan cover a slower move
_SWINGS = 2.0  # its zone's moves may be this many times what they seem,
_SHOWING_RESPONSES = 2.0  # and take this long to show
_LATE_S = 2.0  # by which ramp limits and lost frames may keep a zone behind its estimate
_QUICKENING = 3.0  # a larger rise from one sample to the next is a step, which heads nowhere
_SPREADING_S, _MOST_AHEAD_PU = 1.5, 0.03


class Lurch(RowState):
    """`Needs` says what the public arrays mean."""

    def __init__(self, settings: Array, terms: Terms) -> None:
        count = len(settings)
        self._response_s, self._noise_pu = response_s(settings), settings["noise_pu"].copy()
        self._allowed = terms.anticipates & (self._response_s > QUICK_S)
        self.surely_reached = np.where(self._allowed, 0, np.nan).astype(np.float32)
        self._was_fresh = np.zeros(count, bool)
        self._since_s, self._moved_pu = np.zeros((2, count), np.float32)  # since the last sample
        self._helped_pu = np.zeros((count, 2), np.float32)  # then: by its zone's ratio, and by its own
        self._expected_pu, self._run_pu, self._pu_per_s = np.zeros((3, count, 2), np.float32)
        self.ahead_pu, self.thrown_pu, self.jump_pu = np.zeros((3, count, 2), np.float32)

    def step(self, voltage: Voltage, reached: Array, applied: Array) -> None:
        if not np.count_nonzero(self._allowed):
            return
        self._since_s += TICK_S
        self._moved_pu += voltage.step_pu
        self.jump_pu.fill(0)
        self.surely_reached += (reached - self.surely_reached) * np.float32(TICK_S / _LATE_S)
        self.surely_reached *= abs(self.surely_reached) > 1e-6  # subnormal numbers are slow
        # A reading shows a tick after it came.
        due = (self._was_fresh & (self._since_s > _SAMPLE_S)) | (abs(voltage.step_pu) > SHOCK_PU)
        self._was_fresh = voltage.fresh.copy()
        if len(at := which(due & self._allowed)):
            helped_pu = np.array([voltage.swing.voltage_pu(ratio[at], at) for ratio in (reached, applied)]).T
            self._follow(voltage, at, self._weather_pu(at, helped_pu))
            self._since_s[at] = self._moved_pu[at] = 0

    def _weather_pu(self, at: Array, helped_pu: Array) -> Array:
        """The move toward each side since the last sample, less all that control could have done."""
        own_pu = ((helped_pu - self._helped_pu[at])[..., None] * _TOWARD).max(axis=1).clip(0)
        left = np.exp(-self._since_s[at] / (_SHOWING_RESPONSES * self._response_s[at]))
        expected_pu = self._expected_pu[at] * left[:, None] + _SWINGS * own_pu
        beyond_pu = (self._moved_pu[at, None] * _TOWARD).clip(0) - expected_pu
        self._helped_pu[at], self._expected_pu[at] = helped_pu, (-beyond_pu).clip(0) * (beyond_pu < -1e-6)
        return beyond_pu.clip(0)

    def _follow(self, voltage: Voltage, at: Array, weather_pu: Array) -> None:
        since_s, shock_pu = self._since_s[at, None], SHOCK_PU + voltage.resolution_pu[at, None]
        moving = weather_pu > _SLOWEST_PU_PER_S * since_s + self._noise_pu[at, None]
        run_pu = self._run_pu[at] = (self._run_pu[at] + weather_pu) * moving
        pu_per_s = weather_pu / since_s * moving
        ahead_pu = np.minimum(pu_per_s, _QUICKENING * self._pu_per_s[at]) * (self._response_s[at, None] + _SPREADING_S)
        self._pu_per_s[at] = pu_per_s
        self.thrown_pu[at] = run_pu * (run_pu > shock_pu)
        self.ahead_pu[at] = clip(ahead_pu, 0, _MOST_AHEAD_PU) * (run_pu > shock_pu)
        self.jump_pu[at] = weather_pu * (weather_pu > shock_pu)
