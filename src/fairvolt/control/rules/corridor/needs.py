"""Turns a lane's voltage into the push that it needs from its zone."""

from dataclasses import dataclass

import numpy as np

from fairvolt.control.inverter_model import response_s
from fairvolt.control.reading import BAND_PU, DIRECTION, HIGH, Reading
from fairvolt.control.rows import RowState
from fairvolt.control.rule import Lanes
from fairvolt.control.rules.corridor.forecast import Forecast
from fairvolt.control.rules.corridor.neighbors import Neighbors
from fairvolt.control.rules.corridor.plan import Plan
from fairvolt.control.rules.corridor.timetable import Timetable
from fairvolt.control.rules.corridor.tuning import Tuning
from fairvolt.units import RATIO_LIMIT, Array


@dataclass(frozen=True)
class Knowledge:
    """What claims are made from."""

    tuning: Tuning
    reading: Reading
    neighbors: Neighbors
    forecast: Forecast
    timetable: Timetable
    plan: Plan


def most_own_push(settings: Array, tuning: Tuning) -> Array:
    """(lanes, side). No reserve is spent on a bus that a source or a regulator holds."""
    lasting_pu = settings["lasting_swing_pu"][:, :1]
    held = settings["regulated"][:, None] & (lasting_pu < tuning.held_upstream_pu) & [False, True]
    return np.where(held, np.float32(1), np.float32(RATIO_LIMIT))


class Needs(RowState):
    def __init__(self, lanes: Lanes, known: Knowledge) -> None:
        settings, tuning, self.known = lanes.settings, known.tuning, known
        self.response_s = response_s(settings)
        swing_pu, lasting_pu = settings["swing_pu"][:, [2, 1]], settings["lasting_swing_pu"][:, [2, 1]]
        # Where the zone hardly moves its voltage a lane keeps little guard, and asks by steps that others can refuse.
        self.boldness = np.minimum(swing_pu / (tuning.weakest_swing_share * settings["zone_swing_pu"][:, None]), 1)
        most_guard_pu = np.where(settings["regulated"], np.float32(tuning.regulated_guard_pu), np.inf)
        self._most_guard_pu = np.minimum(tuning.guard_per_swing * swing_pu, most_guard_pu[:, None]) * self.boldness
        # A regulator gives back whatever takes it out of its own band, so asking for more would only wind both up.
        band_pu = settings["regulator_band_pu"][:, None]
        self.held = (band_pu > 0) & (lasting_pu < tuning.held_share * swing_pu)
        self._most = np.where(self.held, np.minimum(tuning.held_push * band_pu / swing_pu, 1), RATIO_LIMIT)
        self._most = np.minimum(self._most, most_own_push(settings, tuning))

    def pushes(self, at: Array, side: int, base: Array, ahead_s: Array, gain: Array, release: Array | float) -> Array:
        """(lanes, rank): what its bus will need in `ahead_s`, if the zone's push is `base` now.

        A shortfall counts `gain` times, and slack `release` times.
        """
        tuning, reading, direction = self.known.tuning, self.known.reading, DIRECTION[side]
        base_pu = direction * reading.swing.voltage_pu(direction * base, at)
        unusual_pu, dismissed_pu = self.known.neighbors.doubt_pu(reading, at, side)
        drift_pu = np.minimum(self.known.forecast.trend_pu_s[at, side] * ahead_s, tuning.most_forecast_pu)
        coming_pu = reading.strain_pu[at, side] + reading.meter.step_pu[at] / 2 + tuning.trend_share * drift_pu
        # The guard is for a drift that has yet to show, so one that has shown takes the place of some of it.
        guard_pu = tuning.guard_pu + tuning.guard_pu_per_s * (self.known.timetable.crossing_s[at] + self.response_s[at])
        guard_pu = np.maximum(guard_pu - tuning.drift_guard_share * drift_pu, tuning.guard_pu)
        aim_pu = BAND_PU - np.minimum(guard_pu, self._most_guard_pu[at, side])
        borne_out_pu = coming_pu - unusual_pu
        excess_pu = np.stack(
            [
                coming_pu - dismissed_pu - aim_pu,
                borne_out_pu - np.maximum(aim_pu, tuning.reserve_pu),
                borne_out_pu - np.maximum(aim_pu, tuning.limit_pu),
            ]
        )
        # Slack as small as the meter's doubt is kept, so that noise moves nothing.
        slack_pu = np.minimum(excess_pu + tuning.keep_pu + reading.meter.step_pu[at], 0)
        moved_pu = base_pu + np.maximum(excess_pu, 0) * gain * self.boldness[at, side] + slack_pu * release
        guard, reserve, limit = direction * reading.swing.ratio(direction * moved_pu, at)
        most = self._most[at, side]
        if side == HIGH:
            # No solar is spilled for a bus that would be in band without that.
            uncurtailed_pu = borne_out_pu + base_pu + reading.swing.voltage_pu(-np.ones(len(at), np.float32), at)
            most = np.where(uncurtailed_pu > tuning.pressed_pu, most, np.minimum(most, 1 + tuning.free_curtailment))
        guard = np.maximum(np.minimum(guard, np.maximum(reserve, 1)), limit)
        return np.minimum(np.stack([guard, limit], axis=1), most[:, None])
