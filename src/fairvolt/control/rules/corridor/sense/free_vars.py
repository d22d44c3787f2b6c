"""In bright sun, the vars of a zone whose roofs fill their ratings cost sun. The last of them are then a reserve."""

import numpy as np

from fairvolt.compiled import F32, fmax, inlined, maximum, where
from fairvolt.control.batch.rows import LaneState
from fairvolt.control.rules.corridor.frame import Said
from fairvolt.control.rules.corridor.sense.raises import FIRST_PERMILLE
from fairvolt.units import TICK_S, Array

_LIFE_S = 16.0  # over the longest heartbeat


class FreeVars(LaneState):
    _costly: F32
    _from_sun: F32
    _told_s: F32  # counts down from a neighbor's word of such a sun

    def start(self, settings: Array) -> None:
        self._costly, self._from_sun = settings["costly_vars"].T

    @inlined
    def hear(self, said: Said) -> None:
        if said.sun * FIRST_PERMILLE > self._from_sun * maximum(np.float32(said.rating_permille), FIRST_PERMILLE):
            self._told_s = _LIFE_S

    @inlined
    def push(self, own_sun: float) -> float:
        """The most that costs its zone no sun to speak of. A lane without panels goes by its neighbors."""
        self._told_s = fmax(self._told_s - TICK_S, 0)
        return 1 - self._costly * where(np.isnan(own_sun), self._told_s > 0, own_sun > self._from_sun)
