"""The pilot's own feeder, a long rural single-phase line, and its cases."""

from dataclasses import replace
from itertools import cycle
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np

from fairvolt import files
from fairvolt.errors import InputError
from fairvolt.launch.pilot.owners import with_programs
from fairvolt.launch.pilot.quirks import MAKES, Quirks
from fairvolt.opendss.importer import FleetOrder, import_feeder
from fairvolt.scenario.events import with_events
from fairvolt.scenario.links import installed_links
from fairvolt.scenario.model import Devices, InverterSettings, Scenario
from fairvolt.scenario.switchgear import Switchgear
from fairvolt.units import BATTERY, SOLAR, TICK_S

_VOLTS = 240
_HOMES_PER_POLE = 2
_SPAN_M = 300
_LINE_OHM = 1_200, 1_350  # R and X from the source to the last pole, times the number of homes
# What an installer would enter for these inverters: OpenDER gives 90% of a var command in 5 s.
_INVERTERS = InverterSettings(lag_s=2.2, step_pu=0.1 / _VOLTS, poll_s=1.0, dead_s=0.1, vars_fade=True)
_WEATHER: dict[str, tuple[dict[str, Any], dict[str, Any]]] = {
    "cloud": ({"solar": 1.0, "load": 1.0, "duration_s": 160}, {"at_s": 10, "to": 0.3, "over_s": 120}),
    "noon": ({"solar": 0.4, "load": 0.25, "duration_s": 90}, {"at_s": 10.7, "to": 1.0}),
    "short": ({"solar": 0.4, "load": 0.25, "duration_s": 20}, {"at_s": 2.7, "to": 1.0}),
}
_DRIVEN = ("Fronius GEN24", "Fronius", "FIMER")
_MIX = {
    SOLAR: [make for watched in ("SMA", "SolarEdge", "OutBack") for make in (*_DRIVEN, watched, *_DRIVEN, "FIMER")],
    BATTERY: ["Fronius GEN24", "FIMER", "Kostal", "Fronius GEN24", "FranklinWH", "FIMER", "FIMER", "Fronius GEN24"],
}
GRID_EVENTS = ("solar", "load", "source", "program", "open", "close")
_EVENTS = (*GRID_EVENTS, "crash", "pause", "silence", "heal")
_MOST_BOXES, _MOST_KVA, _MOST_KV = 64, 30, 6  # its registers have 16 bits
_MOST_DEVICE_TICKS = 20_000_000


class Case(NamedTuple):
    scenario: Scenario
    boxes: dict[int, Quirks]  # by ascending row of the scenario's devices
    in_opendss: bool = True  # else in fairvolt's own power flow, whose regulators move
    wake_s: float = TICK_S


