"""Separates what the weather does to a lane's voltage from what its zone does."""

import numpy as np

from fairvolt.control.reading import DIRECTION, Reading, clip
from fairvolt.control.rows import RowState
from fairvolt.control.rule import Lanes
from fairvolt.units import TICK_S, Array

_SAMPLE_TICKS = 16  # a power of two
_STEEPEST_PU_S = 0.0015  # anything faster is a shock, and gives no hint of what comes next
_SHOCK_PU = 0.012
_SHOCK_MEMORY_S = 3.0
_UPSET_RATIO = 0.04
_DRIFT_PU = 0.0095  # in 10 s; the promises call anything more a shock
_SAMPLES_KEPT = 6
_SLOPES_KEPT = 5
_LEAST_SWING_SHARE = 0.5
_LONG_AGO_TICKS = 10_000


class Trend(RowState):
    def __init__(self, lanes: Lanes, crossing_s: Array) -> None:
        settings, count = lanes.settings, len(lanes.settings)
        self.settled = np.zeros(count, np.float32)  # the ratio that the zone as a whole has reached, by estimate
        self.trend_pu_s = np.zeros((count, 2), np.float32, order="F")  # toward each limit, never negative
        self.jump_pu = np.zeros(count, np.float32)  # its voltage less that of the last few seconds
        self.calm_ticks = np.full(count, _LONG_AGO_TICKS, np.int32)  # since its ratio last moved off the plan
        self._spread = np.zeros(count, np.float32)
        self._spreading = (TICK_S / (0.8 + 0.3 * crossing_s)).astype(np.float32)
        self._lagging = TICK_S / (settings["lag_s"] + 2 * TICK_S)
        self._noise_pu_s = 0.2 * settings["noise_pu"]
        self._least_step_pu = 0.002 + 4 * settings["noise_pu"]
        self._stepped_pu = np.zeros(count, np.float32)  # taps and switched loads, which are no trend
        self._slow_pu = np.ones(count, np.float32)
        self._slow_settled = np.zeros(count, np.float32)
        self._sampled = np.zeros((count, 2), np.float32)  # voltage and settled ratio
        self._slopes_pu_s = np.zeros((count, _SLOPES_KEPT, 2), np.float32)
        self._free_pu = np.ones((count, _SAMPLES_KEPT), np.float32, order="F")  # without the zone's doing, oldest first
        self._read_pu = self._free_pu.copy(order="F")
        self._placid_ticks = np.zeros(count, np.int32)
        self._grace_ticks = np.maximum(24 - crossing_s, 8) / TICK_S  # in which a claim on the present can still settle

    def step(
        self, reading: Reading, age_ticks: Array, seen_ticks: Array, common: Array, planned_step: Array, push: Array
    ) -> None:
        """A planned change happens everywhere at once; any other takes time to spread over the zone."""
        self._spread += clip(common - self._spread, -planned_step, planned_step)
        unspread = common - self._spread
        self._spread += unspread * self._spreading
        self.settled += (self._spread - self.settled) * self._lagging
        self.calm_ticks = np.minimum(self.calm_ticks + 1, _LONG_AGO_TICKS) * (
            (abs(unspread) < _UPSET_RATIO) & (push == 0)
        )
        self._slow_pu += (reading.smooth_pu - self._slow_pu) * np.maximum(
            np.float32(TICK_S / _SHOCK_MEMORY_S), seen_ticks <= 1
        )
        self.jump_pu = reading.smooth_pu - self._slow_pu
        self._slow_settled += (self.settled - self._slow_settled) * np.float32(TICK_S / _SHOCK_MEMORY_S)
        self._stepped_pu += reading.step_pu * (abs(reading.step_pu) > self._least_step_pu)
        at = np.flatnonzero(age_ticks & (_SAMPLE_TICKS - 1) == 10)
        if len(at):
            self._sample(reading, at, seen_ticks[at] > _SAMPLE_TICKS + 5)

    def _sample(self, reading: Reading, at: Array, has_earlier: Array) -> None:
        v_pu, settled = reading.smooth_pu[at], self.settled[at]
        moved_pu = v_pu - self._sampled[at, 0] - self._stepped_pu[at]
        self._stepped_pu[at] = 0
        by_zone_pu = reading.swing.voltage_pu(settled, at) - reading.swing.voltage_pu(self._sampled[at, 1], at)
        heading = self._spread[at] - self._sampled[at, 1]
        self._sampled[at, 0], self._sampled[at, 1] = v_pu, settled
        slopes = self._slopes_pu_s[at]
        slopes[:, :-1] = slopes[:, 1:]
        telling = has_earlier & (self.calm_ticks[at] > _SAMPLE_TICKS)
        for side, direction in enumerate(DIRECTION):
            relief_pu = direction * by_zone_pu
            # The swing is uncertain, so count the zone's own doing cautiously: else it is mistaken for weather.
            slope = (np.minimum(0.7 * relief_pu, 2 * relief_pu) - direction * moved_pu) / (_SAMPLE_TICKS * TICK_S)
            before = self.trend_pu_s[at, side] * (direction * settled >= 0)
            # No trend starts while the zone lets go, for then a wrong swing or lag would look like one.
            slope = np.where(direction * heading < -0.01, np.minimum(slope, before), slope)
            slopes[:, -1, side] = np.where(telling & (slope < _STEEPEST_PU_S), slope, before)
        self._slopes_pu_s[at] = slopes
        median = clip(slopes[:, -1], np.minimum(slopes[:, -3], slopes[:, -2]), np.maximum(slopes[:, -3], slopes[:, -2]))
        # Among thousands, some lane's noise always looks like a trend. It cancels over a longer time.
        median = np.minimum(median, slopes.sum(axis=1) / 3)
        self.trend_pu_s[at] = median * (median > self._noise_pu_s[at, None] * 2)
        self._placid_ticks[at] = np.minimum(self._placid_ticks[at] + _SAMPLE_TICKS, _LONG_AGO_TICKS) * (
            telling & self._has_only_drifted(reading, at)
        )
        self._read_pu[at, :-1], self._read_pu[at, -1] = self._read_pu[at, 1:], v_pu
        self._free_pu[at, :-1] = self._free_pu[at, 1:]
        self._free_pu[at, -1] = v_pu - _LEAST_SWING_SHARE * reading.swing.voltage_pu(settled, at)

    def _has_only_drifted(self, reading: Reading, at: Array) -> Array:
        free_pu = reading.smooth_pu[at] - _LEAST_SWING_SHARE * reading.swing.voltage_pu(self.settled[at], at)
        return (
            np.minimum(abs(free_pu - self._free_pu[at, 0]), 1.2 * abs(reading.smooth_pu[at] - self._read_pu[at, 0]))
            < _DRIFT_PU
        )

    def is_placid(self, reading: Reading, at: Array) -> Array:
        """It has seen no shock lately, and no claim on the present."""
        placid = (self._placid_ticks[at] > self._grace_ticks[at]) & (self.calm_ticks[at] > 0)
        return placid & self._has_only_drifted(reading, at)

    def restart_from(self, at: Array, ratio: Array) -> None:
        self.settled[at] = self._spread[at] = ratio

    def is_relieved(self, reading: Reading, side: int, at: Array) -> Array:
        """Its voltage has just jumped away from that side's limit, by more than its own zone can have moved it."""
        by_zone_pu = reading.swing.voltage_pu(self.settled[at], at) - reading.swing.voltage_pu(
            self._slow_settled[at], at
        )
        return DIRECTION[side] * self.jump_pu[at] > _SHOCK_PU + 2.5 * np.maximum(DIRECTION[side] * by_zone_pu, 0)

    def is_shocked(self, side: int, at: Array) -> Array:
        """Its voltage has just jumped toward that side's limit."""
        return -DIRECTION[side] * self.jump_pu[at] > _SHOCK_PU
