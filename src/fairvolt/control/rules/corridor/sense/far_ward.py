"""Deaths and opt-outs come in rows. So a lane also covers the neighbor that would be highest, however far off.

That margin counts on those in between, and grows by the help of each that gives none.
"""

from math import inf
from typing import Annotated, Any

import numpy as np

from fairvolt.compiled import cells, clip, compiled, inlined, single, where
from fairvolt.control.batch.rows import LaneState
from fairvolt.control.rules.corridor.frame import Said
from fairvolt.control.rules.corridor.sense.shortfalls import NO_HELP_PERMILLE
from fairvolt.control.sensing.reading import Reading
from fairvolt.control.settings import NOBODY, ROW_LENGTH
from fairvolt.units import TICK_S, Array

_LEAST_DEAD_S, _SURELY_DEAD_S = 3.5, 20.0  # a flood and its repeats; two heartbeats
_BY_HEADROOM, _BY_RESERVE, _BY_CURVE = range(3)
_BASE, _PER_HEAD, _PER_RESERVE = 0, 3, 4

_Terms = Annotated[Any, cells(np.float32, 5, together=True)]


class FarWard(LaneState):
    """It is the first of the `ward_row`."""

    voided_by = ("ward_row",)

    _row: Annotated[Any, cells(np.uint32, ROW_LENGTH, together=True)]
    _silent_s: Annotated[Any, cells(np.float32, ROW_LENGTH)]
    _is_helpless: Annotated[Any, cells(bool, ROW_LENGTH)]
    _help_pu: Annotated[Any, cells(np.float32, ROW_LENGTH, 3, together=True)]
    _commissioned_pu: _Terms
    _terms_pu: _Terms  # as of the last `strain_pu`

    def start(self, settings: Array) -> None:
        self._row, self._silent_s = settings["ward_row"], np.where(settings["ward_row"] == NOBODY, -inf, 0)
        self._commissioned_pu, self._help_pu = settings["row_margin_pu"], settings["row_help_pu"]

    @inlined
    def hear(self, said: Said) -> None:
        for place in range(ROW_LENGTH):
            if self._row[place] == said.sender and (said.v_pu > 0 or said.name or said.retired):
                self._silent_s[place] = 0.0
                if said.rating_permille > 0 or said.retired:
                    self._is_helpless[place] = said.rating_permille == NO_HELP_PERMILLE

    @inlined
    def step(self) -> None:
        for place in range(ROW_LENGTH):
            self._silent_s[place] += TICK_S

    @inlined
    def is_helpless(self) -> bool:
        return self._is_helpless[0]

    @compiled
    def strain_pu(self, reading: Reading, sun: float, calling_s: float, alone: bool) -> float:
        """Or -inf if it looks after itself.

        Calls set the living talking, so those are dead that have not spoken for as long as this lane has been calling.
        `alone`, it goes by who last said that they give no help. Those follow no standby curve either.
        """
        dead_s, terms_pu = clip(calling_s, _LEAST_DEAD_S, _SURELY_DEAD_S), self._terms_pu
        if not where(alone, self._is_helpless[0], self._silent_s[0] > dead_s):
            return single(-inf)
        for term in range(5):
            terms_pu[term] = self._commissioned_pu[term]
        terms_pu[_BASE] += self.by_curve_pu() * alone
        for place in range(1, ROW_LENGTH):
            if where(alone, self._is_helpless[place], self._silent_s[place] > dead_s):
                terms_pu[_PER_HEAD] += self._help_pu[place, _BY_HEADROOM]
                terms_pu[_PER_RESERVE] += self._help_pu[place, _BY_RESERVE]
                terms_pu[_BASE] -= self._help_pu[place, _BY_CURVE] * (not alone)
        return single(reading.far_strain_pu(terms_pu, sun))

    @inlined
    def per_reserve_pu(self) -> float:
        return self._terms_pu[_PER_RESERVE]

    @inlined
    def by_curve_pu(self) -> float:
        return self._help_pu[0, _BY_CURVE]
