"""From the controller's set-point to the values for an inverter's controls."""

import math
from typing import NamedTuple

from fairvolt.agent.inverter import Reading
from fairvolt.agent.points import BATTERY_CONTROL, LIMIT_CONTROL, VAR_CONTROL
from fairvolt.agent.settings import AgentSettings
from fairvolt.agent.state import State
from fairvolt.units import BATTERY, SOLAR

_NO_LIMIT_KW = 1e9
_INSIDE_A_CUT = 0.995  # so that a meter's rounding shows the output inside the new rating
_HELD_SHARE = 0.03  # of its kw: an output this near its limit is held by it


class SetPoint(NamedTuple):
    kw: float  # a battery's output, or minus the solar kW curtailed
    kvar: float
    scale: float
    enrolled: bool


class ControlValues:
    def __init__(self, settings: AgentSettings) -> None:
        self._own = own = {name: float(settings.controller[name][0]) for name in _USED}
        self._poll_s = settings.poll_s
        self._longest_flow_s = settings.inverter.revert_s + 2 * settings.poll_s + own["dead_s"] + 2 * own["lag_s"]
        self._limit_kw = _NO_LIMIT_KW
        self._sun_kw = 0.0
        self._battery_kw: float | None = None

    def forget(self) -> None:
        """No command is in force."""
        self._limit_kw, self._battery_kw = _NO_LIMIT_KW, None

    def with_sun(self, reading: Reading) -> Reading:
        """Few inverters tell what the panels could give. Under a limit, the last free output stands for it."""
        if self._own["kind"] != SOLAR:
            return reading._replace(sun_kw=0.0)
        held = reading.p_kw > self._limit_kw - _HELD_SHARE * self._own["kw"]
        guess_kw = max(self._sun_kw, reading.p_kw) if held else reading.p_kw
        self._sun_kw = max(guess_kw if reading.sun_kw is None else reading.sun_kw, 0)
        return reading._replace(sun_kw=self._sun_kw)

    def of(self, wanted: SetPoint, reading: Reading, state: State) -> dict[str, float]:
        if self._own["kind"] == BATTERY:
            return {VAR_CONTROL: state.var_sign * wanted.kvar, BATTERY_CONTROL: self._battery(wanted, reading, state)}
        if self._own["kind"] == SOLAR:
            return {VAR_CONTROL: state.var_sign * wanted.kvar, LIMIT_CONTROL: self._limit(wanted)}
        return {}

    def _limit(self, wanted: SetPoint) -> float:
        own, limit_kw = self._own, _NO_LIMIT_KW
        if wanted.scale < 1:
            room_kw = math.sqrt(max((own["kva"] * wanted.scale) ** 2 - wanted.kvar**2, 0))
            limit_kw = min(own["kw"] * wanted.scale, room_kw) * _INSIDE_A_CUT
        if wanted.kw < 0:
            limit_kw = min(limit_kw, max(min(self._sun_kw, own["kw"] * wanted.scale) + wanted.kw, 0))
        self._limit_kw = limit_kw
        return limit_kw

    def _battery(self, wanted: SetPoint, reading: Reading, state: State) -> float:
        own, kw, soc = self._own, wanted.kw, reading.soc or 0.0
        if state.quick_battery and own["lag_s"] > 0:
            # The controller leads a lagging output, and would make a quick one ring.
            last_kw = reading.p_kw if self._battery_kw is None else self._battery_kw
            kw += (last_kw - kw) * math.exp(-self._poll_s / own["lag_s"])
        # This may be the last write, and it then lasts longer than the controller's own guard allows for.
        kw_per_soc = own["kwh"] * 3600 / self._longest_flow_s
        most_kw = max(soc - own["soc_min"], 0) * kw_per_soc * own["efficiency"]
        self._battery_kw = min(max(kw, -max(own["soc_max"] - soc, 0) * kw_per_soc), most_kw)
        return self._battery_kw


_USED = ("kind", "kva", "kw", "kwh", "soc_min", "soc_max", "efficiency", "lag_s", "dead_s")
