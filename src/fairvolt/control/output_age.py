"""Whether a polled reading tells where an inverter's output is now, as a start's first command needs."""

import numpy as np

from fairvolt.compiled import F32, F64, inlined
from fairvolt.control.measured import Measured
from fairvolt.control.rows import LaneState
from fairvolt.signals import BETWEEN_POLLS, ON_STANDBY, ON_STANDBY_SINCE_START
from fairvolt.units import TICKS_PER_S, Array


class OutputAge(LaneState):
    _poll_ticks: F32
    _delay_ticks: F32  # to take a set-point, and to show the outcome
    _read_kw: F32
    _read_kvar: F32
    _set_kw: F32
    _set_kvar: F32
    _read_since: F64  # the tick from which each pair has stood still
    _set_since: F64

    def start(self, settings: Array) -> None:
        self._poll_ticks = poll_ticks = np.maximum(np.rint(settings["poll_s"] * TICKS_PER_S), 1)
        self._delay_ticks = 2 * poll_ticks + np.rint(settings["dead_s"] * TICKS_PER_S)
        self._read_kw, self._set_kw = np.nan, np.nan

    @inlined
    def watch(self, seen: Measured) -> None:
        if seen.read_kw != self._read_kw or seen.q_kvar != self._read_kvar:
            self._read_kw, self._read_kvar, self._read_since = seen.read_kw, seen.q_kvar, seen.tick
        if seen.cmd_kw != self._set_kw or seen.cmd_kvar != self._set_kvar:
            self._set_kw, self._set_kvar, self._set_since = seen.cmd_kw, seen.cmd_kvar, seen.tick

    @inlined
    def is_known(self, seen: Measured, step: float) -> bool:
        """Between polls, a trip or the sun can make it jump from its set-point to neutral, or back."""
        if seen.position != BETWEEN_POLLS and seen.position != ON_STANDBY_SINCE_START + BETWEEN_POLLS:
            return True
        is_still = seen.tick - self._read_since >= self._poll_ticks
        is_on_its_way = seen.position < ON_STANDBY and seen.tick - self._set_since >= self._delay_ticks
        return abs(self._set_kw) <= step and abs(self._set_kvar) <= step and (is_still or is_on_its_way)
