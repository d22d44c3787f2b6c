"""Outside a crowd, deaths can leave a radio too few links for beacons to keep it from falling back.

It says so as it asks, and whoever hears that speaks more often for a while.
"""

import numpy as np

from fairvolt.compiled import F64, I64, inlined
from fairvolt.control.batch.rows import LaneState
from fairvolt.control.mesh.airtime import U64, is_crowded
from fairvolt.control.mesh.names import EVERY_NAME, count_names
from fairvolt.control.rule import Lanes
from fairvolt.control.settings import NOBODY
from fairvolt.units import TICKS_PER_S

_FEW_SHARE, _FEW_LINKS = 0.4, 4
_FLOOD_TICKS, _COMPANY_TICKS = 3 * TICKS_PER_S, 60 * TICKS_PER_S


class Company(LaneState):
    _few: F64
    _recent: U64  # a bit for each radio that it has heard since the last flood,
    _earlier: U64  # and in the one before
    _flood_tick: I64
    _until_tick: I64

    def start(self, lanes: Lanes) -> None:
        links = (lanes.neighbors != NOBODY).sum(axis=1)
        self._few = np.minimum(_FEW_SHARE * links, _FEW_LINKS) * ~is_crowded(lanes.settings)
        self._earlier = EVERY_NAME

    @inlined
    def hear(self, name_bit: int) -> None:
        self._recent |= name_bit

    @inlined
    def note_news(self, age_ticks: int) -> None:
        """Every neighbor passes news on, so a flood shows who is left."""
        if age_ticks > self._flood_tick + _FLOOD_TICKS:
            self._earlier = self._recent if self._flood_tick else self._recent | self._earlier
            self._recent, self._flood_tick = 0, age_ticks

    @inlined
    def is_stranded(self) -> bool:
        return count_names(self._recent | self._earlier) < self._few

    @inlined
    def keep(self, age_ticks: int) -> None:
        self._until_tick = age_ticks + _COMPANY_TICKS

    @inlined
    def is_kept(self, age_ticks: int) -> bool:
        return age_ticks < self._until_tick
