"""One SunSpec inverter in fairvolt's terms: what it is, and its readings in pu, kW and kvar. Nothing here writes."""

import math
import re
import time
from collections.abc import Callable, Collection, Iterable
from itertools import chain
from typing import NamedTuple

from fairvolt.agent import points
from fairvolt.agent.grid_tie import check_tie
from fairvolt.agent.identity import Identity
from fairvolt.agent.points import Point
from fairvolt.agent.registers import InverterError, Registers, Values
from fairvolt.agent.settings import InverterAccess
from fairvolt.units import BATTERY, SENSOR, SOLAR

_PLAUSIBLE_PU = 0.25  # from 1.0; phase and line voltages lie further apart
_JUMP_PU = 0.02
_WORSE_PU = 0.005  # so that a high and a low phase do not take turns at each poll
_USUAL_PU = 0.92, 1.09  # 208 V in its band stays below this on a nominal 240, and 240 V above it on a nominal 208
_SAME_NOMINAL = 0.05  # 230 V and 240 V share the same wires
_STANDBY_W = 100
_HELD_BACK_SHARE = 0.85  # `WAval` may leave out its losses
_SOLAR_PORT = 0  # of model 714
_NAMEPLATE = (
    points.MOST_VA,
    points.MOST_WATTS,
    points.MOST_INJECTED + points.MOST_INJECTED_CHARGING,
    points.MOST_ABSORBED + points.MOST_ABSORBED_CHARGING,
    _MOST_IN := points.MOST_CHARGING + points.MOST_INTO_BANK,
    _MOST_OUT := points.MOST_DISCHARGING + points.MOST_OUT_OF_BANK,
)
_BATTERY_RATES = {*_MOST_IN, *_MOST_OUT}  # these may fall to 0
_BATTERY_LIMITS = {*_BATTERY_RATES, *points.MOST_INJECTED_CHARGING, *points.MOST_ABSORBED_CHARGING}
_RESERVES = (*points.LEAST_CHARGE, *points.MOST_CHARGE)

# How a hybrid labels the rows of model 160.
_PANELS = re.compile(r"mppt|pv|string|solar", re.IGNORECASE)
_DISCHARGING, _CHARGING = re.compile(r"discha", re.IGNORECASE), re.compile(r"stcha|\bcharg", re.IGNORECASE)


class Reading(NamedTuple):
    at_s: float  # on the monotonic clock, before it was asked for
    v_pu: float
    p_kw: float  # of a hybrid that stands for a battery, the battery's alone
    q_kvar: float
    sun_kw: float | None  # None unless the inverter tells it
    soc: float | None
    job_kw: float = 0.0  # the part of a battery's `p_kw` that no command of this agent's has brought about
    has_job: bool = False  # its battery has been seen to work by itself
    charge_range: tuple[float, float] = (0.0, 1.0)  # as in `Nameplate`
    is_held_back: bool = False  # a roof gives much less than its sun, its settings and its vars allow


class Nameplate(NamedTuple):
    """The least of its ratings and its settings; None for what it does not state."""

    kva: float | None
    kw: float | None
    inject_kvar: float | None
    absorb_kvar: float | None
    charge_kw: float | None
    discharge_kw: float | None
    charge_range: tuple[float, float] = (0.0, 1.0)  # between its owner's and its maker's reserves
    may_charge: bool = True  # on command: from the grid, or from its own panels
    may_discharge: bool = True
    may_inject: bool = True
    may_absorb: bool = True


def is_fronius(make: str) -> bool:
    return "fronius" in make.lower()


def states(point: Point) -> str:
    """A habit, so that a later start does not take a failed read for an inverter without that limit."""
    return f"it states {point[1]} of model {point[0]}"


def is_same_cap(shown: float, written: float) -> bool:
    """It may round what it is given."""
    return math.isclose(shown, written, rel_tol=0.002, abs_tol=1)


