"""Tells what the weather does to a lane's voltage from what its zone does."""

import numpy as np

from fairvolt.control.inverter_model import response_s
from fairvolt.control.reading import DIRECTIONS, HIGH, LOW, Reading
from fairvolt.control.rows import RowState
from fairvolt.control.rule import Lanes
from fairvolt.control.rules.corridor.tuning import Tuning
from fairvolt.control.selection import ALL, Selection, among, at_tick, columns, select, which
from fairvolt.units import TICK_S, TICKS_PER_S, Array

_SHOCK_PU, _SHOCK_S = 0.01, 10  # as the promises define a shock
_TAP_PU = 0.00625
_ZONE = 2  # in its history, after a column for each side's strain


def tap_pu(reading: Reading, at: Selection) -> Array:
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
        self._history_pu = np.zeros((count, 3, _SHOCK_S), np.float32, order="F")  # a mean for each second, newest first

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
        if np.count_nonzero(self._regulated) and len(tapping := which(tap_pu(reading, ALL) * self._regulated)):
            # A tap is neither a trend nor weather, so the past is moved along with it.
            shift_pu = -reading.step_pu[tapping, None] * DIRECTIONS.T
            self._history_pu[tapping, :_ZONE] += shift_pu[..., None]
            self._sums[tapping, :_ZONE] += shift_pu * ((seen_ticks[tapping, None] - 2) % TICKS_PER_S)
        self._sums[:, :_ZONE] += reading.strain_pu
        self._sums[:, _ZONE] += self.reached
        if np.count_nonzero(due := at_tick(seen_ticks, TICKS_PER_S, 1)):
            at = select(due)
            self._sample(
                reading, at, seen_ticks[at] == 1, self.calm_s[at] - 0.7 * crossing_s[at] - 3 * self._response_s[at]
            )

    def resume(self, at: Array, ratio: Array) -> None:
        """It has lost track of its zone, and guesses that this is what the others are doing."""
        self.reached[at], self._arriving[at] = ratio, ratio[:, None]
        self._unspread[at] = self.since_shock_s[at] = self.calm_s[at] = 0

    def _sample(self, reading: Reading, at: Selection, first: Array, settled_s: Array) -> None:
        tuning, history = self._tuning, columns(self._history_pu, ALL, at)  # second, column, lane
        history[1:] = history[:-1]
        history[0] = columns(self._sums, ALL, at) / TICKS_PER_S
        if len(starting := among(at, first)):
            history[0][:, first] = np.c_[reading.strain_pu[starting], self.reached[starting]].T
        history[0, _ZONE] = reading.swing.voltage_pu(history[0, _ZONE], at)
        history[..., first] = history[:1, :, first]
        self._history_pu.T[..., at], self._sums.T[:, at] = history, 0
        window = int(tuning.window_s)
        moves = history[: 2 * window : window] - history[window : 2 * window + 1 : window]
        noise_pu = tuning.noise_multiple * self._noise_pu[at] * np.sqrt(np.minimum(reading.meter.poll_s[at], 1))
        # A step is in both windows only for a moment, and a drift that has ended is missing from the later one.
        relief_pu = DIRECTIONS * moves[:, _ZONE:]
        later_pu, earlier_pu = _weather_pu(moves[:, :_ZONE], relief_pu, tuning.swing_doubt)
        drift_pu = np.minimum(later_pu, tuning.older_window * earlier_pu)
        raw_pu_s = (drift_pu - noise_pu / 2) / window * (drift_pu > noise_pu)
        # While a change spreads, or the zone lets go, its own doing could pass for weather, so a trend only fades.
        clear = (settled_s > 1.5 * window) & (relief_pu.min(axis=0) > -tuning.keep_pu / 2)
        most_pu_s = np.where(clear, _SHOCK_PU / _SHOCK_S, columns(self.trend_pu_s, ALL, at))
        self.trend_pu_s.T[:, at] = np.minimum(np.minimum(raw_pu_s, 2 * columns(self._raw_pu_s, ALL, at)), most_pu_s)
        self._raw_pu_s.T[:, at] = raw_pu_s

    def look_for_shock(self, reading: Reading, at: Selection, push: Array) -> None:
        tuning, doubt = self._tuning, self._tuning.shock_swing_doubt
        sure_pu = tuning.sure_shock_pu + reading.meter.step_pu[at] + self._drooped[at] * reading.swing.inject[at]
        self._drooped[at] = np.maximum(self._drooped[at], abs(push[at]))
        history, strain_pu = columns(self._history_pu, ALL, at), columns(reading.strain_pu, ALL, at)
        zone_pu = reading.swing.voltage_pu(self.reached[at], at)
        # The history's extremes bound what any one second can show, and so clear most lanes at a tenth of the work.
        least_pu, most_zone_pu = history.min(axis=0), history[:, _ZONE].max(axis=0)
        for side, relief_pu in ((LOW, zone_pu - least_pu[_ZONE]), (HIGH, most_zone_pu - zone_pu)):
            suspect = _weather_pu(strain_pu[side] - least_pu[side], relief_pu, doubt) > sure_pu
            if len(rows := which(suspect)):
                added_pu = strain_pu[side][rows] - history[:, side].take(rows, axis=1)
                by_zone_pu = zone_pu[rows] - history[:, _ZONE].take(rows, axis=1)
                moved_pu = _weather_pu(added_pu, DIRECTIONS[side] * by_zone_pu, doubt).max(axis=0)
                shocked = among(at, suspect)[moved_pu > sure_pu[rows]]
                self.since_shock_s[shocked], self._shock_left_s[shocked, side] = 0, tuning.lapse_s
        self.shocked.T[:, at] = columns(self._shock_left_s, ALL, at) > 0


def _weather_pu(added_pu: Array, relief_pu: Array, doubt: float) -> Array:
    """The least that the weather has added to a strain, beside the zone's relief as the commissioned swing puts it."""
    return added_pu + np.minimum(relief_pu / doubt, relief_pu * doubt)
