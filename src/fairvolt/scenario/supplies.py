"""Supplies: the wires of one source or one substation. A device cannot move the buses of another, so no zone spans two.

Sources or substations that a closed tie joins are one supply. So are substations that share a weak line.
An import has no names for its feeders, so there each feeder of a stiff busbar is a supply too.
"""

from collections.abc import Mapping
from dataclasses import replace

import numpy as np

from fairvolt.errors import InputError
from fairvolt.scenario import limits
from fairvolt.scenario.graphs import pieces
from fairvolt.scenario.imported import joined_buses, services, source_r_ohm
from fairvolt.scenario.model import Buses, Devices
from fairvolt.scenario.tree import most_below, sums_along, sums_below, tops
from fairvolt.scenario.zone_parts import part_name
from fairvolt.units import STEPPER, Array

PARTED = "it spans sources, substations or feeders, which cannot help each other, so each has a zone of its own"

_SUBTRANSMISSION_KV, _LOW_VOLTAGE_KV = 30.0, 1.0
_STEP_DOWN = 0.8
_STIFF_SHARE = 1 / 3  # the most of the fleet's swing below a substation that may arise above it
_BUSBAR_SHARE = 0.15  # the same for a feeder. At the first fork within one it is seldom under 0.3


def supplies(buses: Buses, devices: Devices, circuit: Mapping[str, Array] | None) -> Array:
    """For each bus, the bus at which its supply begins."""
    parent = buses.parent
    place = np.arange(len(buses)) if circuit is None else services(buses)
    line_kv = buses.kv * (1 if circuit is None else 3**0.5)
    is_branch = (parent >= 0) & (place != place[parent])
    is_substation = is_branch & _steps_down(line_kv[parent], line_kv)
    is_stiff = np.isin(place, place[parent[_stiffly_fed(buses, devices, is_branch, is_substation)]])
    is_head = (parent < 0) | (is_substation & is_stiff[parent])
    if circuit is None:
        return tops(np.where(is_head, -1, parent))

    is_primary = is_branch & (line_kv > _LOW_VOLTAGE_KV)
    r_ohm = np.where(parent < 0, source_r_ohm(buses, circuit), is_primary * buses.r_ohm)
    feeders = _feeder_heads(buses, devices, r_ohm, place, is_primary)
    busbar = np.full(len(buses), -1)  # by place
    busbar[place[feeders]], is_head[feeders] = place[parent[feeders]], True

    # The parents of an import are only a sketch, which lacks its closed ties.
    # Two secondaries of one transformer are joined too, but far more weakly than by a tie.
    ohm = np.hypot(buses.r_ohm, buses.x_ohm)
    fault_kva = np.divide(1000 * buses.kv**2, ohm, out=np.zeros(len(buses)), where=is_substation & (ohm > 0))
    a, b = joined_buses(buses, circuit, weak_kva=_STIFF_SHARE * fault_kva).T
    upper, lower = np.where(line_kv[a] > line_kv[b], [a, b], [b, a])
    within = ~(is_stiff[upper] & _steps_down(line_kv[upper], line_kv[lower]))
    within &= (busbar[place[a]] != place[b]) & (busbar[place[b]] != place[a])
    piece = pieces(np.column_stack([place[a], place[b]])[within], len(buses))[place]
    heads_first = np.argsort(~is_head, kind="stable")
    found, first = np.unique(piece[heads_first], return_index=True)
    return heads_first[first][np.searchsorted(found, piece)]


def supplies_by_feeder(buses: Buses, devices: Devices, circuit: Mapping[str, Array] | None) -> Array:
    """The same, but balanced tables are parted at their stiff busbars too. A zone may span these."""
    supply = supplies(buses, devices, circuit)
    return supply if circuit is not None else _feeders_of_tables(buses, devices, supply)


def stiff_branches(buses: Buses, devices: Devices) -> Array:
    """In balanced tables: the first buses of branches that hardly move each other, within a feeder too."""
    is_main = _main_lines(buses)[1]
    return _feeder_heads(buses, devices, is_main * buses.r_ohm, np.arange(len(buses)), is_main, _STIFF_SHARE)


