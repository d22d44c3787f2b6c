"""A steep curve on each inverter's own voltage, with no radio: the strongest simple rival to a consensus."""

import math
from dataclasses import dataclass
from typing import ClassVar

import numpy as np

from fairvolt.control.custom.options import require_within
from fairvolt.control.rule import Decision, Heard, Lanes, Rule, View
from fairvolt.signals import Why
from fairvolt.units import RATIO_LIMIT, TICK_S

_NEGLIGIBLE_RATIO = 1e-4  # a filter left to decay never reaches neutral


@dataclass(frozen=True)
class Curve:
    width_pu: float = 0.02  # the ratio leaves 0 this far inside each limit of the band, and is ±1 at the limit
    filter_s: float = 2.0  # time constant
    most_ratio: float = RATIO_LIMIT  # past a limit the line goes on to here; 1 never spends reserve

    def __post_init__(self) -> None:
        require_within(self, 0.001, 0.2, "width_pu")
        require_within(self, TICK_S, 600, "filter_s")
        require_within(self, 0, RATIO_LIMIT, "most_ratio")


class SteepCurve(Rule):
    options: ClassVar[Curve] = Curve()

    def __init__(self, lanes: Lanes) -> None:
        super().__init__(lanes)
        self._ratio = np.zeros(len(lanes.settings), np.float32)
        self._low_pu, self._high_pu = lanes.settings["band_pu"].T.copy()

    def step(self, view: View, heard: Heard) -> Decision:
        curve = self.options
        low = (1 + (self._low_pu - view.v_pu) / curve.width_pu).clip(0, curve.most_ratio)
        high = (1 + (view.v_pu - self._high_pu) / curve.width_pu).clip(0, curve.most_ratio)
        wanted = np.where(view.member & np.isfinite(view.v_pu), low - high, np.float32(0))
        self._ratio += (wanted - self._ratio) * (1 - math.exp(-TICK_S / curve.filter_s))
        self._ratio *= (abs(self._ratio) > _NEGLIGIBLE_RATIO) | (wanted != 0)
        return Decision(self._ratio.copy(), np.where(self._ratio != 0, np.uint8(Why.DROOP), np.uint8(Why.IDLE)))


RULE = SteepCurve
