"""Outside a crowd, deaths can leave a radio too few links for beacons to keep it from falling back.

It says so as it asks, and whoever hears that speaks more often for a while.
"""

import numpy as np

from fairvolt.control.airtime import is_crowded
from fairvolt.control.rows import RowState
from fairvolt.control.rule import Lanes
from fairvolt.control.settings import NOBODY
from fairvolt.units import TICKS_PER_S, Array

_FEW_SHARE, _FEW_LINKS = 0.4, 4
_FLOOD_TICKS, _COMPANY_TICKS = 3 * TICKS_PER_S, 60 * TICKS_PER_S


class Company(RowState):
    def __init__(self, lanes: Lanes) -> None:
        links, count = (lanes.neighbors != NOBODY).sum(axis=1), len(lanes.settings)
        self._few = np.minimum(_FEW_SHARE * links, _FEW_LINKS) * ~is_crowded(lanes.settings)
        self._recent = np.zeros(count, np.uint64)  # a bit for each radio that it has heard since the last flood,
        self._earlier = ~self._recent  # and in the one before
        self._flood_tick, self._until_tick = np.zeros((2, count), np.int64)

    def hear(self, lane: Array, name_bit: Array) -> None:
        np.bitwise_or.at(self._recent, lane, name_bit)

    def note_news(self, at: Array, age_ticks: Array) -> None:
        """Every neighbor passes news on, so a flood shows who is left."""
        at = at[age_ticks[at] > self._flood_tick[at] + _FLOOD_TICKS]
        self._earlier[at], self._recent[at] = self._recent[at] | self._earlier[at] * (self._flood_tick[at] == 0), 0
        self._flood_tick[at] = age_ticks[at]

    def is_stranded(self, at: Array) -> Array:
        return np.bitwise_count(self._recent[at] | self._earlier[at]) < self._few[at]

    def keep(self, at: Array, age_ticks: Array) -> None:
        self._until_tick[at] = age_ticks[at] + _COMPANY_TICKS

    def is_kept(self, age_ticks: Array) -> Array:
        return age_ticks < self._until_tick
