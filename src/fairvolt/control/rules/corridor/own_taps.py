"""What a lane does differently behind a regulator that keeps its own settings, and so gives back what the zone does."""

import numpy as np

from fairvolt.control.droop import PRESSED_PU
from fairvolt.control.reading import BAND_PU, HIGH, LOW, Reading
from fairvolt.control.rows import RowState
from fairvolt.control.rule import Lanes
from fairvolt.control.rules.corridor.droop import EDGE_PU
from fairvolt.control.rules.corridor.plan import GIVEN_UP, SPARE_RATIO, Plan
from fairvolt.control.rules.corridor.timetable import Timetable
from fairvolt.units import RATIO_LIMIT, TICK_S, Array

GUARD_PU = 0.01  # the most that own taps can move a bus without its being a shock
_NEEDY_PU = 0.012  # this near the limit, a bus needs its zone
_OWN_BAND_PU = 0.02  # of a usual control, and so how far a zone that has given up may still move its far end
_TAP_PU = 0.00625
_LOST_TAPS, _RECALL_S = 5.5, 120.0  # since its bus last needed the zone to absorb
_GIVEN_UP_S = 600.0  # longer than the gaps in broken cloud


class BesideOwnTaps(RowState):
    def __init__(self, lanes: Lanes) -> None:
        settings, count = lanes.settings, len(lanes.settings)
        self._most_once_given_up = _OWN_BAND_PU / np.maximum(settings["zone_swing_pu"], 1e-6)
        self._most_if_held = settings["most_absorbed"].copy()
        self._held_terms_pu = settings["held_strain_pu"].copy()
        self._climbed_pu, self._drift_pu, self._recall_s = np.zeros((3, count), np.float32)
        self._was_fresh = np.zeros(count, bool)
        self.given_up = np.zeros(count, bool)  # its zone has stopped fighting own taps
        self.on_curve = np.zeros(count, bool)

    def step(
        self, at: Array, sun: Array, reading: Reading, reached: Array, plan: Plan, timetable: Timetable
    ) -> tuple[Array, Array]:
        """Returns the least strain that each lane aims for on each side, and the most ratio that it absorbs."""
        terms_pu, strain_pu = self._held_terms_pu[at], reading.strain_pu[at, HIGH]
        held_pu = terms_pu[..., 0] + terms_pu[..., 1] * np.fmax(sun[:, None], 0) + reading.shift_pu[at]
        # A bus that the taps leave in band still needs its guard, or their next step would put it out.
        least_aim_pu = held_pu * ((held_pu > EDGE_PU) | self.given_up[at, None])
        may_be_held = held_pu[:, HIGH] > EDGE_PU - _OWN_BAND_PU

        # The fight is lost where the regulator holds a bus out of band, or its taps have climbed against the zone.
        # Those that climb under a cloud count double, since the zone would never let them come down.
        absorbing = reached < -SPARE_RATIO
        needy = absorbing & (strain_pu > BAND_PU - _NEEDY_PU)
        self._recall_s[at] = np.where(needy, _RECALL_S, self._recall_s[at] - TICK_S)
        climbed_pu = self._climbed_pu[at] + self._tap_pu(at, reading) * (2 - absorbing)
        self._climbed_pu[at] = np.maximum(climbed_pu, 0) * (self._recall_s[at] > 0)
        lost = ((held_pu[:, HIGH] > EDGE_PU) & (strain_pu > PRESSED_PU)) | (self._climbed_pu[at] > _LOST_TAPS * _TAP_PU)
        lost |= self.given_up[at] & (strain_pu > BAND_PU - _OWN_BAND_PU)  # or its curve would let go at once
        left_s = timetable.left(plan, at, GIVEN_UP, 1)
        if len(renewing := at[lost & (left_s < _GIVEN_UP_S / 2)]):
            timetable.raise_to(plan, renewing, GIVEN_UP, 1, np.full(len(renewing), _GIVEN_UP_S))
        self.given_up[at] = lost | (left_s > 0)
        self.on_curve[at] = self.given_up[at] | (held_pu[:, LOW] > EDGE_PU)
        return least_aim_pu, np.where(may_be_held, self._most_if_held[at], RATIO_LIMIT)

    def _tap_pu(self, at: Array, reading: Reading) -> Array:
        """This tick's jump if it is a tap. A polled drift has jumps of that size too, but one after another."""
        jump_pu, drift_pu = reading.step_pu[at], self._drift_pu[at]
        is_tap = (abs(abs(jump_pu) - _TAP_PU) < _TAP_PU / 2) & (abs(drift_pu) < _TAP_PU / 3)
        self._drift_pu[at] = np.where(self._was_fresh[at], jump_pu * ~is_tap, drift_pu)
        self._was_fresh[at] = reading.meter.fresh[at]  # a new reading shows in `step_pu` one tick later
        return jump_pu * is_tap

    def limit(self, most: Array, at: Array, side: int) -> None:
        """Once its zone has given up, a lane asks it to absorb little, and nothing for a guard."""
        if side == HIGH:
            rows = self.given_up[at]
            most[rows] = np.minimum(most[rows], self._most_once_given_up[at[rows], None] * np.array([0, 1]))
