"""Which wires and switches concern which zones.

An area is a feeder, or several that share a zone. Its map has it, the areas that are tied to it, and for each tie that
leads further only the path to that source. Whatever else hangs on those wires is lumped where it branches off.
"""

from dataclasses import replace

import numpy as np

from fairvolt.commissioning.area_map import AreaMap, switch_key
from fairvolt.commissioning.switch_checks import switch_checks
from fairvolt.commissioning.wires import LUMP_ID
from fairvolt.control.facts.fact import MOST_ZONES
from fairvolt.control.settings import padded
from fairvolt.errors import InputError
from fairvolt.grid.distance import nearest_by
from fairvolt.grid.live_wires import zone_of_bus
from fairvolt.scenario.generate import stack
from fairvolt.scenario.graphs import pieces
from fairvolt.scenario.line_switches import named_feeder_heads
from fairvolt.scenario.model import Devices, LineSwitches, Scenario
from fairvolt.scenario.regions import subset, take
from fairvolt.scenario.tree import tops, with_paths
from fairvolt.units import SENSOR, SOLAR, Array


def wire_maps(scenario: Scenario) -> tuple[AreaMap, ...]:
    """One for each area that has devices, and a switch on its map."""
    switches, devices = scenario.line_switches, scenario.devices
    if not len(switches) or not len(devices):
        return ()
    area, ties = areas(scenario), switches.ends[~switches.normally_closed]
    tie_zone, source = np.zeros(len(area), np.int32), tops(scenario.buses.parent)
    tie_zone[ties.ravel()] = [zone_of_bus(scenario, source, bus) for bus in ties.ravel().tolist()]
    drafts, concerned = [], [np.empty((0, 2), int)]
    for home in np.unique(area[devices.bus]):
        shown = _shown(scenario.buses.parent, area, home, ties)
        if len(own := np.flatnonzero(shown[switches.ends].all(axis=1))):
            zones = np.unique(devices.zone[area[devices.bus] == home])
            drafts.append((np.flatnonzero(shown), own, zones))
            concerned.append(np.c_[own.repeat(len(zones)), np.tile(zones, len(own))])
    concerns, nameless = padded(len(switches), *np.concatenate(concerned).T), for_boxes(scenario)
    return tuple(_map(cut_out(nameless, buses), zones, concerns[own], tie_zone[buses]) for buses, own, zones in drafts)


def areas(scenario: Scenario) -> Array:
    """A label for each bus."""
    head, devices = named_feeder_heads(scenario), scenario.devices
    return pieces(np.c_[head[devices.bus], len(head) + devices.zone.astype(int)], len(head) + len(scenario.zones))[head]


def _shown(parent: Array, area: Array, home: int, ties: Array) -> Array:
    """For each bus, whether it is on the map of that area."""
    shown = np.isin(area, np.append(area[ties[(area[ties] == home).any(axis=1)]], home))
    shown[ties[shown[ties].any(axis=1)]] = True
    return with_paths(parent, shown)


def for_boxes(scenario: Scenario) -> Scenario:
    """Without its events, and without the names of other people's homes."""
    buses, devices = scenario.buses, scenario.devices
    blank = np.full(max(len(buses), len(devices)), "")
    return replace(
        scenario,
        buses=replace(buses, name=blank[: len(buses)]),
        devices=replace(devices, name=blank[: len(devices)], takes_part=scenario.enrolled_at_start),
        events=(),
        as_loaded=None,
    )


def cut_out(scenario: Scenario, rows: Array) -> Scenario:
    """These buses, with the loads and devices of the others. Lumps are not enrolled, and have the last zone."""
    buses, devices, part = scenario.buses, scenario.devices, subset(scenario, rows)
    place = np.full(len(buses), -1)
    place[rows] = np.arange(len(rows))
    joint = np.where(place < 0, place[tops(np.where(place < 0, buses.parent, -1))], -1)
    load_kw, load_kvar = (
        load[rows] + np.bincount(joint + 1, load, len(rows) + 1)[1:] for load in (buses.load_kw, buses.load_kvar)
    )
    others = take(devices, np.flatnonzero((joint[devices.bus] >= 0) & (devices.kind < SENSOR)))
    return replace(
        part,
        buses=replace(part.buses, load_kw=load_kw, load_kvar=load_kvar),
        devices=stack([part.devices, _lumped(others, joint[others.bus], len(part.zones))]),
        zones=(*part.zones, ""),
    )


def _lumped(devices: Devices, joint: Array, zone: int) -> Devices:
    """One of each kind at each joint."""
    _, first, lump = np.unique(joint * SENSOR + devices.kind, return_index=True, return_inverse=True)
    devices = replace(devices, soc_min=devices.soc_floor, kw=devices.kw * ~devices.vars_only)
    devices = replace(devices, soc_reserve=0 * devices.soc_reserve, vars_only=np.zeros(len(devices), bool))
    lumps, count = take(devices, first), len(first)
    kw = np.where(devices.kind == SOLAR, devices.sun_kw(1.0), devices.kw)
    sums: dict[str, Array] = {
        name: np.bincount(lump, getattr(devices, name))
        for name in ("kva", "kwh", "kw_max", "kvar_inject", "kvar_absorb")
    }
    for name in ("soc", "soc_min", "soc_max"):
        sums[name] = np.bincount(lump, getattr(devices, name) * devices.kwh) / np.maximum(sums["kwh"], 1e-9)
    ids, zones = np.full(count, LUMP_ID), np.full(count, zone)
    return replace(
        lumps, id=ids, bus=joint[first], zone=zones, takes_part=np.zeros(count, bool), kw=np.bincount(lump, kw), **sums
    )


def require_tellable(switches: LineSwitches, concerns: Array) -> None:
    """The state of each must fit in a fact of its own."""
    if concerns.shape[1] > MOST_ZONES:
        raise InputError(f"switches.csv: a switch concerns {concerns.shape[1]:,} zones, and the limit is {MOST_ZONES}")
    if clashing := {*switches.name} - {*{switch_key(name): name for name in switches.name}.values()}:
        raise InputError(f"switches.csv: {min(clashing)!r} has the same checksum as a switch near it; rename it")


def _map(part: Scenario, zones: Array, concerns: Array, tie_zone: Array) -> AreaMap:
    buses, switches = part.buses, part.line_switches
    require_tellable(switches, concerns)
    whole, cut = np.tile(np.hypot(buses.r_ohm, buses.x_ohm), (2, 1))
    cut[switches.branches(buses.parent)[switches.normally_closed]] = np.inf
    crews = part.devices.takes_part, part.devices.id != LUMP_ID
    guardians = np.array([[nearest_by(part, present, ohm) for ohm in (cut, whole)] for present in crews], np.int32)
    return AreaMap(part, zones, concerns, tie_zone, guardians, switch_checks(part, zones))
