"""A battery has no panels, so it takes the sun behind its bottlenecks to be that of the roofs that it hears."""

from math import nan

import numpy as np

from fairvolt.compiled import F32, inlined, where
from fairvolt.control.batch.rows import LaneState
from fairvolt.control.rules.corridor.frame import Said

_SHARE_OF_A_FRAME = 0.25


class SunAround(LaneState):
    sun: F32

    def start(self) -> None:
        self.sun = nan

    @inlined
    def hear(self, said: Said) -> None:
        if not np.isnan(said.sun):
            self.sun = where(np.isnan(self.sun), said.sun, self.sun + (said.sun - self.sun) * _SHARE_OF_A_FRAME)
