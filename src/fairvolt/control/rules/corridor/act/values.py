"""What acting hands on: to the frame and the inverter in this tick, and to the earlier stages in the next."""

from dataclasses import dataclass

import numpy as np

from fairvolt.control.reading import DIRECTION
from fairvolt.control.rules.corridor.act.table import Table
from fairvolt.units import Array

_OWN_SWING_PU = 0.004


@dataclass(frozen=True)
class Effort:
    """What a lane is doing as a tick opens."""

    applied: Array  # the ratio that the ramp limit has let it reach
    push: Array  # what its droop adds
    vain_reflex: Array | None  # its reflex, where that has had its time and left its bus near the lower limit; else 0

    def own_relief_pu(self, at: Array, side: int) -> Array:
        """Roughly what its push does for its own bus and no neighbor's."""
        return _OWN_SWING_PU * np.maximum(DIRECTION[side] * self.push[at], 0)


@dataclass(frozen=True)
class Action:
    ratio: Array
    why: Array
    table: Table
    acting: Array  # it has a ratio, or follows a curve although it hears
    at_edge: Array  # a bus in its care is, so it may have to act at any moment
    curve_would_act: Array  # if it were alone
