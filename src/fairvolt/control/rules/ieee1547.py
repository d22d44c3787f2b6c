"""IEEE 1547-2018 volt-var and volt-watt, by each inverter's own voltage and with no radio."""

import math
from dataclasses import dataclass
from typing import ClassVar

import numpy as np

from fairvolt.control.custom.options import require_within
from fairvolt.control.rule import Decision, Heard, Lanes, Rule, View
from fairvolt.signals import Why
from fairvolt.units import KVAR_SHARE, SOLAR, TICK_S, Array

_DARK = 1e-6  # a share of full sun


@dataclass(frozen=True)
class Curves:
    """The standard's category B defaults, under its names. A response time is the time to make 90% of a change."""

    v1: float = 0.92
    v2: float = 0.98
    v3: float = 1.02
    v4: float = 1.08
    q1: float = KVAR_SHARE  # share of kva injected at and below v1
    q4: float = KVAR_SHARE  # share of kva absorbed at and above v4
    var_response_s: float = 5.0
    watt_v1: float = 1.06
    watt_v2: float = 1.10
    p2: float = 0.0  # share of its rating that solar may give at and above watt_v2; 1 turns volt-watt off
    watt_response_s: float = 10.0

    def __post_init__(self) -> None:
        require_within(self, 0.5, 1.5, "v1", "v2", "v3", "v4", "watt_v1", "watt_v2")
        require_within(self, 0, KVAR_SHARE, "q1", "q4")
        require_within(self, 0, 1, "p2")
        require_within(self, TICK_S, 600, "var_response_s", "watt_response_s")
        if not self.v1 < self.v2 <= self.v3 < self.v4:
            raise ValueError(f"v1 to v4 must rise, and are {self.v1:g}, {self.v2:g}, {self.v3:g} and {self.v4:g}")
        if not self.watt_v1 < self.watt_v2:
            raise ValueError(f"watt_v1 is {self.watt_v1:g}, and must be below watt_v2, which is {self.watt_v2:g}")


def _share_each_tick(response_s: float) -> float:
    return 1 - math.pow(0.1, TICK_S / response_s)


class VoltVarWatt(Rule):
    """Batteries give vars only: they export nothing here, so volt-watt has nothing to limit."""

    options: ClassVar[Curves] = Curves()

    def __init__(self, lanes: Lanes) -> None:
        super().__init__(lanes)
        self._ratio = np.zeros(len(lanes.settings), np.float32)
        self._power_share = np.ones(len(lanes.settings), np.float32)  # the cap on a solar inverter's output
        self._is_solar = lanes.settings["kind"] == SOLAR

    def step(self, view: View, heard: Heard) -> Decision:
        curves, seeing = self.options, view.member & np.isfinite(view.v_pu)
        corners = (curves.v1, curves.v2, curves.v3, curves.v4), (curves.q1 / KVAR_SHARE, 0, 0, -curves.q4 / KVAR_SHARE)
        ratio = np.where(seeing, np.interp(view.v_pu, *corners), 0)
        power_share = np.where(seeing, np.interp(view.v_pu, (curves.watt_v1, curves.watt_v2), (1, curves.p2)), 1)
        self._ratio += (ratio - self._ratio) * _share_each_tick(curves.var_response_s)
        self._power_share += (power_share - self._power_share) * _share_each_tick(curves.watt_response_s)
        return Decision(self._ratio.copy(), np.where(ratio != 0, np.uint8(Why.DROOP), np.uint8(Why.IDLE)))

    def power(self, view: View, decision: Decision) -> tuple[Array, Array]:
        curtailed = (1 - self._power_share / np.fmax(view.sun, _DARK)).clip(0, 1) * self._is_solar
        return -curtailed * view.reach.absorb_limit_kw, decision.ratio * view.reach.kvar


RULE = VoltVarWatt