def street(folder: Path, homes: int) -> Scenario:
    """Writes its OpenDSS file. Every home has solar, and a third as many have batteries."""
    poles, master = -(-homes // _HOMES_PER_POLE), folder / f"street-{homes}.dss"
    r_ohm, x_ohm = (ohm / homes / poles for ohm in _LINE_OHM)
    lines = ["clear", "new circuit.street phases=1 bus1=pole0.1 basekv=7.2 pu=1.01 r1=0.5 x1=2 r0=0.5 x0=2"]
    for pole in range(1, poles + 1):
        lines += [
            f"new line.span{pole} phases=1 bus1=pole{pole - 1}.1 bus2=pole{pole}.1"
            f" rmatrix=[{r_ohm:.4f}] xmatrix=[{x_ohm:.4f}] cmatrix=[0] length=1",
            f"new transformer.pole{pole} phases=1 buses=[pole{pole}.1 low{pole}.1]"
            f" kvs=[7.2 {_VOLTS / 1000}] kvas=[37.5 37.5] xhl=2 %rs=[0.6 0.6]",
        ]
    for home in range(homes):
        lines += [
            f"new line.drop{home} phases=1 bus1=low{home // _HOMES_PER_POLE + 1}.1 bus2=home{home}.1"
            " rmatrix=[0.03] xmatrix=[0.01] cmatrix=[0] length=1",
            f"new load.home{home} phases=1 bus1=home{home}.1 kv={_VOLTS / 1000} kw=6 pf=0.95 vminpu=0.8 vmaxpu=1.2",
        ]
    lines += [f"set voltagebases=[{7.2 * 3**0.5:.4f} {_VOLTS / 1000 * 3**0.5:.5f}]", "calcvoltagebases", "solve"]
    lines += [f"setbusxy bus=pole{pole} x={_SPAN_M * pole} y=0" for pole in range(poles + 1)]
    files.write_text(master, "\n".join(lines) + "\n", "pilot feeder")
    scenario = import_feeder(master, FleetOrder(homes, homes // 3, 7.0, at_every_load=True)).scenario
    devices = replace(scenario.devices, efficiency=np.ones(len(scenario.devices)))  # as OpenDER's batteries are
    # The import guesses lengths from ohms, and these lines' ohms stand for a whole feeder.
    buses = replace(scenario.buses, x_m=scenario.buses.x_m * _SPAN_M * poles / scenario.buses.x_m.max())
    return replace(scenario, buses=buses, devices=devices, inverters=_INVERTERS)


def case(name: str, scenario: Scenario) -> Case:
    """Every third inverter has only the legacy models, and in another third a curve overrides a command."""
    weather, _, variant = name.partition("-")
    levels, sun = _WEATHER[weather]
    devices, events = scenario.devices, [{"kind": "solar", **sun}]
    boxes = {row: Quirks(legacy=row % 3 == 1, curve_overrides=row % 3 == 2) for row in range(len(devices))}
    if variant == "silent":  # so half of the inverters meet the sun on their agents' droop, and half on their curves
        events += [
            {"kind": "silence", "at_s": 1, "devices": devices.name.tolist()},
            *(  # they start in turn, as each start takes a core for a second
                {"kind": "crash", "at_s": 2, "devices": [name], "down_s": 1 + round(80 * turn / len(devices))}
                for turn, name in enumerate(devices.name.tolist()[::2])
            ),
            {"kind": "heal", "at_s": 50},
        ]
    elif variant == "programs":
        scenario, schedules = with_programs(scenario, weather)
        events += schedules
    elif variant:
        at_s, names = levels["duration_s"] * 0.4, devices.name.tolist()
        events += [
            {"kind": "crash", "at_s": at_s, "devices": names[3::8], "down_s": 1},
            {"kind": "pause", "at_s": at_s + 4, "devices": names[6::8], "down_s": 6},
        ]
    if variant == "faults":
        boxes = {
            row: each._replace(
                drops_every_s=7.0 * (row % 2),
                rescales=row % 5 == 0,
                reversed_vars=row in (2, len(devices) - 1),
                dead_timers=row == 1,
            )
            for row, each in boxes.items()
        }
    if variant == "makes":
        batteries = _mixed(devices, np.flatnonzero(devices.kind == BATTERY).tolist())
        hybrids = [row for row, each in batteries.items() if each.hybrid]
        their_roofs = np.isin(devices.bus, devices.bus[hybrids]) & (devices.kind == SOLAR)
        devices = replace(devices, takes_part=~their_roofs)
        boxes = _mixed(devices, np.flatnonzero(~their_roofs).tolist())
        scenario = replace(scenario, devices=devices, links=installed_links(scenario.buses, devices, scenario.radio))
    return Case(with_events(replace(scenario, name=f"street-{name}", **levels), events), boxes)


def rehearsal(scenario: Scenario) -> Case:
    """A user's own scenario, with a box at each device that takes part."""
    devices, rows = scenario.devices, np.flatnonzero(scenario.devices.takes_part)
    if not 1 <= len(rows) <= _MOST_BOXES:
        raise InputError(
            f"{len(rows)} devices of {scenario.name} take part, and the rig runs 1 to {_MOST_BOXES} boxes; "
            "give the others `takes_part = no` in devices.csv"
        )
    unlike = ~np.isin(devices.kind, (SOLAR, BATTERY)) | (devices.kva > _MOST_KVA)
    if (unlike := (unlike | (scenario.buses.kv[devices.bus] > _MOST_KV))[rows]).any():
        name = devices.name[rows[unlike.argmax()]]
        raise InputError(f"{name!r}: the rig has only solar and batteries of up to {_MOST_KVA} kVA and {_MOST_KV} kV")
    for event in scenario.events:
        if event.kind not in _EVENTS or event.fields.get("disk", "kept") != "kept":
            raise InputError(
                f"the rig cannot do the {event.kind} at {event.at_s:g} s; it has {', '.join(_EVENTS)}, and keeps disks"
            )
    switchgear = Switchgear(scenario)
    while moves := switchgear.operate():
        if switchgear.dead()[devices.bus].any():
            raise InputError(f"the rig cannot do the outage at {moves[0].at_s:g} s; close a tie in the same instant")
    if scenario.ticks * len(devices) > _MOST_DEVICE_TICKS:
        raise InputError(
            f"with so many devices the rig runs at most {_MOST_DEVICE_TICKS * TICK_S / len(devices):.0f} s"
        )
    unset = {name: np.full(len(devices), np.nan) for name in ("lag_s", "poll_s", "dead_s")}
    devices = replace(devices, efficiency=np.ones(len(devices)), **unset)
    return Case(replace(scenario, devices=devices, inverters=_INVERTERS), _mixed(devices, rows.tolist()), False)


def _mixed(devices: Devices, rows: list[int]) -> dict[int, Quirks]:
    makes = {kind: cycle(names) for kind, names in _MIX.items()}
    return {row: MAKES[next(makes[devices.kind[row]])] for row in rows}
