"""Holds a lane's own voltage against what its neighbors report, so that one bad sensor steers nobody."""

import numpy as np

from fairvolt.control.reading import DIRECTION, HIGH, LOW, Reading
from fairvolt.control.rows import RowState
from fairvolt.control.rule import Lanes
from fairvolt.control.rules.corridor.tuning import Tuning
from fairvolt.units import TICK_S, TICKS_PER_S, Array

_NO_REPORT = np.float32(-1)


class Neighbors(RowState):
    def __init__(self, lanes: Lanes, tuning: Tuning) -> None:
        settings, count = lanes.settings, len(lanes.settings)
        self._life_ticks = round(tuning.report_life_s * TICKS_PER_S)
        self._usual_pu = settings["lead_pu"] + tuning.lead_pu
        self._possible_pu = np.maximum(settings["allowance_pu"][:, None] + tuning.lead_pu, self._usual_pu)
        # The furthest toward each limit that a neighbor has reported: lately, and in the spell before.
        self._recent_pu = np.full((count, 2), _NO_REPORT, order="F")
        self._earlier_pu = self._recent_pu.copy(order="F")
        self.since_shock_s = np.full((count, 2), np.inf, np.float32, order="F")  # since one told of a shock that way

    def step(self, age_ticks: Array, lane: Array, v_pu: Array, shocks: Array) -> None:
        if len(turning := np.flatnonzero(age_ticks % self._life_ticks == 0)):
            turning = turning[self._recent_pu[turning, 0] != _NO_REPORT]
            self._earlier_pu[turning], self._recent_pu[turning] = self._recent_pu[turning], _NO_REPORT
        self.since_shock_s += TICK_S
        if not len(lane):
            return
        for side, direction in enumerate(DIRECTION):
            np.maximum.at(self._recent_pu[:, side], lane, np.where(v_pu > 0, direction * (1 - v_pu), _NO_REPORT))
            self.since_shock_s[lane[shocks & (1 << side) > 0], side] = 0

    def lone_pu(self, reading: Reading, at: Array) -> Array:
        """The part of a lane's voltage that is its own house's or its own sensor's."""
        return self.doubt_pu(reading, at, HIGH)[0] - self.doubt_pu(reading, at, LOW)[0]

    def doubt_pu(self, reading: Reading, at: Array, side: int) -> tuple[Array, Array]:
        """The part of a lane's strain that the neighbors do not bear out, and the part that is dismissed.

        A lead that is unusual but that the wires allow may be a large load at that house, so none of it is dismissed.
        """
        reported_pu = np.maximum(self._recent_pu[:, side][at], self._earlier_pu[:, side][at])
        lead_pu = DIRECTION[side] * (1 - reading.smooth_pu[at]) - reported_pu - reading.meter.step_pu[at]
        unusual_pu = np.maximum(lead_pu - self._usual_pu[:, side][at], 0) * (reported_pu != _NO_REPORT)
        return unusual_pu, unusual_pu * (lead_pu > self._possible_pu[:, side][at])
