"""A lane's estimate of how far its zone's inverters have followed the common ratio. Needs count from there."""

from typing import Annotated, Any

import numpy as np

from fairvolt.compiled import F32, cells, clip, inlined, where
from fairvolt.control.batch.rows import LaneState
from fairvolt.control.inverter.model import response_s
from fairvolt.control.rules.corridor.guard import answer_s
from fairvolt.control.rules.corridor.sense.values import Voltage
from fairvolt.control.rules.corridor.thresholds import SPREAD_SHARE
from fairvolt.units import TICK_S, Array

_LASTING_S = 8.0
_STARTING_S = 4.0
_NEWS_SHARE = 0.5  # of a crossing, in which news of a switching comes


class Progress(LaneState):
    """`Prior` says what the public fields mean."""

    _rate: F32
    reached: F32
    lasting: F32
    fallen: F32
    calm_s: F32
    undisturbed: F32  # the common ratio before its latest run of unplanned changes
    _arriving: Annotated[Any, cells(np.float32, 2)]  # halfway through the inverters, and through them
    _unspread: F32  # the part of this lane's ratio that the others have yet to hear

    def start(self, settings: Array) -> None:
        self._rate = TICK_S / (response_s(settings) / 2 + TICK_S)
        # A start must not count as an unplanned move, or shortfalls would count less for a crossing.
        self.calm_s = np.maximum(answer_s(settings) - _STARTING_S, 0)

    @inlined
    def follow(self, common: float, unplanned: float, reflex: float, crossing_s: float, voltage: Voltage) -> None:
        """A planned change happens everywhere at once; any other takes time to spread over the zone."""
        spread = self._unspread * (TICK_S / (0.5 + SPREAD_SHARE * crossing_s))
        self._unspread = _if_over(1e-4, self._unspread + (unplanned - spread))
        self.calm_s = where(abs(unplanned) < 0.01, self.calm_s + TICK_S, 0.0)
        self.undisturbed = where(self.is_disturbed(crossing_s), self.undisturbed, common)
        # If its reflex opposes the common ratio, so do its neighbors' reflexes. The room that they make is then only
        # lent.
        source = where(reflex * common < 0, clip(reflex, -1, 1), common - self._unspread)
        rate = self._rate / voltage.rerated  # a raised rating keeps its ramp
        for stage in range(2):
            source = _if_over(1e-6, self._arriving[stage] + (source - self._arriving[stage]) * rate)
            self._arriving[stage] = source
        reached = where(voltage.fresh, source, self.reached)
        self.fallen, self.reached = self.reached - reached, reached
        self.lasting = _if_over(1e-6, self.lasting + (reached - self.lasting) * (TICK_S / _LASTING_S))

    @inlined
    def is_disturbed(self, crossing_s: float) -> bool:
        return self.calm_s <= _NEWS_SHARE * crossing_s

    @inlined
    def note_unplanned(self, change: float) -> None:
        self._unspread += change

    @inlined
    def resume(self, ratio: float) -> None:
        """It has lost track of its zone, and guesses that this is what the others are doing."""
        self.reached = self._arriving[0] = self._arriving[1] = ratio
        self._unspread = 0.0


@inlined
def _if_over(least: float, value: float) -> float:
    """Or else 0, since subnormal numbers are slow."""
    return where(abs(value) > least, value, 0.0)
