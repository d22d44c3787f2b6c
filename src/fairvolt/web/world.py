"""What never changes during a run, as the pages need it. Buses and devices come region after region."""

from collections.abc import Iterable, Mapping, Sequence
from typing import Any

import numpy as np

from fairvolt.grid.tree import Tree
from fairvolt.scenario.model import Event, Scenario
from fairvolt.units import Array
from fairvolt.web.packing import pack

_NO_FEEDER = "(no feeder)"


class World:
    def __init__(self, regions: Sequence[Scenario]) -> None:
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
        self.distance_m = self._along_the_wires()

    def of_buses(self, column: str) -> Array:
        return np.concatenate([getattr(region.buses, column) for region in self.regions])

    def of_devices(self, column: str) -> Array:
        return np.concatenate([getattr(region.devices, column) for region in self.regions])

    def _along_the_wires(self) -> Array:
        x_m, y_m = self.of_buses("x_m"), self.of_buses("y_m")
        length_m = np.hypot(x_m - x_m[self.parent], y_m - y_m[self.parent]) * (self.parent >= 0)
        tree = Tree(self.parent)
        return tree.above(length_m[tree.bus])[tree.place]

    def for_page(self, info: Mapping[str, Any]) -> dict[str, Any]:
        """`info` describes the run, as in a record's run.json."""
        scenario = self.regions[0]
        about = {"control": "rule {}", "mode": "{}", "seed": "seed {}", "hosts": "{} hosts"}
        return {
            "name": scenario.name,
            "about": [text.format(info[key]) for key, text in about.items() if info.get(key) is not None],
            "hosts": info.get("hosts", 0),
            "duration_s": scenario.duration_s,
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
                **{column: pack(self.of_devices(column)) for column in ("kind", "zone")},
                **{
                    column: pack(self.of_devices(column), 1000) for column in ("kva", "kw", "kwh", "soc_min", "soc_max")
                },
            },
        }

    def events_for_page(self, events_by_region: Iterable[Iterable[Event]]) -> list[dict[str, Any]]:
        """Each event once, in words, though every region has its own part of it."""
        parts: dict[int, list[Event]] = {}
        for events in events_by_region:
            for event in events:
                parts.setdefault(event.number, []).append(event)
        told = [{"at_s": pieces[0].at_s, "text": self._in_words(pieces)} for pieces in parts.values()]
        return sorted(told, key=lambda event: event["at_s"])

    def _in_words(self, pieces: Sequence[Event]) -> str:
        event = pieces[0]
        words = [event.kind]
        for name, value in sorted(event.fields.items(), key=lambda field: field[0].endswith("_s")):
            if name == "profile" or value is True:
                words.append(name.replace("_", " "))
            elif value:
                text = value if isinstance(value, str) else ", ".join(f"{number:g}" for number in np.ravel(value))
                words.append(f"{name.removesuffix('_s')} {text}{' s' if name.endswith('_s') else ''}")
            elif name in ("to", "scale", "loss"):
                words.append(f"{name} 0")
        on_buses = event.kind in ("load", "source")
        hit = sum(len(piece.buses if on_buses else piece.devices) for piece in pieces)
        if hit < len(self.parent if on_buses else self.device_bus) and "hosts" not in event.fields:
            words.append(f"on {hit:,} of the {'buses' if on_buses else 'devices'}")
        return " ".join(words)
