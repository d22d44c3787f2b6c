"""Harrowmere, a synthetic rural co-op of any size: long feeders fanning out from substations, with homes along them."""

from collections.abc import Sequence
from dataclasses import dataclass, fields, replace

import numpy as np

from fairvolt.scenario.links import default_links
from fairvolt.scenario.model import Buses, Devices, Scenario
from fairvolt.scenario.regions import Columns
from fairvolt.scenario.tables import DEFAULT_EFFICIENCY
from fairvolt.units import BATTERY, SOLAR, Array

HARROWMERE_DEVICES = 11_400
HARROWMERE_SEED = 4  # of the first seeds, one at least as hard as the reference tables in hops and in voltage
FEEDERS_PER_SUBSTATION = 9
SUBSTATION_SPACING_M = 42_000
PRIMARY_KV = 12.47
SERVICE_KV = 0.24

_DEVICES_PER_FEEDER = HARROWMERE_DEVICES / 36
_BATTERY_SHARE = 2_400 / HARROWMERE_DEVICES
_HOMES_PER_ROOF = 1.5
_SPAN_KM = 0.25
TRUNK_OHM_KM = 0.62 + 0.55j
_LATERAL_OHM_KM = 2.4 + 1.5j
_TRANSFORMER_OHM = 0.02 + 0.25j
_KVA_PER_KW = 1.12
_BATTERY_MODELS = np.array(
    [(5, 2.5, 0.15), (10, 5, 0.3), (13.5, 5, 0.35), (27, 10, 0.15), (40, 15, 0.05)]
)  # kWh, kW, share


@dataclass(frozen=True)
class Feeder:
    """One feeder, which is one zone. A feeder with more homes, or a longer one, gets thicker wire."""

    solar: int
    batteries: int
    trunk_km: float
    weakness: float = 1.0  # multiplies the impedance that its size would give it


def harrowmere(devices: int = HARROWMERE_DEVICES, seed: int = HARROWMERE_SEED, feeders: int | None = None) -> Scenario:
    """The co-op in steady weather. More devices mean more feeders and substations, each as hard as before."""
    rng = np.random.default_rng(seed)
    count = feeders or max(1, round(devices / _DEVICES_PER_FEEDER))
    weight = rng.lognormal(0, 0.3, count)
    batteries = round(devices * _BATTERY_SHARE)
    sizes = (share_out(total, weight) for total in (devices - batteries, batteries))
    return lay_out([Feeder(*plan) for plan in zip(*sizes, rng.uniform(9, 17, count), strict=True)], rng)


