"""What follows from a map when some of its switches have moved. Hosts import this, so it needs only NumPy."""

from dataclasses import replace
from functools import cached_property
from typing import Protocol

import numpy as np

from fairvolt.commissioning.wires import study_care, study_swings
from fairvolt.control.settings import NOBODY, Fleet, blank_settings, padded
from fairvolt.grid.balanced import BalancedNetwork
from fairvolt.grid.live_tree import LiveWires
from fairvolt.scenario.model import Scenario
from fairvolt.scenario.tree import feeder_heads, sums_along, tops, with_paths
from fairvolt.units import STEPPER, Array


class StudiedMap(Protocol):
    scenario: Scenario
    guardians: Array

    def wires(self, moved: frozenset[str]) -> LiveWires: ...


class Study:
    def __init__(self, area_map: StudiedMap, moved: frozenset[str]) -> None:
        self._map, tables = area_map, area_map.scenario
        self._moved, self._wires = moved, area_map.wires(moved)
        self._settings: dict[frozenset[str], Array] = {}
        was, parent, bus = tables.buses.parent, self._wires.scenario.buses.parent, tables.devices.bus
        self.parent, self._has_new_path = parent, sums_along(parent, parent != was) > 0
        heads, self.zone = feeder_heads(parent), self._wires.scenario.devices.zone
        self.off_grid = self._wires.off_grid
        self.is_away = (self.zone != tables.devices.zone) | self.off_grid
        on_changed_feeder = np.isin(heads[bus], np.array([heads, feeder_heads(was)])[:, self._has_new_path])
        # One that is told that it is dead has no use for other settings, and if that is wrong its own are the best.
        self.touched = np.isin(self.zone, self.zone[on_changed_feeder]) & ~self._wires.off_grid

    def settings(self, idle: frozenset[str]) -> Array:
        """With nothing from the inverters behind those ties."""
        if idle not in self._settings:
            live, ids = self._wires.scenario, [each for tie in idle for each in self.behind_ties[tie]]
            gives = ~np.isin(live.devices.id, ids)
            devices = replace(live.devices, kva=live.devices.kva * gives, kw=live.devices.kw * gives)
            self._settings[idle] = self._commission(replace(live, devices=devices))
        return self._settings[idle]

    def _commission(self, live: Scenario) -> Array:
        live = replace(live, links=live.links[~self._wires.off_grid[live.links].any(axis=1)])
        network, settings = BalancedNetwork(live, self._wires.dead), blank_settings(len(live.devices))
        settings["zone"], settings["enrolled"] = live.devices.zone, live.devices.takes_part
        responses = study_swings(live, network, settings)
        study_care(live, network, settings, responses, live.devices.zone, self._guardians)
        return settings

    @cached_property
    def _fed_bus(self) -> Array:
        """For each switch, the end that it feeds, or -1."""
        ends = self._map.scenario.line_switches.ends
        return np.where(self.parent[ends] == ends[:, ::-1], ends, -1).max(axis=1)

    @cached_property
    def behind_ties(self) -> dict[str, set[int]]:
        """The devices that each closed one feeds."""
        switches, devices, found = self._map.scenario.line_switches, self._map.scenario.devices, {}
        for tie in np.unique(switches.name[~switches.normally_closed & (self._fed_bus >= 0)]).tolist():
            is_head = np.isin(np.arange(len(self.parent)), self._fed_bus[switches.name == tie])
            found[tie] = set(devices.id[sums_along(self.parent, is_head)[devices.bus] > 0].tolist())
        return found

    @cached_property
    def loops(self) -> list[tuple[str, str]]:
        """Each tie that closes one, with the nearest switch in it, if all lie on one side of that tie."""
        switches, parent, found = self._map.scenario.line_switches, self.parent, {}
        fed_bus = self._fed_bus
        for tie in np.flatnonzero(np.isin(switches.name, [*self._moved]) & ~switches.normally_closed & (fed_bus < 0)):
            paths = np.array([with_paths(parent, np.arange(len(parent)) == end) for end in switches.ends[tie]])
            in_loop = (paths & ~paths[::-1])[:, fed_bus] & (fed_bus >= 0)
            if in_loop.any(axis=1).sum() == 1:
                rows = np.flatnonzero(in_loop.any(axis=0))
                nearest = rows[sums_along(parent, np.ones(len(parent)))[fed_bus[rows]].argmax()]
                if switches.normally_closed[nearest]:
                    found[str(switches.name[tie])] = str(switches.name[nearest])
        return [*found.items()]

    @cached_property
    def fed_by(self) -> list[tuple[str, set[int]]]:
        """Each open tie at the edge of a dead section, and the devices that it would bring back."""
        switches, ids, dead = self._map.scenario.line_switches, self._map.scenario.devices.id, self._wires
        at_an_edge = np.not_equal(*dead.dead[switches.ends.T]) & ~switches.normally_closed
        return [
            (tie, set(ids[dead.off_grid & ~self._map.wires(self._moved | {tie}).off_grid].tolist()))
            for tie in np.unique(switches.name[at_an_edge]).tolist()
        ]

    def regulating(self, fleet: Fleet, place: Array) -> Array | None:
        return fleet.regulating

    def relays(self, fleet: Fleet, own_zone: Array) -> Array:
        """The zones that they were commissioned to relay, and those that their neighbors now have."""
        ids, has_zone = self._map.scenario.devices.id, self._map.scenario.devices.kind != STEPPER
        place = np.minimum(ids.searchsorted(fleet.neighbors), len(ids) - 1)
        heard = (ids[place] == fleet.neighbors) & has_zone[place] & (fleet.settings["kind"] != STEPPER)[:, None]
        bridged = self._bridged_zone[ids.searchsorted(fleet.settings["mapped_as"])]
        zones = np.c_[fleet.relays, np.where(heard, self.zone[place], NOBODY), bridged]
        rows, slots = np.nonzero((zones != NOBODY) & (zones != own_zone[:, None]))
        return padded(len(fleet), *np.unique(np.c_[rows, zones[rows, slots]], axis=0).T)

    @cached_property
    def _bridged_zone(self) -> Array:
        """For each device, the zone that it has left, if the radios of that one would fall apart. Otherwise NOBODY."""
        devices, links = self._map.scenario.devices, self._map.scenario.links
        has_zone, bridged = devices.kind != STEPPER, np.full(len(devices), NOBODY)
        links, has_left = links[has_zone[links].all(axis=1)], (self.zone != devices.zone) & has_zone
        for zone in np.unique(devices.zone[has_left]):
            carries = (members := (self.zone == zone) & has_zone).copy()
            carries[links[members[links].any(axis=1)]] = True
            if not _are_joined(members, links[carries[links].all(axis=1)]):
                bridged[has_left & (devices.zone == zone)] = zone
        return bridged

    def _guardians(self, present: Array) -> Array:
        """Buses between switches with no device among them go to the guardian of the bus that feeds them."""
        nearby, by_tables = self._map.guardians[int(present.all())]
        live, has_new_path = self._wires.scenario, self._has_new_path
        upstream = nearby[tops(np.where(nearby < 0, live.buses.parent, -1))]
        return np.where((nearby < 0) & ~has_new_path & ~has_new_path[live.devices.bus[by_tables]], by_tables, upstream)


def _are_joined(members: Array, links: Array) -> bool:
    reached = np.arange(len(members)) == members.argmax()
    while len(frontier := links[np.not_equal(*reached[links.T])]):
        reached[frontier] = True
    return bool(reached[members].all())
