"""Whether a lane's bus could do without its zone's spill, and whether its swing can be trusted to say by how much."""

import numpy as np

from fairvolt.control.droop import PRESSED_PU
from fairvolt.control.reading import HIGH, Reading
from fairvolt.control.rows import RowState
from fairvolt.control.selection import which
from fairvolt.units import TICK_S, Array

SPILLING = 1.04  # a push of nearly the 5% that counts as harm
SOLAR_SHARE = 0.7  # of the reserve's swing, what is surely curtailment's
_SETTLED_S = 4.0  # until then, it may be reckoning with a change that has yet to arrive
_RECALL_S, _DISTRUST_S = 30.0, 600.0


def spilled_pu(reading: Reading, at: Array, push: Array) -> Array:
    """By how much the reserve lowers each lane's bus at this push."""
    return reading.swing.voltage_pu(-np.ones_like(push), at) - reading.swing.voltage_pu(-push, at)


class IdleSpill(RowState):
    def __init__(self, count: int) -> None:
        self.for_s = np.zeros(count, np.float32)  # for how long it has seemed needless, by a swing that it trusts
        self._enough = np.zeros(count, np.float32)  # the push that would do, as it last reckoned
        self._recall_s, self._distrust_s = np.zeros((2, count), np.float32)

    def step(self, reading: Reading, reached: Array) -> None:
        if not len(at := which((reached < -SPILLING) | (self._recall_s > 0) | (self._distrust_s > 0))):
            return
        swing, push, strain_pu = reading.swing, -reached[at], reading.strain_pu[at, HIGH]
        idle = (push > SPILLING) & (strain_pu + SOLAR_SHARE * spilled_pu(reading, at, push) < PRESSED_PU)
        # Its bus is out at a push that should have done, so the swing may be underrated. To go by it would ring.
        belied = (strain_pu > PRESSED_PU) & (self._recall_s[at] > 0) & (push > self._enough[at])
        self._distrust_s[at] = np.where(belied, _DISTRUST_S, self._distrust_s[at] - TICK_S)
        self._recall_s[at] = np.where(self.for_s[at] > _SETTLED_S, _RECALL_S, self._recall_s[at] - TICK_S) * (
            strain_pu <= PRESSED_PU
        )
        enough = -swing.ratio(swing.voltage_pu(-push, at) + PRESSED_PU - strain_pu, at)
        self._enough[at] = np.where(idle, enough, self._enough[at])
        self.for_s[at] = (self.for_s[at] + TICK_S) * (idle & (self._distrust_s[at] <= 0))
