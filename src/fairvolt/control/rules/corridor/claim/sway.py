"""How much a lane moves each side of a conflict.

Two buses of one side may take turns at being the neediest: the zone leans to one, and that puts the other out. So a
district that is named for a second time counts from then on, together with the one that is named now.
"""

from typing import Annotated, Any

import numpy as np

from fairvolt.compiled import F32, cells, clip, compiled, inlined, maximum, minimum
from fairvolt.control.batch.rows import LaneState
from fairvolt.control.rules.corridor.claim.claims import Claims
from fairvolt.control.rules.corridor.plan import NEVER, PLACE
from fairvolt.control.settings import DISTRICTS
from fairvolt.units import TICK_S, TICKS_PER_S, Array

_SETTLED_S = 6.0  # until then, many buses name their districts in passing
_ROOMY_PU, _ROOMY_WIDTH_PU = 0.02, 0.015
_LEAST_TURN_TICKS, _RECALL_TICKS = TICKS_PER_S, 60 * TICKS_PER_S

_ByDistrict = Annotated[Any, cells(np.float32, DISTRICTS, together=True)]
_TicksByDistrict = Annotated[Any, cells(np.int64, 2, DISTRICTS, together=True)]


class Sway(LaneState):
    _over_district: _ByDistrict
    _outswayed: _ByDistrict
    _torn_s: F32
    _named_tick: _TicksByDistrict
    _returned_tick: _TicksByDistrict

    def start(self, settings: Array) -> None:
        self._over_district, self._outswayed = settings["sway"], settings["outswayed"]
        self._named_tick = self._returned_tick = NEVER

    @inlined
    def time(self, torn: bool) -> None:
        self._torn_s = self._torn_s + TICK_S if torn else 0.0

    @compiled
    def over(self, claims: Claims, side: int) -> tuple[float, float]:
        """Its greatest sway over a side's districts that count, and the least by which others outdo it there."""
        tick, named = claims.timetable.tick, claims.plan.marks[PLACE + side] % DISTRICTS
        named_sway, outswayed = self._over_district[named], self._outswayed[named]
        if self._torn_s <= _SETTLED_S:
            self._named_tick[side, named] = NEVER
            return named_sway, outswayed
        if _LEAST_TURN_TICKS < tick - self._named_tick[side, named] < _RECALL_TICKS:
            self._returned_tick[side, named] = tick
        self._named_tick[side, named], sway = tick, named_sway
        for district in range(DISTRICTS):
            if self._returned_tick[side, district] > tick - _RECALL_TICKS:
                sway = maximum(sway, self._over_district[district])
                outswayed = minimum(outswayed, self._outswayed[district])
        # A lane that has much room shows that the other bus has too.
        strained = clip((claims.needs.voltage.strain_pu[side] - _ROOMY_PU) / _ROOMY_WIDTH_PU, 0, 1)
        return named_sway + (sway - named_sway) * strained, outswayed