def parted_by_supply(
    buses: Buses, devices: Devices, zones: tuple[str, ...], circuit: Mapping[str, Array] | None
) -> tuple[Devices, tuple[str, ...]]:
    """A zone that spans supplies becomes one for each, such as `A@west`. Other zones keep their names and numbers."""
    rows = np.flatnonzero(devices.kind != STEPPER)
    supply = supplies(buses, devices, circuit)[devices.bus[rows]]
    parts, part_of_row = np.unique(devices.zone[rows].astype(np.int64) * len(buses) + supply, return_inverse=True)
    was, head = np.divmod(parts, len(buses))
    parted = np.flatnonzero(np.bincount(was)[was] > 1)
    if not len(parted):
        return devices, zones
    names, number = list(zones), was.copy()
    for part in parted.tolist():
        bus = buses.name[head[part]]
        name = part_name(zones[was[part]], bus if circuit is None else bus.partition(".")[0])
        if part and was[part] == was[part - 1]:
            number[part] = len(names)
            names.append(name)
        else:
            names[was[part]] = name
    if len(names) > limits.MAX_ZONES:
        raise InputError(f"devices.csv: {len(names):,} zones, as none spans sources; the limit is {limits.MAX_ZONES:,}")
    zone = devices.zone.astype(int)
    zone[rows] = number[part_of_row]
    return replace(devices, zone=zone), tuple(names)


def _steps_down(upper_kv: Array, lower_kv: Array) -> Array:
    return (upper_kv >= _SUBTRANSMISSION_KV) & (lower_kv > _LOW_VOLTAGE_KV) & (lower_kv < _STEP_DOWN * upper_kv)


def _stiffly_fed(buses: Buses, devices: Devices, is_branch: Array, is_substation: Array) -> Array:
    """The substations whose high side the whole fleet moves little, beside what it does to their own buses."""
    if not is_substation.any():
        return is_substation
    kva_below = sums_below(buses.parent, np.bincount(devices.bus, devices.kva, len(buses)))
    swing = sums_along(buses.parent, is_branch * kva_below * np.hypot(buses.r_ohm, buses.x_ohm) / buses.kv**2)
    widest = np.zeros(len(buses))
    np.maximum.at(widest, tops(np.where(is_substation, -1, buses.parent)), swing)
    return is_substation & (swing[buses.parent] < _STIFF_SHARE * widest)


def _main_lines(buses: Buses) -> tuple[Array, Array]:
    """The buses that may head a feeder, and those that are on no service drop.

    A busbar is a bus of no feeder. At low voltage only a name tells a feeder from a service drop.
    """
    is_named = buses.feeder != ""
    is_primary, leaves_busbar = buses.kv > _LOW_VOLTAGE_KV, (buses.parent >= 0) & ~is_named[buses.parent]
    may_head = leaves_busbar & (is_primary | is_named)
    return may_head, (buses.parent >= 0) & (is_primary | (sums_along(buses.parent, may_head & ~is_primary) > 0))


def _feeders_of_tables(buses: Buses, devices: Devices, station: Array) -> Array:
    rows, (may_head, is_main) = np.arange(len(buses)), _main_lines(buses)
    parent = np.where(station == rows, -1, buses.parent)
    busbars: dict[int, dict[str | int, list[int]]] = {}
    for head in _feeder_heads(buses, devices, is_main * buses.r_ohm, rows, may_head).tolist():
        busbars.setdefault(buses.parent[head], {}).setdefault(buses.feeder[head] or head, []).append(head)
    for feeders in (feeders for feeders in busbars.values() if len(feeders) > 1):
        for first, *namesakes in feeders.values():
            parent[first], parent[namesakes] = -1, first
    return tops(parent)


def _feeder_heads(
    buses: Buses, devices: Devices, r_ohm: Array, place: Array, may_head: Array, most_share: float = _BUSBAR_SHARE
) -> Array:
    """The first buses of branches that leave one place, and whose power hardly moves each other.

    A spill acts through resistance. Loads count beside the fleet, so that a few roofs are not each a feeder.
    """
    kw_below = sums_below(buses.parent, np.bincount(devices.bus, devices.kva, len(buses)) + abs(buses.load_kw))
    swing = sums_along(buses.parent, kw_below * r_ohm / buses.kv**2)
    rows = np.flatnonzero(may_head & (swing[buses.parent] < most_share * most_below(buses.parent, swing)))
    rows = rows[np.unique(place[rows], return_index=True)[1]]
    leaves = place[buses.parent[rows]]
    return rows[np.bincount(leaves)[leaves] > 1]
