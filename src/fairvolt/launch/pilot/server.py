"""A SunSpec face on an OpenDER inverter, with revert timers and some faults of real ones. It notes what it is sent.

It shares no table with the agent, so that the two can disagree.
"""

import asyncio
import math
import random
import time
from collections.abc import Set
from typing import Any, NamedTuple

from pymodbus.constants import ExcCodes
from pymodbus.server import ModbusTcpServer
from pymodbus.simulator import DataType, SimData, SimDevice
from sunspec2 import mb
from sunspec2.device import Model

from fairvolt.launch.pilot.der import Der
from fairvolt.wire.addresses import Address

_BASE = 40_000
_RESCALING_GAP_S = 5.0
_SCALE_FACTORS = {"V_SF": -1, "Pct_SF": -2, "ChaState_SF": -2}  # the others are 0, or -2 for percentages


class Quirks(NamedTuple):
    legacy: bool = False
    reversed_vars: bool = False
    dead_timers: bool = False
    drops_every_s: float = 0.0  # its connection
    rescales: bool = False  # its scale factors keep changing
    answer_s: float = 0.0
    hidden: tuple[str, ...] = ()  # points that are not implemented


class _Control(NamedTuple):
    model: int
    values: tuple[str, ...]
    enable: str
    timer: str
    mode: tuple[str, int] | None = None  # without which it does nothing


_MODERN = {
    "var": _Control(704, ("VarSet",), "VarSetEna", "VarSetRvrtTms", ("VarSetMod", 4)),
    "limit": _Control(704, ("WMaxLimPct",), "WMaxLimPctEna", "WMaxLimPctRvrtTms"),
    "battery": _Control(704, ("WSet",), "WSetEna", "WSetRvrtTms", ("WSetMod", 1)),
}
_LEGACY = {
    "var": _Control(123, ("VArMaxPct",), "VArPct_Ena", "VArPct_RvrtTms", ("VArPct_Mod", 2)),
    "limit": _Control(123, ("WMaxLimPct",), "WMaxLim_Ena", "WMaxLimPct_RvrtTms"),
    "battery": _Control(124, ("OutWRte", "InWRte"), "StorCtl_Mod", "InOutWRte_RvrtTms"),
}


