"""A scenario as parts that cannot affect each other, so that each can be run and judged alone."""

from dataclasses import fields, replace
from typing import TypeVar

import numpy as np

from fairvolt.scenario.earshot import sources_in_reach
from fairvolt.scenario.links import pieces, rows_of_each
from fairvolt.scenario.model import Buses, Devices, LineSwitches, Scenario
from fairvolt.scenario.tree import tops
from fairvolt.units import Array

Columns = TypeVar("Columns", Buses, Devices, LineSwitches)


def split(scenario: Scenario) -> list[Scenario]:
    """Parts that share no source, tie, zone, link or air. Wires with no device on them go with the first part."""
    buses, devices = scenario.buses, scenario.devices
    if scenario.circuit is not None or not len(devices):
        return [scenario]
    source = tops(buses.parent)
    fed_by = source[devices.bus]
    linked = fed_by[scenario.links]
    joins = [np.column_stack([fed_by, len(buses) + devices.zone.astype(int)]), linked[linked[:, 0] != linked[:, 1]]]
    joins.append(source[scenario.line_switches.ends])
    joins.append(sources_in_reach(scenario, source))
    part = pieces(np.concatenate(joins), len(buses) + len(scenario.zones))[source]
    peopled = np.unique(part[devices.bus])
    if len(peopled) == 1:
        return [scenario]
    part[~np.isin(part, peopled)] = peopled[0]
    return [subset(scenario, rows) for rows in rows_of_each(part)]


def subset(scenario: Scenario, bus_rows: Array) -> Scenario:
    """These buses, which must include their parents, with their devices. Every event stays, even if it hits nothing."""
    new_bus = _new_rows(bus_rows, len(scenario.buses))
    device_rows = np.flatnonzero(new_bus[scenario.devices.bus] >= 0)
    new_device = _new_rows(device_rows, len(scenario.devices))
    buses, devices = take(scenario.buses, bus_rows), take(scenario.devices, device_rows)
    links = new_device[scenario.links[new_device[scenario.links[:, 0]] >= 0]]
    switches = take(scenario.line_switches, new_bus[scenario.line_switches.ends].min(axis=1) >= 0)
    return replace(
        scenario,
        buses=replace(buses, parent=np.where(buses.parent < 0, -1, new_bus[buses.parent])),
        devices=replace(devices, bus=new_bus[devices.bus], recorded_bus=np.append(new_bus, -1)[devices.recorded_bus]),
        links=links[links[:, 1] >= 0],
        line_switches=replace(switches, a=new_bus[switches.a], b=new_bus[switches.b]),
        events=tuple(
            replace(event, buses=_kept(new_bus[event.buses]), devices=_kept(new_device[event.devices]))
            for event in scenario.events
        ),
    )


def take(columns: Columns, rows: Array) -> Columns:
    """These rows of every column."""
    return type(columns)(**{field.name: getattr(columns, field.name)[rows] for field in fields(columns)})


def _new_rows(kept: Array, size: int) -> Array:
    rows = np.full(size, -1)
    rows[kept] = np.arange(len(kept))
    return rows


def _kept(rows: Array) -> Array:
    return rows[rows >= 0]
