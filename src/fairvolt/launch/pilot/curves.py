"""The volt-var curves of one of the pilot's inverters, in model 705 or 126."""

import math
from collections.abc import Set
from itertools import pairwise
from typing import NamedTuple

import numpy as np

from fairvolt.launch.pilot.register_map import CURVE_POINTS, RegisterMap
from fairvolt.signals import CURVE, CURVE_STEP_PU
from fairvolt.units import KVAR_SHARE, TICKS_PER_S

_IN_PROGRESS, _COMPLETED, _FAILED = range(3)
_ADOPTED_TOO = ("Pri", "VRef", "VRefAutoEna", "VRefAutoTms")
_OF_MOST_VARS = {705: 1, 126: 2}
_TIME_TO_90_PERCENT = {705: 1, 126: math.log(10) / math.log(20)}  # model 126 states the time to 95%


class Curve(NamedTuple):
    v_pu: tuple[float, ...]
    shares: tuple[float, ...]  # of its most vars
    response_s: float

    def recorded(self) -> int:
        """As a record's column has it."""
        lowest, low, high, highest = (round(abs(v_pu - 1) / CURVE_STEP_PU) for v_pu in self.v_pu)
        percents = [round(100 * KVAR_SHARE * abs(share)) for share in self.shares[::3]]
        fields = (low, high), percents, (lowest - low, highest - high), round(self.response_s * TICKS_PER_S)
        return np.array([fields], CURVE).view(np.uint64).item()


IEEE_1547 = Curve((0.92, 0.98, 1.02, 1.08), (1, 0, 0, -1), 5)


class Curves:
    """Model 705 follows a copy of the curve that it last adopted, and 126 the stored one that `ActCrv` names."""

    def __init__(self, registers: RegisterMap, model: int, is_enabled: bool, adoption_s: float = 0) -> None:
        self._adoption_s, self._adopts_s = adoption_s, math.inf
        self._map, self.model, self._reverts_s = registers, model, math.inf
        self._enable, self._response = ("Ena", "RspTms") if model == 705 else ("ModEna", "RmpTms")
        self.in_force: Curve | None = None
        self._reverts_to: Curve | None = None
        head = {"NPt": CURVE_POINTS, "NCrv": registers.stored_curves, "ActCrv": 1, "RvrtRem": 0}
        for name, count in (head | {"AdptCrvRslt": _COMPLETED}).items():
            registers.set(model, name, count)
        for row in range(registers.stored_curves):
            response_s = round(IEEE_1547.response_s / _TIME_TO_90_PERCENT[model])
            points = [100 * value for pair in zip(IEEE_1547.v_pu, IEEE_1547.shares, strict=True) for value in pair]
            values = [CURVE_POINTS, _OF_MOST_VARS[model], response_s, *points]
            for name, value in zip(self._names(row), values, strict=True):
                registers.set(model, name, value * (row == 0))
            registers.set(model, f"ReadOnly.{row}", int((model, row) == (705, 0)))
        registers.set(model, "VRef.0", 100)
        registers.set(model, "Pri.0", 1)
        registers.set(model, "VRefAutoTms.0", 300)
        self.switch(is_enabled)
        self._installers = self.in_force

    @property
    def clients(self) -> Curve | None:
        """The one that it follows with no command, unless that is its installer's."""
        get = self._map.get
        reverts = self.model == 705 and self._reverts_s < math.inf and get(705, "Ena") and get(705, "RvrtTms")
        curve = self._reverts_to if reverts else self.in_force
        return None if curve == self._installers else curve

    @property
    def digest(self) -> int:
        """Of all that its model holds, but for the last request to adopt a curve."""
        points = (at for (model, name), at in self._map.points.items() if model == self.model and "Adpt" not in name)
        return hash(tuple(word for address, point in points for word in self._map.words[address : address + point.len]))

    def switch(self, on: bool) -> None:
        self._map.set(self.model, self._enable, int(on))
        self._follow()

    def take_write(self, points: Set[str], now_s: float) -> None:
        if "AdptCrvReq" in points:
            self._map.set(705, "AdptCrvRslt", _IN_PROGRESS)
            self._adopts_s = now_s + self._adoption_s * bool(self._map.get(705, "AdptCrvReq"))
            self._adopt_if_due(now_s)
            self._reverts_s = now_s + (self._map.get(705, "RvrtTms") or math.inf)
            self._reverts_to = self._curve(self._map.get(705, "RvrtCrv") - 1)
        self._follow()

    def step(self, now_s: float) -> None:
        self._adopt_if_due(now_s)
        if now_s >= self._reverts_s:
            self._reverts_s = math.inf
            if self._map.get(705, "RvrtTms"):
                self._adopt(self._map.get(705, "RvrtCrv"))
                self._follow()

    def _adopt_if_due(self, now_s: float) -> None:
        if now_s >= self._adopts_s:
            self._adopts_s = math.inf
            self._adopt(self._map.get(705, "AdptCrvReq"))
            self._follow()

    def _adopt(self, number: int) -> None:
        """0 leaves it no active curve."""
        is_valid = number == 0 or bool(self._curve(number - 1))
        self._map.set(705, "AdptCrvRslt", _COMPLETED if is_valid else _FAILED)
        if number == 0:
            self._map.set(705, "ActPt.0", 0)
        elif is_valid:
            settings = [[f"{name}.{row}" for name in _ADOPTED_TOO] for row in (0, number - 1)]
            for to, name in zip(self._names(0) + settings[0], self._names(number - 1) + settings[1], strict=True):
                self._map.set(705, to, self._map.get(705, name))

    def _follow(self) -> None:
        row = 0 if self.model == 705 else self._map.get(126, "ActCrv") - 1
        self.in_force = self._curve(row) if self._map.get(self.model, self._enable) else None

    def _curve(self, row: int) -> Curve | None:
        if not 0 <= row < self._map.stored_curves:
            return None
        count, reference, response_s, *points = (self._map.get(self.model, name) or 0 for name in self._names(row))
        v_pu, shares = (tuple(round(value / 100, 6) for value in points[first::2]) for first in (0, 1))
        if (count, reference) != (CURVE_POINTS, _OF_MOST_VARS[self.model]) or any(a > b for a, b in pairwise(v_pu)):
            return None
        return Curve(v_pu, shares, response_s * _TIME_TO_90_PERCENT[self.model])

    def _names(self, row: int) -> list[str]:
        pair = ("V.{row}.{at}", "Var.{row}.{at}") if self.model == 705 else ("V{place}.{row}", "VAr{place}.{row}")
        points = [name.format(row=row, at=at, place=at + 1) for at in range(CURVE_POINTS) for name in pair]
        return [f"{name}.{row}" for name in ("ActPt", "DeptRef", self._response)] + points
