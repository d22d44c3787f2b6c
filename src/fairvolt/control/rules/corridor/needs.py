"""Turns a lane's voltage into the push that it needs from its zone."""

from dataclasses import dataclass

import numpy as np

from fairvolt.control.inverter_model import response_s
from fairvolt.control.reading import BAND_PU, DIRECTION, HIGH, LOW, Reading, clip
from fairvolt.control.rows import RowState
from fairvolt.control.rule import Lanes
from fairvolt.control.rules.corridor.forecast import Forecast
from fairvolt.control.rules.corridor.neighbors import Neighbors
from fairvolt.control.rules.corridor.plan import NEVER, Plan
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


def edge_pu(settings: Array, tuning: Tuning) -> Array:
    """The strain aimed for where there is no room for a guard. Each hair of it costs a weak lane a lot of ratio."""
    return clip(BAND_PU - tuning.edge_per_swing * settings["swing_pu"][:, 1], tuning.limit_pu, tuning.pressed_pu - 1e-4)


class Needs(RowState):
    def __init__(self, lanes: Lanes, known: Knowledge) -> None:
        settings, tuning, self.known = lanes.settings, known.tuning, known
        self.response_s = response_s(settings)
        swing_pu = settings["swing_pu"][:, [2, 1]]
        # Where the zone hardly moves its voltage a lane keeps little guard, and asks by steps that others can refuse.
        self.boldness = np.minimum(swing_pu / (tuning.weakest_swing_share * settings["zone_swing_pu"][:, None]), 1)
        most_guard_pu = np.where(
            settings["tapped"], tuning.regulated_guard_pu, np.where(settings["fought"], tuning.fought_guard_pu, np.inf)
        )
        self._most_guard_pu = np.minimum(tuning.guard_per_swing * swing_pu, most_guard_pu[:, None]) * self.boldness
        self._most = np.c_[np.full(len(settings), RATIO_LIMIT, np.float32), settings["most_absorbed"]]
        # Such a regulator also answers the sag at the far end, so a lane may drag that only so far.
        drag_pu = np.maximum(settings["zone_swing_pu"][:, None] - swing_pu, 1e-6)
        self._most = np.minimum(
            self._most, np.where(settings["fought"][:, None], tuning.most_drag_pu / drag_pu, np.inf)
        )
        self._most_step = np.where(settings["regulated"][:, None], tuning.drag_step_pu / drag_pu, np.inf)
        self._edge_pu = edge_pu(settings, tuning)
        self.led_tick = np.full((len(settings), 2), NEVER, order="F")  # when its own need last set that side's bound
        self.fought = settings["fought"].copy()
        self._trend_share = np.where(
            settings["tapped"],
            tuning.tapped_trend * self.boldness[:, 0],
            np.where(settings["fought"], tuning.fought_trend, tuning.trend_share),
        )
        self._held_terms_pu = settings["held_strain_pu"].copy()
        self.held_pu = np.zeros((len(settings), 2), np.float32, order="F")
        self.tapped = settings["tapped"].copy()

    def follow_sun(self, sun: Array) -> None:
        """A regulator gives back whatever takes it out of its own band, so to aim further in would wind both up."""
        if len(at := np.flatnonzero(self._held_terms_pu[:, HIGH, 0])):
            terms_pu = self._held_terms_pu[at]
            self.held_pu[at] = (
                terms_pu[..., 0] + terms_pu[..., 1] * np.fmax(sun[at, None], 0) + self.known.reading.shift_pu[at]
            )

    def on_its_own(self, at: Array, side: int) -> Array:
        """Whether its zone will do no more for it, because a regulator would give that back."""
        tuning = self.known.tuning
        held = self.held_pu[at, side] + tuning.held_extra_pu > tuning.limit_pu
        asked_all = DIRECTION[side] * self.known.forecast.reached[at] > self._most[at, side] - tuning.spare_ratio
        return self.fought[at] & (held | asked_all)

    def pushes(self, at: Array, side: int, base: Array, ahead_s: Array, gain: Array, release: Array | float) -> Array:
        """(lanes, rank): what its bus will need in `ahead_s`, if the zone's push is `base` now.

        A shortfall counts `gain` times, and slack `release` times.
        """
        tuning, reading, direction = self.known.tuning, self.known.reading, DIRECTION[side]
        base_pu = direction * reading.swing.voltage_pu(direction * base, at)
        unusual_pu, dismissed_pu = self.known.neighbors.doubt_pu(reading, at, side)
        drift_pu = np.minimum(
            self.known.forecast.trend_pu_s[at, side] * ahead_s * self._trend_share[at], tuning.most_forecast_pu
        )
        coming_pu = reading.strain_pu[at, side] + reading.meter.step_pu[at] / 2 + drift_pu
        # The guard is for a drift that has yet to show, so one that has shown takes the place of some of it.
        guard_pu = tuning.guard_pu + tuning.guard_pu_per_s * (self.known.timetable.crossing_s[at] + self.response_s[at])
        guard_pu += (
            tuning.unrest_share
            * self.known.forecast.unrest_pu_s[at]
            * (self.known.timetable.crossing_s[at] + 2 * self.known.timetable.period_s[at])
        )
        guard_pu = np.maximum(guard_pu - tuning.drift_guard_share * drift_pu, tuning.guard_pu)
        aim_pu = BAND_PU - np.minimum(guard_pu, self._most_guard_pu[at, side])
        held_pu = self.held_pu[at, side] + tuning.held_extra_pu
        aim_pu = np.maximum(aim_pu, held_pu)
        borne_out_pu = coming_pu - unusual_pu
        excess_pu = np.stack(
            [
                coming_pu - dismissed_pu - aim_pu,
                borne_out_pu
                - np.maximum(aim_pu, BAND_PU - (BAND_PU - self._edge_pu[at]) * (2.5 if side == LOW else 1.5)),
                borne_out_pu - np.maximum(aim_pu, self._edge_pu[at]),
            ]
        )
        # Slack as small as the meter's doubt is kept, so that noise moves nothing.
        slack_pu = np.minimum(excess_pu + tuning.keep_pu + reading.meter.step_pu[at], 0)
        moved_pu = base_pu + np.maximum(excess_pu, 0) * gain + slack_pu * release
        guard, reserve, limit = direction * reading.swing.ratio(direction * moved_pu, at)
        most = np.minimum(
            self._most[at, side], np.maximum(direction * self.known.forecast.reached[at], 0) + self._most_step[at, side]
        )
        if side == HIGH:
            # No solar is spilled for a bus that would be in band without that.
            uncurtailed_pu = borne_out_pu + base_pu + reading.swing.voltage_pu(-np.ones(len(at), np.float32), at)
            most = np.where(uncurtailed_pu > BAND_PU, most, np.minimum(most, 1 + tuning.free_curtailment))
        guard = np.maximum(np.minimum(guard, np.maximum(reserve, 1)), limit)
        return np.minimum(np.stack([guard, limit], axis=1), most[:, None])
