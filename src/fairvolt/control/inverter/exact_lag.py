"""An inverter's lag, where its readings are exact enough to give the same one twice in a row."""

from typing import Annotated

import numpy as np

from fairvolt.compiled import F32, F64, I32, array_of, compiled, inlined
from fairvolt.control.batch.rows import LaneState
from fairvolt.units import TICK_S, TICKS_PER_S, Array

SAME_LAG = 0.005

_ROUNDING = 3e-7  # of a power
_TELLING_MOVE = 300  # roundings
_TELLING_GAP = 0.01  # of the rating: nearer its command, a coarse meter's steps may look like a lag
_BRIEF_POLLS = 0.2  # a shorter lag is over before the next reading, and within what is allowed for the poll
_BISECTIONS = 26
_ASKED = np.dtype([("tick", "<f8"), ("kw", "<f4")], align=True)

Asked = Annotated[Array, array_of(_ASKED, 2, "F")]


class ExactLag(LaneState):
    """A reading that has changed marks a poll, which tells what commands the inverter took since the one before.

    A trip, a cap on its power or a noisy meter gives another lag each time.
    """

    lag_s: F32  # NaN until it is known
    _telling_kw: F32
    _poll_ticks: I32
    _older_ticks: I32  # between two polls the output follows an older command for so long, and then a newer one
    _older_age: I32
    _output_kw: F64
    _last_move_kw: F64
    _last_lag_s: F64

    def start(self, settings: Array) -> None:
        self.lag_s = self._output_kw = self._last_move_kw = self._last_lag_s = np.nan
        self._telling_kw = _TELLING_GAP * settings["kw"]
        self._poll_ticks = poll_ticks = np.maximum(np.rint(settings["poll_s"] * TICKS_PER_S), 1).astype(int)
        dead_ticks = np.rint(settings["dead_s"] * TICKS_PER_S).astype(int)
        polls, self._older_ticks = np.divmod(dead_ticks - 1, poll_ticks)
        self._older_age = older_age = (polls + 2) * poll_ticks
        self.asked = np.zeros((len(settings), older_age.max(initial=0) + 1), _ASKED, "F")  # rings, tick by tick
        self.asked["tick"] = -np.inf

    @inlined
    def step(self, asked: Asked, tick: int, asked_kw: float, output_kw: float) -> None:
        """While its lag is not known. Its vars can tell it too."""
        slot, before_kw = asked[self.row, tick % asked.shape[1]], self._output_kw
        slot.tick, slot.kw, self._output_kw = tick, asked_kw, output_kw
        if abs(output_kw - before_kw) > _TELLING_MOVE * _ROUNDING * abs(output_kw) and output_kw != 0:
            self._compare(asked[self.row], tick, before_kw)

    @compiled
    def _compare(self, ring: Array, tick: int, before_kw: float) -> None:
        older_tick, newer_tick = tick - self._older_age, tick - self._older_age + self._poll_ticks
        older, newer, last = ring[older_tick % len(ring)], ring[newer_tick % len(ring)], ring[(tick - 1) % len(ring)]
        move_kw, rounding_kw = self._output_kw - before_kw, _ROUNDING * (abs(self._output_kw) + abs(newer.kw))
        reached_kw, lag_s = self._output_kw - np.sign(move_kw) * rounding_kw, np.float64(np.nan)
        is_unbroken = older.tick == older_tick and newer.tick == newer_tick and last.tick == tick - 1
        if is_unbroken and (newer.kw - reached_kw) * move_kw > 0 and abs(newer.kw - before_kw) > self._telling_kw:
            lag_s = self._solved(before_kw, older.kw, newer.kw, reached_kw)
        if lag_s < _BRIEF_POLLS * np.float64(self._poll_ticks) * TICK_S:
            lag_s = np.float64(0)
        like_a_cap = abs(move_kw - self._last_move_kw) <= 4 * rounding_kw and lag_s > 0  # which rises evenly
        if abs(lag_s - self._last_lag_s) <= SAME_LAG * lag_s and not like_a_cap:
            self.lag_s = lag_s
        self._last_lag_s, self._last_move_kw = lag_s, move_kw

    @inlined
    def _solved(self, before_kw: float, older_kw: float, newer_kw: float, reached_kw: float) -> np.float64:
        decay, way = np.float64(0.5), np.sign(reached_kw - before_kw)
        for halvings in range(2, _BISECTIONS):
            midway_kw = older_kw + (before_kw - older_kw) * decay**self._older_ticks
            expected_kw = newer_kw + (midway_kw - newer_kw) * decay ** (self._poll_ticks - self._older_ticks)
            decay += np.sign(expected_kw - reached_kw) * way / (1 << halvings)
        return -TICK_S / np.log(decay)
