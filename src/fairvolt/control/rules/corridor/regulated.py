"""What a lane does differently behind a regulator, or where a source holds its voltage."""

import numpy as np

from fairvolt.control.droop import PRESSED_PU
from fairvolt.control.reading import BAND_PU, HIGH, LOW, Reading
from fairvolt.control.rows import RowState
from fairvolt.control.rule import Lanes, View
from fairvolt.control.rules.corridor.droop import EDGE_PU
from fairvolt.control.rules.corridor.plan import GIVEN_UP, SPARE_RATIO, Plan
from fairvolt.control.rules.corridor.timetable import Timetable
from fairvolt.control.selection import which
from fairvolt.units import RATIO_LIMIT, TICK_S, Array

_GUARD_PU = 0.008  # over one tap, and under the 0.01 that member taps keep by themselves
_MOST_DRAG_PU = 0.025  # how much further than its own bus one raise may move the zone's far end
_MOST_UNDONE_PU = 0.02  # about one band: how far a zone that has given up may still move its far end
_TAP_PU = 0.00625
_GIVEN_UP_S = 600.0  # longer than the gaps in broken cloud
_CLOUD_SHARE = 0.75  # of the last 10 s of sun


class Regulated(RowState):
    def __init__(self, lanes: Lanes) -> None:
        settings, count = lanes.settings, len(lanes.settings)
        self.behind = settings["behind_regulator"].copy()
        self.member, self._own = self.behind & settings["has_members"], self.behind & ~settings["has_members"]
        drag_pu = np.maximum(settings["zone_swing_pu"][:, None] - settings["swing_pu"][:, [2, 1]], 1e-6)
        self._most_step = np.where(settings["regulated"][:, None], _MOST_DRAG_PU / drag_pu, np.float32(np.inf))
        self._most_once_given_up = _MOST_UNDONE_PU / np.maximum(settings["zone_swing_pu"], 1e-6)
        self._worth_absorbing = settings["most_absorbed"].copy()
        self._held_terms_pu = settings["held_strain_pu"].copy()
        self._held_pu = np.zeros((count, 2), np.float32, order="F")  # the least strain that own taps leave it
        self._answered_pu, self._recent_sun = np.zeros((2, count), np.float32)
        self.given_up = np.zeros(count, bool)  # its zone has stopped fighting own taps
        self.on_curve = np.zeros(count, bool)
        self.most_absorbed = np.full(count, RATIO_LIMIT, np.float32)

    def step(self, view: View, reading: Reading, reached: Array, plan: Plan, timetable: Timetable) -> None:
        if len(held := which(self._worth_absorbing == 0)):  # by a source: nothing that the zone can do would help
            reading.strain_pu[held, HIGH] = reading.limit_strain_pu[held, HIGH] = -BAND_PU
        if not len(at := which(self.behind)):
            return
        if view.regulator_is_own is not None:
            self._own, self.member = self.behind & view.regulator_is_own, self.behind & ~view.regulator_is_own
        terms_pu, own, sun = self._held_terms_pu[at], self._own[at], view.sun[at]
        held_pu = terms_pu[..., 0] + terms_pu[..., 1] * np.fmax(sun[:, None], 0) + reading.shift_pu[at]
        held_pu = self._held_pu[at] = held_pu * own[:, None]
        self.most_absorbed[at] = np.where(own, self._worth_absorbing[at], RATIO_LIMIT)

        # The fight is lost where the regulator holds a bus out of band, or has answered the zone with six taps,
        absorbing, jump_pu = own & (reached[at] < -SPARE_RATIO), reading.step_pu[at]
        tap_pu = jump_pu * (abs(abs(jump_pu) - _TAP_PU) < _TAP_PU / 2)
        self._answered_pu[at] = np.maximum(self._answered_pu[at] + tap_pu, 0) * absorbing
        lost = (held_pu[:, HIGH] > EDGE_PU) & (reading.strain_pu[at, HIGH] > PRESSED_PU)
        lost |= self._answered_pu[at] > 6 * _TAP_PU
        # or when a cloud arrives: the taps climb under it, and the zone would never let them come down.
        self._recent_sun[at] += (sun - self._recent_sun[at]) * (TICK_S / 10)
        lost |= absorbing & (sun < _CLOUD_SHARE * self._recent_sun[at])
        left_s = timetable.left(plan, at, GIVEN_UP, 1)
        if len(renewing := at[lost & (left_s < _GIVEN_UP_S / 2)]):
            timetable.raise_to(plan, renewing, GIVEN_UP, 1, np.full(len(renewing), _GIVEN_UP_S))
        self.given_up[at] = own & (lost | (left_s > 0))
        self.on_curve[at] = self.given_up[at] | (held_pu[:, LOW] > EDGE_PU)

    def aim_pu(self, at: Array, side: int, guard_pu: Array) -> Array:
        """A regulator gives back whatever takes it out of its own band, so to aim further in would wind both up."""
        guard_pu = np.where(self.behind[at], np.minimum(guard_pu, _GUARD_PU), guard_pu)
        return np.maximum(BAND_PU - guard_pu, self._held_pu[at, side])

    def gain(self, at: Array, gain: Array | float) -> Array:
        """Member taps take half of a shortfall."""
        return np.where(self.member[at], 0.5, gain).astype(np.float32)

    def most(self, at: Array, side: int, reached: Array) -> Array:
        """(lanes, rank): the push that it may ask for. Once its zone has given up that is little, and no guard."""
        most = np.minimum(np.maximum(reached, 0) + self._most_step[at, side], RATIO_LIMIT)[:, None].repeat(2, axis=1)
        if side == HIGH:
            most = np.minimum(most, self.most_absorbed[at, None])
            rows = which(self.given_up[at])
            most[rows] = np.minimum(most[rows], self._most_once_given_up[at[rows], None] * np.array([0, 1]))
        return most
