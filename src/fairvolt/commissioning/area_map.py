"""The map that a controller holds of its area and those tied to it, and how it commissions itself from that.

Hosts and agents import this, so it needs only NumPy.
"""

import base64
import io
import zlib
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field, fields, replace
from functools import cached_property
from typing import Any, ClassVar

import numpy as np

from fairvolt.commissioning.switch_rises import rises_pu
from fairvolt.commissioning.wires import study_care, study_swings
from fairvolt.control.facts.fact import Fact, FactKind, Key
from fairvolt.control.settings import NOBODY, Fleet, blank_settings, padded
from fairvolt.grid.balanced import BalancedNetwork
from fairvolt.grid.live_tree import LiveWires, rewired
from fairvolt.scenario.model import Buses, Devices, InverterSettings, LineSwitches, Scenario
from fairvolt.scenario.tree import feeder_heads, sums_along, tops
from fairvolt.units import STEPPER, Array

OPEN, CLOSED = b"\0", b"\1"

OF_THE_PLACE = ["zone", "swing_pu", "zone_swing_pu", "district", "sway", "outswayed"]
OF_THE_DEVICE = [
    "margin_pu",
    "ward",
    "ward_margin_pu",
    "ward_sun_pu",
    "ward_lacks_curve",
    "housemate_help_pu",
    "allowance_pu",
    "lead_pu",
]
_STUDIES_KEPT = 3  # while news spreads, the rows of a batch know different parts of it
_TABLES = {"buses": Buses, "devices": Devices, "line_switches": LineSwitches}


def switch_key(name: str) -> Key:
    return FactKind.SWITCH.value, zlib.crc32(name.encode())


@dataclass(eq=False)
class AreaMap:
    """Implements `control.settings.WireMap`."""

    scenario: Scenario  # with its switches in their normal states, and `takes_part` for those enrolled at the start
    zones: Array  # whose controllers hold it
    concerns: Array  # for each switch, the zones that must know its state, padded with NOBODY
    tie_zone: Array  # for each bus at the end of a tie, the zone of what it would feed
    guardians: Array  # (among the enrolled, or all; within its switches, or anywhere; bus): a device's row, or -1
    checks: Array
    _studies: dict[frozenset[str], "Study"] = field(default_factory=dict, init=False)

    of_the_place: ClassVar[Sequence[str]] = OF_THE_PLACE
    of_the_device: ClassVar[Sequence[str]] = OF_THE_DEVICE

    @cached_property
    def switches(self) -> list[str]:
        return self.scenario.line_switches.name.tolist()

    def report(self, switch: str, closed: bool, version: int) -> Fact | None:
        if switch not in self.switches:
            return None
        zones = self.concerns[self.switches.index(switch)]
        return Fact(*switch_key(switch), version, tuple(zones[zones != NOBODY].tolist()), CLOSED if closed else OPEN)

    def moved(self, facts: Mapping[Key, Fact]) -> frozenset[str]:
        return frozenset(name for key, fact in facts.items() if (name := self._abnormal.get((key, fact.value))))

    def wires(self, moved: frozenset[str]) -> LiveWires:
        return rewired(self.scenario, self._closed(moved), self.zone_fed_from)

    def zone_fed_from(self, bus: int) -> Array | int:
        return int(self.tie_zone[bus])

    def new_study(self, moved: frozenset[str]) -> "Study":
        return Study(self, moved)

    def is_closed(self, moved: frozenset[str], switch: str) -> bool:
        return bool(self._closed(moved)[self.switches.index(switch)])

    def could_feed(self, moved: frozenset[str], switch: str) -> set[str]:
        switches, own = self.scenario.line_switches, self.switches.index(switch)
        at_an_edge = np.not_equal(*self.wires(moved).dead[switches.ends.T])
        names = switches.name[at_an_edge & at_an_edge[own] & ~self._closed(moved)].tolist()
        return {name for name in names if not self.wires(moved ^ {name}).dead[switches.ends[own]].any()}

    def rises_pu(self, moved: frozenset[str], switch: str, witnesses: list[int]) -> Array:
        live, devices = self.wires(moved if self.is_closed(moved, switch) else moved ^ {switch}), self.scenario.devices
        end, found_pu = self.scenario.line_switches.ends[self.switches.index(switch), :1], rises_pu(live.scenario)
        return np.where(
            live.dead[end], np.nan, found_pu[:, devices.bus[devices.id.searchsorted(witnesses)]] - found_pu[:, end]
        )

    def _study(self, moved: frozenset[str]) -> "Study":
        study = self._studies[moved] = self._studies.pop(moved) if moved in self._studies else self.new_study(moved)
        if len(self._studies) > _STUDIES_KEPT:
            del self._studies[next(iter(self._studies))]
        return study

    def have_left(self, moved: frozenset[str], ids: Array, zones: Array) -> Array:
        devices = self.scenario.devices
        place = np.minimum(devices.id.searchsorted(ids), len(devices) - 1)
        return (devices.id[place] == ids) & (devices.zone[place] == zones) & (self._study(moved).zone[place] != zones)

    def zone_of(self, moved: frozenset[str], device: int) -> int | None:
        return next(iter(self._study(moved).zone[self.scenario.devices.id == device].tolist()), None)

    def refitted(self, fleet: Fleet, moved: frozenset[str]) -> Fleet:
        study = self._study(moved)
        settings, place = fleet.settings.copy(), self.scenario.devices.id.searchsorted(fleet.settings["mapped_as"])
        if (touched := study.touched[place]).any():
            is_mapped = settings["mapped_as"] == settings["id"]
            for names, rows in ((self.of_the_place, touched), (self.of_the_device, touched & is_mapped)):
                for name in names:
                    settings[name][rows] = study.settings[name][place[rows]]
        relays = study.relays(fleet, settings["zone"])
        return replace(fleet, settings=settings, relays=relays, regulating=study.regulating(fleet, place))

    def text(self) -> str:
        scenario, data = self.scenario, io.BytesIO()
        arrays: dict[str, Any] = {name: getattr(self, name) for name in self._arrays()} | {"links": scenario.links}
        arrays["numbers"] = np.array(
            [scenario.source_pu, scenario.load, scenario.inverters.swing_error, len(scenario.zones)]
        )
        for table in _TABLES:
            for name, column in vars(getattr(scenario, table)).items():
                arrays[f"{table}.{name}"] = column.astype(str) if column.dtype == object else column
        np.savez(data, **arrays)
        return base64.b64encode(zlib.compress(data.getvalue(), 1)).decode()

    @classmethod
    def _arrays(cls) -> list[str]:
        return [each.name for each in fields(cls)[1:] if each.init]

    @classmethod
    def from_arrays(cls, saved: Mapping[str, Array]) -> "AreaMap":
        tables: dict[str, Any] = {
            table: kind(**{each.name: saved[key] for each in fields(kind) if (key := f"{table}.{each.name}") in saved})
            for table, kind in _TABLES.items()
        }
        source_pu, load, swing_error, zones = saved["numbers"].tolist()
        tables |= {
            "zones": ("",) * int(zones),
            "links": saved["links"],
            "inverters": InverterSettings(swing_error=swing_error),
        }
        return cls(Scenario("", 0, 0, source_pu, 0, load, **tables), *(saved[name] for name in cls._arrays()))

    def _closed(self, moved: frozenset[str]) -> Array:
        return self.scenario.line_switches.normally_closed ^ np.array([name in moved for name in self.switches])

    @cached_property
    def _abnormal(self) -> dict[tuple[Key, bytes], str]:
        switches = self.scenario.line_switches
        each = zip(switches.name.tolist(), switches.normally_closed, strict=True)
        return {(switch_key(name), OPEN if normally_closed else CLOSED): name for name, normally_closed in each}


