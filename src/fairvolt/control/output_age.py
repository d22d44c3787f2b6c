"""Whether a polled reading tells where an inverter's output is now, as a start's first command needs."""

import numpy as np

from fairvolt.compiled import F32, F64, Flag, inlined
from fairvolt.control.measured import Measured
from fairvolt.control.rows import LaneState
from fairvolt.units import TICKS_PER_S, Array


class OutputAge(LaneState):
    _poll_ticks: F32
    _delay_ticks: F32  # to take a set-point, and to show the outcome
    _tick: F64
    _read_kw: F32
    _read_kvar: F32
    _set_kw: F32
    _set_kvar: F32
    _read_since: F64  # the tick from which each pair has stood still
    _set_since: F64
    _is_new: Flag

    def start(self, settings: Array) -> None:
        self._poll_ticks = poll_ticks = np.maximum(np.rint(settings["poll_s"] * TICKS_PER_S), 1)
        self._delay_ticks = 2 * poll_ticks + np.rint(settings["dead_s"] * TICKS_PER_S)
        self._tick, self._read_kw, self._set_kw = -np.inf, np.nan, np.nan

    @inlined
    def watch(self, seen: Measured) -> None:
        moved = seen.read_kw != self._read_kw or seen.q_kvar != self._read_kvar
        self._is_new, self._tick = moved and seen.tick == self._tick + 1, seen.tick
        if moved:
            self._read_kw, self._read_kvar, self._read_since = seen.read_kw, seen.q_kvar, seen.tick
        if seen.cmd_kw != self._set_kw or seen.cmd_kvar != self._set_kvar:
            self._set_kw, self._set_kvar, self._set_since = seen.cmd_kw, seen.cmd_kvar, seen.tick

    @inlined
    def is_as_read(self) -> bool:
        return self._poll_ticks == 1 or self._is_new or self._tick - self._read_since >= self._poll_ticks

    @inlined
    def is_on_its_way(self) -> bool:
        """Whether it can only lie between the reading and the set-point."""
        return self._tick - self._set_since >= self._delay_ticks
