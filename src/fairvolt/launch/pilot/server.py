"""A SunSpec face on an OpenDER inverter, with revert timers and the quirks of real ones. It notes what it is sent.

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

from fairvolt.launch.pilot.curves import Curves
from fairvolt.launch.pilot.der import Der
from fairvolt.launch.pilot.quirks import Quirks
from fairvolt.launch.pilot.register_map import BASE, CAPS, MODULES, RATES, RegisterMap
from fairvolt.units import TICK_S
from fairvolt.wire.addresses import Address

_RESCALING_GAP_S = 5.0
_WRITE_REGISTERS = 16
_METERS = (101, 111, 701)
_SAVED = (121, 126, 702, 705)  # the models of its caps and curves
_SOLAR_AND_STORAGE = 82
_WATTS_FIRST = 0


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
        self.der, self.quirks, self.serial, self.read_pu = der, quirks, serial, 1.0
        self.writes = self.setting_writes = self.writes_past_rating = self.standbys = 0
        self.job_w = 0.0  # what its owner's program asks of a battery
        self.own_limit_w: float | None = None  # for its export; a limit that a client has enabled outranks it
        self.commands_vars = False  # a client's command of vars is in force
        self.zero_frames = 0  # so many of the next answers are all zeros
        self.longest_past_rating_s = 0.0
        self._past_rating_s: dict[str, float] = {}  # since when
        self.longest_command_s = 0.0  # after its last write
        self._noise_pu, self._random = noise_pu, random.Random(serial)
        self._is_hybrid, self._is_busy, self._in_standby = quirks.hybrid and der.is_battery, False, False
        self.map = RegisterMap(self._models(), quirks.hidden, quirks.stored_curves)
        self.get, self.set, self.blank, self.rescale = self.map.get, self.map.set, self.map.blank, self.map.rescale
        controls = _LEGACY if quirks.legacy else _MODERN
        self._controls = {
            name: control
            for name in ("var", "battery" if der.is_battery else "limit")
            if (control := controls[name]).model not in quirks.without and control.values[0] not in quirks.hidden
        }
        self._written_s, self._renewed_s = (dict.fromkeys(self._controls, -math.inf) for _ in range(2))
        self._dropped_s = self._rescaled_s = self._zeroed_s = time.monotonic()
        self._limit_w = der.most_w  # as taken, which the register need not show
        self._next_step_s, self._stepped = math.inf, asyncio.Event()
        self._caps_model, curve_model = (121, 126) if quirks.legacy else (702, 705)
        has_curves = curve_model in self._models()
        self.curves = Curves(self.map, curve_model, not quirks.curve_off, quirks.adoption_s) if has_curves else None
        self._describe()

    async def listen(self, address: Address) -> None:
        device = SimDevice(1, SimData(BASE, values=self.map.words, datatype=DataType.REGISTERS), action=self._serve)
        self._server = ModbusTcpServer(
            device, address=address, max_connections=1 if self.quirks.one_connection else 100
        )
        await self._server.serve_forever(background=True)

    async def close(self) -> None:
        await self._server.shutdown()

    def settings(self) -> dict[tuple[int, str], Any]:
        """All that a client can write. Its curves count as one number."""
        curves = {(self.curves.model, "curves"): self.curves.digest} if self.curves else {}
        keys = (key for key, (address, _) in self.map.points.items() if address in self.map.writable)
        return {key: round(self.get(*key) or 0, 6) for key in keys if (key[0], "curves") not in curves} | curves

    def step(self, v_pu: float, sun_w: float, due_s: float | None = None) -> None:
        """A hybrid's `sun_w` is what its roof gives.

        Given when this tick was due, its timers keep to that time, and it answers nobody while the next is overdue.
        A plant that is late would else show its past as the present, and take commands into it.
        """
        now_s, quirks = due_s or time.monotonic(), self.quirks
        self._next_step_s = due_s + TICK_S if due_s else math.inf
        self._stepped.set()
        past_s = now_s - min(self._past_rating_s.values(), default=now_s)
        self.longest_past_rating_s = max(self.longest_past_rating_s, past_s)
        var, limit_w, battery_w = (self._in_force(name, now_s) for name in ("var", "limit", "battery"))
        var = 0.0 if quirks.fixed_power_factor else var and var * (-1 if quirks.reversed_vars else 1)
        var = self._beside_curve(var, now_s)
        if not self.der.is_battery:
            sun_w = min(sun_w, self._capped_w())
        in_standby = limit_w is not None and limit_w < quirks.standby_under * math.floor(self.der.most_w) - 1e-6
        self.standbys += in_standby and not self._in_standby
        self._in_standby = in_standby
        limit_w = self.own_limit_w if limit_w is None else limit_w
        battery_w = self.job_w if battery_w is None else battery_w
        if quirks.obeys_rates:
            in_w, out_w = (self._stated(702, name) or math.inf for name in RATES)
            battery_w = min(max(battery_w, -in_w), out_w)
        if battery_w and quirks.no_grid_charging:
            battery_w = max(battery_w, -sun_w * self._is_hybrid)
        if var and self._stated(704, "VarSetPri") == _WATTS_FIRST:
            w = min(abs(battery_w or 0) if self.der.is_battery else sun_w, self.der.most_w)
            room_var = math.sqrt(max(self.der.most_va**2 - min(w, w if limit_w is None else limit_w) ** 2, 0))
            var = min(max(var, -room_var), room_var)
        self.der.step(v_pu, sun_w, 0 if in_standby else var, 0 if in_standby else limit_w, battery_w)
        if quirks.rescales and now_s - self._rescaled_s > _RESCALING_GAP_S:
            self._rescaled_s = now_s
            self.rescale()
        if quirks.drops_every_s and now_s - self._dropped_s > quirks.drops_every_s:
            self._dropped_s = now_s
            for connection in [*self._server.active_connections.values()]:
                connection.close()

    def _beside_curve(self, var: float | None, now_s: float) -> float | None:
        self.commands_vars = var is not None
        if not (curves := self.curves):
            return var
        curves.step(now_s)
        if var is not None and curves.in_force and self.quirks.command_ends_curve:
            curves.switch(False)
        self.der.curve = curves.in_force
        return None if curves.in_force and self.quirks.curve_overrides else var

    def _capped_w(self) -> float:
        """By settings that are below its ratings."""
        der, (w, va) = self.der, (self._stated(self._caps_model, name) or math.inf for name in CAPS)
        room_w = math.sqrt(max(va**2 - der.var**2, 0)) if va < math.floor(der.most_va) else math.inf
        return min(w if w < math.floor(der.most_w) else math.inf, room_w)

    def _models(self) -> list[int]:
        quirks = self.quirks
        models = [1, 111 if quirks.floats else 101, 120, 121, 122, 123] if quirks.legacy else [1, 701, 702, 704, 122]
        if self.der.is_battery:
            models += [160] * self._is_hybrid + [802 if quirks.charge_in_802 else 124 if quirks.legacy else 713]
        models += [126 if quirks.legacy else 705, *quirks.also]
        return [model for model in models if model not in quirks.without]

    def _describe(self) -> None:
        der, quirks = self.der, self.quirks
        for points, value in (
            ([(1, "Mn")], quirks.make),
            ([(1, "Md")], "OpenDER"),
            ([(1, "SN")], self.serial),
            ([(702, "WMaxRtg"), (120, "WRtg"), (124, "WChaMax")], math.floor(der.most_w)),
            ([(702, "VAMaxRtg"), (120, "VARtg"), (124, "VAChaMax")], der.most_va),
            ([(702, "WMax"), (121, "WMax")] * (not der.is_battery), math.floor(der.most_w)),
            ([(702, "VAMax"), (121, "VAMax")] * (not der.is_battery), der.most_va),
            ([(702, "VarMaxInjRtg"), (120, "VArRtgQ1")], der.most_var),
            ([(704, "WMaxLimPct"), (123, "WMaxLimPct"), (124, "OutWRte"), (124, "InWRte")], 100),
            ([(704, "WMaxLimPctEna"), (123, "WMaxLim_Ena")], int(quirks.factory_limit)),
            ([(704, "PFWInjEna"), (123, "OutPFSet_Ena")], int(quirks.fixed_power_factor)),
            ([(model, "Hz") for model in _METERS], 60),
            ([(701, "ConnSt"), (701, "DERMode"), (122, "ECPConn")], 1),
            ([(701, "Alrm"), (101, "Evt1"), (111, "Evt1")], 0),
            ([(124, "ChaGriSet")], int(not quirks.no_grid_charging)),
            ([(120, "DERTyp")] * self._is_hybrid, _SOLAR_AND_STORAGE),
            *(([(160, f"IDStr.{row}")], label) for row, label in enumerate(MODULES)),
        ):
            for point in points:
                self.set(*point, value)

    def _measure(self) -> None:
        der = self.der
        volts = round((der.v_pu + self._random.gauss(0, self._noise_pu)) * der.volts, 1)
        self.read_pu = volts / der.volts
        self.map.hidden, asleep = self.quirks.hidden, self.quirks.sleeps and der.sun_w <= 0
        for points, value in (
            (((701, "LLV"), (101, "PhVphA"), (111, "PhVphA")), volts),
            (((701, "LNV"),), volts / 2),
            (((701, "W"), (101, "W"), (111, "W")), der.w + der.sun_w * self._is_hybrid),
            (((701, "Var"), (101, "VAr"), (111, "VAr")), der.var),
            (((122, "WAval"), (160, "DCW.0")), der.sun_w),
            (((160, "DCW.1"),), max(-der.w, 0)),
            (((160, "DCW.2"),), max(der.w, 0)),
            (((713, "SoC"), (124, "ChaState"), (802, "SoC")), der.soc * 100 if der.is_battery else 0),
        ):
            for point in points:
                self.blank(*point) if asleep else self.set(*point, value)

    def _in_force(self, name: str, now_s: float) -> float | None:
        """In W or var."""
        if not (control := self._controls.get(name)) or not self.get(control.model, control.enable):
            return None
        if (timer_s := self.get(control.model, control.timer)) and not self.quirks.dead_timers:
            if now_s - self._renewed_s[name] >= timer_s:
                self.set(control.model, control.enable, 0)
                return None
            self.longest_command_s = max(self.longest_command_s, now_s - self._written_s[name])
        if control.mode and self.get(control.model, control.mode[0]) != control.mode[1]:
            return None
        return self._limit_w if name == "limit" else self._value(name)

    def _value(self, name: str) -> float:
        control, der = self._controls[name], self.der
        values = [self.get(control.model, point) or 0 for point in control.values]
        if control.model == 124:  # its job goes on, as far as its limits for discharging and charging let it
            in_w = math.floor(der.most_w)
            out_w = in_w if self.quirks.rates_of_charge_limit else self._stated(120, "MaxDisChaRte") or in_w
            return min(max(100 * self.job_w, -values[1] * in_w), values[0] * out_w) / 100
        if name == "limit":
            return values[0] / 100 * (self._stated(self._caps_model, "WMax") or math.floor(der.most_w))
        return values[0] / 100 * der.most_var if self.quirks.legacy else values[0]

    def _stated(self, model: int, name: str) -> Any:
        return self.get(model, name) if (model, name) in self.map.points else None

    async def _serve(
        self, function: int, start: int, address: int, count: int, registers: list[int], values: Any
    ) -> ExcCodes | None:
        if self.quirks.answer_s:
            await asyncio.sleep(self.quirks.answer_s)
        while time.monotonic() > self._next_step_s:
            self._stepped.clear()
            await self._stepped.wait()
        first = address - start
        if self.quirks.any_message_timers:
            self._renewed_s = dict.fromkeys(self._controls, time.monotonic())
        if values:
            return await self._answer_write(function, first, values)
        if self._is_busy:
            self._is_busy = False
            return ExcCodes.DEVICE_FAILURE
        touched = self.map.within(first, count) if self.quirks.unreadable or self.quirks.zeros_every_s else []
        if any(name in self.quirks.unreadable for _, name in touched):
            return ExcCodes.ILLEGAL_ADDRESS
        is_due = 0 < self.quirks.zeros_every_s < time.monotonic() - self._zeroed_s
        if is_due and any(model in _METERS and name == "W" for model, name in touched):
            self._zeroed_s, self.zero_frames = time.monotonic(), 1
        self._measure()
        registers[first : first + count] = [0] * count if self.zero_frames else self.map.words[first : first + count]
        self.zero_frames = max(self.zero_frames - 1, 0)
        return None

    async def _answer_write(self, function: int, first: int, values: list[int]) -> ExcCodes | None:
        saving_s, shows_after_s = self.quirks.saving_s, self.quirks.shows_after_s
        if not (saving_s or shows_after_s) or not any(model in _SAVED for model, _ in self.map.within(first, 1)):
            return self._take_write(function, first, values)
        asyncio.get_running_loop().call_later(shows_after_s, self._take_write, function, first, values)
        await asyncio.sleep(saving_s)
        return None

    def _take_write(self, function: int, first: int, values: list[int]) -> ExcCodes | None:
        quirks, words, span = self.quirks, self.map.words, range(first, first + len(values))
        self.writes += 1
        if quirks.no_function_16 and function == _WRITE_REGISTERS:
            return ExcCodes.ILLEGAL_FUNCTION
        if quirks.control_off or not self.map.writable.keys() >= set(span):
            return ExcCodes.ILLEGAL_ADDRESS
        points = {self.map.writable[at] for at in span}
        if quirks.fixed_caps and points & {*CAPS}:
            return ExcCodes.ILLEGAL_ADDRESS
        limit = self._controls.get("limit")
        was_limited, before = limit and self.get(limit.model, limit.enable), words[first : span.stop]
        words[first : span.stop] = values
        if self._holds_what_it_refuses():
            words[first : span.stop] = before
            return ExcCodes.ILLEGAL_VALUE
        if limit and not (quirks.stuck_limit or (quirks.limit_on_edge and was_limited)):
            self._limit_w = self._value("limit")
        for name in points & {*CAPS}:
            self.set(121, name, self.get(self._caps_model, name))
        self._is_busy = quirks.busy_after_write
        if self.curves and first > self.map.points[self.curves.model, "ID"][0]:
            self.curves.take_write(points, time.monotonic())
        self._note_write(points)
        return None

    def _holds_what_it_refuses(self) -> bool:
        if "battery" not in self._controls:
            return False
        if self.quirks.legacy:
            return self.quirks.ordered_rates and self.get(124, "OutWRte") + self.get(124, "InWRte") < 0
        return self.quirks.no_negative_power and self._value("battery") < 0

    def _note_write(self, points: Set[str]) -> None:
        now_s = time.monotonic()
        for name, control in self._controls.items():
            self.setting_writes += self.quirks.enable_in_flash and control.enable in points
            if control.timer in points:
                self._written_s[name] = self._renewed_s[name] = now_s
            if points & (commanding := {*control.values, control.enable}):
                if control.enable in points or not self.quirks.enable_timers:
                    self._written_s[name] = self._renewed_s[name] = now_s
                points = points - commanding
                most = self.der.most_var if name == "var" else self.der.most_w
                if abs(self._value(name)) > most * (1 + 1e-6):
                    self.writes_past_rating += 1
                    self._past_rating_s.setdefault(name, now_s)
                else:
                    self._past_rating_s.pop(name, None)
        holds_curve_off = points == {"AdptCrvReq"} and not self.get(705, "AdptCrvReq")
        self.setting_writes += bool(points) and not holds_curve_off
