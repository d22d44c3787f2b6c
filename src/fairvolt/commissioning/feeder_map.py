"""The map that a controller holds of an imported feeder. Hosts and agents import this, so it needs only NumPy.

A box cannot solve the unbalanced feeder. So it is given settings for each single transfer, and for any other state of
the switches it corrects the nearest of those by the feeder's per-phase tree.
"""

from dataclasses import dataclass

import numpy as np

from fairvolt.commissioning.area_map import OF_THE_DEVICE, OF_THE_PLACE, AreaMap
from fairvolt.commissioning.map_study import Study
from fairvolt.commissioning.wires import study_swings
from fairvolt.control.batch.rows import filled_by_name
from fairvolt.control.facts.fact import Fact
from fairvolt.control.settings import SETTINGS, Fleet, blank_settings
from fairvolt.grid.balanced import BalancedNetwork
from fairvolt.grid.live_tree import LiveWires
from fairvolt.scenario.model import Scenario, plain_line_name
from fairvolt.scenario.tree import tops
from fairvolt.units import Array

_OF_THE_HOLDER = ["held_strain_pu", "most_absorbed", "held_alone"]
_OF_THE_NEXT_PHASE = ["next_phase_pu", "next_phase_roofs", "next_phase_sun_pu", "next_phase_vars_pu", "next_phase_gap"]
_OF_BOTTLENECKS = [name for name in SETTINGS.names or () if name.startswith("bottleneck")]


@dataclass(eq=False)
class FeederMap(AreaMap):
    """`tie_zone` has a row for each of `tie_ends`, with the zone that each device would have if fed from there."""

    tie_ends: Array
    regulated: Array  # (branches, 3): a regulator's usual source side and load side, and its device's row or -1
    transfers: Array  # (transfers, 2) names of switches. The first is ("", ""), for the usual wires
    settings: Array  # (transfers, devices)
    regulating: Array  # the same; empty without members

    of_the_place = (
        *OF_THE_PLACE,
        *_OF_THE_HOLDER,
        "others_spill_share",
        "behind_regulator",
        "vars_backfire",
        "taps_leave_room",
    )
    of_the_device = (*OF_THE_DEVICE, *_OF_THE_NEXT_PHASE, *_OF_BOTTLENECKS)

    def __post_init__(self) -> None:
        """An earlier release may have written it."""
        self.settings = filled_by_name(blank_settings(self.settings.size).reshape(self.settings.shape), self.settings)

    def report(self, switch: str, closed: bool, version: int) -> Fact | None:
        return super().report(plain_line_name(switch), closed, version)

    def rewired_zones(self, before: frozenset[str], moved: frozenset[str]) -> Array:
        """A section's load moves every phase, also one that has no device in it."""
        old, new = self._study(before), self._study(moved)
        sources = np.r_[tops(old.parent), tops(new.parent)][np.tile(new.parent != old.parent, 2)]
        is_moved = np.isin(tops(new.parent)[self.scenario.devices.bus], sources)
        return np.union1d(old.zone[is_moved], new.zone[is_moved])

    def zone_fed_from(self, bus: int) -> Array:
        return self.tie_zone[self.tie_ends.searchsorted(bus)]

    def new_study(self, moved: frozenset[str]) -> Study:
        return _FeederStudy(self, moved)


class _FeederStudy(Study):
    _map: FeederMap

    def __init__(self, feeder_map: FeederMap, moved: frozenset[str]) -> None:
        super().__init__(feeder_map, moved)
        self.touched = ~self._wires.off_grid
        transfers = [frozenset(pair) - {""} for pair in feeder_map.transfers.tolist()]
        made = {at: feeder_map.wires(transfer) for at, transfer in enumerate(transfers) if transfer <= moved}
        self._nearest = min(reversed(made), key=lambda at: np.count_nonzero(self._has_left(made[at])))
        self._usual, self._studied = made[0], made[self._nearest]

    def _commission(self, live: Scenario) -> Array:
        settings, has_left = self._map.settings[self._nearest].copy(), self._has_left(self._studied)
        settings["zone"], blank = self.zone, blank_settings(1)
        now, then = _tree_swings(LiveWires(live, self._wires.dead)), _tree_swings(self._studied)
        for name in ("swing_pu", "zone_swing_pu"):
            settings[name] *= now[name] / then[name]
        for name in _OF_THE_HOLDER:
            settings[name][has_left] = blank[name]
        return settings

    def regulating(self, fleet: Fleet, place: Array) -> Array | None:
        """One that has left its section no longer speaks for it. A stepper with no settings for its wires lets go."""
        if fleet.regulating is None:
            return None
        is_mapped, regulating = fleet.settings["mapped_as"] == fleet.settings["id"], fleet.regulating.copy()
        regulating[is_mapped] = self._map.regulating[self._nearest, place[is_mapped]]
        has_left = np.where(is_mapped, self._has_left(self._studied)[place], self._has_left(self._usual)[place])
        source_side, load_side, row = self._map.regulated.T
        now, then = (wires.scenario.buses.parent[source_side] == load_side for wires in (self._wires, self._studied))
        regulating["lanes"]["inside"][has_left & ~np.isin(place, row)] = False
        regulating["fed_from_behind"] = np.isin(place, row[then])
        has_turned = np.isin(place, row[now != then]) & self.touched[place]
        regulating["takes_lease"] &= ~has_turned & ~(has_left & regulating["is_capacitor"])
        return regulating

    def _has_left(self, other: LiveWires) -> Array:
        """For each device, whether it is live, and has another zone, source or nearest regulator than on those."""
        differs = (self._holders(self._wires) != self._holders(other)) | (self.zone != other.scenario.devices.zone)
        return differs & self.touched

    def _holders(self, wires: LiveWires) -> Array:
        parent, sides = wires.scenario.buses.parent.copy(), self._map.regulated[:, :2]
        parent[sides[parent[sides] == sides[:, ::-1]]] = -1
        return tops(parent)[wires.scenario.devices.bus]


def _tree_swings(wires: LiveWires) -> Array:
    settings = blank_settings(len(wires.scenario.devices))
    study_swings(wires.scenario, BalancedNetwork(wires.scenario, wires.dead), settings)
    return settings
