"""When a silent lane holds its ratio. It cannot tell a drift of the weather from what its neighbors do.

So it follows its curve only after what is surely weather, and while a bus in its care is at the limit.
"""

import numpy as np

from fairvolt.control.droop import PRESSED_PU
from fairvolt.control.rows import RowState
from fairvolt.control.rule import Lanes, View
from fairvolt.control.rules.corridor.regulators.terms import Terms
from fairvolt.control.rules.corridor.sense.values import Voltage
from fairvolt.units import TICK_S, Array

_FOLLOWS_S = 14.0  # the promise allows 20 s to settle
_JUMP_PU = 0.0105  # in one reading
_STUCK_S = 2**21  # 24 days, where a tick no longer adds to a single
_MOVING_S = 3.0
_SUN_CHANGE = 0.02
_RELIEVED_PU = 0.045


class Stillness(RowState):
    def __init__(self, lanes: Lanes, terms: Terms) -> None:
        count = len(lanes.settings)
        self._jump_pu = np.maximum(terms.most_sudden_pu, _JUMP_PU)
        self._stirred_s, self._sun = np.zeros(count), np.zeros(count, np.float32)  # its silence then, and its sun
        self._moving_pu_s = np.zeros(count, np.float32)  # how fast its voltage has lately moved, either way
        self.calm_s = np.zeros(count, np.float32)  # since then
        self._needy, self.settled = np.zeros((2, count), bool)  # the latter: it has had its time to follow
        self._resumed = np.zeros(count, bool)

    def resume(self, view: View, at: Array) -> None:
        """These lanes may have had their time before they restarted, and get no more until the weather moves."""
        self._resumed[at], self._sun[at] = True, np.nan_to_num(view.sun[at])
        self._stirred_s[at] = -_FOLLOWS_S

    def hear(self, hearing: Array) -> None:
        self._resumed &= ~hearing

    def step(self, voltage: Voltage, view: View, at: Array, new: Array) -> Array:
        """Which of these lanes hold still. For those that are `new`, the silence has only just begun."""
        stirred = new & ~self._resumed[at] | (abs(view.sun[at] - self._sun[at]) > _SUN_CHANGE)
        # A polled meter shows its own zone's moves as jumps too, but one after another.
        step_pu = abs(voltage.step_pu[at])
        unsure_pu = self._jump_pu[at] + voltage.resolution_pu[at] + 2 * self._moving_pu_s[at] * voltage.poll_s[at]
        stirred |= step_pu > unsure_pu
        self._moving_pu_s[at] += (step_pu - self._moving_pu_s[at] * TICK_S) / _MOVING_S
        lanes = at[stirred]
        self._stirred_s[lanes], self._sun[lanes] = view.silent_s[lanes], np.nan_to_num(view.sun[lanes])
        self._needy[at] = voltage.strain_pu[at].max(axis=1) > np.where(self._needy[at], _RELIEVED_PU, PRESSED_PU)
        self._stirred_s[at] -= TICK_S * (view.silent_s[at] >= _STUCK_S)
        self.calm_s[at] = view.silent_s[at] - self._stirred_s[at]
        self.settled[at] = self.calm_s[at] > _FOLLOWS_S
        return self.settled[at] & ~self._needy[at]
