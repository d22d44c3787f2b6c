"""Whether a lane's bus could do without its zone's spill, and whether its swing can be trusted to say by how much."""

from math import inf

import numpy as np

from fairvolt.compiled import F32, inlined, maximum, where
from fairvolt.control.batch.rows import LaneState
from fairvolt.control.command.droop import PRESSED_PU
from fairvolt.control.rules.corridor.regulators.terms import Terms
from fairvolt.control.rules.corridor.sense.values import Voltage
from fairvolt.control.rules.corridor.thresholds import SOLAR_SHARE, SPILLING
from fairvolt.control.sensing.reading import HIGH
from fairvolt.units import TICK_S, Array

_SETTLED_S = 4.0  # until then, it may be reckoning with a change that has yet to arrive
_RECALL_S, _DISTRUST_S = 30.0, 600.0
_RELIEF_PU = 0.008
_DROOP_S, _LAGS = 1.5, 3.0  # for so long after its bus was out, a fall may be the answer to that


class IdleSpill(LaneState):
    voided_by = ("zone", "swing_pu")

    for_s: F32  # for how long it has seemed needless, by a swing that it trusts
    distrust_s: F32
    _arriving_s: F32
    _enough: F32  # the push that would do, as it last reckoned
    _least_pu: F32
    _by_spill_pu: F32
    _unpressed_s: F32
    _recall_s: F32

    def start(self, settings: Array, terms: Terms) -> None:
        arriving_s = _DROOP_S + _LAGS * (settings["lag_s"] + settings["dead_s"])
        self._arriving_s = np.where(terms.judges_spill, arriving_s, inf)

    @inlined
    def is_busy(self, reached: float) -> bool:
        return (reached < -SPILLING) | (self._recall_s > 0) | (self.distrust_s > 0)

    @inlined
    def step(self, voltage: Voltage, reached: float) -> None:
        if not self.is_busy(reached):
            return
        swing, push, strain_pu = voltage.swing, -reached, voltage.strain_pu[HIGH]
        by_spill_pu = voltage.spilled_pu(push)
        idle = (push > SPILLING) & (strain_pu + SOLAR_SHARE * by_spill_pu < PRESSED_PU)
        # Its bus is out at a push that should have been enough, so the swing may be underrated. Going by it would make
        # the zone ring.
        belied = (strain_pu > PRESSED_PU) & (self._recall_s > 0) & (push > self._enough)
        relieved = self._is_relieved(strain_pu, by_spill_pu)  # that earns the swing another try
        self.distrust_s = where(relieved, 0.0, where(belied, _DISTRUST_S, self.distrust_s - TICK_S))
        self._recall_s = where(self.for_s > _SETTLED_S, _RECALL_S, self._recall_s - TICK_S) * (strain_pu <= PRESSED_PU)
        self._enough = where(idle, -swing.ratio(swing.voltage_pu(-push) + PRESSED_PU - strain_pu), self._enough)
        self.for_s = (self.for_s + TICK_S) * (idle & (self.distrust_s <= 0))

    @inlined
    def _is_relieved(self, strain_pu: float, by_spill_pu: float) -> bool:
        """Its voltage has fallen by more than twice its swing could explain: by the weather, or as hosts return."""
        self._unpressed_s = (self._unpressed_s + TICK_S) * (strain_pu <= PRESSED_PU)
        least_pu = self._least_pu - 2 * maximum(by_spill_pu - self._by_spill_pu, 0)
        self._least_pu = where(self._unpressed_s > self._arriving_s, maximum(least_pu, strain_pu), strain_pu)
        self._by_spill_pu = by_spill_pu
        return self._least_pu - strain_pu > _RELIEF_PU
