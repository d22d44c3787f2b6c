"""IEEE 1547-2018 with the category B defaults: volt-var and volt-watt by each inverter's own voltage, and no radio."""

import math

import numpy as np

from fairvolt.control.reading import clip
from fairvolt.control.rule import Decision, Heard, Lanes, Rule, View
from fairvolt.signals import Why
from fairvolt.units import SOLAR, TICK_S, Array

_VOLT_VAR_PU = (0.92, 0.98, 1.02, 1.08)
_VOLT_VAR_RATIO = (1.0, 0.0, 0.0, -1.0)  # of 0.44 kva
_VOLT_VAR_RESPONSE_S = 5.0
_VOLT_WATT_PU = (1.06, 1.10)
_VOLT_WATT_RESPONSE_S = 10.0
_LEAST_POWER_SHARE = 0.2  # of the rating, where the volt-watt curve ends


def _share_each_tick(response_s: float) -> float:
    """The standard's response time is the time to make 90% of a change."""
    return 1 - math.pow(0.1, TICK_S / response_s)


class VoltVarWatt(Rule):
    """Batteries give vars only: they export nothing here, so volt-watt has nothing to limit."""

    def __init__(self, lanes: Lanes) -> None:
        super().__init__(lanes)
        self._ratio = np.zeros(len(lanes.settings), np.float32)
        self._power_share = np.ones(len(lanes.settings), np.float32)  # the cap on a solar inverter's output
        self._is_solar = lanes.settings["kind"] == SOLAR

    def step(self, view: View, heard: Heard) -> Decision:
        v_pu = np.where(view.member & np.isfinite(view.v_pu), view.v_pu, 1)
        ratio = np.interp(v_pu, _VOLT_VAR_PU, _VOLT_VAR_RATIO)
        power_share = np.interp(v_pu, _VOLT_WATT_PU, (1, _LEAST_POWER_SHARE))
        self._ratio += (ratio - self._ratio) * _share_each_tick(_VOLT_VAR_RESPONSE_S)
        self._power_share += (power_share - self._power_share) * _share_each_tick(_VOLT_WATT_RESPONSE_S)
        return Decision(self._ratio.copy(), np.where(ratio != 0, np.uint8(Why.DROOP), np.uint8(Why.IDLE)))

    def power(self, view: View, decision: Decision) -> tuple[Array, Array]:
        curtailed = clip(1 - self._power_share / np.fmax(view.sun, _LEAST_POWER_SHARE), 0, 1) * self._is_solar
        return -curtailed * view.reach.absorb_limit_kw, decision.ratio * view.reach.kvar


RULE = VoltVarWatt
