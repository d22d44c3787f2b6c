"""Holds a lane's own voltage against what its neighbors report, so that one bad sensor steers nobody."""

import numpy as np

from fairvolt.control.reading import DIRECTION, DIRECTIONS, HIGH, LOW, Reading
from fairvolt.control.rows import RowState
from fairvolt.control.rule import Lanes
from fairvolt.control.rules.corridor.tuning import Tuning
from fairvolt.control.selection import ALL, Selection, at_tick, columns, which
from fairvolt.units import TICK_S, TICKS_PER_S, Array

_NO_REPORT = np.float32(-1)
_STRAIN, _BEYOND_OWN = 0, 1  # what is kept of a report: its strain, and that less the lane's own at that moment


class Neighbors(RowState):
    def __init__(self, lanes: Lanes, tuning: Tuning) -> None:
        settings, count = lanes.settings, len(lanes.settings)
        self._life_ticks = round(tuning.report_life_s * TICKS_PER_S)
        self._usual_pu = np.asfortranarray(settings["lead_pu"] + np.float32(tuning.lead_pu))
        # Solar is spilled only where a second device is high too, unless none could be.
        self._usual_pu[np.isfinite(self._usual_pu[:, HIGH]) & (self._usual_pu[:, HIGH] > tuning.most_lead_pu), HIGH] = (
            tuning.most_lead_pu
        )
        allowed_pu = settings["allowance_pu"][:, None] + np.float32(tuning.lead_pu)
        self._possible_pu = np.maximum(allowed_pu, self._usual_pu, order="F")
        # The most that any neighbor has reported: lately, and in the spell before. At first none bears anything out.
        self._recent_pu = np.full((count, 2, 2), _NO_REPORT, order="F")  # the side is the last axis
        self._earlier_pu = np.zeros_like(self._recent_pu)
        self._tuning, self._familiar_pu = tuning, np.full((count, 2), np.inf, np.float32, order="F")
        self._jump_pu = np.zeros(count, np.float32)
        self._reported = np.zeros(count, bool)
        self.since_shock_s = np.full((count, 2), np.inf, np.float32, order="F")  # since one told of a shock that way

    def step(self, reading: Reading, age_ticks: Array, lane: Array, v_pu: Array, shocks: Array) -> None:
        if len(at := which(at_tick(age_ticks, self._life_ticks, self._life_ticks // 2))):
            self._earlier_pu[at[~self._reported[at]]] = -_NO_REPORT  # with no witness to be had, it trusts itself
            at = at[self._recent_pu[at, _STRAIN, LOW] != _NO_REPORT]
            self._earlier_pu[at], self._recent_pu[at] = self._recent_pu[at], _NO_REPORT
        self.since_shock_s += TICK_S
        if len(told := which(shocks != 0)):
            for side in (LOW, HIGH):
                self.since_shock_s[lane[told[shocks[told] & (1 << side) > 0]], side] = 0
        if len(at := which((abs(reading.step_pu) > self._tuning.suspect_jump_pu) | (self._jump_pu != 0))):
            # Its own droop will hide such a jump from the comparison, so it is remembered.
            step_pu = reading.step_pu[at] * (abs(reading.step_pu[at]) > self._tuning.suspect_jump_pu / 2)
            jump_pu = self._jump_pu[at] + step_pu
            shared = self.since_shock_s[at, (jump_pu > 0).astype(np.intp)] < self._tuning.lapse_s
            self._jump_pu[at] = jump_pu * ((abs(jump_pu) > self._tuning.suspect_jump_pu) & ~shared)
        lane, v_pu = lane[measuring := v_pu > 0], v_pu[measuring]
        if len(first := lane[~self._reported[lane]]):
            self._earlier_pu[first], self._reported[first] = _NO_REPORT, True
        for kind, below_pu in ((_STRAIN, 1 - v_pu), (_BEYOND_OWN, reading.smooth_pu[lane] - v_pu)):
            for side, direction in enumerate(DIRECTION):
                np.maximum.at(self._recent_pu[:, kind, side], lane, direction * below_pu)

    def lone_pu(self, reading: Reading, at: Array) -> Array:
        """The part of a lane's voltage that is its own house's or its own sensor's."""
        unusual_pu, _ = self.doubt_pu(reading, at, ALL)
        return (unusual_pu[HIGH] - unusual_pu[LOW]) * self._reported[at]

    def doubt_pu(self, reading: Reading, at: Array, side: int | slice) -> tuple[Array, Array]:
        """The part of a lane's strain that the neighbors do not bear out, and the part that is dismissed.

        A lead that is unusual but that the wires allow may be a large load at that house, so none of it is dismissed.
        """
        lead_pu = self._lead_pu(reading, at, side)
        usual_pu = np.minimum(columns(self._usual_pu, side, at), columns(self._familiar_pu, side, at))
        unusual_pu = np.maximum(np.maximum(lead_pu - usual_pu, 0), -DIRECTIONS[side] * self._jump_pu[at])
        impossible = lead_pu > columns(self._possible_pu, side, at)
        unusual_pu = np.where(impossible, lead_pu, unusual_pu)
        return unusual_pu, unusual_pu * impossible

    def follow_leads(self, reading: Reading, at: Selection, passed_s: float) -> None:
        """A lead that grows slowly, or in a shock that a neighbor saw too, is the wires' doing. A jump is not."""
        tuning = self._tuning
        room_pu, known_pu = self._lead_pu(reading, at, ALL) + tuning.lone_jump_pu, columns(self._familiar_pu, ALL, at)
        rise_pu = tuning.lead_drift_pu_s * passed_s * (room_pu < known_pu + tuning.lone_jump_pu)
        shared = (columns(self.since_shock_s, ALL, at) < tuning.lapse_s) | ~self._reported[at]
        self._familiar_pu.T[:, at] = np.where(
            shared, np.inf, np.minimum(np.maximum(room_pu, tuning.lone_jump_pu), known_pu + rise_pu)
        )

    def _lead_pu(self, reading: Reading, at: Selection, side: int | slice) -> Array:
        most_pu = np.maximum(columns(self._recent_pu, side, at), columns(self._earlier_pu, side, at))
        reported_pu, beyond_pu = most_pu[..., _STRAIN, :], most_pu[..., _BEYOND_OWN, :]
        # The first shows a jump at once. The second is not fooled by reports left over from a real shock.
        lead_pu = np.maximum(DIRECTIONS[side] * (1 - reading.smooth_pu[at]) - reported_pu, -beyond_pu)
        return lead_pu - reading.meter.step_pu[at]