class InverterServer:
    def __init__(self, der: Der, quirks: Quirks, serial: str, noise_pu: float = 0.0) -> None:
        self.der, self.quirks, self.read_pu = der, quirks, 1.0
        self.writes = self.setting_writes = self.writes_past_rating = 0
        self.longest_past_rating_s = 0.0
        self._past_rating_s: dict[str, float] = {}  # since when
        self.longest_command_s = 0.0  # after its last write
        self._noise_pu, self._random = noise_pu, random.Random(serial)
        controls = _LEGACY if quirks.legacy else _MODERN
        self._controls = {name: controls[name] for name in ("var", "battery" if der.is_battery else "limit")}
        numbers = [1, 101, 120, 122, 123, 124] if quirks.legacy else [1, 701, 702, 704, 122, 713]
        self._words = [0x5375, 0x6E53]  # "SunS"
        self._points: dict[tuple[int, str], tuple[int, Any]] = {}
        self._writable: dict[int, str] = {}
        for number in numbers[: None if der.is_battery else -1]:
            self._add_model(number)
        self._words += [0xFFFF, 0]
        self._written_s = dict.fromkeys(self._controls, -math.inf)
        self._dropped_s = self._rescaled_s = time.monotonic()
        self._describe(serial)

    async def listen(self, address: Address) -> None:
        data = SimData(_BASE, values=self._words, datatype=DataType.REGISTERS)
        self._server = ModbusTcpServer(SimDevice(1, data, action=self._serve), address=address)
        await self._server.serve_forever(background=True)

    async def close(self) -> None:
        await self._server.shutdown()

    def step(self, v_pu: float, sun_w: float) -> None:
        now_s, quirks = time.monotonic(), self.quirks
        past_s = now_s - min(self._past_rating_s.values(), default=now_s)
        self.longest_past_rating_s = max(self.longest_past_rating_s, past_s)
        commands = {name: self._in_force(name, now_s) for name in self._controls}
        var = commands["var"] and commands["var"] * (-1 if quirks.reversed_vars else 1)
        self.der.step(v_pu, sun_w, var, commands.get("limit"), commands.get("battery"))
        if quirks.rescales and now_s - self._rescaled_s > _RESCALING_GAP_S:
            self._rescaled_s = now_s
            self.rescale()
        if quirks.drops_every_s and now_s - self._dropped_s > quirks.drops_every_s:
            self._dropped_s = now_s
            for connection in [*self._server.active_connections.values()]:
                connection.close()

    def get(self, model: int, name: str) -> Any:
        address, point = self._points[model, name]
        value = point.info.data_to(b"".join(word.to_bytes(2) for word in self._words[address : address + point.len]))
        return value * 10.0 ** self.get(model, point.sf) if point.sf else value

    def set(self, model: int, name: str, value: Any) -> None:
        if (model, name) in self._points and name not in self.quirks.hidden:
            address, point = self._points[model, name]
            if point.sf:
                value = round(value / 10.0 ** self.get(model, point.sf))
            self._put(address, point.info.to_data(value, 2 * point.len))

    def blank(self, model: int, name: str) -> None:
        address, point = self._points[model, name]
        self._put(address, mb.create_unimpl_value(point.pdef["type"], 2 * point.len))

    def _add_model(self, number: int) -> None:
        model, first = Model(model_id=number), len(self._words)
        self._words += [0] * (len(data := model.get_mb()) // 2)
        self._put(first, data)
        self._points |= {(number, name): (first + point.offset, point) for name, point in model.points.items()}
        self._words[first : first + 2] = number, len(self._words) - first - 2
        for name, point in model.points.items():
            if point.pdef["type"] == "sunssf":
                self.set(number, name, _SCALE_FACTORS.get(name, -2 if "Pct" in name or "InOut" in name else 0))
            elif point.pdef.get("access") == "RW" and number in (123, 124, 704):
                self._writable |= dict.fromkeys(range(first + point.offset, first + point.offset + point.len), name)
                if name not in self.quirks.hidden:
                    self._put(first + point.offset, bytes(2 * point.len))

    def _describe(self, serial: str) -> None:
        der = self.der
        for name, text in (("Mn", "EPRI"), ("Md", "OpenDER"), ("SN", serial)):
            self.set(1, name, text)
        for point in ((702, "WMaxRtg"), (120, "WRtg"), (124, "WChaMax")):
            self.set(*point, math.floor(der.most_w))
        for point in ((702, "VarMaxInjRtg"), (120, "VArRtgQ1")):
            self.set(*point, der.most_var)

    def _measure(self) -> None:
        der = self.der
        volts = round((der.v_pu + self._random.gauss(0, self._noise_pu)) * der.volts, 1)
        self.read_pu = volts / der.volts
        for points, value in (
            (((701, "LLV"), (101, "PhVphA")), volts),
            (((701, "LNV"),), volts / 2),
            (((701, "W"), (101, "W")), der.w),
            (((701, "Var"), (101, "VAr")), der.var),
            (((122, "WAval"),), der.sun_w),
            (((713, "SoC"), (124, "ChaState")), der.soc * 100),
        ):
            for point in points:
                self.set(*point, value)

    def rescale(self) -> None:
        """Between the usual step and a coarser or finer one. What the registers stand for stays the same."""
        for model, factor, usual, other in (
            *((model, "V_SF", -1, -2) for model in (101, 701)),
            *((model, "WMaxLimPct_SF", -2, -1) for model in (123, 704)),
            (704, "VarSet_SF", 0, -1),
            (123, "VArPct_SF", -2, -1),
        ):
            if (model, factor) in self._points:
                scaled = [name for (at, name), (_, point) in self._points.items() if (at, point.sf) == (model, factor)]
                values = {name: self.get(model, name) for name in scaled if name in self._writable.values()}
                self.set(model, factor, other if self.get(model, factor) == usual else usual)
                for name, value in values.items():
                    self.set(model, name, min(max(value, -100), 100) if "Pct" in name else value)

    def _in_force(self, name: str, now_s: float) -> float | None:
        """In W or var."""
        control, age_s = self._controls[name], now_s - self._written_s[name]
        if not self.get(control.model, control.enable):
            return None
        if 0 < self.get(control.model, control.timer) <= age_s and not self.quirks.dead_timers:
            self.set(control.model, control.enable, 0)
            return None
        if not self.quirks.dead_timers:
            self.longest_command_s = max(self.longest_command_s, age_s)
        if control.mode and self.get(control.model, control.mode[0]) != control.mode[1]:
            return None
        return self._value(name)

    def _value(self, name: str) -> float:
        control, der = self._controls[name], self.der
        values = [self.get(control.model, point) for point in control.values]
        if control.model == 124:  # it idles, as far as its limits for discharging and charging let it
            return min(max(0, -values[1]), values[0]) / 100 * math.floor(der.most_w)
        if name == "limit":
            return values[0] / 100 * math.floor(der.most_w)
        return values[0] / 100 * der.most_var if self.quirks.legacy else values[0]

    async def _serve(
        self, _: int, start: int, address: int, count: int, registers: list[int], values: Any
    ) -> ExcCodes | None:
        if self.quirks.answer_s:
            await asyncio.sleep(self.quirks.answer_s)
        first = address - start
        if not values:
            self._measure()
            registers[first : first + count] = self._words[first : first + count]
            return None
        self.writes += 1
        if not self._writable.keys() >= set(range(first, first + count)):
            return ExcCodes.ILLEGAL_ADDRESS
        self._words[first : first + count] = values
        self._note_write({self._writable[at] for at in range(first, first + count)})
        return None

    def _note_write(self, points: Set[str]) -> None:
        for name, control in self._controls.items():
            if points & (commanding := {*control.values, control.enable}):
                self._written_s[name], points = time.monotonic(), points - commanding
                most = self.der.most_var if name == "var" else self.der.most_w
                if abs(self._value(name)) > most * (1 + 1e-6):
                    self.writes_past_rating += 1
                    self._past_rating_s.setdefault(name, time.monotonic())
                else:
                    self._past_rating_s.pop(name, None)
        self.setting_writes += bool(points)

    def _put(self, address: int, data: bytes) -> None:
        words = [mb.data_to_u16(data[at : at + 2]) for at in range(0, len(data), 2)]
        self._words[address : address + len(words)] = words
