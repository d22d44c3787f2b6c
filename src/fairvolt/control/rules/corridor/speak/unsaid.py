"""The parts of a lane's plan that it has raised itself, and that no frame has carried yet.

In a crowd many claim much the same at once. Whoever hears that another has said as much need not speak.
"""

import numpy as np

from fairvolt.control.rows import RowState
from fairvolt.control.rules.corridor.plan import SHAPE, parts
from fairvolt.units import Array

_ALL_NEEDS = parts(np.ones((1, *SHAPE), bool), False, False)
_LATER_NEEDS = parts(np.indices((1, *SHAPE))[-1] > 0, False, False)


class Unsaid(RowState):
    def __init__(self, count: int) -> None:
        self._parts = np.zeros(count, np.uint64)

    @property
    def any(self) -> Array:
        return self._parts != 0

    def add(self, at: Array, raised: Array) -> None:
        self._parts[at] |= raised

    def roll(self, at: Array) -> None:
        """By one slot."""
        self._parts[at] = self._parts[at] & ~_ALL_NEEDS | (self._parts[at] & _LATER_NEEDS) >> 1

    def hear(self, lane: Array, lacking: Array) -> None:
        np.bitwise_and.at(self._parts, lane, lacking)

    def clear(self, at: Array) -> None:
        self._parts[at] = 0
