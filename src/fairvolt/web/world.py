"""The wires and devices, as the pages need them. Buses and devices come region after region."""

from collections.abc import Mapping, Sequence
from dataclasses import replace
from functools import lru_cache
from typing import Any

import numpy as np

from fairvolt.audit.results.series import Series
from fairvolt.scenario.imported import with_inverters_watched
from fairvolt.scenario.model import Scenario
from fairvolt.signals import Why
from fairvolt.units import ROW_KINDS, STEPPER, Array
from fairvolt.web.packing import pack
from fairvolt.web.steppers import steppers_for_page
from fairvolt.web.wiring import along_the_wires, battery_moves, line_switches_for_page, outages

_NO_FEEDER = "(no feeder)"


def with_new_customers(region: Scenario) -> Scenario:
    """An inverter that was installed during the run is drawn throughout, and so its bus is a customer throughout."""
    if region.circuit is None:
        return region
    return replace(region, buses=with_inverters_watched(region.buses, region.devices, region.circuit))


class World:
    def __init__(self, regions: Sequence[Scenario], hosts: Array | None = None) -> None:
        """`hosts` has the host of each device of the whole scenario, where that is known."""
        self.regions = regions
        self.zones = regions[0].zones
        names, self.bus_feeder = np.unique(self.of_buses("feeder"), return_inverse=True)
        # Sources and substations, whose feeder has no name, go last.
        unnamed = int(names[0] == "")
        self.feeders: list[str] = np.roll(names, -unnamed).tolist()
        self.bus_feeder = (self.bus_feeder - unnamed) % len(names)
        starts = np.cumsum([0, *(len(region.buses) for region in regions[:-1])])
        placed = list(zip(regions, starts, strict=True))
        self.parent = np.concatenate([np.where(r.buses.parent < 0, -1, r.buses.parent + start) for r, start in placed])
        self.device_bus = np.concatenate([region.devices.bus + start for region, start in placed])
        ids = self.of_devices("id")
        self.device_host = np.full(len(ids), -1) if hosts is None else hosts[np.sort(ids).searchsorted(ids)]
        self.distance_m = along_the_wires(self.parent, self.of_buses("x_m"), self.of_buses("y_m"))
        self.outages = [each for r, start in placed for each in outages(r, self.bus_feeder[start:][: len(r.buses)])]
        self._battery_moves = lru_cache(len(regions))(
            lambda at, ticks: battery_moves(regions[at], np.frombuffer(ticks))
        )

    def zone_batteries(self, ticks: Array, series: Sequence[Series]) -> Array:
        """(ticks, zones): how many each has. One that was installed counts from when it first was in a group."""
        counts = np.zeros((len(ticks), len(self.zones)), int)
        for at, (region, own) in enumerate(zip(self.regions, series, strict=True)):
            (changes, rows, groups), from_tick = own.group_history, np.where(region.in_table, 0, np.inf)
            joins = (groups >= 0) & (rows < len(from_tick))
            np.minimum.at(from_tick, rows[joins], changes[joins])
            for tick, zone, gained in self._battery_moves(at, from_tick.tobytes()):
                counts[ticks >= tick, zone] += gained
        return counts

    def of_buses(self, column: str) -> Array:
        return np.concatenate([getattr(region.buses, column) for region in self.regions])

    def of_devices(self, column: str) -> Array:
        return np.concatenate([getattr(region.devices, column) for region in self.regions])

    def for_page(self, info: Mapping[str, Any]) -> dict[str, Any]:
        """`info` describes the run, as in a record's run.json."""
        scenario = self.regions[0]
        about = {"control": "rule {}", "mode": "{}", "seed": "seed {}", "hosts": "{} hosts"}
        members = "member regulators" if (self.of_devices("kind") == STEPPER).any() else None
        info = {**info, "members": members, "channel": scenario.radio.channel or None}
        about |= {"members": "{}", "channel": "channel {}"}
        return {
            "name": scenario.name,
            "about": [text.format(info[key]) for key, text in about.items() if info.get(key) is not None],
            "hosts": info.get("hosts", 0),
            "duration_s": None if "budget_bytes" in info else scenario.duration_s,  # that of a record that rolls
            "starts_at_h": scenario.starts_at_h,
            "band_pu": scenario.band_pu,
            "channel": scenario.radio.channel,
            "kinds": ROW_KINDS,
            "whys": {why.value: why.name for why in Why},
            "steppers": steppers_for_page(self.regions),
            "lineSwitches": line_switches_for_page(self.regions),
            "zones": self.zones,
            "feeders": [name or _NO_FEEDER for name in self.feeders],
            "buses": {
                "name": self.of_buses("name").tolist(),
                "parent": pack(self.parent),
                "feeder": pack(self.bus_feeder),
                "watched": pack(self.of_buses("watched")),
                "distance_m": pack(self.distance_m, 10),
                **{column: pack(self.of_buses(column), 100) for column in ("x_m", "y_m")},
            },
            "devices": {
                "name": self.of_devices("name").tolist(),
                "bus": pack(self.device_bus),
                "host": pack(self.device_host),
                **{column: pack(self.of_devices(column)) for column in ("kind", "zone")},
                **{column: pack(self.of_devices(column), 1000) for column in ("kva", "kw", "kwh", "soc_max")},
            },
        }