def lay_out(
    feeders: Sequence[Feeder],
    rng: np.random.Generator,
    transformer: float = 1.0,
    spacing_m: float = SUBSTATION_SPACING_M,
) -> Scenario:
    """Wires, homes, devices and nearest-8 radio links. `transformer` multiplies each substation's impedance."""
    substations = np.array_split(np.arange(len(feeders)), -(-len(feeders) // FEEDERS_PER_SUBSTATION))
    across = int(np.ceil(np.sqrt(len(substations))))
    zones = tuple(f"F{number + 1:02}" for number in range(len(feeders)))
    bus_parts: list[Buses] = []
    device_parts: list[Devices] = []
    rows = 0
    for number, served in enumerate(substations):
        site = complex(number % across, number // across) * spacing_m
        size = sum(feeders[i].solar + feeders[i].batteries for i in served) / (
            FEEDERS_PER_SUBSTATION * _DEVICES_PER_FEEDER
        )
        # Transformers come in a few sizes, so only a substation far from the usual load gets another one.
        ohm = _TRANSFORMER_OHM * transformer / 2 ** round(np.log2(max(size, 1e-3)))
        names = [f"grid{number}", f"sub{number}"]
        bus_parts.append(_buses(names, np.array([-1, rows]), "", PRIMARY_KV, np.array([0, ohm]), np.full(2, site)))
        station, rows = rows + 1, rows + 2
        for place, i in enumerate(served):
            poles = _poles(feeders[i], zones[i], station, rows, site, 2 * np.pi * place / len(served), rng)
            homes = _homes(feeders[i], poles, rows, rng)
            device_parts.append(_devices(feeders[i], i, homes, rows + len(poles), rng))
            bus_parts += [poles, homes]
            rows += len(poles) + len(homes)
    buses, devices = stack(bus_parts), stack(device_parts)
    devices = replace(devices, id=np.arange(len(devices), dtype=np.uint32))
    return Scenario("harrowmere", 200.0, 1, 1.02, 1.0, 1.0, buses, devices, zones, default_links(buses, devices))


def stack(parts: Sequence[Columns]) -> Columns:
    """Tables one under the other."""
    names = [field.name for field in fields(parts[0])]
    return type(parts[0])(**{name: np.concatenate([getattr(part, name) for part in parts]) for name in names})


def share_out(total: int, weight: Array) -> list[int]:
    return np.diff(np.round(np.cumsum(weight) / weight.sum() * total), prepend=0).astype(int).tolist()


def thinness(plan: Feeder) -> float:
    """Its wires' impedance, over that of a usual feeder."""
    return plan.weakness * (250 * 13 / (max(plan.solar, 1) * plan.trunk_km)) ** 0.75


def _buses(names: list[str], parent: Array, feeder: str, kv: float, ohm: Array, place: Array) -> Buses:
    """Buses with no load. Impedances and places on the map are complex numbers."""
    count = len(names)
    return Buses(
        name=np.array(names, object),
        parent=parent,
        feeder=np.full(count, feeder, object),
        kv=np.full(count, kv),
        r_ohm=ohm.real.round(5),
        x_ohm=ohm.imag.round(5),
        x_m=place.real.round(),
        y_m=place.imag.round(),
        load_kw=np.zeros(count),
        load_kvar=np.zeros(count),
        watched=np.ones(count, bool),
    )


def _poles(
    plan: Feeder, name: str, station: int, first_row: int, site: complex, bearing: float, rng: np.random.Generator
) -> Buses:
    """A wandering trunk, with thinner laterals off either side of it."""
    parents: list[int] = []
    places: list[complex] = []

    def string_line(parent: int, start: complex, heading: float, length_km: float) -> Array:
        headings = heading + np.cumsum(rng.normal(0, 0.07, max(1, int(length_km / _SPAN_KM))))
        row = first_row + len(parents)
        parents.extend([parent, *range(row, row + len(headings) - 1)])
        places.extend(start + np.cumsum(1000 * _SPAN_KM * np.exp(1j * headings)))
        return headings

    trunk = string_line(station, site, bearing, plan.trunk_km)
    for pole in np.flatnonzero(rng.random(len(trunk)) < 0.22).tolist():
        turn = rng.uniform(1, 1.6) * rng.choice((-1, 1))
        string_line(first_row + pole, places[pole], trunk[pole] + turn, rng.uniform(0.5, 2.5))
    ohm = np.where(np.arange(len(parents)) < len(trunk), TRUNK_OHM_KM, _LATERAL_OHM_KM) * _SPAN_KM * thinness(plan)
    names = [f"{name}p{i}" for i in range(len(parents))]
    return _buses(names, np.array(parents), name, PRIMARY_KV, ohm, np.array(places))


def _homes(plan: Feeder, poles: Buses, first_pole: int, rng: np.random.Generator) -> Buses:
    count = max(int(plan.solar * _HOMES_PER_ROOF), plan.batteries, 1)
    pole = rng.integers(len(poles), size=count)
    place = poles.x_m[pole] + rng.normal(0, 70, count) + 1j * (poles.y_m[pole] + rng.normal(0, 70, count))
    ohm = rng.uniform(0.02, 0.045, count) + 1j * rng.uniform(0.025, 0.045, count)
    name = poles.feeder[0]
    homes = _buses([f"{name}h{i}" for i in range(count)], first_pole + pole, name, SERVICE_KV, ohm, place)
    load_kw = rng.gamma(9, 0.42, count)
    return replace(homes, load_kw=load_kw.round(3), load_kvar=(0.3 * load_kw).round(3))


def _devices(plan: Feeder, zone: int, homes: Buses, first_home: int, rng: np.random.Generator) -> Devices:
    """Roofs on some homes, and batteries first in those."""
    lucky = rng.permutation(len(homes))
    home = np.concatenate([lucky[: plan.solar], lucky[: plan.batteries]])
    order = np.argsort(home, kind="stable")
    home, battery = home[order], order >= plan.solar
    count = len(home)
    model = _BATTERY_MODELS[rng.choice(len(_BATTERY_MODELS), count, p=_BATTERY_MODELS[:, 2])]
    kw = np.where(battery, model[:, 1], rng.lognormal(1.9, 0.35, count).clip(3, 15).round(3))
    return Devices(
        id=np.zeros(count, np.uint32),
        name=homes.name[home] + np.where(battery, "b", "s").astype(object),
        bus=first_home + home,
        kind=np.where(battery, BATTERY, SOLAR).astype(np.int8),
        zone=np.full(count, zone),
        kva=(kw * _KVA_PER_KW).round(3),
        kw=kw,
        kwh=model[:, 0] * battery,
        soc=rng.uniform(0.22, 0.93, count).round(3) * battery,
        soc_min=0.2 * battery,
        soc_max=0.95 * battery,
        ramp_kw_s=(kw * _KVA_PER_KW * rng.uniform(0.25, 0.5, count)).round(3),
        efficiency=np.full(count, DEFAULT_EFFICIENCY),
    )