class Study:
    """A map with some switches moved."""

    def __init__(self, area_map: AreaMap, moved: frozenset[str]) -> None:
        self._map, tables = area_map, area_map.scenario
        self._wires = area_map.wires(moved)
        was, parent, bus = tables.buses.parent, self._wires.scenario.buses.parent, tables.devices.bus
        self._has_new_path = sums_along(parent, parent != was) > 0
        heads, self.zone = feeder_heads(parent), self._wires.scenario.devices.zone
        on_changed_feeder = np.isin(heads[bus], np.array([heads, feeder_heads(was)])[:, self._has_new_path])
        # One that is told that it is dead has no use for other settings, and if that is wrong its own are the best.
        self.touched = np.isin(self.zone, self.zone[on_changed_feeder]) & ~self._wires.off_grid

    @cached_property
    def settings(self) -> Array:
        live = self._wires.scenario
        live = replace(live, links=live.links[~self._wires.off_grid[live.links].any(axis=1)])
        network, settings = BalancedNetwork(live, self._wires.dead), blank_settings(len(live.devices))
        settings["zone"], settings["enrolled"] = live.devices.zone, live.devices.takes_part
        responses = study_swings(live, network, settings)
        study_care(live, network, settings, responses, np.zeros(len(settings), int), self._guardians)
        return settings

    def regulating(self, fleet: Fleet, place: Array) -> Array | None:
        return fleet.regulating

    def relays(self, fleet: Fleet, own_zone: Array) -> Array:
        """The zones that they were commissioned to relay, and those that their neighbors now have."""
        ids, has_zone = self._map.scenario.devices.id, self._map.scenario.devices.kind != STEPPER
        place = np.minimum(ids.searchsorted(fleet.neighbors), len(ids) - 1)
        heard = (ids[place] == fleet.neighbors) & has_zone[place] & (fleet.settings["kind"] != STEPPER)[:, None]
        zones = np.c_[fleet.relays, np.where(heard, self.zone[place], NOBODY)]
        rows, slots = np.nonzero((zones != NOBODY) & (zones != own_zone[:, None]))
        return padded(len(fleet), *np.unique(np.c_[rows, zones[rows, slots]], axis=0).T)

    def _guardians(self, present: Array) -> Array:
        """Buses between switches with no device among them go to the guardian of the bus that feeds them."""
        nearby, by_tables = self._map.guardians[int(present.all())]
        live, has_new_path = self._wires.scenario, self._has_new_path
        upstream = nearby[tops(np.where(nearby < 0, live.buses.parent, -1))]
        return np.where((nearby < 0) & ~has_new_path & ~has_new_path[live.devices.bus[by_tables]], by_tables, upstream)
