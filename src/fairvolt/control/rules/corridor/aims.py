"""How near its limits a lane lets its bus come, and how much it may ask for. Regulators upstream change both."""

import numpy as np

from fairvolt.control.inverter_model import response_s
from fairvolt.control.reading import BAND_PU, DIRECTION, HIGH, LOW, Reading, clip
from fairvolt.control.rows import RowState
from fairvolt.control.rule import Lanes, View
from fairvolt.control.rules.corridor.forecast import Forecast, tap_pu
from fairvolt.control.rules.corridor.tuning import Tuning
from fairvolt.control.selection import Selection, which
from fairvolt.units import RATIO_LIMIT, SOLAR, TICK_S, Array


class Aims(RowState):
    """Behind a regulator a lane is *tapped* while that is a member, and *fought* while it keeps its own settings."""

    def __init__(self, lanes: Lanes, tuning: Tuning) -> None:
        settings, count, self._tuning = lanes.settings, len(lanes.settings), tuning
        swing_pu, zone_swing_pu = settings["swing_pu"][:, [2, 1]], settings["zone_swing_pu"][:, None]
        self.response_s = response_s(settings)
        # Each hair of room costs a lane that the zone hardly moves a lot of ratio. So it keeps less, and asks by steps.
        self.edge_pu = clip(BAND_PU - tuning.edge_per_swing * swing_pu[:, 1], tuning.edge_pu, tuning.pressed_pu - 1e-4)
        self.boldness = np.minimum(swing_pu / np.maximum(tuning.weak_share * zone_swing_pu, 1e-6), 1)
        self._most_guard_pu = tuning.guard_per_swing * swing_pu * self.boldness
        drag_pu = np.maximum(zone_swing_pu - swing_pu, 1e-6)
        self.most_step = np.where(settings["regulated"][:, None], tuning.most_drag_pu / drag_pu, np.float32(np.inf))
        self.largest_swing_pu = settings["swing_pu"].max(axis=1)
        self.spill_credit = np.where(settings["kind"] == SOLAR, tuning.spill_credit, tuning.spill_credit / 2)
        self.held_by_source = settings["most_absorbed"] == 0

        self.regulated = settings["behind_regulator"].copy()
        self.tapped, self.fought = self.regulated & settings["has_members"], self.regulated & ~settings["has_members"]
        self._held_terms_pu = settings["held_strain_pu"].copy()
        self._most_in_a_fight = tuning.most_undone_pu / np.maximum(settings["zone_swing_pu"], 1e-6)
        self._most_absorbed = settings["most_absorbed"].copy()
        self._held_pu = np.zeros((count, 2), np.float32, order="F")
        self._answered_pu, self._recent_sun = np.zeros((2, count), np.float32)
        self.is_losing, self.zone_gave_up = np.zeros((2, count), bool)

    def step(self, view: View, reading: Reading, forecast: Forecast) -> None:
        if not len(at := which(self.regulated)):
            return
        if view.regulator_is_own is not None:
            self.fought, self.tapped = self.regulated & view.regulator_is_own, self.regulated & ~view.regulator_is_own
        tuning, terms_pu, fought = self._tuning, self._held_terms_pu[at], self.fought[at]
        held_pu = terms_pu[..., 0] + terms_pu[..., 1] * np.fmax(view.sun[at, None], 0) + reading.shift_pu[at]
        self._held_pu[at] = held_pu * fought[:, None]
        # The fight is lost where the regulator holds a bus out of band, or has answered it with taps upward.
        absorbing = fought & (forecast.reached[at] < -tuning.spare_ratio)
        self._answered_pu[at] = np.maximum(self._answered_pu[at] + tap_pu(reading, at), 0) * absorbing
        held = (self._held_pu[at, HIGH] > tuning.edge_pu) & (reading.strain_pu[at, HIGH] > tuning.pressed_pu)
        # It is also lost when a cloud arrives: the taps climb under it, and the zone would never let them come down.
        recent_sun = self._recent_sun[at] = self._recent_sun[at] + (view.sun[at] - self._recent_sun[at]) * (TICK_S / 10)
        clouded = absorbing & forecast.shocked[at, LOW] & (view.sun[at] < tuning.cloud_share * recent_sun)
        self.is_losing[at] = held | clouded | (self._answered_pu[at] > tuning.answered_pu)

    def strain_pu(self, at: Array, side: int, guard_pu: Array) -> Array:
        """A regulator gives back whatever takes it out of its own band, so to aim further in would wind both up."""
        guard_pu = np.where(self.regulated[at], self._tuning.regulated_guard_pu, guard_pu)
        return np.maximum(BAND_PU - np.minimum(guard_pu, self._most_guard_pu[at, side]), self._held_pu[at, side])

    def most_own(self, at: Array, side: Array | int) -> Array:
        """No reserve is spent on a bus that a regulator holds."""
        return np.where(self.fought[at] & (side == HIGH), self._most_absorbed[at], np.float32(RATIO_LIMIT))

    def most(self, at: Array, side: int) -> Array:
        """(lanes, rank): what it may ask of its zone. In a lost fight that is little, and nothing for a guard."""
        most = self.most_own(at, side)[None].repeat(2, axis=0).T
        if side == HIGH and len(rows := which(self.fought[at] & self.zone_gave_up[at])):
            most[rows] = np.minimum(most[rows], self._most_in_a_fight[at[rows], None] * np.array([0, 1]))
        return most

    def on_its_own(self, at: Selection, side: int) -> Array:
        """Its zone cannot do enough for it without a fight, so it follows a curve of its own voltage."""
        return self.fought[at] & (
            self.zone_gave_up[at] if side == HIGH else self._held_pu[at, LOW] > self._tuning.edge_pu
        )

    def inset_pu(self, at: Selection, side: int, applied: Array, impatient_s: Array) -> Array:
        """How much deeper its droop aims: by that curve, or to end a spell while member regulators catch up."""
        tuning, left = self._tuning, clip(1 - DIRECTION[side] * applied, 0, 1)
        bridging = self.tapped[at] & (impatient_s > 0) & (impatient_s < tuning.tapped_inset_s)
        bridge_pu = tuning.tapped_inset_pu * bridging * np.minimum(8 * left, 1)  # never from the reserve
        return tuning.curve_pu * left * self.on_its_own(at, side) + bridge_pu
