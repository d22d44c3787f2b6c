"""Holds a controller's own voltage against what its neighbors report, so that one bad sensor steers nobody."""

import numpy as np

from fairvolt.control.eye import DIRECTION, Eye
from fairvolt.control.rows import RowState
from fairvolt.control.rule import Lanes
from fairvolt.units import Array

_MEMORY_TICKS = 64  # a power of two
_NO_REPORT = -1.0


class Witness(RowState):
    """Keeps, for each side, the furthest from 1.0 pu that a neighbor has reported in the last 6 to 13 s."""

    def __init__(self, lanes: Lanes) -> None:
        count = len(lanes.settings)
        self._allowance_pu = lanes.settings["allowance_pu"] + 4 * lanes.settings["noise_pu"]
        self._recent_pu = np.full((count, 2), _NO_REPORT, np.float32, order="F")
        self._earlier_pu = self._recent_pu.copy(order="F")

    def step(self, age_ticks: Array, lane: Array, reported_pu: Array) -> None:
        turning = np.flatnonzero(age_ticks & (_MEMORY_TICKS - 1) == 0)
        if len(turning):
            self._earlier_pu[turning], self._recent_pu[turning] = self._recent_pu[turning], _NO_REPORT
        lane, reported_pu = lane[reported_pu > 0], reported_pu[reported_pu > 0]
        for side, direction in enumerate(DIRECTION):
            np.maximum.at(self._recent_pu[:, side], lane, direction * (1 - reported_pu))

    def lead_pu(self, eye: Eye, at: Array, side: int) -> Array:
        """How much nearer the limit a lane reads than any neighbor; over 0.5 without a report."""
        reported = np.maximum(self._recent_pu[at, side], self._earlier_pu[at, side])
        return DIRECTION[side] * (1 - eye.smooth_pu[at]) - reported

    def bears_out(self, eye: Eye, at: Array, side: int) -> Array:
        return self.lead_pu(eye, at, side) <= self._allowance_pu[at]

    def is_absent(self, at: Array) -> Array:
        return np.maximum(self._recent_pu[at, 0], self._earlier_pu[at, 0]) == _NO_REPORT
