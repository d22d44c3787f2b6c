"""How long a bus that an own tap has put out waits for the plan. A tap is no shock, so fairness stays due."""

from math import inf

import numpy as np

from fairvolt.compiled import F32, Flag, inlined, minimum, where
from fairvolt.control.batch.rows import LaneState
from fairvolt.control.command.droop import PRESSED_PU
from fairvolt.control.inverter.model import response_s
from fairvolt.units import TICK_S, Array

_WAITING_PU = 0.058  # short of harm
_NARROW_S, _QUICK_S = 3.3, 1.0
_SHAKEN_S = 20.0  # for so long after a shock, a claim on the present has crossed before fairness is due
_ALLOWED_S, _RECALL_S = 4.0, 60.0  # of the 10 s in a minute; the rest is for the claim on the present


def can_wait(settings: Array) -> Array:
    """Whether its zone's plan, and then its inverter, would answer a tap in time."""
    return (settings["hops"] * settings["hop_s"] < _NARROW_S) & (response_s(settings) < _QUICK_S)


class Waiting(LaneState):
    """`Limits` says what the public fields mean. Only lanes behind own taps are stepped."""

    may_wait: Flag
    least_pressed_pu: F32
    since_s: F32  # since it last could wait
    out_lately_s: F32
    _can_wait: Flag
    _allowed_s: F32
    _age_s: F32

    def start(self, settings: Array) -> None:
        self._can_wait, self.since_s = can_wait(settings), inf
        self._allowed_s = np.maximum(_ALLOWED_S - 2 * response_s(settings), _ALLOWED_S / 2)

    @inlined
    def step(self, strain_pu: float, since_shock_s: float, fair: bool) -> None:
        """Short spells add up, so one that has often been out waits for nothing."""
        self.out_lately_s += TICK_S * (np.float32(strain_pu > PRESSED_PU) - self.out_lately_s / _RECALL_S)
        self.out_lately_s *= self.out_lately_s > 1e-3
        self._age_s += TICK_S
        self.may_wait = self.out_lately_s < self._allowed_s
        waiting = self._can_wait & self.may_wait & fair & (minimum(since_shock_s, self._age_s) > _SHAKEN_S)
        self.least_pressed_pu = where(waiting, _WAITING_PU, PRESSED_PU)
        self.since_s = where(waiting & (strain_pu < _WAITING_PU), 0.0, self.since_s + TICK_S)
