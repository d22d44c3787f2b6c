"""The holding registers of one of the pilot's inverters, laid out from the SunSpec models."""

import struct
from collections.abc import Collection, Sequence
from typing import Any

from sunspec2 import mb
from sunspec2.device import Model

BASE = 40_000
MODULES = ("MPPT 1", "StCha 2", "StDisCha 3")  # the rows of a hybrid's model 160
CURVE_POINTS = 4
CAPS = ("WMax", "VAMax")
RATES = ("WChaRteMax", "WDisChaRteMax")

_SCALE_FACTORS = {"V_SF": -1, "Pct_SF": -2, "ChaState_SF": -2, "SoC_SF": -2}  # the others are 0, or -2 for percentages
_SCALE_FACTORS |= {"DeptRef_SF": -1, "RspTms_SF": -1}
_CONTROL_MODELS = (123, 124, 126, 704, 705)


class RegisterMap:
    """A point in a repeating group is named like `DCW.2`, and in a group of that like `V.1.3`."""

    def __init__(self, models: Sequence[int], hidden: Collection[str], stored_curves: int = 2) -> None:
        self.stored_curves = stored_curves
        self.words = [0x5375, 0x6E53]  # "SunS"
        self.points: dict[tuple[int, str], tuple[int, Any]] = {}
        self.writable: dict[int, str] = {}
        self.hidden = hidden
        for number in models:
            self._add_model(number)
        self.words += [0xFFFF, 0]

    def get(self, model: int, name: str) -> Any:
        address, point = self.points[model, name]
        value = point.info.data_to(b"".join(word.to_bytes(2) for word in self.words[address : address + point.len]))
        if value is None or not point.info.is_impl(value):
            return None
        return value * 10.0 ** self.get(model, point.sf) if point.sf else value

    def set(self, model: int, name: str, value: Any) -> None:
        if (model, name) in self.points and name not in self.hidden:
            address, point = self.points[model, name]
            if point.sf:
                value = round(value / 10.0 ** self.get(model, point.sf))
            self._put(address, point.info.to_data(value, 2 * point.len))

    def blank(self, model: int, name: str) -> None:
        if (model, name) in self.points:
            address, point = self.points[model, name]
            self._put(address, mb.create_unimpl_value(point.pdef["type"], 2 * point.len))

    def within(self, first: int, count: int) -> list[tuple[int, str]]:
        return [key for key, (address, _) in self.points.items() if first <= address < first + count]

    def rescale(self) -> None:
        """Between the usual step and a coarser or finer one. What the registers stand for stays the same."""
        for model, factor, usual, other in (
            *((model, "V_SF", -1, -2) for model in (101, 701)),
            *((model, "WMaxLimPct_SF", -2, -1) for model in (123, 704)),
            (704, "VarSet_SF", 0, -1),
            (123, "VArPct_SF", -2, -1),
        ):
            if (model, factor) in self.points:
                scaled = [name for (at, name), (_, point) in self.points.items() if (at, point.sf) == (model, factor)]
                values = {name: self.get(model, name) for name in scaled if name in self.writable.values()}
                self.set(model, factor, other if self.get(model, factor) == usual else usual)
                for name, value in values.items():
                    if value is not None:
                        self.set(model, name, min(max(value, -100), 100) if "Pct" in name else value)

    def _add_model(self, number: int) -> None:
        curves = self.stored_curves
        lengths = {160: 8 + 20 * len(MODULES), 126: 10 + 54 * curves, 705: 13 + (10 + 2 * CURVE_POINTS) * curves}
        length, first = lengths.get(number), len(self.words)
        counts = (0, 0, 0, CURVE_POINTS, curves) * (number == 705)
        head = struct.pack(f">{2 + len(counts)}H", number, length or 0, *counts)
        model = Model(number, model_len=length, data=head) if length else Model(number)
        self.words += [0] * (len(data := model.get_mb()) // 2)
        self._put(first, data)
        self.words[first : first + 2] = number, len(self.words) - first - 2
        points = _points_of(model)
        self.points |= {(number, name): (first + point.offset, point) for name, point in points.items()}
        for name, point in points.items():
            is_adopted = number == 705 and name.split(".")[1:2] == ["0"]
            if point.pdef["type"] == "sunssf":
                self.set(number, name, _SCALE_FACTORS.get(name, -2 if "Pct" in name or "InOut" in name else 0))
            elif point.pdef.get("access") == "RW" and number in _CONTROL_MODELS and name not in self.hidden:
                if not is_adopted:
                    self.writable |= dict.fromkeys(range(first + point.offset, first + point.offset + point.len), name)
                self._put(first + point.offset, bytes(2 * point.len))
            elif name in CAPS or (number == 702 and name in RATES):
                self.writable[first + point.offset] = name

    def _put(self, address: int, data: bytes) -> None:
        words = [mb.data_to_u16(data[at : at + 2]) for at in range(0, len(data), 2)]
        self.words[address : address + len(words)] = words


def _points_of(group: Any, suffix: str = "") -> dict[str, Any]:
    points = {name + suffix: point for name, point in group.points.items()}
    for rows in (rows for rows in group.groups.values() if isinstance(rows, list)):
        for row, each in enumerate(rows):
            points |= _points_of(each, f"{suffix}.{row}")
    return points
