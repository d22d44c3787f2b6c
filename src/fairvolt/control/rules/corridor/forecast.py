"""Tells what the weather does to a lane's voltage from what its zone does."""

import numpy as np

from fairvolt.control.inverter_model import response_s
from fairvolt.control.reading import DIRECTION, Reading
from fairvolt.control.rows import RowState
from fairvolt.control.rule import Lanes
from fairvolt.control.rules.corridor.tuning import Tuning
from fairvolt.units import TICK_S, TICKS_PER_S, Array

SHOCK_WINDOW_S = 10  # as the promises define a shock
LONG_AGO_S = 1000.0
_ZONE = 2  # after a column for each side's strain


class Forecast(RowState):
    def __init__(self, lanes: Lanes, tuning: Tuning) -> None:
        settings, count = lanes.settings, len(lanes.settings)
        self._tuning = tuning
        self._response_s = response_s(settings) + 2 * TICK_S
        self._noise_pu = settings["noise_pu"].copy()
        self.reached = np.zeros(count, np.float32)  # the ratio that the zone had reached at the last reading
        self._arriving = np.zeros((count, 2), np.float32, order="F")  # the same now, and halfway through the inverters
        self._unspread = np.zeros(count, np.float32)  # the part of this lane's ratio that the others have yet to hear
        self.calm_s = np.full(count, LONG_AGO_S, np.float32)  # since the ratio last left its plan
        self.trend_pu_s = np.zeros((count, 2), np.float32, order="F")  # toward each limit, never negative
        self.since_shock_s = np.zeros(count, np.float32)
        self._sums_pu = np.zeros((count, 3), np.float32, order="F")
        self._past_pu = np.zeros((count, 3, SHOCK_WINDOW_S + 1), np.float32)  # read, and the zone's doing; newest first

    def step(self, reading: Reading, age_ticks: Array, common: Array, unplanned: Array, crossing_s: Array) -> None:
        """A planned change happens everywhere at once; any other takes time to spread over the zone."""
        self._unspread += unplanned - self._unspread * (TICK_S / (1 + self._tuning.spread_share * crossing_s))
        self._unspread *= abs(self._unspread) > 1e-4
        self.calm_s = (self.calm_s + TICK_S) * (abs(unplanned) < self._tuning.fair_step / 4)
        self.since_shock_s += TICK_S
        source = common - self._unspread
        for stage in self._arriving.T:
            stage += (source - stage) * (2 * TICK_S / self._response_s)
            stage *= abs(stage) > 1e-6
            source = stage
        self.reached = np.where(reading.meter.fresh, source, self.reached)
        self._sums_pu[:, :_ZONE] += reading.strain_pu
        self._sums_pu[:, _ZONE] += self.reached
        if len(at := np.flatnonzero(age_ticks % TICKS_PER_S == 0)):
            self._sample(reading, at, age_ticks[at] <= TICKS_PER_S, crossing_s)

    def resume(self, at: Array, ratio: Array) -> None:
        self.reached[at], self._arriving[at], self._unspread[at], self.since_shock_s[at] = ratio, ratio[:, None], 0, 0

    def _sample(self, reading: Reading, at: Array, first: Array, crossing_s: Array) -> None:
        tuning, past = self._tuning, self._past_pu[at]
        past[..., 1:] = past[..., :-1]
        past[..., 0] = self._sums_pu[at] / TICKS_PER_S
        past[first] = self._now(reading)[at[first], :, None]
        past[:, _ZONE, 0] = reading.swing.voltage_pu(past[:, _ZONE, 0], at)
        past[first, _ZONE] = past[first, _ZONE, :1]
        self._past_pu[at], self._sums_pu[at] = past, 0
        window = tuning.trend_window_s
        moves = past[..., : 2 * window : window] - past[..., window : 2 * window + 1 : window]
        noise_pu = tuning.noise_multiple * self._noise_pu[at] * np.sqrt(np.minimum(reading.meter.poll_s[at], 1))
        # While a change spreads nobody knows how far it has got, so the trend can only fade.
        most_pu_s = np.where(
            self.calm_s[at, None] > window + 0.7 * crossing_s[at, None],
            tuning.shock_pu / SHOCK_WINDOW_S,
            self.trend_pu_s[at],
        )
        for side, direction in enumerate(DIRECTION):
            # A step lies in one window only, and a drift that has ended is missing from the later one.
            drift_pu = self._weather_pu(moves[:, side], direction * moves[:, _ZONE]).min(axis=1)
            self.trend_pu_s[at, side] = np.minimum(drift_pu / window, most_pu_s[:, side]) * (drift_pu > noise_pu)

    def _now(self, reading: Reading) -> Array:
        return np.c_[reading.strain_pu, self.reached]

    def _weather_pu(self, added_pu: Array, relief_pu: Array) -> Array:
        """The least that the weather has added to the strain. The swing is uncertain, so the zone counts cautiously."""
        tuning = self._tuning
        return added_pu + np.minimum(tuning.least_swing_share * relief_pu, tuning.most_swing_share * relief_pu)

    def shock(self, reading: Reading, at: Array) -> Array:
        """(lanes, side): whether the weather has surely just moved its voltage toward that limit by a shock."""
        past = self._past_pu[at, :, :-1]
        by_zone_pu = reading.swing.voltage_pu(self.reached[at], at)[:, None] - past[:, _ZONE]
        moves_pu = [
            self._weather_pu(reading.strain_pu[at, side, None] - past[:, side], direction * by_zone_pu).max(axis=1)
            for side, direction in enumerate(DIRECTION)
        ]
        return np.stack(moves_pu, axis=1) > self._tuning.shock_pu + reading.meter.step_pu[at, None]
