"""In a thin zone, a lane's highest bus can lie where the zone's whole spill hardly moves it.

An error of that margin would then cost all of the sun, so the lane spills only for a bus that is surely out.
"""

from math import inf

from fairvolt.compiled import F32, inlined, maximum, where
from fairvolt.control.batch.rows import LaneState
from fairvolt.control.rules.corridor.sense.values import Voltage
from fairvolt.control.rules.corridor.thresholds import EDGE_PU
from fairvolt.control.sensing.reading import HIGH
from fairvolt.units import Array

_NEAR_PU = 0.003


class DistantCare(LaneState):
    share: F32  # of its margin, that no sun goes for

    def start(self, settings: Array) -> None:
        self.share = settings["unspilled_share"]

    @inlined
    def unspilled_pu(self, voltage: Voltage, covering: bool) -> float:
        """A dead ward may well be within reach."""
        return maximum(voltage.strain_pu[HIGH] - voltage.own_strain_pu[HIGH], 0) * self.share * ~covering

    @inlined
    def most_absorbed(self, voltage: Voltage, covering: bool, applied: float) -> float:
        """For its droop, which alone would spill for any bus in its care."""
        own_pu = voltage.own_strain_pu[HIGH] + voltage.spilled_pu(maximum(-applied, 1))
        sure_pu = maximum(own_pu, voltage.strain_pu[HIGH] - self.unspilled_pu(voltage, covering))
        return where(covering | (sure_pu > EDGE_PU - _NEAR_PU), inf, 1.0)
