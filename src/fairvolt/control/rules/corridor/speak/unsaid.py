"""The parts of a lane's plan that it has raised itself, and that no frame has carried yet.

In a crowd many claim much the same at once. Whoever hears that another has said as much need not speak.
"""

import numpy as np

from fairvolt.compiled import inlined
from fairvolt.control.batch.rows import LaneState
from fairvolt.control.mesh.airtime import U64
from fairvolt.control.rules.corridor.plan import KNOTS, SHAPE

_ALL_NEEDS = np.uint64(2 ** np.prod(SHAPE) - 1)
_LATER_NEEDS = _ALL_NEEDS - _ALL_NEEDS // np.uint64(2**KNOTS - 1)  # without the bit of each first knot


class Unsaid(LaneState):
    _parts: U64  # see `Copy.lacks`

    @inlined
    def any(self) -> bool:
        return self._parts != 0

    @inlined
    def add(self, raised: int) -> None:
        self._parts |= raised

    @inlined
    def roll(self) -> None:
        """By one slot."""
        self._parts = self._parts & ~_ALL_NEEDS | (self._parts & _LATER_NEEDS) >> np.uint64(1)

    @inlined
    def hear(self, lacking: int) -> None:
        self._parts &= lacking

    @inlined
    def clear(self) -> None:
        self._parts = 0
