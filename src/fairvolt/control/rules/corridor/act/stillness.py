"""When a silent lane holds its ratio. It cannot tell a drift of the weather from what its neighbors do.

So it follows its curve only after what is surely weather, and while a bus in its care is at the limit.
"""

import numpy as np

from fairvolt.compiled import F32, F64, Flag, inlined, where
from fairvolt.control.batch.rows import LaneState
from fairvolt.control.command.droop import PRESSED_PU
from fairvolt.control.rules.corridor.regulators.terms import Terms
from fairvolt.control.rules.corridor.sense.values import Voltage
from fairvolt.control.view import LaneView
from fairvolt.units import TICK_S

_FOLLOWS_S = 14.0  # the promise allows 20 s to settle
_JUMP_PU = 0.0105  # in one reading
_STUCK_S = 2**21  # 24 days, where a tick no longer adds to a single
_MOVING_S = 3.0
_SUN_CHANGE = 0.02
_RELIEVED_PU = 0.045


class Stillness(LaneState):
    calm_s: F32  # since the weather last stirred it
    settled: Flag  # it has had its time to follow
    sag_pu: F32  # by which its voltage has fallen in this tick, if that is surely weather
    _stirred_s: F64  # its silence then,
    _sun: F32  # and its sun
    _jump_pu: F32
    _moving_pu_s: F32  # how fast its voltage has lately moved, either way
    _needy: Flag
    _resumed: Flag

    def start(self, terms: Terms) -> None:
        self._jump_pu = np.maximum(terms.most_sudden_pu, _JUMP_PU)

    @inlined
    def resume(self, view: LaneView) -> None:
        """It may have had its time before it restarted, and gets no more until the weather moves."""
        self._resumed = True
        self._stir(view, -_FOLLOWS_S)

    @inlined
    def _stir(self, view: LaneView, silent_s: float) -> None:
        self._stirred_s, self._sun = silent_s, where(np.isnan(view.sun), 0.0, view.sun)

    @inlined
    def hear(self, hearing: bool) -> None:
        self._resumed &= ~hearing

    @inlined
    def step(self, voltage: Voltage, view: LaneView, new: bool) -> bool:
        """Whether it holds still. If it is `new`, the silence has only just begun."""
        # A polled meter shows its own zone's moves as jumps too, but one after another.
        step_pu = abs(voltage.step_pu)
        unsure_pu = self._jump_pu + voltage.resolution_pu + 2 * self._moving_pu_s * voltage.poll_s
        self._moving_pu_s += (step_pu - self._moving_pu_s * TICK_S) / _MOVING_S
        if (new and not self._resumed) or abs(view.sun - self._sun) > _SUN_CHANGE or step_pu > unsure_pu:
            self._stir(view, view.silent_s)
        self.sag_pu = where(step_pu > unsure_pu, -voltage.step_pu, 0.0)
        self._needy = np.float64(voltage.worst_pu()) > where(self._needy, _RELIEVED_PU, PRESSED_PU)
        if view.silent_s >= _STUCK_S:
            self._stirred_s -= TICK_S
        self.calm_s = view.silent_s - self._stirred_s
        self.settled = self.calm_s > _FOLLOWS_S
        return self.settled & ~self._needy
