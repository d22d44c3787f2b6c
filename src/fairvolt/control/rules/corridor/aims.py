"""How near its limits a lane lets its bus come, and how much it may ask for. Regulators upstream change both."""

import numpy as np

from fairvolt.control.inverter_model import response_s
from fairvolt.control.reading import BAND_PU, DIRECTION, HIGH, LOW, Reading, clip
from fairvolt.control.rows import RowState
from fairvolt.control.rule import Lanes, View
from fairvolt.control.rules.corridor.forecast import Forecast, tap_pu
from fairvolt.control.rules.corridor.tuning import Tuning
from fairvolt.units import RATIO_LIMIT, TICK_S, Array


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
        self.held_by_source = settings["most_absorbed"] == 0

        self.regulated = settings["behind_regulator"].copy()
        self.tapped, self.fought = self.regulated & settings["has_members"], self.regulated & ~settings["has_members"]
        self._held_terms_pu, self._zone_is_held = settings["held_strain_pu"].copy(), settings["zone_is_held"].copy()
        undone_pu = np.maximum(settings["zone_swing_pu"] - settings["lasting_swing_pu"], 1e-6)
        self._most_in_a_fight = np.minimum(tuning.most_undone_pu / undone_pu, RATIO_LIMIT)
        self._most_absorbed = settings["most_absorbed"].copy()
        self._held_pu = np.zeros((count, 2), np.float32, order="F")
        self._answered_pu = np.zeros(count, np.float32)
        self._was_shocked, self._spent, self.is_losing, self.zone_gave_up = np.zeros((4, count), bool)

    def step(self, view: View, reading: Reading, forecast: Forecast, applied: Array) -> None:
        if not len(at := np.flatnonzero(self.regulated)):
            return
        if view.regulator_is_own is not None:
            self.fought, self.tapped = self.regulated & view.regulator_is_own, self.regulated & ~view.regulator_is_own
        tuning, terms_pu, fought, absorbed = (
            self._tuning,
            self._held_terms_pu[at],
            self.fought[at],
            -forecast.reached[at],
        )
        held_pu = terms_pu[..., 0] + terms_pu[..., 1] * np.fmax(view.sun[at, None], 0) + reading.shift_pu[at]
        self._held_pu[at] = held_pu * fought[:, None]
        # A regulator answers absorption with taps upward, and each cloud that passes lets it ratchet further.
        shocked = forecast.shocked[at, LOW] | forecast.shocked[at, HIGH]
        answer_pu = tap_pu(reading, at) * (absorbed > 0) + tuning.cloud_answer_pu * (shocked > self._was_shocked[at])
        remembered_pu = self._answered_pu[at] * np.float32(1 - TICK_S / tuning.given_up_s)
        self._answered_pu[at] = np.maximum(remembered_pu + answer_pu, 0) * fought
        self._was_shocked[at], self._spent[at] = shocked, applied[at] < tuning.spare_ratio - 1
        answered = self._zone_is_held[at] | (self._answered_pu[at] > tuning.answered_pu)
        most = self._most_in_a_fight[at]
        self.is_losing[at] = fought & answered & (most < 1) & (absorbed > most - tuning.spare_ratio)

    def strain_pu(self, at: Array, side: int, guard_pu: Array) -> Array:
        """A regulator gives back whatever takes it out of its own band, so to aim further in would wind both up."""
        guard_pu = np.where(self.regulated[at], self._tuning.regulated_guard_pu, guard_pu)
        return np.maximum(BAND_PU - np.minimum(guard_pu, self._most_guard_pu[at, side]), self._held_pu[at, side])

    def most_own(self, at: Array, side: Array | int) -> Array:
        """No reserve is spent on a bus that a regulator holds."""
        return np.where(self.fought[at] & (side == HIGH), self._most_absorbed[at], np.float32(RATIO_LIMIT))

    def most(self, at: Array, side: int) -> Array:
        """(lanes, rank): what it may ask of its zone. In a lost fight that is no more than a few taps would undo.

        Where no setting holds the zone out of band, a lane whose own vars are spent may ask for all that it needs.
        """
        most = self.most_own(at, side)[:, None].repeat(2, axis=1)
        if side == HIGH and len(rows := np.flatnonzero(self.fought[at])):
            at, held = at[rows], self._zone_is_held[at[rows]]
            capped = held[:, None] | (self.zone_gave_up[at, None] & np.c_[at >= 0, ~self._spent[at]])
            most[rows] = np.minimum(most[rows], np.where(capped, self._most_in_a_fight[at, None], np.inf))
        return most

    def is_held(self, at: Array) -> Array:
        return self.fought[at] & self._zone_is_held[at]

    def on_its_own(self, at: Array, side: int) -> Array:
        """Its zone cannot do enough for it without a fight, so it follows a curve of its own voltage."""
        given_up = self.zone_gave_up[at] & (side == HIGH)
        return self.fought[at] & (given_up | (self._held_pu[at, side] > self._tuning.edge_pu))

    def inset_pu(self, at: Array, side: int, applied: Array, impatient_s: Array) -> Array:
        """How much deeper its droop aims: by that curve, or to end a spell while member regulators catch up."""
        tuning, left = self._tuning, clip(1 - DIRECTION[side] * applied, 0, 1)
        bridging = self.tapped[at] & (impatient_s > 0) & (impatient_s < tuning.tapped_inset_s)
        bridge_pu = tuning.tapped_inset_pu * bridging * np.minimum(8 * left, 1)  # never from the reserve
        return tuning.curve_pu * left * self.on_its_own(at, side) + bridge_pu
