"""Tells what the weather does to a lane's voltage from what its zone does."""

import numpy as np

from fairvolt.control.inverter_model import response_s
from fairvolt.control.reading import DIRECTION, Reading
from fairvolt.control.rows import RowState
from fairvolt.control.rule import Lanes
from fairvolt.control.rules.corridor.tuning import Tuning
from fairvolt.units import TICK_S, TICKS_PER_S, Array

_SHOCK_PU, _SHOCK_S = 0.01, 10  # as the promises define a shock
_TAP_PU = 0.00625
_ZONE = 2  # in its history, after a column for each side's strain


def tap_pu(reading: Reading, at: Array | slice) -> Array:
    """This tick's jump in a lane's voltage, if it has the size of a tap."""
    jump_pu = reading.step_pu[at]
    return jump_pu * (abs(abs(jump_pu) - _TAP_PU) < _TAP_PU / 2)


class Forecast(RowState):
    def __init__(self, lanes: Lanes, tuning: Tuning) -> None:
        settings, count = lanes.settings, len(lanes.settings)
        self._tuning = tuning
        self._response_s = response_s(settings)
        self._shock_left_s = np.zeros((count, 2), np.float32, order="F")
        self._drooped = np.zeros(count, np.float32)  # the most that its own droop has lately done
        self._follow_rate = TICK_S / (self._response_s / 2 + TICK_S)
        self._noise_pu = settings["noise_pu"].copy()
        self._regulated = settings["regulated"].copy()
        self._raw_pu_s = np.zeros((count, 2), np.float32, order="F")
        self.reached = np.zeros(count, np.float32)  # the ratio that the zone had reached at the last reading
        self._arriving = np.zeros((count, 2), np.float32, order="F")  # halfway through the inverters, and through them
        self._unspread = np.zeros(count, np.float32)  # the part of this lane's ratio that the others have yet to hear
        self.calm_s = np.full(count, np.inf, np.float32)  # since the ratio last left its plan
        self.trend_pu_s = np.zeros((count, 2), np.float32, order="F")  # toward each limit, never negative
        self.shocked = np.zeros((count, 2), bool, order="F")  # surely, toward that limit
        self.since_shock_s = np.zeros(count, np.float32)  # a start counts as one
        self._sums = np.zeros((count, 3), np.float32, order="F")
        self._history_pu = np.zeros((count, 3, _SHOCK_S), np.float32)  # a mean for each second, newest first

    def step(self, reading: Reading, seen_ticks: Array, common: Array, unplanned: Array, crossing_s: Array) -> None:
        """A planned change happens everywhere at once; any other takes time to spread over the zone."""
        self._unspread += unplanned - self._unspread * (TICK_S / (0.5 + self._tuning.spread_share * crossing_s))
        self._unspread *= abs(self._unspread) > 1e-4
        self.calm_s = np.where(abs(unplanned) < self._tuning.spare_ratio / 2, self.calm_s + TICK_S, 0)
        self.since_shock_s += TICK_S
        self._drooped = np.maximum(self._drooped - TICK_S / _SHOCK_S * (1 + self._drooped) / 2, 0)
        self._shock_left_s -= TICK_S
        source = common - self._unspread
        for stage in self._arriving.T:
            stage += (source - stage) * self._follow_rate
            stage *= abs(stage) > 1e-6  # subnormal numbers are slow
            source = stage
        self.reached = np.where(reading.meter.fresh, source, self.reached)
        if self._regulated.any() and len(at := np.flatnonzero(tap_pu(reading, slice(None)) * self._regulated)):
            # A tap is neither a trend nor weather, so the past is moved along with it.
            shift_pu = -reading.step_pu[at, None] * np.array(DIRECTION, np.float32)
            self._history_pu[at, :_ZONE] += shift_pu[..., None]
            self._sums[at, :_ZONE] += shift_pu * ((seen_ticks[at, None] - 2) % TICKS_PER_S)
        self._sums[:, :_ZONE] += reading.strain_pu
        self._sums[:, _ZONE] += self.reached
        if len(at := np.flatnonzero(seen_ticks % TICKS_PER_S == 1)):
            self._sample(
                reading, at, seen_ticks[at] == 1, self.calm_s[at] - 0.7 * crossing_s[at] - 3 * self._response_s[at]
            )

    def resume(self, at: Array, ratio: Array) -> None:
        """It has lost track of its zone, and guesses that this is what the others are doing."""
        self.reached[at], self._arriving[at] = ratio, ratio[:, None]
        self._unspread[at] = self.since_shock_s[at] = self.calm_s[at] = 0

    def _sample(self, reading: Reading, at: Array, first: Array, settled_s: Array) -> None:
        tuning, history = self._tuning, self._history_pu[at]
        history[..., 1:] = history[..., :-1]
        history[..., 0] = self._sums[at] / TICKS_PER_S
        history[first, :, 0] = np.c_[reading.strain_pu[at[first]], self.reached[at[first]]]
        history[:, _ZONE, 0] = reading.swing.voltage_pu(history[:, _ZONE, 0], at)
        history[first] = history[first, :, :1]
        self._history_pu[at], self._sums[at] = history, 0
        window = int(tuning.window_s)
        moves = history[..., : 2 * window : window] - history[..., window : 2 * window + 1 : window]
        noise_pu = tuning.noise_multiple * self._noise_pu[at] * np.sqrt(np.minimum(reading.meter.poll_s[at], 1))
        for side, direction in enumerate(DIRECTION):
            # A step is in both windows only for a moment, and a drift that has ended is missing from the later one.
            relief_pu = direction * moves[:, _ZONE]
            later_pu, earlier_pu = _weather_pu(moves[:, side], relief_pu, tuning.swing_doubt).T
            drift_pu = np.minimum(later_pu, tuning.older_window * earlier_pu)
            raw_pu_s = (drift_pu - noise_pu / 2) / window * (drift_pu > noise_pu)
            # While a change spreads, or the zone lets go, its own doing could pass for weather, so a trend only fades.
            clear = (settled_s > 1.5 * window) & (relief_pu.min(axis=1) > -tuning.keep_pu / 2)
            most_pu_s = np.where(clear, _SHOCK_PU / _SHOCK_S, self.trend_pu_s[at, side])
            self.trend_pu_s[at, side] = np.minimum(np.minimum(raw_pu_s, 2 * self._raw_pu_s[at, side]), most_pu_s)
            self._raw_pu_s[at, side] = raw_pu_s

    def look_for_shock(self, reading: Reading, at: Array, push: Array) -> None:
        sure_pu = self._tuning.sure_shock_pu + reading.meter.step_pu[at] + self._drooped[at] * reading.swing.inject[at]
        self._drooped[at] = np.maximum(self._drooped[at], abs(push[at]))
        # Lanes go last here, because NumPy is quick only along a long axis.
        history = self._history_pu.take(at, axis=0).transpose(1, 2, 0).copy()
        by_zone_pu = reading.swing.voltage_pu(self.reached[at], at) - history[_ZONE]
        for side, direction in enumerate(DIRECTION):
            added_pu = reading.strain_pu[at, side] - history[side]
            moved_pu = _weather_pu(added_pu, direction * by_zone_pu, self._tuning.shock_swing_doubt).max(axis=0)
            shocked = at[moved_pu > sure_pu]
            self.since_shock_s[shocked], self._shock_left_s[shocked, side] = 0, self._tuning.lapse_s
            self.shocked[at, side] = self._shock_left_s[at, side] > 0


def _weather_pu(added_pu: Array, relief_pu: Array, doubt: float) -> Array:
    """The least that the weather has added to a strain, beside the zone's relief as the commissioned swing puts it."""
    return added_pu + np.minimum(relief_pu / doubt, relief_pu * doubt)
