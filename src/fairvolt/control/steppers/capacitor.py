"""When a member capacitor switches. Arrays are (steppers, side): a step that relieves the low side, and the high.

Left to itself it would close on the inverters' absorption. As a member it switches only to relieve them, and waits
longer than the regulators do, so it is left with what taps cannot mend.
"""

import numpy as np

from fairvolt.control.rows import RowState
from fairvolt.control.steppers.envelope import MOST_AID_PU
from fairvolt.control.steppers.outlook import Outlook
from fairvolt.control.steppers.regulator import AT_LIMIT_PU
from fairvolt.signals import Why
from fairvolt.units import Array

_WAIT_S = 60.0  # beyond the regulators' patience
_CALM_S = 15.0  # since any other stepper's step, which the sections' entries may not show yet
_TURN_S = 5.0
_NEEDY_PU = 0.003  # beyond the regulators' margin
_AID_SHARE = 0.4  # of its step, that the inverters must be giving


class Capacitor(RowState):
    def __init__(self, settings: Array, outlook: Outlook, mainly: Array) -> None:
        """`mainly` marks the lanes that each moves by a good share of its largest step."""
        self._settings, self._mainly = settings, mainly
        self._least_aid_pu = np.minimum(_AID_SHARE * abs(outlook.step_pu), 0.8 * MOST_AID_PU)[..., None]
        self._needed_s = np.zeros((len(settings), 2), np.float32)

    def step(self, outlook: Outlook, passed_s: Array, crowded: Array, now_s: Array) -> tuple[Array, Array]:
        """Whether it means to switch soon, and why it should now, or 0. `crowded` is (steppers, side, lanes)."""
        settings = self._settings
        needy = self._mainly[..., None] & (outlook.unaided_pu > _NEEDY_PU - settings["margin_pu"][:, None, None])
        needy &= (outlook.unaided_pu - outlook.read_pu > self._least_aid_pu) | (outlook.read_pu > AT_LIMIT_PU)
        needed = needy.sum(axis=1) > 0
        knows_all = (outlook.measured == outlook.heeded).all(axis=1) & (outlook.moved == 0)
        self._needed_s = (self._needed_s + passed_s[:, None]) * (needed & ~needed[:, ::-1] & knows_all[:, None])
        wish = self._needed_s > _WAIT_S + settings["patience_s"][:, None]
        place, count = settings["turn"].T
        its_turn = (now_s % (_TURN_S * count.clip(1)) - _TURN_S * place) // 1 == 0
        return wish, Why.RELIEVING * (wish & ~crowded.any(axis=2) & (its_turn & (outlook.calm_s > _CALM_S))[:, None])
