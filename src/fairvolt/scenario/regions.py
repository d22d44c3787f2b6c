"""A scenario as parts that cannot affect each other, so that each can be run and judged alone."""

from collections.abc import Iterator, Sequence
from dataclasses import fields, replace
from functools import cached_property
from typing import NamedTuple, TypeVar

import numpy as np

from fairvolt.scenario.earshot import sources_in_reach
from fairvolt.scenario.links import pieces, rows_of_each
from fairvolt.scenario.model import Buses, Devices, Event, LineSwitches, Scenario
from fairvolt.scenario.tree import tops
from fairvolt.units import Array

Columns = TypeVar("Columns", Buses, Devices, LineSwitches)

_NO_ROWS = np.empty(0, int)


class _SharedEvent(NamedTuple):
    elsewhere: Event  # as every region has it that it does not hit
    buses: dict[int, Array]  # by region
    devices: dict[int, Array]

    def in_region(self, number: int) -> Event:
        if number not in self.buses and number not in self.devices:
            return self.elsewhere
        buses, devices = self.buses.get(number, _NO_ROWS), self.devices.get(number, _NO_ROWS)
        return replace(self.elsewhere, buses=buses, devices=devices)


class Regions:
    """Sets of buses that include their parents, each with its devices. The fleet is sorted once, however many they are.

    Without `bus_rows` they are the parts that share no source, tie, zone, link or air.
    """

    def __init__(self, scenario: Scenario, bus_rows: list[Array] | None = None, is_whole: bool = False) -> None:
        self.scenario, self.bus_rows = scenario, bus_rows or _independent_buses(scenario)
        self._is_whole = is_whole or (not bus_rows and len(self) == 1)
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
            events=tuple(each.in_region(number) for each in self._events),
        )

    def together(self, groups: Sequence[Sequence[int]]) -> "Regions":
        """Each group of these regions as one."""
        if len(groups) == 1 and len(groups[0]) == len(self):
            return self if self._is_whole else Regions(self.scenario, [np.arange(len(self.scenario.buses))], True)
        return Regions(self.scenario, [np.sort(np.concatenate([self.bus_rows[n] for n in own])) for own in groups])

    def share_out(self, event: Event) -> list[Event]:
        """An event of the whole scenario, as each region has it."""
        if self._is_whole:
            return [event]
        return list(map(self._shared([event])[0].in_region, range(len(self))))

    @cached_property
    def _events(self) -> list[_SharedEvent]:
        return self._shared(self.scenario.events)

    def _shared(self, events: Sequence[Event]) -> list[_SharedEvent]:
        buses = _hits([event.buses for event in events], self._of_bus, self._new_bus)
        devices = _hits([event.devices for event in events], self.of_device, self._new_device)
        elsewhere = (replace(event, buses=_NO_ROWS, devices=_NO_ROWS) for event in events)
        return list(map(_SharedEvent, elsewhere, buses, devices))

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


def _hits(selections: list[Array], region: Array, place: Array) -> list[dict[int, Array]]:
    """Each one's rows, by the regions that it hits. Events with no selector share one array, as do their parts."""
    found = {}
    for key, rows in {id(rows): rows for rows in selections}.items():
        rows = rows[region[rows] >= 0]
        groups = rows_of_each(region[rows])
        found[key] = {int(region[rows[own[0]]]): place[rows[own]] for own in groups}
    return [found[id(rows)] for rows in selections]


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
