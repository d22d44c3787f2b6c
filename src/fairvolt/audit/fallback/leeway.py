"""Whether a silent device could have stood still: some one output would have done all along, whatever others did."""

import numpy as np

from fairvolt.audit.groups.roster import NEVER
from fairvolt.audit.voltage.conflicts import CLOSE_PU
from fairvolt.units import TICKS_PER_S, Array

_SPILL_MAY_WAIT_TICKS = 20 * TICKS_PER_S  # of promise 6's 30 s; the rest is for the inverter


class Leeway:
    """(down and up, devices): how far the silent devices may shift its voltage; if negative, they must go back."""

    lasting = ("_now_pu", "_all_along_pu", "_ended_spill_at")

    def __init__(self, count: int) -> None:
        self._now_pu, self._all_along_pu = np.full((2, 2, count), np.inf)
        self._ends_spill, self._ended_spill_at = np.zeros(count, bool), np.full(count, -NEVER)

    def feed(self, tick: int, shifted_pu: Array, free_pu: Array, rise_pu: Array, new: Array) -> None:
        """`rise_pu` would end a needless spill. Each need starts promise 6's time again, so it seldom forces that."""
        self._ends_spill = (rise_pu > 0) & (tick - self._ended_spill_at >= _SPILL_MAY_WAIT_TICKS)
        free_pu = np.array([np.where(self._ends_spill, np.minimum(free_pu[0], -rise_pu), free_pu[0]), free_pu[1]])
        # Where nothing suits both sides, anything near the best will do.
        missed_pu = np.maximum(-free_pu.sum(axis=0), 0) / 2
        self._now_pu = free_pu + missed_pu + np.minimum(missed_pu, CLOSE_PU)
        earlier_pu = np.where(new, np.inf, self._all_along_pu + np.array([shifted_pu, -shifted_pu]))
        self._all_along_pu = np.minimum(earlier_pu, self._now_pu)

    @property
    def used_up(self) -> Array:
        return self._all_along_pu.sum(axis=0) < 0

    def renew(self, tick: int, turning: Array) -> None:
        self._all_along_pu[:, turning] = self._now_pu[:, turning]
        self._ended_spill_at[turning & self._ends_spill] = tick
