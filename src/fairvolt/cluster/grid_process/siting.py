"""Gives each new device its zone, its host and its radio links."""

from collections.abc import Sequence

import numpy as np

from fairvolt.cluster.grid_process.description import Description
from fairvolt.errors import InputError
from fairvolt.grid.distance import nearest_by
from fairvolt.opendss.zoning import regulators_feeding
from fairvolt.scenario.join import Join, bus_rows, with_device
from fairvolt.scenario.line_switches import segment_heads
from fairvolt.scenario.model import Scenario
from fairvolt.scenario.return_paths import NO_RETURN, ReturnPaths
from fairvolt.scenario.tree import sums_along
from fairvolt.units import KVAR_SHARE, Array

# The most links that a newcomer makes, or that a device takes from later ones. A host's rows are all as wide as its
# widest.
_LINKS_LIMIT = 16
_MOST_OWN_SHIFT_PU = 0.25
_MOST_PER_KVA = {"kw": 10, "kwh": 100, "ramp_kw_s": 200}
_LEAST_WATTS, _MOST_TIMES_NEAREST = 1000, 4


class Siting:
    """For devices that are installed together. One may link to an earlier one."""

    def __init__(self, scenario: Scenario, hosts: Array, described: Sequence[Description]) -> None:
        self.joins: list[Join] = []
        self._scenario, buses, devices = scenario, scenario.buses, scenario.devices
        names = [each.bus for each in described]
        self._bus_rows = dict(zip(names, bus_rows(scenario, names).tolist(), strict=True))
        self._place_m = buses.x_m + 1j * buses.y_m
        self._pu_per_kw, self._pu_per_kvar = (
            sums_along(buses.parent, np.where(buses.parent < 0, 0, ohm / (1000 * buses.kv**2)))
            for ohm in (buses.r_ohm, buses.x_ohm)
        )
        self._paths = None if scenario.circuit is None else ReturnPaths(scenario.circuit)
        self._nearest_by_zone: dict[str | None, Array] = {}
        # For each device, with room for the new ones.
        later_links = scenario.links[~scenario.in_table[scenario.links[:, 1]], 0]
        self._later_links = np.bincount(later_links, minlength=len(devices) + len(described))
        self._ids, self._hosts, self._buses, self._zones = (
            np.r_[column, np.full(len(described), -1)] for column in (devices.id, hosts, devices.bus, devices.zone)
        )

    def add(self, device_id: int, described: Description) -> None:
        """It takes the zone of the electrically nearest device, and links to that one and the nearest on the map."""
        name, bus_name, zone, kind, ratings = described
        scenario, bus = self._scenario, self._bus_rows[bus_name]
        if (nearest := self._nearest(bus, zone)) < 0:
            raise InputError(f"no device{' of that zone' * bool(zone)} shares a source with bus {bus_name!r}")
        if zone:
            self._check_zone(bus, nearest)
        if self._paths and self._paths.lacking(scenario.buses.name[[bus]], np.array([ratings["kva"]])):
            raise InputError(f"bus {bus_name!r} {NO_RETURN}")
        self._check_size(bus, ratings, float(scenario.devices.kva[nearest]))
        row = len(scenario.devices) + len(self.joins)
        has_room = (self._zones[:row] == self._zones[nearest]) & (self._later_links[:row] < _LINKS_LIMIT)
        if not has_room[nearest] and (other := _nearest_alike(with_device(scenario, *self.joins), has_room)[bus]) >= 0:
            nearest = other
        has_room[nearest] = True
        rows = np.flatnonzero(has_room)
        apart_m = np.where(rows == nearest, -1, abs(self._place_m[self._buses[rows]] - self._place_m[bus]))
        rows = rows[apart_m.argsort(kind="stable")[: np.clip(scenario.radio.neighbors, 1, _LINKS_LIMIT)]]
        self._later_links[rows] += 1
        self._ids[row], self._buses[row] = device_id, bus
        self._hosts[row], self._zones[row] = self._hosts[nearest], self._zones[nearest]
        neighbors, hosts = self._ids[rows].tolist(), self._hosts[rows].tolist()
        self.joins.append(Join(device_id, name, bus_name, kind, ratings, neighbors, hosts))

    def _nearest(self, bus: int, zone: str | None) -> int:
        """The nearest of the devices that were there before."""
        if zone not in self._nearest_by_zone:
            zones, of_device = self._scenario.zones, self._scenario.devices.zone
            eligible = (of_device == (zones.index(zone) if zone in zones else -1)) | (zone is None)
            self._nearest_by_zone[zone] = _nearest_alike(self._scenario, eligible)
        return int(self._nearest_by_zone[zone][bus])

    def _check_zone(self, bus: int, nearest: int) -> None:
        """A newcomer follows its nearest device from zone to zone, so a transfer must not part the two."""
        scenario, devices, beside = self._scenario, self._scenario.devices, self._nearest(bus, None)
        if nearest != beside and not scenario.line_switches.normally_closed.all():
            own, named, usual = segment_heads(scenario)[[bus, devices.bus[nearest], devices.bus[beside]]]
            if own == usual != named:
                raise InputError(
                    f"bus {scenario.buses.name[bus]!r} is in zone {scenario.zones[devices.zone[beside]]!r} while the "
                    "switches are in their normal state. Name that zone, or none: the device then follows its section"
                )

    def _check_size(self, bus: int, ratings: dict[str, float], nearest_kva: float) -> None:
        for name, most_per_kva in _MOST_PER_KVA.items():
            if ratings[name] > most_per_kva * ratings["kva"] > 0:
                raise InputError(
                    f"`{name}` is {ratings[name]:g} for {ratings['kva']:g} kVA; it counts kW or kWh, not watts or Wh"
                )
        if (size := max(ratings["kva"], ratings["kw"])) >= max(_LEAST_WATTS, _MOST_TIMES_NEAREST * nearest_kva):
            raise InputError(
                f"{size:g} beside a device of {nearest_kva:g} kVA: `kw` and `kva` are in kW and kVA, not watts. "
                "A plant that really is so large belongs in devices.csv"
            )
        shift_pu = self._pu_per_kw[bus] * ratings["kw"] + self._pu_per_kvar[bus] * KVAR_SHARE * ratings["kva"]
        if shift_pu > _MOST_OWN_SHIFT_PU:
            raise InputError(
                f"this device alone would move its bus by {shift_pu:.2g} pu; "
                "`kw` and `kva` are in kW and kVA, not watts"
            )


def _nearest_alike(scenario: Scenario, eligible: Array) -> Array:
    """The nearest device for each bus.

    A newcomer follows it from zone to zone, so a switch or regulator counts as far. Its own phases come first.
    """
    parent, ohm = scenario.buses.parent, np.hypot(scenario.buses.r_ohm, scenario.buses.x_ohm)
    parts = [segment_heads(scenario), *([] if scenario.circuit is None else [regulators_feeding(scenario)])]
    length = ohm + ohm.sum() * sum(part != part[parent] for part in parts)
    nearest, phase = nearest_by(scenario, eligible, length), scenario.buses.feeder
    for each in [] if scenario.circuit is None else np.unique(phase):
        alike = nearest_by(scenario, eligible & (phase[scenario.devices.bus] == each), length)
        nearest = np.where((phase == each) & (alike >= 0), alike, nearest)
    return nearest
