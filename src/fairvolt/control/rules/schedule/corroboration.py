"""Holds a controller's own voltage against what its neighbors report, so that one bad sensor steers nobody."""

import numpy as np

from fairvolt.control.reading import DIRECTION, Reading
from fairvolt.control.rows import RowState
from fairvolt.control.rule import Lanes
from fairvolt.units import Array

LONELY_PU = 0.006  # a lane that reads this much nearer the limit than any neighbor is alone in what it sees

_MEMORY_TICKS = 64  # a power of two
_NO_REPORT = -1.0
_JUMP_PU = 0.012
_SHARED_PART = 0.3  # of a jump, the least that some neighbor sees too if the cause is on the feeder
_INQUIRY_TICKS = 40


class Corroboration(RowState):
    """Keeps, for each side, the furthest from 1.0 pu that a neighbor has reported in the last 6 to 13 s."""

    def __init__(self, lanes: Lanes) -> None:
        count = len(lanes.settings)
        self._allowance_pu = lanes.settings["allowance_pu"] + 4 * lanes.settings["noise_pu"]
        self._recent_pu = np.full((count, 2), _NO_REPORT, np.float32, order="F")
        self._earlier_pu = self._recent_pu.copy(order="F")
        # Its reading's last jump, for as long as no neighbor has shown it too.
        self._jump_pu = np.zeros(count, np.float32)
        self._jumped_to_pu = np.zeros(count, np.float32)
        self._reported_before_pu = np.zeros(count, np.float32)
        self._reported_since_pu = np.zeros(count, np.float32)
        self._inquiry_ticks = np.zeros(count, np.int32)
        self._step_pu, self._step_tick = np.zeros(count, np.float32), np.full(count, -_MEMORY_TICKS, np.int32)
        self._out_of_calm = np.zeros(count, bool)  # else a step that a neighbor reports may be an earlier one

    def recent_step_pu(self, at: Array, age_ticks: Array) -> Array:
        """What a lane tells its neighbors: the last step in its reading that could bear out a jump in theirs."""
        return self._step_pu[at] * (abs(age_ticks[at] - self._step_tick[at]) < _INQUIRY_TICKS)

    def step(
        self,
        reading: Reading,
        age_ticks: Array,
        silent_s: Array,
        lane: Array,
        reported_pu: Array,
        reported_step_pu: Array,
    ) -> None:
        turning = np.flatnonzero(age_ticks & (_MEMORY_TICKS - 1) == 0)
        if len(turning):
            self._earlier_pu[turning], self._recent_pu[turning] = self._recent_pu[turning], _NO_REPORT
        if len(at := np.flatnonzero(abs(reading.step_pu) > _SHARED_PART * _JUMP_PU)):
            jumped = at[abs(reading.step_pu[at]) > _JUMP_PU]
            self._out_of_calm[jumped] = abs(age_ticks[jumped] - self._step_tick[jumped]) > _INQUIRY_TICKS + 10
            self._step_pu[at], self._step_tick[at] = reading.step_pu[at], age_ticks[at]
            self._note_jump(reading, jumped)
        if len(told := np.flatnonzero(reported_step_pu)):
            at, jump_pu = lane[told], self._jump_pu[lane[told]]
            shared = reported_step_pu[told] * np.sign(jump_pu) > _SHARED_PART * abs(jump_pu)
            self._jump_pu[at[shared & self._out_of_calm[at] & (self._inquiry_ticks[at] > 0)]] = 0
        lane, reported_pu = lane[reported_pu > 0], reported_pu[reported_pu > 0]
        for side, direction in enumerate(DIRECTION):
            np.maximum.at(self._recent_pu[:, side], lane, direction * (1 - reported_pu))
        if len(at := np.flatnonzero(self._jump_pu)):
            toward = np.sign(self._jump_pu[lane])
            np.maximum.at(self._reported_since_pu, lane, (toward * (reported_pu - 1)).astype(np.float32))
            self._inquire(at, silent_s[at] < 2)

    def _reported_pu(self, at: Array, side: Array | int) -> Array:
        return np.maximum(self._recent_pu[at, side], self._earlier_pu[at, side])

    def _note_jump(self, reading: Reading, at: Array) -> None:
        jump_pu = reading.step_pu[at]
        undone = abs(jump_pu + self._jump_pu[at]) < abs(jump_pu) / 2
        self._jump_pu[at], self._inquiry_ticks[at] = jump_pu * ~undone, _INQUIRY_TICKS
        self._jumped_to_pu[at] = np.sign(jump_pu) * (reading.v_pu[at] - 1)
        self._reported_before_pu[at] = self._reported_pu(at, (jump_pu > 0).astype(np.intp))
        self._reported_since_pu[at] = _NO_REPORT

    def _inquire(self, at: Array, hearing: Array) -> None:
        reported_pu = self._reported_since_pu[at]  # a report left over from an earlier shock bears out nothing
        moved = reported_pu - self._reported_before_pu[at] > _SHARED_PART * abs(self._jump_pu[at])
        shared = (moved & (self._inquiry_ticks[at] > 0)) | (reported_pu > self._jumped_to_pu[at] - LONELY_PU)
        self._inquiry_ticks[at] = np.maximum(self._inquiry_ticks[at] - hearing, 0)
        self._jump_pu[at[shared]] = 0

    def lone_jump_pu(self, at: Array) -> Array:
        """The jump that its neighbors have had time to bear out, and have not."""
        return self._jump_pu[at] * (self._inquiry_ticks[at] == 0)

    def lead_pu(self, reading: Reading, at: Array, side: int) -> Array:
        """How much nearer the limit a lane reads than any neighbor; over 0.5 without a report."""
        lead_pu = DIRECTION[side] * (1 - reading.smooth_pu[at]) - self._reported_pu(at, side)
        # Reports linger while the zone moves, so a suspect is held to the lead that it jumped to.
        at_jump_pu = self._jumped_to_pu[at] - self._reported_before_pu[at]
        return np.where(self.is_suspect(at, side), np.maximum(lead_pu, at_jump_pu), lead_pu)

    def is_suspect(self, at: Array, side: int) -> Array:
        """Its reading jumped toward that limit and nobody else's did: a load at its own house, or a bad sensor."""
        return DIRECTION[side] * self._jump_pu[at] < 0

    def bears_out(self, reading: Reading, at: Array, side: int) -> Array:
        return self.lead_pu(reading, at, side) <= self._allowance_pu[at]

    def suspect(self, reading: Reading, at: Array, side: int) -> None:
        """A lead that the wires cannot explain counts as a jump, though it crept in or was there at the start."""
        at = at[~self.is_absent(at) & ~self.is_suspect(at, side)]
        self._jump_pu[at] = -DIRECTION[side] * self.lead_pu(reading, at, side)
        self._jumped_to_pu[at] = DIRECTION[side] * (1 - reading.smooth_pu[at])
        self._reported_before_pu[at], self._inquiry_ticks[at] = self._reported_pu(at, side), _INQUIRY_TICKS
        self._reported_since_pu[at] = _NO_REPORT

    def is_absent(self, at: Array) -> Array:
        return self._reported_pu(at, 0) == _NO_REPORT
