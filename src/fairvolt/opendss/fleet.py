"""The devices of an imported scenario: the feeder's own PVSystem and Storage, and a seeded fleet."""

from dataclasses import dataclass, fields, replace

import numpy as np

from fairvolt.errors import InputError
from fairvolt.opendss.feeder import Feeder
from fairvolt.opendss.loads import RATED_RANGE_PU
from fairvolt.opendss.rows import Rows, branches
from fairvolt.opendss.wires import Wires
from fairvolt.scenario.model import Buses, Devices
from fairvolt.units import BATTERY, KVAR_SHARE, SOLAR, Array

_KVA_PER_KW = 1.12  # enough for the full vars at full power
_RAMP_PER_S = (0.25, 0.5)  # of the rating
_MEAN_RAMP_PER_S = sum(_RAMP_PER_S) / 2
_ODD_RATIO = 5
HOME_SOLAR_KW = 7.0
_BATTERY_KWH_KW = np.array([(5, 2.5), (10, 5), (13.5, 5), (27, 10), (40, 15)])
_BATTERY_ODDS = (0.15, 0.3, 0.35, 0.15, 0.05)


@dataclass(frozen=True)
class Unit:
    name: str
    bus: int
    kind: int
    kva: float
    kw: float
    ramp_kw_s: float
    kwh: float = 0.0
    soc: float = 0.0
    soc_min: float = 0.0
    soc_max: float = 0.0
    efficiency: float = 0.95
    kw_min: float = 0.0
    kw_max: float = np.inf
    kvar_inject: float = np.inf
    kvar_absorb: float = np.inf
    own_curve: int = -1


def own_units(feeder: Feeder, wires: Wires, rows: Rows) -> tuple[list[Unit], list[str]]:
    """The units, and the names of those that are wired otherwise than in the feeder."""
    units, dead, three_wire, misrated, unmodelled = [], [], [], [], []
    for element in feeder.elements("pvsystem", "storage"):
        conductors, rated_v = branches(feeder, element)
        pairs = [tuple(wires.nodes(element)[0, pair].tolist()) for pair in conductors]
        if not (wires.is_live(element.nodes) and all(map(rows.is_powered, pairs))):
            dead.append(element.name)
            continue
        a, b = np.append(wires.pu * wires.base_v, 0)[list(pairs[0])]
        if not RATED_RANGE_PU[0] < abs(a - b) / rated_v < RATED_RANGE_PU[1]:
            misrated.append(element.name)
        if feeder.flag("varfollowinverter") or max(feeder.number("%pminnovars"), feeder.number("%pminkvarmax")) > 0:
            unmodelled.append(element.name)
        if len(pairs) == 3 and rows.floats(pairs[0]):
            pairs, rated_v = [(pairs[k][0], pairs[(k + 1) % 3][0]) for k in range(3)], rated_v * 3**0.5
            three_wire.append(element.name)
        read = _solar if element.kind == "pvsystem" else _battery
        units.append(_with_var_limits(feeder, read(feeder, element.name, rows.connect(pairs, rated_v))))
    feeder.note("Not energized, so left out", dead)
    feeder.note("Connected in delta, since their system has no neutral", three_wire)
    feeder.note(
        "Devices now, with their ratings, limits and charge but not their irradiance, power factor or dispatch",
        [unit.name for unit in units],
    )
    feeder.note(
        "They give vars at any output, whatever VarFollowInverter, %PminNoVars and %PminkvarMax say", unmodelled
    )
    odd = [unit.name for unit in units if not 1 / _ODD_RATIO < unit.kw / unit.kva < _ODD_RATIO]
    if odd:
        feeder.warnings.append(
            f"Their kW and kVA are far apart, as when one is left at OpenDSS's default ({len(odd)}): {', '.join(odd)}"
        )
    if misrated:
        feeder.warnings.append(
            "Their kv is missing or does not fit their bus, so OpenDSS does not give their rated output, but fairvolt "
            f"does ({len(misrated)}): {', '.join(misrated)}"
        )
    return units, three_wire


