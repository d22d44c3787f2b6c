"""From an event's selectors to the rows that it hits, and back."""

from collections.abc import Mapping, Sequence
from functools import cached_property, lru_cache, partial
from typing import Any

import numpy as np

from fairvolt.scenario import keys
from fairvolt.scenario.model import Buses, Devices
from fairvolt.scenario.problems import Problems, hint, quoted
from fairvolt.scenario.tables import rows_by_name
from fairvolt.units import Array

SELECTOR_KEYS = {
    "feeders": keys.list_of(keys.text),
    "buses": keys.list_of(keys.text),
    "devices": keys.list_of(keys.text),
    "box": keys.list_of(keys.coordinate, 4),
}


def has_selector(table: object) -> bool:
    return isinstance(table, Mapping) and not SELECTOR_KEYS.keys().isdisjoint(table)


@lru_cache(maxsize=2)
def _all_rows(count: int) -> Array:
    """Shared, or each of a large fleet's orders would take megabytes."""
    return np.arange(count)


class Selector:
    """Feeders, buses and a box hit those buses with their devices; devices hit themselves and their buses."""

    def __init__(self, buses: Buses, devices: Devices, is_part: bool = False) -> None:
        """A part of a fleet takes a name that it lacks for one of another part."""
        self._is_part = is_part
        self._buses = buses
        self._devices = devices
        self.everything = _all_rows(len(buses)), _all_rows(len(devices))

    def resolve(self, table: Mapping[str, Any], where: str, problems: Problems) -> tuple[Array, Array]:
        """The rows of the buses and of the devices that any of the table's selectors hits."""
        if not has_selector(table):
            return self.everything
        find = partial(_find, problems=None if self._is_part else problems)
        buses = self._in_box(table["box"]) if "box" in table else np.zeros(len(self._buses), bool)
        if "feeders" in table:
            feeders = find(table["feeders"], self._feeder_index, f"{where}, feeders")
            buses |= np.isin(self._feeder, feeders)
        if "buses" in table:
            buses[find(table["buses"], self._bus_index, f"{where}, buses")] = True
        devices = buses[self._devices.bus]
        if "devices" in table:
            named = find(table["devices"], self._device_index, f"{where}, devices")
            devices[named] = buses[self._devices.bus[named]] = True
        return np.flatnonzero(buses), np.flatnonzero(devices)

    def describe(self, bus_rows: Array, device_rows: Array, *, by_device: bool = False) -> dict[str, Any]:
        """Short selectors that resolve to these rows; with `by_device`, the devices' names if they do."""
        bus_of = self._devices.bus
        buses, devices = np.zeros(len(self._buses), bool), np.zeros(len(bus_of), bool)
        buses[bus_rows] = devices[device_rows] = True
        if by_device and len(np.unique(bus_of[devices])) >= len(bus_rows):
            return {"devices": self._devices.name[devices].tolist()}
        if buses.all() and devices.all():
            return {}
        buses[bus_of[~devices]] = False
        if not buses.any():
            return {"devices": self._devices.name[devices].tolist()}
        table: dict[str, Any] = {"devices": self._devices.name[devices & ~buses[bus_of]].tolist()}
        covered = ~np.isin(self._feeder, self._feeder[~buses]) & (self._buses.feeder != "")
        x_m, y_m = self._buses.x_m[buses], self._buses.y_m[buses]
        box = [float(x_m.min()), float(y_m.min()), float(x_m.max()), float(y_m.max())]
        if (buses & ~covered).sum() > 4 and np.array_equal(self._in_box(box), buses):
            table["box"] = box
        else:
            table["feeders"] = list(dict.fromkeys(self._buses.feeder[covered]))
            table["buses"] = self._buses.name[buses & ~covered].tolist()
        return {key: value for key, value in table.items() if value}

    def _in_box(self, box: Sequence[float]) -> Array:
        (x0, x1), (y0, y1) = sorted(box[0::2]), sorted(box[1::2])
        x_m, y_m = self._buses.x_m, self._buses.y_m
        return (x0 <= x_m) & (x_m <= x1) & (y0 <= y_m) & (y_m <= y1)

    @cached_property
    def _feeder_index(self) -> dict[str, int]:
        return {name: i for i, name in enumerate(dict.fromkeys(self._buses.feeder))}

    @cached_property
    def _feeder(self) -> Array:
        return np.fromiter(map(self._feeder_index.get, self._buses.feeder), int, len(self._buses))

    @cached_property
    def _bus_index(self) -> dict[str, int]:
        return rows_by_name(self._buses.name)

    @cached_property
    def _device_index(self) -> dict[str, int]:
        return rows_by_name(self._devices.name)


def _find(names: Sequence[str], index: Mapping[str, int], where: str, problems: Problems | None) -> Array:
    rows = np.array([index.get(name.strip(), -1) for name in names], int)
    unknown = np.flatnonzero(rows < 0).tolist()
    if problems:
        problems.add_each(where, unknown, lambda i: f"{where}: there is no {quoted(names[i])}{hint(names[i], index)}")
    return rows[rows >= 0]
