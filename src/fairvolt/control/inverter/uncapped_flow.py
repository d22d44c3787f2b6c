"""What a battery would take and give, but for the rising cap on its power after a trip. Its lag counts from there."""

import numpy as np

from fairvolt.compiled import F32, inlined, maximum, where
from fairvolt.control.batch.rows import LaneState
from fairvolt.control.sensing.measured import Measured, Pair
from fairvolt.units import TICK_S, Array

TAKING, GIVING = 0, 1


@inlined
def toward(way: int, kw: float) -> float:
    return where(way == TAKING, -kw, kw)


@inlined
def log_decay(lag_s: float) -> float:
    """In a tick."""
    return -TICK_S / maximum(lag_s, 1e-3)


class UncappedFlow(LaneState):
    """An output that falls is under no cap. Any other may be, so the commands say what lies behind it."""

    flow_kw: Pair  # for each way
    _read_kw: F32
    _rising: F32

    def start(self, settings: Array) -> None:
        self.flow_kw, self._rising = settings["kw"][:, None], np.expm1(log_decay(settings["lag_s"]))  # type: ignore[arg-type]

    @inlined
    def step(self, seen: Measured, falling: float) -> None:
        """`falling` is `expm1(log_decay(...))` of the longest lag that it may have."""
        may_be_capped, self._read_kw = abs(seen.p_kw) >= abs(self._read_kw), seen.p_kw
        for way in range(2):
            shown_kw, gap_kw = toward(way, seen.p_kw), toward(way, seen.cmd_kw) - self.flow_kw[way]
            commanded_kw = self.flow_kw[way] - gap_kw * where(gap_kw > 0, self._rising, falling)
            self.flow_kw[way] = where(may_be_capped & (shown_kw > 0), maximum(commanded_kw, shown_kw), shown_kw)
