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
    """Arrays have a column for each side, unless they hold for both."""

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

        self.regulated, self._has_members = settings["behind_regulator"].copy(), settings["has_members"].copy()
        self.tapped, self.fought = self.regulated & self._has_members, self.regulated & ~self._has_members
        self._held_terms_pu = settings["held_strain_pu"].copy()
        undone_pu = np.maximum(zone_swing_pu - settings["lasting_swing_pu"], 1e-6)
        self._most_in_a_fight = np.minimum(tuning.most_undone_pu / undone_pu, RATIO_LIMIT)
        self._most_in_a_fight[:, LOW] = RATIO_LIMIT  # injecting spills no solar, and closes no capacitor
        self._most_own_in_a_fight = np.c_[np.full(count, RATIO_LIMIT, np.float32), settings["most_absorbed"]]
        self._held_pu = np.zeros((count, 2), np.float32, order="F")
        self._zone_is_held, self._undone_pu = settings["zone_is_held"].copy(), np.zeros(count, np.float32)
        self._was_shocked = np.zeros(count, bool)
        self._alone_for_s = self._held_pu.copy(order="F")

    def step(self, view: View, reading: Reading, forecast: Forecast) -> None:
        if not len(at := np.flatnonzero(self.regulated)):
            return
        if view.regulator_is_own is not None:
            self.fought = self.regulated & view.regulator_is_own
            self.tapped = self.regulated & ~self.fought
        terms_pu, fought = self._held_terms_pu[at], self.fought[at, None]
        held_pu = terms_pu[..., 0] + terms_pu[..., 1] * np.fmax(view.sun[at, None], 0) + reading.shift_pu[at]
        self._held_pu[at] = held_pu * fought
        # A regulator answers absorption with taps upward, and each cloud that passes lets it ratchet further.
        reached, shocked = forecast.reached, forecast.shocked[at].any(axis=1)
        answer_pu = tap_pu(reading, at) + self._tuning.shock_undoes_pu * (shocked > self._was_shocked[at])
        remembered_pu = self._undone_pu[at] * np.float32(1 - TICK_S / self._tuning.given_up_s)
        self._undone_pu[at] = np.maximum(remembered_pu + answer_pu * ((reached[at] < 0) | shocked), 0) * fought[:, 0]
        self._was_shocked[at] = shocked
        most = self._most_in_a_fight[at, HIGH]
        lost = self._zone_is_held[at] | (self._undone_pu[at] > self._tuning.answered_pu)
        given_up = held_pu > self._tuning.edge_pu
        given_up[:, HIGH] |= lost & (most < 1) & (-reached[at] > most - self._tuning.spare_ratio)
        self._alone_for_s[at] = np.where(given_up, self._tuning.given_up_s, self._alone_for_s[at] - TICK_S) * fought

    def strain_pu(self, at: Array, side: int, guard_pu: Array) -> Array:
        """A regulator gives back whatever takes it out of its own band, so to aim further in would wind both up."""
        guard_pu = np.where(self.regulated[at], self._tuning.regulated_guard_pu, guard_pu)
        return np.maximum(BAND_PU - np.minimum(guard_pu, self._most_guard_pu[at, side]), self._held_pu[at, side])

    def most_own(self, at: Array, side: Array | int) -> Array:
        """No reserve is spent on a bus that a regulator holds."""
        return np.where(self.fought[at], self._most_own_in_a_fight[at, side], RATIO_LIMIT)

    def most(self, at: Array, side: int) -> Array:
        """(lanes, rank): what it may ask of its zone. In a lost fight that is no more than a few taps would undo.

        Where no setting holds the zone out of band, it may still ask for all that it needs to stay inside.
        """
        held = self.is_held(at, side)
        capped = np.c_[held | self.on_its_own(at, side), held]
        return np.minimum(
            self.most_own(at, side)[:, None], np.where(capped, self._most_in_a_fight[at, side, None], np.inf)
        )

    def is_held(self, at: Array, side: int) -> Array:
        return self.fought[at] & self._zone_is_held[at]

    def on_its_own(self, at: Array, side: int) -> Array:
        """Its zone has lately been unable to do enough for it, so it follows a curve of its own voltage."""
        return self._alone_for_s[at, side] > 0

    def curve_inset_pu(self, at: Array, side: int, applied: Array, impatient_s: Array) -> Array:
        """Beside member regulators a lane also goes deeper at the start of a spell, to end it while they catch up."""
        bridging = self.tapped[at] & (impatient_s > 0) & (impatient_s < self._tuning.tapped_inset_s)
        left = np.maximum(1 - DIRECTION[side] * applied, 0).clip(0, 1)
        deeper_pu = self._tuning.tapped_inset_pu * bridging * np.minimum(8 * left, 1)  # never from the reserve
        return self._tuning.curve_pu * left * self.on_its_own(at, side) + deeper_pu
