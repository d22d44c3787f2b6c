"""How long a bus that an own tap has put out waits for the plan. A tap is no shock, so fairness stays due."""

import numpy as np

from fairvolt.control.droop import PRESSED_PU
from fairvolt.control.inverter_model import response_s
from fairvolt.control.rows import RowState
from fairvolt.control.rule import Lanes
from fairvolt.units import TICK_S, Array

_WAITING_PU = 0.058  # short of harm
_NARROW_S, _QUICK_S = 3.3, 1.0
_SHAKEN_S = 20.0  # for so long after a shock, a claim on the present has crossed before fairness is due
_ALLOWED_S, _RECALL_S = 4.0, 60.0  # of the 10 s in a minute; the rest is for the claim on the present


def can_wait(settings: Array) -> Array:
    """Whether its zone's plan, and then its inverter, would answer a tap in time."""
    return (settings["hops"] * settings["hop_s"] < _NARROW_S) & (response_s(settings) < _QUICK_S)


class Waiting(RowState):
    def __init__(self, lanes: Lanes) -> None:
        settings, count = lanes.settings, len(lanes.settings)
        self._behind_own_taps = settings["behind_regulator"] & ~settings["has_members"]
        self._can_wait = self._behind_own_taps & can_wait(settings)
        self._allowed_s = np.maximum(_ALLOWED_S - 2 * response_s(settings), _ALLOWED_S / 2)
        self._age_s, self.out_lately_s = np.zeros((2, count), np.float32)
        self.since_s = np.full(count, np.inf, np.float32)  # since it last could wait
        self.may_wait, self.least_pressed_pu = np.ones(count, bool), np.full(count, PRESSED_PU, np.float32)

    def step(self, strain_pu: Array, since_shock_s: Array, fair: Array) -> None:
        """Short spells add up, so one that has often been out waits for nothing."""
        strain_pu = np.maximum(*strain_pu.T)
        self.out_lately_s += np.float32(TICK_S) * ((strain_pu > PRESSED_PU) - self.out_lately_s / _RECALL_S)
        self.out_lately_s *= self.out_lately_s > 1e-3
        self._age_s += TICK_S
        has_time = self.out_lately_s < self._allowed_s
        self.may_wait = has_time | ~self._behind_own_taps
        waiting = self._can_wait & has_time & fair & (np.minimum(since_shock_s, self._age_s) > _SHAKEN_S)
        self.least_pressed_pu = np.where(waiting, np.float32(_WAITING_PU), np.float32(PRESSED_PU))
        self.since_s = np.where(waiting & (strain_pu < _WAITING_PU), 0, self.since_s + TICK_S)
