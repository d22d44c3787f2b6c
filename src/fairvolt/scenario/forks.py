"""A default zone is cut where its wires fork into branches that hardly move each other.

With one ratio, a healthy branch would spill for a weak one, and a high one would fight a low one.
Each part is named after the bus at which it begins, as in `F01@pole7`. journal/decisions/zones-cut-at-forks.md
"""

from collections.abc import Collection, Mapping
from dataclasses import replace

import numpy as np

from fairvolt.scenario import limits
from fairvolt.scenario.model import Scenario
from fairvolt.scenario.supplies import stiff_branches
from fairvolt.scenario.tables import rows_by_name
from fairvolt.scenario.tree import sums_below, tops
from fairvolt.scenario.zone_parts import part_name, parts_of
from fairvolt.units import Array

_FEWEST_DEVICES = 8  # on a branch. Fewer could not hold it when some are down


def cut_at_forks(scenario: Scenario, named: Collection[str] = ()) -> Scenario:
    """A zone stays whole if it is `named`, or an order names it. So do an import's, which `supplies` has cut."""
    named = {*named, *(event.fields["zone"] for event in scenario.events if event.kind == "order")}
    if scenario.circuit is not None:
        return scenario
    stems = {zone.rpartition("@")[0] for zone in scenario.zones if "@" in zone}
    own = (zone for zone in scenario.zones if named.isdisjoint({zone, zone.rpartition("@")[0] or zone}))
    scenario = replace(scenario, default_zones=tuple(zone for zone in own if zone not in stems))
    return _cut(scenario, _forks(scenario)) if scenario.default_zones else scenario


def cut_as_before(scenario: Scenario, earlier: Mapping[str, Collection[str]]) -> Scenario:
    """`earlier` has the devices of each zone of a running cluster. Its orders go by zone, so no cut comes or goes."""
    if not scenario.default_zones:
        return scenario
    heads, rows = _forks(scenario := uncut(scenario)), rows_by_name(scenario.buses.name)
    for zone in scenario.default_zones:
        if not earlier.get(zone) and (parts := parts_of(zone, earlier)):
            heads[zone] = np.array([rows[bus] for bus in parts.values() if bus in rows], np.intp)
        elif zone in earlier:
            heads.pop(zone, None)
    return _cut(scenario, heads)


def uncut(scenario: Scenario) -> Scenario:
    whole = {part: zone for zone in scenario.default_zones for part in parts_of(zone, scenario.zones)}
    names = [whole.get(zone, zone) for zone in scenario.zones]
    number = {name: at for at, name in enumerate(dict.fromkeys(names))}
    zone = np.array([number[name] for name in names], int)[scenario.devices.zone]
    return replace(scenario, zones=tuple(number), devices=replace(scenario.devices, zone=zone))


def _forks(scenario: Scenario) -> dict[str, Array]:
    """For each default zone that has any, the first buses of its branches. The trunk stays with the largest."""
    buses, devices = scenario.buses, scenario.devices
    behind = sums_below(buses.parent, np.bincount(devices.bus, minlength=len(buses)))
    heads = stiff_branches(buses, devices)
    heads = heads[behind[heads] >= _FEWEST_DEVICES]
    heads = heads[np.argsort(-behind[heads], kind="stable")]
    heads = np.delete(heads, np.unique(buses.parent[heads], return_index=True)[1])
    pairs, counts = np.unique(
        np.c_[devices.zone, _part_of_bus(scenario, heads)[devices.bus]], axis=0, return_counts=True
    )
    zone, head = pairs[counts >= _FEWEST_DEVICES].T
    forked = {scenario.zones[each]: head[zone == each] for each in np.flatnonzero(np.bincount(zone) > 1)}
    return {name: forked[name] for name in scenario.default_zones if name in forked}


def _part_of_bus(scenario: Scenario, heads: Array) -> Array:
    parent = scenario.buses.parent.copy()
    parent[heads] = -1
    return tops(parent)


def _cut(scenario: Scenario, heads: Mapping[str, Array]) -> Scenario:
    """The first part of each keeps its number."""
    if not heads or len(scenario.zones) + sum(map(len, heads.values())) > limits.MAX_ZONES:
        return scenario
    names, devices, zone = list(scenario.zones), scenario.devices, scenario.devices.zone.copy()
    for name, own_heads in heads.items():
        rows = np.flatnonzero(devices.zone == (number := scenario.zones.index(name)))
        found, part = np.unique(_part_of_bus(scenario, own_heads)[devices.bus[rows]], return_inverse=True)
        zone[rows] = np.where(part == 0, number, len(names) - 1 + part)
        names[number], *others = (part_name(name, bus) for bus in scenario.buses.name[found].tolist())
        names += others
    return replace(scenario, zones=tuple(names), devices=replace(devices, zone=zone))
