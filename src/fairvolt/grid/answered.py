"""What each inverter has lately shown its controller, and so whether a command was within the ramp when it was made."""

from typing import Annotated, NamedTuple

import numpy as np

from fairvolt.compiled import Floats, array_of, inlined, single
from fairvolt.units import COMMAND_LIFE_TICKS, Array

_ByTick = Annotated[Array, array_of(np.float32, 2)]  # a ring, for as long as a measurement may be answered
_ROUNDING = 1e-6


class Outputs(NamedTuple):
    """As a command would put them."""

    kw: Floats
    kvar: Floats


class Shown(NamedTuple):
    kw: _ByTick
    kvar: _ByTick
    cmd_kvar: _ByTick

    @classmethod
    def blank(cls, count: int) -> "Shown":
        return cls(*np.zeros((3, COMMAND_LIFE_TICKS, count), np.float32))

    def note(self, tick: int, outputs: Outputs, cmd_kvar: Array) -> None:
        slot = tick % COMMAND_LIFE_TICKS
        self.kw[slot], self.kvar[slot], self.cmd_kvar[slot] = *outputs, cmd_kvar


@inlined
def is_overtaken(command: float, shown: float, present: float, step: float) -> bool:
    """It was within a step of the output, and no longer is. One that never was is its controller's fault."""
    reach = step + single(_ROUNDING) * (abs(command) + step)
    return abs(command - shown) <= reach < abs(command - present)