def _solar(feeder: Feeder, name: str, row: int) -> Unit:
    """`%Pmpp` and the inverter's rating cap the output; they do not scale it."""
    kva, panel_kw = max(feeder.number("kva"), 1e-6), feeder.number("pmpp")
    cap_kw = min(panel_kw * feeder.number("%pmpp") / 100, kva)
    panel_kw *= feeder.curve_at("p-tcurve", feeder.number("temperature"))
    efficiency = feeder.curve_at("effcurve", panel_kw / kva)
    kw, least_kw = panel_kw * efficiency, _rounded(kva * feeder.number("%cutout") / 100 * efficiency)
    return Unit(name, row, SOLAR, kva, kw, kva * _MEAN_RAMP_PER_S, kw_min=least_kw, kw_max=cap_kw)


def _battery(feeder: Feeder, name: str, row: int) -> Unit:
    kva, kwh = max(feeder.number("kva"), 1e-6), max(feeder.number("kwhrated"), 1e-3)
    kw = feeder.number("kwrated") * min(feeder.number("%kwrated") / 100, 1)
    charge = min(feeder.number("kwhstored") / kwh, 1.0), feeder.number("%reserve") / 100, 1.0
    efficiency = (feeder.number("%effcharge") * feeder.number("%effdischarge")) ** 0.5 / 100
    return Unit(name, row, BATTERY, kva, kw, kva * _MEAN_RAMP_PER_S, kwh, *charge, efficiency)


def _with_var_limits(feeder: Feeder, unit: Unit) -> Unit:
    limits = abs(feeder.number("kvarmax")), abs(feeder.number("kvarmaxabs"))
    inject, absorb = (kvar if kvar < KVAR_SHARE * unit.kva else np.inf for kvar in limits)
    return replace(unit, kvar_inject=inject, kvar_absorb=absorb)


def seeded_units(demand_kw: Array, solar: int, batteries: int, solar_kw: float | None, seed: int) -> list[Unit]:
    """Home-sized units, dealt to customers by their load. All shrink if the solar would exceed the feeder's load."""
    random = np.random.default_rng(seed)
    if solar + batteries and not demand_kw.any():
        raise InputError("the feeder has no loads at which to place solar or batteries")
    size = (solar_kw or min(HOME_SOLAR_KW, demand_kw.sum() / max(solar, batteries, 1))) / HOME_SOLAR_KW
    units = []
    spread = np.clip(random.lognormal(0, 0.35, solar), 0.45, 2.2)
    sizes_kw = spread * solar / max(spread.sum(), 1e-9) * HOME_SOLAR_KW * size
    for number, (bus, kw) in enumerate(zip(_deal(random, demand_kw, solar), sizes_kw, strict=True), 1):
        units.append(Unit(f"solar{number}", bus, SOLAR, *_ratings(random, kw)))
    sizes = random.choice(_BATTERY_KWH_KW, batteries, p=_BATTERY_ODDS) * size
    for number, (bus, (kwh, kw)) in enumerate(zip(_deal(random, demand_kw, batteries), sizes, strict=True), 1):
        charge = round(random.uniform(0.22, 0.93), 3), 0.2, 0.95
        units.append(Unit(f"battery{number}", bus, BATTERY, *_ratings(random, kw), _rounded(kwh), *charge))
    return units


def as_devices(units: list[Unit], buses: Buses) -> tuple[Devices, tuple[str, ...]]:
    """With a zone for each phase."""
    kinds = {"name": object, "bus": int, "own_curve": int, "kind": np.int8}
    columns: dict[str, Array] = {
        f.name: np.array([getattr(u, f.name) for u in units], kinds.get(f.name, float)) for f in fields(Unit)
    }
    zones = tuple(dict.fromkeys(buses.feeder[columns["bus"]]))
    zone = np.array([zones.index(phase) for phase in buses.feeder[columns["bus"]]], int)
    return Devices(id=np.arange(len(units), dtype=np.uint32), zone=zone, **columns), zones


def _deal(random: np.random.Generator, weight: Array, count: int) -> list[int]:
    """Each row gets its share of `count`, rounded up or down by chance."""
    rows = random.permutation(np.flatnonzero(weight))
    marks = (np.arange(count) + random.random()) / max(count, 1) * weight.sum()
    return np.sort(rows[np.searchsorted(np.cumsum(weight[rows])[:-1], marks, side="right")]).tolist()


def _ratings(random: np.random.Generator, kw: float) -> tuple[float, float, float]:
    kva = kw * _KVA_PER_KW
    return _rounded(kva), _rounded(kw), _rounded(kva * random.uniform(*_RAMP_PER_S))


def _rounded(value: float) -> float:
    return float(f"{value:.4g}")
