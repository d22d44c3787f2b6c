"""Holds a lane's own voltage against what its neighbors report, so that one bad sensor steers nobody."""

import numpy as np

from fairvolt.control.reading import DIRECTION, HIGH, LOW, Reading
from fairvolt.control.rows import RowState
from fairvolt.control.rule import Lanes
from fairvolt.control.rules.corridor.tuning import Tuning
from fairvolt.units import TICK_S, TICKS_PER_S, Array

_NO_REPORT = np.float32(-1)
_BEYOND_OWN = 2  # columns of reports: each side's strain, then the same less its own strain at that moment


class Neighbors(RowState):
    def __init__(self, lanes: Lanes, tuning: Tuning) -> None:
        settings, count = lanes.settings, len(lanes.settings)
        self._life_ticks = round(tuning.report_life_s * TICKS_PER_S)
        self._usual_pu = np.asfortranarray(settings["lead_pu"] + np.float32(tuning.lead_pu))
        # Solar is spilled only where a second device is high too, unless none could be.
        self._usual_pu[np.isfinite(self._usual_pu[:, HIGH]) & (self._usual_pu[:, HIGH] > tuning.most_lead_pu), HIGH] = (
            tuning.most_lead_pu
        )
        self._possible_pu = np.maximum(settings["allowance_pu"][:, None] + np.float32(tuning.lead_pu), self._usual_pu)
        # The most that any neighbor has reported: lately, and in the spell before. At first none bears anything out.
        self._recent_pu = np.full((count, 4), _NO_REPORT, order="F")
        self._earlier_pu = np.zeros_like(self._recent_pu)
        self._tuning, self._familiar_pu = tuning, np.full((count, 2), np.inf, np.float32, order="F")
        self._jump_pu = np.zeros(count, np.float32)
        self._reported = np.zeros(count, bool)
        self.since_shock_s = np.full((count, 2), np.inf, np.float32, order="F")  # since one told of a shock that way

    def step(self, reading: Reading, age_ticks: Array, lane: Array, v_pu: Array, shocks: Array) -> None:
        if len(at := np.flatnonzero(age_ticks % self._life_ticks == self._life_ticks // 2)):
            self._earlier_pu[at[~self._reported[at]]] = -_NO_REPORT  # with no witness to be had, it trusts itself
            at = at[self._recent_pu[at, 0] != _NO_REPORT]
            self._earlier_pu[at], self._recent_pu[at] = self._recent_pu[at], _NO_REPORT
        self.since_shock_s += TICK_S
        for side in (LOW, HIGH):
            self.since_shock_s[lane[shocks & (1 << side) > 0], side] = 0
        if len(at := np.flatnonzero((abs(reading.step_pu) > self._tuning.suspect_jump_pu) | (self._jump_pu != 0))):
            # Its own droop will hide such a jump from the comparison, so it is remembered.
            step_pu = reading.step_pu[at] * (abs(reading.step_pu[at]) > self._tuning.suspect_jump_pu / 2)
            jump_pu = self._jump_pu[at] + step_pu
            shared = self.since_shock_s[at, (jump_pu > 0).astype(np.intp)] < self._tuning.lapse_s
            self._jump_pu[at] = jump_pu * ((abs(jump_pu) > self._tuning.suspect_jump_pu) & ~shared)
        lane, v_pu = lane[v_pu > 0], v_pu[v_pu > 0]
        self._earlier_pu[lane[~self._reported[lane]]], self._reported[lane] = _NO_REPORT, True
        for first, below_pu in ((0, 1 - v_pu), (_BEYOND_OWN, reading.smooth_pu[lane] - v_pu)):
            for side, direction in enumerate(DIRECTION):
                np.maximum.at(self._recent_pu[:, first + side], lane, direction * below_pu)

    def lone_pu(self, reading: Reading, at: Array) -> Array:
        """The part of a lane's voltage that is its own house's or its own sensor's."""
        return (self.doubt_pu(reading, at, HIGH)[0] - self.doubt_pu(reading, at, LOW)[0]) * self._reported[at]

    def doubt_pu(self, reading: Reading, at: Array, side: int) -> tuple[Array, Array]:
        """The part of a lane's strain that the neighbors do not bear out, and the part that is dismissed.

        A lead that is unusual but that the wires allow may be a large load at that house, so none of it is dismissed.
        """
        lead_pu = self._lead_pu(reading, at, side)
        unusual_pu = np.maximum(lead_pu - np.minimum(self._usual_pu[:, side][at], self._familiar_pu[:, side][at]), 0)
        unusual_pu = np.maximum(unusual_pu, -DIRECTION[side] * self._jump_pu[at])
        impossible = lead_pu > self._possible_pu[:, side][at]
        unusual_pu = np.where(impossible, lead_pu, unusual_pu)
        return unusual_pu, unusual_pu * impossible

    def follow_leads(self, reading: Reading, at: Array, passed_s: float) -> None:
        """A lead that grows slowly, or in a shock that a neighbor saw too, is the wires' doing. A jump is not."""
        tuning = self._tuning
        for side in (LOW, HIGH):
            room_pu, known_pu = self._lead_pu(reading, at, side) + tuning.lone_jump_pu, self._familiar_pu[:, side][at]
            rise_pu = tuning.lead_drift_pu_s * passed_s * (room_pu < known_pu + tuning.lone_jump_pu)
            shared = (self.since_shock_s[:, side][at] < tuning.lapse_s) | ~self._reported[at]
            self._familiar_pu[at, side] = np.where(
                shared, np.inf, np.minimum(np.maximum(room_pu, tuning.lone_jump_pu), known_pu + rise_pu)
            )

    def _lead_pu(self, reading: Reading, at: Array, side: int) -> Array:
        reported_pu, beyond_pu = (
            np.maximum(self._recent_pu[:, column][at], self._earlier_pu[:, column][at])
            for column in (side, _BEYOND_OWN + side)
        )
        # The first shows a jump at once. The second is not fooled by reports left over from a real shock.
        lead_pu = np.maximum(DIRECTION[side] * (1 - reading.smooth_pu[at]) - reported_pu, -beyond_pu)
        return lead_pu - reading.meter.step_pu[at]
