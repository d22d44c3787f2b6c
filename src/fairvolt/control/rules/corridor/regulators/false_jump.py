"""A rise in a lane's reading that no neighbor shared. Beside own taps it asks no spill for that.

Its neighbors' doubt ends at the next shock, and there every capacitor that closes looks like one.
"""

from fairvolt.compiled import F32, Flag, inlined, maximum
from fairvolt.control.batch.rows import LaneState
from fairvolt.control.command.droop import PRESSED_PU
from fairvolt.control.rules.corridor.sense.values import Voltage
from fairvolt.control.sensing.reading import HIGH
from fairvolt.units import TICK_S

_JUMP_PU, _UNSHARED_S = 0.018, 8.0
_FADE_PU = 2e-6  # a tick, since it may be real


class FalseJump(LaneState):
    explains: Flag  # but for that jump, its bus would be in band
    _doubted_s: F32
    _jump_pu: F32

    @inlined
    def step(self, voltage: Voltage, suspect_pu: float) -> None:
        self._doubted_s = (self._doubted_s + TICK_S) * (suspect_pu > _JUMP_PU)
        jump_pu = maximum(self._jump_pu - _FADE_PU, suspect_pu * (self._doubted_s > _UNSHARED_S))
        self._jump_pu = jump_pu * (voltage.step_pu > -_JUMP_PU)
        self.explains = (self._jump_pu > 0) & (voltage.strain_pu[HIGH] - self._jump_pu < PRESSED_PU)
