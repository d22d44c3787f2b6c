"""One of EPRI's OpenDER inverters. Left alone, it follows its `curve`, and IEEE 1547's default volt-watt curve."""

import logging

import opender

from fairvolt.launch.pilot.curves import IEEE_1547, Curve
from fairvolt.scenario.model import Scenario
from fairvolt.units import BATTERY, KVAR_SHARE, KW_SHARE, TICK_S


class Der:
    def __init__(self, scenario: Scenario, row: int) -> None:
        devices = scenario.devices
        self.is_battery = bool(devices.kind[row] == BATTERY)
        self.volts = float(scenario.buses.kv[devices.bus[row]]) * 1000
        self.most_va, self.most_w = float(devices.kva[row]) * 1000, float(devices.kw[row]) * 1000
        self.most_var = KVAR_SHARE * self.most_va
        self.v_pu, self.sun_w, self.w, self.var = 1.0, 0.0, 0.0, 0.0
        self.curve: Curve | None = IEEE_1547
        self._taken_curve = IEEE_1547
        settings = {
            **{"NP_PHASE": "SINGLE", "NP_AC_V_NOM": self.volts, "QV_MODE_ENABLE": True, "PV_MODE_ENABLE": True},
            **dict.fromkeys(("NP_P_MAX", "NP_P_MAX_CHARGE"), self.most_w),
            **dict.fromkeys(("NP_VA_MAX", "NP_APPARENT_POWER_CHARGE_MAX"), self.most_va),
            **dict.fromkeys(("NP_P_MAX_OVER_PF", "NP_P_MAX_UNDER_PF"), min(self.most_w, KW_SHARE * self.most_va)),
            **dict.fromkeys(("NP_Q_MAX_INJ", "NP_Q_MAX_ABS"), self.most_var),
        }
        opender.DER.t_s = TICK_S
        logging.disable(logging.WARNING)  # it warns of every charging kW that is under the kVA, meaning the reverse
        if self.is_battery:
            charge = {"NP_BESS_CAPACITY": devices.kwh[row] * 1000, "SOC_INIT": devices.soc[row]}
            self._model = opender.DER_BESS(**settings, **charge)
        else:
            self._model = opender.DER_PV(**settings)
        logging.disable(logging.NOTSET)

    @property
    def soc(self) -> float:
        return self._model.bess_soc if self.is_battery else 0.0

    @property
    def tripped(self) -> bool:
        return self._model.der_status == "Trip"

    def step(
        self, v_pu: float, sun_w: float, var: float | None, limit_w: float | None, battery_w: float | None
    ) -> None:
        """None leaves that control to its own settings."""
        model, settings = self._model, self._model.der_file
        settings.QV_MODE_ENABLE = False  # it warns if both modes are ever on
        settings.CONST_Q_MODE_ENABLE, settings.QV_MODE_ENABLE = var is not None, var is None and bool(self.curve)
        if self.curve and self.curve != self._taken_curve:
            self._take(self.curve)
        settings.CONST_Q = min(max((self.var if var is None else var) / self.most_va, -KVAR_SHARE), KVAR_SHARE)
        settings.AP_LIMIT_ENABLE = limit_w is not None
        settings.AP_LIMIT = 1 if limit_w is None else min(limit_w / self.most_w, 1)
        power = {"p_dem_w": battery_w or 0.0} if self.is_battery else {"p_dc_w": sun_w}
        model.update_der_input(v_pu=v_pu, theta=0, f=60, **power)
        self.v_pu, self.sun_w, (self.w, self.var) = v_pu, sun_w, model.run()

    def _take(self, curve: Curve) -> None:
        settings, self._taken_curve = self._model.der_file, curve
        logging.disable(logging.WARNING)  # it holds each new point against the old ones
        for place, (v_pu, share) in enumerate(zip(curve.v_pu, curve.shares, strict=True), 1):
            setattr(settings, f"QV_CURVE_V{place}", v_pu)
            setattr(settings, f"QV_CURVE_Q{place}", share * self.most_var / self.most_va)
        settings.QV_OLRT = curve.response_s
        logging.disable(logging.NOTSET)
