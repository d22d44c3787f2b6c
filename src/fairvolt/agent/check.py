"""`agent --check`: what one inverter has and lacks, in plain words. It writes nothing."""

import contextlib
import math
import time
from collections.abc import Iterator
from dataclasses import replace

from fairvolt.agent import points
from fairvolt.agent.control_state import ControlState, Memory
from fairvolt.agent.fitness import BARRED_FROM_GRID, curve_obstacle, obstacles
from fairvolt.agent.inverter import Inverter, Reading
from fairvolt.agent.probe import LEAST_SUN
from fairvolt.agent.registers import InverterError, Registers
from fairvolt.agent.settings import InverterAccess
from fairvolt.agent.volt_var import VoltVar
from fairvolt.errors import CutShort
from fairvolt.units import BATTERY, SOLAR
from fairvolt.wire.addresses import Address, address_text

_USUAL_NOMINALS_V = (120, 208, 230, 240, 277, 400, 480)
_REQUESTS_A_POLL = 20  # of a GEN24 hybrid, as it begins to command its battery
_PLATE = ("kVA", "kW", "kvar injected", "kvar absorbed", "kW charging", "kW discharging")
_ONLY_THE_PROBE = (
    "Only the probe, at `engage`, can tell whether it takes writes and obeys them, and whether its timers fire."
)


def check(address: Address, unit: int, nominal_v: float | None) -> tuple[list[str], bool]:
    """The lines to print, and whether it could be engaged."""
    access = InverterAccess(address, unit, nominal_v or _USUAL_NOMINALS_V[0], revert_s=3)
    try:
        with contextlib.closing(Registers(address, unit, 2.0, may_write=lambda: False)) as registers:
            first = Inverter(registers, access, BATTERY)
            access = replace(access, nominal_v=nominal_v or _guessed_nominal_v(first))
            has_battery = bool(registers.implemented(points.CHARGE_PERCENT))
            kinds = [BATTERY] * has_battery + [SOLAR] * (first.is_hybrid or not has_battery)
            lines, fit = [*_description(registers, first, access, guessed=not nominal_v)], False
            for kind in kinds:
                verdict, fit_so = _verdict(registers, access, kind)
                lines, fit = lines + verdict, fit or fit_so
    except InverterError as error:
        advice = "Is Modbus TCP switched on, and the unit right? Some inverters allow only one client at a time"
        raise CutShort(f"{error}. {advice}") from error
    lines += ["", _ONLY_THE_PROBE] * fit
    return ["".join(c if c.isprintable() else "?" for c in line) for line in lines], fit


def _guessed_nominal_v(inverter: Inverter) -> float:
    shown = [volts for volts in inverter.volts.values() if volts > 0] or [inverter.stated_v or 240]
    if (stated_v := inverter.stated_v) and any(abs(volts / stated_v - 1) < 0.1 for volts in shown):
        return stated_v
    return min(_USUAL_NOMINALS_V, key=lambda nominal_v: min(abs(volts / nominal_v - 1) for volts in shown))


def _description(registers: Registers, inverter: Inverter, access: InverterAccess, guessed: bool) -> Iterator[str]:
    title = str(inverter.identity) or "A device without a name"
    yield f"{title}, at {address_text(access.address)}, unit {access.unit}"
    yield f"  SunSpec models: {', '.join(str(model.model_id) for model in registers.model_list)}"
    yield "  voltages: " + (", ".join(f"{name} {v:.1f} V" for (_, name), v in inverter.volts.items()) or "none")
    yield f"  nominal voltage: {access.nominal_v:g} V" + ", a guess; give yours with --nominal-v" * guessed
    plate = [f"{value:g} {unit}" for value, unit in zip(inverter.nameplate, _PLATE, strict=False) if value]
    yield f"  nameplate: {', '.join(plate) or 'not shown'}"
    if inverter.is_hybrid and registers.implemented(points.CHARGE_PERCENT):
        yield "  It is a hybrid: list it once, as its battery or as its solar."
    began_s = time.monotonic()
    registers.read(registers.base_addr, 2)
    if (poll_s := _REQUESTS_A_POLL * (time.monotonic() - began_s)) > 1:
        yield f"  It answers in {poll_s / _REQUESTS_A_POLL:.1f} s, so it needs a `poll_s` of {math.ceil(poll_s)}."


def _verdict(registers: Registers, access: InverterAccess, kind: int) -> tuple[list[str], bool]:
    inverter = Inverter(registers, access, kind)
    controls = ControlState(registers, access.revert_s, kind, inverter, Memory(dict, {}))
    reasons = obstacles(inverter, controls, controls.read())
    lines = ["", "As a battery:" if kind == BATTERY else "As solar:"]
    try:
        inverter.check_nominal(reading := inverter.read())
    except InverterError as error:
        lines.append(f"  It cannot be watched just now: {error}.")
        reasons.append("it cannot be watched")
    else:
        lines.append(f"  It can be watched, and reads {_shown(inverter, reading)}.")
        if kind == SOLAR and not reasons and reading.p_kw < LEAST_SUN * (inverter.nameplate.kva or 0):
            lines.append(f"  The probe must wait until it gives {LEAST_SUN:.0%} of its rating.")
    lines += [
        f"  It has a control of its {name} with a revert timer: {point} of model {model}."
        for name, (model, point) in controls.points.items()
    ]
    if kind == SOLAR and not registers.implemented(points.AVAILABLE_WATTS):
        lines.append(
            "  It does not tell what the panels could give; under a limit, its last free output stands for that."
        )
    no_curve = curve_obstacle(VoltVar.find(registers), inverter, may_replace=False)
    lines.append(f"  It would get no standby curve: {no_curve}." if no_curve else "  It could hold a standby curve.")
    if inverter.barred_from_grid:
        lines.append(f"  Note that {BARRED_FROM_GRID}.")
    lines += [f"  Note that its `{name}` is 0, which binds an agent too." for _, name in sorted(inverter.binding_zeros)]
    if registers.unreadable:
        lines.append(f"  It refuses to read {', '.join(sorted(name for _, name in registers.unreadable))}.")
    lines += (
        ["  It cannot be engaged:", *(f"  - {reason}" for reason in reasons)] if reasons else ["  It could be engaged."]
    )
    return lines, not reasons


def _shown(inverter: Inverter, reading: Reading) -> str:
    parts = [f"{reading.v_pu:.3f} pu"]
    parts += [f"{reading.p_kw:z.2f} kW"] * (not any("power" in name for name in inverter.unshown))
    parts += [f"{reading.q_kvar:z.2f} kvar"] * ("its vars" not in inverter.unshown)
    return ", ".join(parts if reading.soc is None else [*parts, f"{reading.soc:.0%} charge"])
