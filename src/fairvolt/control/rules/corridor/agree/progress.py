"""A lane's estimate of how far its zone's inverters have followed the common ratio. Needs count from there."""

import numpy as np

from fairvolt.control.inverter_model import response_s
from fairvolt.control.rows import RowState
from fairvolt.control.rules.corridor.guard import answer_s
from fairvolt.control.rules.corridor.thresholds import SPREAD_SHARE
from fairvolt.units import TICK_S, Array

_LASTING_S = 8.0
_STARTING_S = 4.0


class Progress(RowState):
    """`Prior` says what the public arrays mean."""

    def __init__(self, settings: Array) -> None:
        count = len(settings)
        self._rate = TICK_S / (response_s(settings) / 2 + TICK_S)
        self.reached, self.lasting, self.fallen = np.zeros((3, count), np.float32)
        self._arriving = np.zeros((count, 2), np.float32, order="F")  # halfway through the inverters, and through them
        self._unspread = np.zeros(count, np.float32)  # the part of this lane's ratio that the others have yet to hear
        # A start is no unplanned move, or shortfalls would count less for a crossing.
        self.calm_s = np.maximum(answer_s(settings) - _STARTING_S, 0).astype(np.float32)

    def follow(self, common: Array, unplanned: Array, crossing_s: Array, fresh: Array) -> None:
        """A planned change happens everywhere at once; any other takes time to spread over the zone."""
        self._unspread += unplanned - self._unspread * (TICK_S / (0.5 + SPREAD_SHARE * crossing_s))
        self._unspread *= abs(self._unspread) > 1e-4
        self.calm_s = (self.calm_s + TICK_S) * (abs(unplanned) < 0.01)
        source = common - self._unspread
        for lagged in self._arriving.T:
            lagged += (source - lagged) * self._rate
            lagged *= abs(lagged) > 1e-6  # subnormal numbers are slow
            source = lagged
        reached = np.where(fresh, source, self.reached)
        self.fallen, self.reached = self.reached - reached, reached
        lasting = self.lasting + (reached - self.lasting) * (TICK_S / _LASTING_S)
        self.lasting = lasting * (abs(lasting) > 1e-6)

    def resume(self, at: Array, ratio: Array) -> None:
        """It has lost track of its zone, and guesses that this is what the others are doing."""
        self.reached[at], self._arriving[at], self._unspread[at] = ratio, ratio[:, None], 0
