"""A rise in a lane's reading that no neighbor shared. Beside own taps it asks no spill for that.

Its neighbors' doubt ends at the next shock, and there every capacitor that closes looks like one.
"""

import numpy as np

from fairvolt.control.droop import PRESSED_PU
from fairvolt.control.reading import HIGH
from fairvolt.control.rows import RowState
from fairvolt.control.rules.corridor.sense.values import Voltage
from fairvolt.units import TICK_S, Array

_JUMP_PU, _UNSHARED_S = 0.018, 8.0
_FADE_PU = 2e-6  # a tick, since it may be real


class FalseJump(RowState):
    def __init__(self, count: int) -> None:
        self._doubted_s, self._jump_pu = np.zeros((2, count), np.float32)
        self.explains = np.zeros(count, bool)  # but for that jump, its bus would be in band

    def step(self, voltage: Voltage, suspect_pu: Array) -> None:
        self._doubted_s = (self._doubted_s + TICK_S) * (suspect_pu > _JUMP_PU)
        jump_pu = np.maximum(self._jump_pu - np.float32(_FADE_PU), suspect_pu * (self._doubted_s > _UNSHARED_S))
        self._jump_pu = jump_pu * (voltage.step_pu > -_JUMP_PU)
        self.explains = (self._jump_pu > 0) & (voltage.strain_pu[:, HIGH] - self._jump_pu < PRESSED_PU)
