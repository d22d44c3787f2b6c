"""A fixed power factor: solar absorbs vars in proportion to its output, whatever the voltage. Batteries stay idle."""

import math
from dataclasses import dataclass
from typing import ClassVar

import numpy as np

from fairvolt.control.custom.options import require_within
from fairvolt.control.rule import Decision, Heard, Lanes, Rule, View
from fairvolt.signals import Why
from fairvolt.units import KVAR_SHARE, SOLAR


@dataclass(frozen=True)
class Setting:
    pf: float = 0.95  # absorbing

    def __post_init__(self) -> None:
        require_within(self, 0.9, 1, "pf")  # 0.9 takes all of an inverter's vars at full output


class FixedPowerFactor(Rule):
    options: ClassVar[Setting] = Setting()

    def __init__(self, lanes: Lanes) -> None:
        super().__init__(lanes)
        self._is_solar = lanes.settings["kind"] == SOLAR

    def step(self, view: View, heard: Heard) -> Decision:
        pf, most_kvar = self.options.pf, view.reach.kvar
        kw = np.minimum(view.reach.absorb_limit_kw, pf * most_kvar / KVAR_SHARE)
        kvar = np.where(view.member & self._is_solar, kw * math.tan(math.acos(pf)), np.float32(0))
        ratio = -kvar / np.maximum(most_kvar, np.float32(1e-9))
        return Decision(ratio, np.where(ratio != 0, np.uint8(Why.DROOP), np.uint8(Why.IDLE)))


RULE = FixedPowerFactor
