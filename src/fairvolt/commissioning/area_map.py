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

from fairvolt.commissioning.map_study import Study
from fairvolt.commissioning.switch_rises import rises_pu
from fairvolt.control.facts.fact import Fact, FactKind, Key
from fairvolt.control.settings import NOBODY, Fleet, Wiring
from fairvolt.grid.live_tree import LiveWires, rewired
from fairvolt.scenario.model import Buses, Devices, InverterSettings, LineSwitches, Scenario
from fairvolt.scenario.tree import sums_along
from fairvolt.units import Array

OPEN, CLOSED = b"\0", b"\1"

OF_THE_PLACE = ["zone", "swing_pu", "zone_swing_pu", "district", "sway", "outswayed", "costly_vars"]
OF_THE_DEVICE = [
    "margin_pu",
    "far_end_margin_pu",
    "own_lift_pu",
    "own_wires_pu",
    "lightest_strain_pu",
    "ward",
    "ward_margin_pu",
    "ward_sun_pu",
    "ward_lacks_curve",
    "housemate_help_pu",
    "ward_row",
    "row_margin_pu",
    "row_help_pu",
    "bare_wards",
    "bare_margin_pu",
    "allowance_pu",
    "lead_pu",
]
_STUDIES_KEPT = 4  # while news spreads, the rows of a batch know different parts of it
_FINDINGS = 10  # each adds 1 to the version of the report that it overrules, and shows no later move
_TABLES = {"buses": Buses, "devices": Devices, "line_switches": LineSwitches}


def switch_key(name: str) -> Key:
    return FactKind.SWITCH.value, zlib.crc32(name.encode())


def _version(facts: Mapping[Key, Fact], switch: str, kind: FactKind = FactKind.SWITCH) -> int:
    return fact.version if (fact := facts.get((kind.value, switch_key(switch)[1]))) else -1


def _voucher(facts: Mapping[Key, Fact], tie: str) -> Fact:
    """All who vouch for one closing say the same."""
    return facts[switch_key(tie)]._replace(kind=FactKind.IN_SERVICE.value, value=b"")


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

    @property
    def ids(self) -> Array:
        return self.scenario.devices.id

    @property
    def all_zones(self) -> Array:
        return np.union1d(self.zones, self.concerns[self.concerns != NOBODY])

    def report(self, switch: str, closed: bool, version: int) -> Fact | None:
        if switch not in self.switches:
            return None
        zones = self.concerns[self.switches.index(switch)]
        return Fact(*switch_key(switch), version, tuple(zones[zones != NOBODY].tolist()), CLOSED if closed else OPEN)

    def usual_states(self) -> dict[Key, bytes]:
        return {key: OPEN if state == CLOSED else CLOSED for key, state in self._abnormal}

    def moved(self, facts: Mapping[Key, Fact]) -> frozenset[str]:
        moved = frozenset(name for key, fact in facts.items() if (name := self._abnormal.get((key, fact.value[-1:]))))
        for tie, switch in self._study(moved).loops if moved else ():
            # If that switch has closed since, it is the tie that has opened.
            if _version(facts, switch) < _version(facts, tie) + _FINDINGS:
                return moved | {switch}
        return moved

    def wiring(self, facts: Mapping[Key, Fact]) -> Wiring:
        ties = self._study(moved).behind_ties if (moved := self.moved(facts)) else {}
        return Wiring(
            moved, frozenset(tie for tie in ties if _version(facts, tie, FactKind.IN_SERVICE) < _version(facts, tie))
        )

    def vouchers(self, facts: Mapping[Key, Fact], device: int) -> list[Fact]:
        moved, idle = self.wiring(facts)
        return [_voucher(facts, tie) for tie in sorted(idle) if device in self._study(moved).behind_ties[tie]]

    def only_tie_for(self, facts: Mapping[Key, Fact], device: int) -> str | None:
        moved = self.moved(facts)
        ties = [tie for tie, fed in self._study(moved).fed_by if device in fed] if moved else []
        is_sure = len(ties) == 1 and _version(facts, ties[0]) < min(_version(facts, each) for each in moved)
        return ties[0] if is_sure else None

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
        return (devices.id[place] == ids) & (devices.zone[place] == zones) & self._study(moved).is_away[place]

    def rewired_zones(self, before: frozenset[str], moved: frozenset[str]) -> Array:
        old, new = self._study(before), self._study(moved)
        has_new_path = sums_along(new.parent, new.parent != old.parent)[self.scenario.devices.bus] > 0
        return np.union1d(old.zone[has_new_path], new.zone[has_new_path])

    def restored_zones(self, before: frozenset[str], moved: frozenset[str]) -> Array:
        old, new = self._study(before), self._study(moved)
        return np.unique(new.zone[old.off_grid & ~new.off_grid])

    def zone_of(self, moved: frozenset[str], device: int) -> int | None:
        return next(iter(self._study(moved).zone[self.scenario.devices.id == device].tolist()), None)

    def refitted(self, fleet: Fleet, moved: frozenset[str], idle: frozenset[str] = frozenset()) -> Fleet:
        study = self._study(moved)
        settings, place = fleet.settings.copy(), self.scenario.devices.id.searchsorted(fleet.settings["mapped_as"])
        if (touched := study.touched[place]).any():
            is_mapped = settings["mapped_as"] == settings["id"]
            for names, rows in ((self.of_the_place, touched), (self.of_the_device, touched & is_mapped)):
                for name in names:
                    settings[name][rows] = study.settings(idle)[name][place[rows]]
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