class Inverter:
    """Finds out which models and points this one implements. Only a voltage is needed to watch it."""

    def __init__(
        self, registers: Registers, access: InverterAccess, kind: int, lasting: Callable[[], Values] = dict
    ) -> None:
        """`lasting` is as in `State`."""
        registers.discover()
        self._registers, self._access, self._lasting = registers, access, lasting
        self.identity = Identity.read(registers)
        self.make = self.identity.make
        self.volts = registers.implemented(chain(*points.VOLTAGES))
        self._limits = [point for point in chain(*_NAMEPLATE) if kind == BATTERY or point not in _BATTERY_LIMITS]
        self._limits += _RESERVES * (kind == BATTERY)
        self._switches = [*points.LOCAL_CONTROL, *[points.GRID_CHARGING] * (kind == BATTERY)]
        self.stated: Values = {}  # the points of its nameplate, in W, var and VA, and its reserves in percent
        self.installed: Values = {}  # the same, with the installer's values in place of an agent's caps
        self.rising_caps: dict[str, float] = {}  # about to be written, so a percentage must count from them already
        self.caps_in_writing: dict[str, float] = {}  # likewise, from their write until they show
        self.zeroed: set[Point] = set()  # settings of its output that it has stated, and that are now 0
        self._zeros: set[Point] = set()  # rates that have shown nothing else, and so may not be meant
        self._unmeant: set[Point] = set()
        self.read_nameplate()
        self._phases = self._best_phases()
        self._kind = kind
        self.find_readings()
        self._last_pu: float | None = None

    def find_readings(self) -> None:
        """Some show these only by day."""
        registers, kind = self._registers, self._kind
        self._vars = self._first(points.VARS)
        self._charge = self._first(points.CHARGE_PERCENT) if kind == BATTERY else None
        self._tie = [*registers.implemented(points.GRID_TIE)]
        shows_tie = not {*points.CONNECTED, points.DER_MODE}.isdisjoint(self._tie)
        never_islands = self.identity.is_vouched_by(self._access.no_backup)
        self.may_island_unseen = kind == BATTERY and not (shows_tie or never_islands)
        self._sun = self._first(points.AVAILABLE_WATTS) if kind == SOLAR else None
        labels = registers.implemented((160, f"{row}IDStr") for row in registers.rows(160, "module"))
        self.is_hybrid = kind == BATTERY and self._has_panels(labels)
        self._watts = self._battery_watts(labels) if self.is_hybrid else dict.fromkeys(self._one(points.WATTS), 1)
        self._var_sign = self._access.meter_var_sign
        if kind == SENSOR and not self._watts:  # a meter counts what its customers draw as positive
            self._watts, self._vars = (
                dict.fromkeys(self._one(points.METERED_WATTS), -1),
                self._first(points.METERED_VARS),
            )
            self._var_sign *= -1
        shown = {"its battery's power apart from its solar" if self.is_hybrid else "its power": self._watts}
        has = {**shown, "its vars": self._vars, "its charge": self._charge or kind != BATTERY}
        self.unshown = [name for name, found in has.items() if not found]

    @property
    def nameplate(self) -> Nameplate:
        parts = ([self.installed[point] / 1000 for point in part if point in self.installed] for part in _NAMEPLATE)
        kva, kw, inject, absorb, charge, discharge = (min(part, default=None) for part in parts)
        floor = max(self.stated.get(point, 0) for point in points.LEAST_CHARGE) / 100
        ceiling = min(self.stated.get(point) or 100 for point in points.MOST_CHARGE) / 100
        no_va, no_watts, no_injected, no_absorbed, *_ = (not self.zeroed.isdisjoint(part) for part in _NAMEPLATE)
        may_give_vars = (
            not (no_va or no_injected),
            not (no_va or no_absorbed or (no_injected and None in (inject, absorb))),
        )
        may_charge, may_discharge = (
            self.binding_zeros.isdisjoint(rates) and not (no_va or no_watts) for rates in (_MOST_IN, _MOST_OUT)
        )
        may_charge &= self.is_hybrid or not self.barred_from_grid
        return Nameplate(
            kva, kw, inject, absorb, charge, discharge, (floor, ceiling), may_charge, may_discharge, *may_give_vars
        )

    @property
    def binding_zeros(self) -> set[Point]:
        """They bind an agent's commands, and not its job."""
        return self._zeros - self._unmeant

    def note_job(self, kw: float) -> None:
        """A 0 that its battery passes by itself stands for "not stated"."""
        if kw:
            self._unmeant |= self._zeros.intersection(_MOST_IN if kw < 0 else _MOST_OUT)

    def read_nameplate(self, habits: Collection[str] = ()) -> None:
        """Its settings may change at any time.

        A 0 stands for "not stated", but for an owner's rate, or a setting that it has been seen to state.
        """
        seen = self.stated.keys() | self.zeroed
        known = [point for point in self._limits if point in seen or states(point) in habits]
        references = (*points.NOMINAL_VOLTAGE, points.VOLTAGE_OFFSET)
        shown = self._registers.implemented([*self._limits, *self._switches, *references])
        switches = {point: shown.pop(point, None) for point in self._switches}
        self.offset_v = shown.pop(points.VOLTAGE_OFFSET, 0)
        self.nominals_v = {point: volts for point in points.NOMINAL_VOLTAGE if (volts := shown.pop(point, 0))}
        self.stated_v = next(iter(self.nominals_v.values()), None)
        may_be_zero = _BATTERY_RATES.union(_RESERVES).intersection(known).union(points.RATE_SETTINGS)
        stated = {point: abs(value) for point, value in shown.items() if value or point in may_be_zero}
        capped = {}
        for point in shown.keys() & {*stated, *known}:
            if cap := self._agents_cap(point, shown[point]):
                capped[point], stated[point] = cap[0], shown[point] or cap[1]
        zeroed = (shown.keys() - stated.keys()).intersection(known, points.OUTPUT_SETTINGS)
        if missing := [point[1] for point in known if point not in stated and point not in zeroed]:
            raise InverterError(f"it no longer shows {missing[0]}, which bounds what may be written")
        self.stated, self.installed, self.zeroed = stated, stated | capped, zeroed
        self._zeros = _BATTERY_RATES & shown.keys() - stated.keys()
        self.barred_from_grid = switches.get(points.GRID_CHARGING) == 0
        self.is_under_local_control = any(switches[point] == 1 for point in points.LOCAL_CONTROL)

    def has_changed(self) -> bool:
        """Behind a gateway, its unit or its firmware can change while the connection stays up."""
        return all(Identity.read(self._registers) != self.identity for _ in range(2))  # one frame may be bad

    def read(self) -> Reading:
        """A voltage that jumps is read again at once: one bad frame moves nothing, and a true step loses no poll."""
        reading = self._read()
        if self._last_pu is None or abs(reading.v_pu - self._last_pu) > _JUMP_PU:
            first_pu, reading = reading.v_pu, self._read()
            if min(abs(reading.v_pu - pu) for pu in (first_pu, self._last_pu or first_pu)) > _JUMP_PU:
                raise InverterError(f"its voltage read {first_pu:.3f} pu and at once {reading.v_pu:.3f} pu")
        self._last_pu = reading.v_pu
        return reading

    def check_nominal(self, reading: Reading) -> None:
        """Raises unless this reading bears out `nominal_v`. A wrong one would look like a street in trouble."""
        nominal_v, stated_v = self._access.nominal_v, self.stated_v
        volts = reading.v_pu * nominal_v
        if (
            stated_v
            and abs(stated_v / nominal_v - 1) > _SAME_NOMINAL
            and abs(volts - stated_v) < abs(volts - nominal_v)
        ):
            raise InverterError(
                f"it shows {volts:.1f} V and is set for {stated_v:g} V, but `nominal_v` is {nominal_v:g}"
            )
        if not _USUAL_PU[0] < reading.v_pu < _USUAL_PU[1]:
            raise InverterError(
                f"it shows {volts:.1f} V, which is {reading.v_pu:.3f} pu if `nominal_v` of {nominal_v:g} V is right; "
                f"it is not believed until it has once been between {_USUAL_PU[0]} and {_USUAL_PU[1]} pu"
            )

    def _agents_cap(self, point: Point, shown: float) -> tuple[float, float] | None:
        """As found and as written, if this is one. Both series may show the one setting, each in its own steps."""
        for cap, (found, *written) in self._lasting().items():
            step = 0 if point == cap else self._registers.step(point) or 1
            for value in written * (cap[1] == point[1]):
                if (shown and is_same_cap(shown, value)) or abs(shown - value) < step:
                    return found, value
        return None

    def _read(self) -> Reading:
        if not self._phases:
            raise self._no_voltage(self.volts)
        at_s, needed = time.monotonic(), [*self._watts, *filter(None, [self._vars, self._charge])]
        values = self._registers.fetch([*self._phases, *needed, *self._tie, *filter(None, [self._sun])])
        gives_power = any(abs(values[point] or 0) > _STANDBY_W for point in self._watts)
        check_tie(values, self._kind == BATTERY, gives_power)
        volts = {phase: values[phase] or 0 for phase in self._phases}
        if not (phases_pu := [v / self._access.nominal_v for v in volts.values() if self._is_plausible(v)]):
            raise self._no_voltage(volts)
        if missing := [name for model, name in needed if values[model, name] is None]:
            raise InverterError(f'it shows {missing[0]} as "not implemented"')
        sun_w = values[self._sun] if self._sun else None
        reading = Reading(
            at_s,
            self._worst(phases_pu),
            sum(sign * values[point] for point, sign in self._watts.items()) / 1000,
            values[self._vars] / 1000 * self._var_sign if self._vars else 0.0,
            None if sun_w is None else sun_w / 1000,
            values[self._charge] / 100 if self._charge else None,
            charge_range=self.nameplate.charge_range,
        )
        return reading._replace(is_held_back=self._is_held_back(reading))

    def _is_held_back(self, reading: Reading) -> bool:
        kva, kw = (
            min(self.stated.get(point, math.inf) for point in part) / 1000
            for part in (points.MOST_VA, points.MOST_WATTS)
        )
        room_kw = math.sqrt(max(kva**2 - reading.q_kvar**2, 0))
        return reading.sun_kw is not None and reading.p_kw < _HELD_BACK_SHARE * min(reading.sun_kw, kw, room_kw)

    def _best_phases(self) -> list[Point]:
        """By choice those that are all near nominal or 0, so not the high leg of a delta."""
        shown = ({at: self.volts[at] for at in alike if at in self.volts} for alike in points.VOLTAGES)
        usable = [volts for volts in shown if any(map(self._is_plausible, volts.values()))]
        whole = [volts for volts in usable if all(map(self._is_plausible, filter(None, volts.values())))]
        return [*next(iter(whole + usable), ())]

    def _worst(self, phases_pu: list[float]) -> float:
        high_pu, low_pu = max(phases_pu), min(phases_pu)
        staying_pu = 0 if self._last_pu is None else math.copysign(_WORSE_PU, self._last_pu - 1)
        is_high = high_pu - 1 + staying_pu * (low_pu < 1 < high_pu) >= 1 - low_pu
        return high_pu if is_high else low_pu

    def _is_plausible(self, volts: float) -> bool:
        return abs(volts / self._access.nominal_v - 1) < _PLAUSIBLE_PU

    def _no_voltage(self, volts: Values) -> InverterError:
        if shown := ", ".join(f"{name} {v:g} V" for (_, name), v in volts.items() if v):
            return InverterError(f"it shows no voltage near `nominal_v` of {self._access.nominal_v:g} V, but {shown}")
        if not any(self._registers.has(model) for model, _ in chain(*points.VOLTAGES)):
            found = ", ".join(str(model.model_id) for model in self._registers.model_list)
            return InverterError(
                f"its SunSpec map has no model with a voltage, only {found}: "
                "either it gives a wrong length for one of those, or its inverter has another unit id"
            )
        return InverterError("it shows no voltage; some inverters sleep at night")

    def _has_panels(self, labels: Values) -> bool:
        ports = self._registers.implemented((714, f"{row}PrtTyp") for row in self._registers.rows(714, "Prt"))
        return (
            any(map(_PANELS.search, labels.values()))
            or _SOLAR_PORT in ports.values()
            or points.SOLAR_AND_STORAGE in self._registers.implemented([points.DEVICE_TYPE]).values()
        )

    def _battery_watts(self, labels: Values) -> dict[Point, int]:
        """The points that add up to it, with their signs. A hybrid's `W` has its solar too."""
        signs = {
            (160, name.replace("IDStr", "DCW")): 1 if _DISCHARGING.search(label) else -1
            for (_, name), label in labels.items()
            if _DISCHARGING.search(label) or _CHARGING.search(label)
        }
        if set(signs.values()) == {1, -1} and len(self._registers.implemented(signs)) == len(signs):
            return signs
        return dict.fromkeys(self._one([(802, "W")]), 1)

    def _first(self, candidates: Iterable[Point]) -> Point | None:
        return next(iter(self._registers.implemented(candidates)), None)

    def _one(self, candidates: Iterable[Point]) -> list[Point]:
        return [*self._registers.implemented(candidates)][:1]
