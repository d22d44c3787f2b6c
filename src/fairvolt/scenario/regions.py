"""A scenario as parts that cannot affect each other, so that each can be run and judged alone."""

from collections.abc import Iterator
from dataclasses import fields, replace
from functools import cached_property
from typing import TypeVar

import numpy as np

from fairvolt.scenario.earshot import sources_in_reach
from fairvolt.scenario.links import pieces, rows_of_each
from fairvolt.scenario.model import Buses, Devices, Event, LineSwitches, Scenario
from fairvolt.scenario.tree import tops
from fairvolt.units import Array

Columns = TypeVar("Columns", Buses, Devices, LineSwitches)


class Regions:
    """Sets of buses that include their parents, each with its devices. The fleet is sorted once, however many they are.

    Without `bus_rows` they are the parts that share no source, tie, zone, link or air.
    """

    def __init__(self, scenario: Scenario, bus_rows: list[Array] | None = None) -> None:
        self.scenario, self.bus_rows = scenario, bus_rows or _independent_buses(scenario)
        self._is_whole = not bus_rows and len(self) == 1
        self._of_bus, self._new_bus = _places(self.bus_rows, len(scenario.buses))
        self.device_rows = self._by_region(np.arange(len(scenario.devices)), self._of_bus[scenario.devices.bus])
        self.of_device, self._new_device = _places(self.device_rows, len(scenario.devices))

    def __len__(self) -> int:
        return len(self.bus_rows)

    def __iter__(self) -> Iterator[Scenario]:
        return map(self.__getitem__, range(len(self)))

    def __getitem__(self, number: int) -> Scenario:
        """Every event stays, even if it hits nothing."""
        if self._is_whole:
            return self.scenario
        scenario, bus_rows = self.scenario, self.bus_rows[number]
        buses, devices = take(scenario.buses, bus_rows), take(scenario.devices, self.device_rows[number])
        switches = take(scenario.line_switches, (self._of_bus[scenario.line_switches.ends] == number).all(axis=1))

        def new(rows: Array) -> Array:
            return np.where((rows >= 0) & (self._of_bus[rows] == number), self._new_bus[rows], -1)

        return replace(
            scenario,
            buses=replace(buses, parent=new(buses.parent)),
            devices=replace(devices, bus=new(devices.bus), recorded_bus=new(devices.recorded_bus)),
            links=self._new_device[scenario.links[self._link_rows[number]]],
            line_switches=replace(switches, a=new(switches.a), b=new(switches.b)),
            events=tuple(each[number] for each in self._events),
        )

    def share_out(self, event: Event) -> list[Event]:
        """An event of the whole scenario, as each region has it."""
        if self._is_whole:
            return [event]
        buses = self._by_region(self._new_bus[event.buses], self._of_bus[event.buses])
        devices = self._by_region(self._new_device[event.devices], self.of_device[event.devices])
        return [replace(event, buses=own[0], devices=own[1]) for own in zip(buses, devices, strict=True)]

    @cached_property
    def _events(self) -> list[list[Event]]:
        return list(map(self.share_out, self.scenario.events))

    @cached_property
    def _link_rows(self) -> list[Array]:
        a, b = self.of_device[self.scenario.links].T
        return self._by_region(np.arange(len(a)), np.where(a == b, a, -1))

    def _by_region(self, values: Array, region: Array) -> list[Array]:
        """In their order, and without those of region -1."""
        order = region.argsort(kind="stable")
        return np.split(values[order], region[order].searchsorted(np.arange(len(self))))[1:]


def split(scenario: Scenario) -> list[Scenario]:
    return list(Regions(scenario))


def subset(scenario: Scenario, bus_rows: Array) -> Scenario:
    return Regions(scenario, [bus_rows])[0]


def _independent_buses(scenario: Scenario) -> list[Array]:
    """Wires with no device on them go with the first part."""
    buses, devices = scenario.buses, scenario.devices
    if scenario.circuit is not None or not len(devices):
        return [np.arange(len(buses))]
    source = tops(buses.parent)
    fed_by = source[devices.bus]
    linked = fed_by[scenario.links]
    joins = [np.column_stack([fed_by, len(buses) + devices.zone.astype(int)]), linked[linked[:, 0] != linked[:, 1]]]
    joins.append(source[scenario.line_switches.ends])
    joins.append(sources_in_reach(scenario, source))
    part = pieces(np.concatenate(joins), len(buses) + len(scenario.zones))[source]
    peopled = np.unique(part[devices.bus])
    part[~np.isin(part, peopled)] = peopled[0]
    return list(rows_of_each(part))


def take(columns: Columns, rows: Array) -> Columns:
    """These rows of every column."""
    return type(columns)(**{field.name: getattr(columns, field.name)[rows] for field in fields(columns)})


def _places(groups: list[Array], size: int) -> tuple[Array, Array]:
    """Each row's group and its place there, or -1."""
    group, place = np.full((2, size), -1)
    for number, rows in enumerate(groups):
        group[rows], place[rows] = number, np.arange(len(rows))
    return group, place
