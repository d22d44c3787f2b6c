"""Whether a lane's bus could do without its zone's spill, and whether its swing can be trusted to say by how much."""

import numpy as np

from fairvolt.control.droop import PRESSED_PU
from fairvolt.control.reading import HIGH
from fairvolt.control.rows import RowState
from fairvolt.control.rules.corridor.regulators.terms import Terms
from fairvolt.control.rules.corridor.sense.values import Voltage
from fairvolt.control.rules.corridor.thresholds import (
    SOLAR_SHARE,
    SPILLING,
)
from fairvolt.control.selection import which
from fairvolt.units import TICK_S, Array

_SETTLED_S = 4.0  # until then, it may be reckoning with a change that has yet to arrive
_RECALL_S, _DISTRUST_S = 30.0, 600.0
_RELIEF_PU = 0.008
_DROOP_S, _LAGS = 1.5, 3.0  # for so long after its bus was out, a fall may be the answer to that


class IdleSpill(RowState):
    voided_by = ("zone", "swing_pu")

    def __init__(self, settings: Array, terms: Terms) -> None:
        count = len(settings)
        arriving_s = _DROOP_S + _LAGS * (settings["lag_s"] + settings["dead_s"])
        self._arriving_s = np.where(terms.judges_spill, arriving_s, np.inf)
        self.for_s = np.zeros(count, np.float32)  # for how long it has seemed needless, by a swing that it trusts
        self._enough = np.zeros(count, np.float32)  # the push that would do, as it last reckoned
        self._least_pu, self._by_spill_pu, self._unpressed_s = np.zeros((3, count), np.float32)
        self._recall_s, self.distrust_s = np.zeros((2, count), np.float32)

    def step(self, voltage: Voltage, reached: Array) -> None:
        if not len(at := which((reached < -SPILLING) | (self._recall_s > 0) | (self.distrust_s > 0))):
            return
        swing, push, strain_pu = voltage.swing, -reached[at], voltage.strain_pu[at, HIGH]
        by_spill_pu = voltage.spilled_pu(at, push)
        idle = (push > SPILLING) & (strain_pu + SOLAR_SHARE * by_spill_pu < PRESSED_PU)
        # Its bus is out at a push that should have done, so the swing may be underrated. To go by it would ring.
        belied = (strain_pu > PRESSED_PU) & (self._recall_s[at] > 0) & (push > self._enough[at])
        self.distrust_s[at] = np.where(belied, _DISTRUST_S, self.distrust_s[at] - TICK_S)
        self.distrust_s[at[self._is_relieved(at, strain_pu, by_spill_pu)]] = 0  # that earns the swing another try
        self._recall_s[at] = np.where(self.for_s[at] > _SETTLED_S, _RECALL_S, self._recall_s[at] - TICK_S) * (
            strain_pu <= PRESSED_PU
        )
        enough = -swing.ratio(swing.voltage_pu(-push, at) + PRESSED_PU - strain_pu, at)
        self._enough[at] = np.where(idle, enough, self._enough[at])
        self.for_s[at] = (self.for_s[at] + TICK_S) * (idle & (self.distrust_s[at] <= 0))

    def _is_relieved(self, at: Array, strain_pu: Array, by_spill_pu: Array) -> Array:
        """Its voltage has fallen by more than twice its swing could explain: by the weather, or as hosts return."""
        self._unpressed_s[at] = (self._unpressed_s[at] + TICK_S) * (strain_pu <= PRESSED_PU)
        least_pu = self._least_pu[at] - 2 * np.maximum(by_spill_pu - self._by_spill_pu[at], 0)
        self._least_pu[at] = np.where(
            self._unpressed_s[at] > self._arriving_s[at], np.maximum(least_pu, strain_pu), strain_pu
        )
        self._by_spill_pu[at] = by_spill_pu
        return self._least_pu[at] - strain_pu > _RELIEF_PU
