"""One SunSpec inverter in fairvolt's terms: readings in pu, kW and kvar, and a command for each of its controls."""

import time
from collections.abc import Iterable, Mapping
from typing import Any, NamedTuple

from fairvolt.agent import points
from fairvolt.agent.points import BATTERY_CONTROL, CONTROLS, LIMIT_CONTROL, VAR_CONTROL, Control, Point
from fairvolt.agent.registers import InverterError, Registers
from fairvolt.agent.settings import InverterAccess
from fairvolt.units import BATTERY, SOLAR

_NEEDED = {SOLAR: (VAR_CONTROL, LIMIT_CONTROL), BATTERY: (VAR_CONTROL, BATTERY_CONTROL)}
_WRITE_ATTEMPTS = 3
_PLAUSIBLE_PU = 0.25  # from 1.0; phase and line voltages lie further apart

Values = dict[Point, Any]


class NotKept(InverterError):
    pass


class Reading(NamedTuple):
    at_s: float  # on the monotonic clock, before it was asked for
    v_pu: float
    p_kw: float
    q_kvar: float
    sun_kw: float | None  # None unless the inverter tells it
    soc: float | None


class _Found(NamedTuple):
    control: Control
    per_kw: float  # of its value points, for each kW or kvar
    setup: tuple[str, ...]  # those that are implemented


class Inverter:
    """Finds out, without writing, which models and points this one implements."""

    def __init__(self, registers: Registers, access: InverterAccess, kind: int) -> None:
        self._registers, self._access = registers, access
        registers.discover()
        common = self._fetch((1, name) for name in points.IDENTITY)
        self.identity = " ".join(str(value).strip() for value in common.values() if value)
        volts = self._fetch(points.VOLTAGE)
        near = [point for point, v in volts.items() if v and abs(v / access.nominal_v - 1) < _PLAUSIBLE_PU]
        if not near:
            shown = ", ".join(f"{name} {v:g} V" for (_, name), v in volts.items() if v is not None) or "none"
            raise InverterError(f"it shows no voltage near `nominal_v` of {access.nominal_v:g} V, but {shown}")
        self._measured = [near[0], self._first(points.WATTS, "power"), self._first(points.VARS, "vars")]
        self._charge = self._first(points.CHARGE_PERCENT, "charge") if kind == BATTERY else None
        self._sun = next(iter(self._implemented(points.AVAILABLE_WATTS)), None) if kind == SOLAR else None
        found = {name: self._find(name) for name in _NEEDED.get(kind, ())}
        self.lacking = [name for name, control in found.items() if not control]
        self._controls = {name: control for name, control in found.items() if control}

    @property
    def control_names(self) -> list[str]:
        return list(self._controls)

    def read(self) -> Reading:
        at_s, needed = time.monotonic(), [*self._measured, *filter(None, [self._charge])]
        values = self._fetch([*needed, *filter(None, [self._sun])])
        if missing := [name for model, name in needed if values[model, name] is None]:
            raise InverterError(f'it shows {missing[0]} as "not implemented"')
        volts, watts, var = (values[point] for point in self._measured)
        sun_w = values[self._sun] if self._sun else None
        return Reading(
            at_s,
            volts / self._access.nominal_v,
            watts / 1000,
            var / 1000 * self._access.meter_var_sign,
            None if sun_w is None else sun_w / 1000,
            values[self._charge] / 100 if self._charge else None,
        )

    def read_controls(self) -> Values:
        """Also renews the scale factors for the next write."""
        return self._fetch(
            (control.model, name)
            for control, _, setup in self._controls.values()
            for name in (*control.values, control.enable, *setup)
        )

    def enabled(self, seen: Values) -> list[str]:
        return [name for name, (control, *_) in self._controls.items() if seen[control.model, control.enable]]

    def setup_changes(self, seen: Values) -> Values:
        """What must be written once, before any command."""
        wanted = {
            (control.model, name): (control.setup | {control.timer: self._access.revert_s})[name]
            for control, _, setup in self._controls.values()
            for name in setup
        }
        return {point: value for point, value in wanted.items() if seen[point] != value}

    def command(self, kw_or_kvar: Mapping[str, float]) -> Values:
        """For each control by name, just after `read_controls`. Returns what was written and read back."""
        values: Values = {}
        for name, wanted in kw_or_kvar.items():
            control, per_kw, _ = self._controls[name]
            value = min(max(wanted * per_kw, -100), 100) if control.percent_of else wanted * per_kw
            values |= {(control.model, point): sign * value for point, sign in control.values.items()}
            values[control.model, control.enable] = control.enabled
        return self.write_checked(values)

    def disable(self, seen: Values) -> None:
        controls = [self._controls[name].control for name in self.enabled(seen)]
        self.write({(control.model, control.enable): 0 for control in controls})

    def write(self, values: Values) -> Values:
        return {(model, name): self._registers.store(model, name, value) for (model, name), value in values.items()}

    def write_checked(self, values: Values) -> Values:
        """A connection may drop, or a scale factor change between the read and the write: it then writes again."""
        until_s = time.monotonic() + self._access.revert_s / 2  # by then the last command may lapse
        for _ in range(_WRITE_ATTEMPTS):
            try:
                written, failure = self.write(values), None
            except InverterError as error:
                written, failure = {}, error
            wrong = self.differing(written, self.read_controls())
            if not (failure or wrong):
                return written
            if time.monotonic() > until_s:
                break
        raise failure or NotKept(f"it does not keep what is written: {wrong[0]}")

    def differing(self, written: Values, seen: Values) -> list[str]:
        """A scale factor may have become coarser since the write."""
        return [
            f"{name} reads {seen[model, name]} after {value:g} was written"
            for (model, name), value in written.items()
            if seen[model, name] is None
            or abs(seen[model, name] - value) >= 0.999 * (self._registers.step(model, name) or 1)
        ]

    def _find(self, name: str) -> _Found | None:
        for control in CONTROLS[name]:
            needed = [(control.model, point) for point in (*control.values, control.enable, control.timer)]
            have = self._implemented([*needed, *((control.model, point) for point in control.setup)])
            whole = next(filter(None, self._implemented(control.percent_of).values()), None)
            if have.keys() >= set(needed) and (whole or not control.percent_of):
                setup = tuple(point for point in (*control.setup, control.timer) if (control.model, point) in have)
                return _Found(control, 100_000 / abs(whole) if whole else 1000, setup)
        return None

    def _first(self, candidates: Iterable[Point], what: str) -> Point:
        if not (found := self._implemented(candidates)):
            raise InverterError(f"it shows its {what} in none of the models that the agent knows")
        return next(iter(found))

    def _implemented(self, candidates: Iterable[Point]) -> Values:
        return {point: value for point, value in self._fetch(candidates).items() if value is not None}

    def _fetch(self, wanted: Iterable[Point]) -> Values:
        """A request for each model that it has."""
        names: dict[int, list[str]] = {}
        for model, name in wanted:
            if self._registers.has(model):
                names.setdefault(model, []).append(name)
        return {
            (model, name): value
            for model, own in names.items()
            for name, value in self._registers.fetch(model, own).items()
        }
