"""The standby curve of one inverter: what it must be for a rating, and whose curve the inverter holds."""

import math
from contextlib import suppress
from typing import Any

import numpy as np

from fairvolt.agent.controls import NotKept
from fairvolt.agent.inverter import Inverter
from fairvolt.agent.percentages import var_whole
from fairvolt.agent.ratings import Ratings
from fairvolt.agent.registers import Refused
from fairvolt.agent.settings import AgentSettings
from fairvolt.agent.volt_var import Curves, VoltVar

CURVE_OVERRIDES = "its curve overrides a command"  # a habit
OTHER_NOMINAL = "its own nominal voltage, from which a curve counts, does not fit `nominal_v`"

_NEAR_NOMINAL = 0.1
_OTHER_WIRES = (1, math.sqrt(3), 2, 1 / math.sqrt(3), 1 / 2)  # it may state its nominal between lines, or to neutral

Entry = list[Any]  # in the record: the curves as found, and then the voltages of each curve that an agent may have set


class StandbyCurve:
    def __init__(self, settings: AgentSettings, volt_var: VoltVar, inverter: Inverter, ratings: Ratings) -> None:
        self.volt_var, self.point = volt_var, (volt_var.model.number, "curve")
        self._own, self._access = settings.controller[0], settings.inverter
        self._inverter, self._ratings = inverter, ratings
        (low, high), (under, over) = self._own["curve_dead_band_pu"].tolist(), self._own["curve_slope_pu"].tolist()
        self.v_pu = [1 - low - under, 1 - low, 1 + high, 1 + high + over]

    @property
    def volts(self) -> list[float]:
        """Of its points, in percent of the inverter's own nominal. Empty if that fits no wires."""
        inverter, is_legacy = self._inverter, not self.volt_var.model.adopts
        stated_v = (is_legacy and inverter.nominals_v.get((121, "VRef"))) or inverter.stated_v or self._access.nominal_v
        share = min((each * self._access.nominal_v / stated_v for each in _OTHER_WIRES), key=lambda one: abs(one - 1))
        offset = is_legacy * inverter.offset_v / stated_v
        return [100 * (pu * share - offset) for pu in self.v_pu if abs(share - 1) < _NEAR_NOMINAL]

    def for_rating(self, shown: Curves, scale: float, overrides: bool) -> Curves:
        low, high = (float(share * self._own["kva"]) * scale for share in self._own["curve_kva_share"])
        inject, absorb = (min(pair) for pair in zip((low, high), self._ratings.most_kvars(scale), strict=True))
        return self.through(shown, [inject, 0, 0, -absorb], float(self._own["curve_response_s"]), overrides)

    def through(self, shown: Curves, kvars: list[float], response_s: float, overrides: bool) -> Curves:
        """No quicker than the ramp limit allows for its greatest vars."""
        if not (volts := self.volts):
            raise NotKept(OTHER_NOMINAL)
        percents = np.clip(1e5 * np.array(kvars) / var_whole(self._inverter), -100, 100).tolist()
        ramp_s = np.log(10) * max(map(abs, kvars)) / float(self._own["ramp_kw_s"])
        return self.volt_var.with_curve(
            shown, volts, percents, max(response_s, ramp_s), self._access.revert_s * overrides
        )

    def found(self, entry: Entry) -> Curves:
        return self.volt_var.unpacked(entry[0])

    def is_agents(self, shown: Curves, entry: Entry) -> bool:
        return self.volt_var.volts(shown) in entry[1:]

    def follows_agents(self, shown: Curves, entry: Entry) -> bool:
        """An installer's may have the same voltages."""
        is_new = self.volt_var.has_other_active(shown, self.found(entry))
        return is_new and self.is_agents(shown, entry) and self.volt_var.is_enabled(shown)

    def is_another_clients(self, shown: Curves, entry: Entry) -> bool:
        """Somebody has set or enabled a curve since the probe."""
        volt_var, found = self.volt_var, self.found(entry)
        points, is_enabled = volt_var.first_points(shown), volt_var.is_enabled(shown)
        is_half_written = not is_enabled and (points == volt_var.first_points(found) or points[::2] in entry[1:])
        if is_half_written or self.is_agents(shown, entry) or not volt_var.volts(shown):
            return False
        return volt_var.has_other_active(shown, found) or is_enabled > volt_var.is_enabled(found)

    def put_back(self, entry: Entry, wanted: Curves | None = None) -> None:
        """An agent's goes off first: the old one may be refused, and half of it must not pass for another client's."""
        volt_var = self.volt_var
        if self.follows_agents(shown := volt_var.read(), entry):
            with suppress(NotKept, Refused):
                volt_var.write(volt_var.switched_off(shown), restores=True)
        volt_var.write(wanted or self.found(entry), restores=True)
