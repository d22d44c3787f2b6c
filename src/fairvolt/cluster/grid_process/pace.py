"""The real-time beat of a grid process, shared with the others without a common clock.

Each process tells the others how far into the scenario it is, and follows any that is ahead. A delay can only make
another look behind, so the beat never runs away. It goes on when any of them dies.
"""

import math

import numpy as np

from fairvolt.units import TICK_S, Array
from fairvolt.wire.cells import Cells

PACE = np.dtype("<f8")  # seconds into the scenario; NaN from one that is ready to begin
_CLOSE_ENOUGH_S = 0.002


def turn_s(cells: Cells, grid: int) -> float:
    """When a grid process steps within the tick. The cells of one machine take turns at its cores and its memory."""
    return TICK_S * cells.of_grids[grid] / len(cells)


class Pace:
    def __init__(self, others: list[int], delay_s: float = 0.0) -> None:
        self._delay_s = delay_s  # of its ticks, after the common beat
        self.origin_s: float | None = None  # the monotonic time of tick 0
        self._unready = set(others)
        self._gain_s = 0.0

    @property
    def others_ready(self) -> bool:
        return not self._unready

    def begin(self, tick: int, now_s: float) -> None:
        if self.origin_s is None:
            self.origin_s = now_s - tick * TICK_S

    def skip_to(self, tick: int, now_s: float) -> None:
        if self.origin_s is not None:
            self.origin_s = min(self.origin_s, now_s - tick * TICK_S)

    def due_s(self, tick: int) -> float:
        assert self.origin_s is not None
        return self.origin_s + tick * TICK_S + self._delay_s

    def word(self, now_s: float) -> Array:
        return np.array([math.nan if self.origin_s is None else now_s - self.origin_s], PACE)

    def hear(self, sender: int, elapsed_s: float, now_s: float) -> None:
        self._unready.discard(sender)
        if math.isfinite(elapsed_s) and (self.origin_s is None or now_s - elapsed_s < self.origin_s - _CLOSE_ENOUGH_S):
            self._gain_s = max(self._gain_s, 0 if self.origin_s is None else self.origin_s - now_s + elapsed_s)
            self.origin_s = now_s - elapsed_s

    def take_gain_s(self) -> float:
        """The largest jump forward that another's beat has caused since the last call.

        No real time passed in that jump.
        """
        gain_s, self._gain_s = self._gain_s, 0.0
        return gain_s
