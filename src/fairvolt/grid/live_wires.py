"""From the states of the line switches to the wires that are live, and the zones that go with them."""

from dataclasses import dataclass, replace

import numpy as np
from scipy.sparse.csgraph import breadth_first_order

from fairvolt.grid.distance import nearest_device
from fairvolt.scenario.graphs import graph
from fairvolt.scenario.line_switches import spare_zone, spare_zones
from fairvolt.scenario.model import Scenario
from fairvolt.scenario.tree import sums_along, tops
from fairvolt.units import Array


@dataclass(frozen=True)
class LiveWires:
    scenario: Scenario  # as if it had been written for these wires; every bus and device keeps its row
    dead: Array  # for each bus. A dead one has no parent, and the band does not apply to it

    @property
    def off_grid(self) -> Array:
        """For each device, whether its bus is dead."""
        return self.dead[self.scenario.devices.bus]


def normal_wires(scenario: Scenario) -> LiveWires:
    return LiveWires(scenario, np.zeros(len(scenario.buses), bool))


def live_wires(scenario: Scenario, closed: Array) -> LiveWires:
    """`scenario` has the tables' wires, and `closed` the state of each of its line switches. They must make no loop."""
    buses, switches = scenario.buses, scenario.line_switches
    if np.array_equal(closed, switches.normally_closed):
        return normal_wires(scenario)
    conducts = buses.parent >= 0
    conducts[switches.branches(buses.parent)[switches.normally_closed & ~closed]] = False
    branches, ties = np.flatnonzero(conducts), closed & ~switches.normally_closed
    ends = np.concatenate([np.column_stack([branches, buses.parent[branches]]), switches.ends[ties]])
    parent, dead = _fed_from(np.flatnonzero(buses.parent < 0), ends, len(buses))

    # A branch belongs to the bus at its far end, and is referred to that bus's kv.
    first, second = ends.T
    far, is_live = np.where(parent[first] == second, first, second), ~dead[first]
    r_ohm, x_ohm = ohms = np.zeros((2, len(buses)))
    given_ohm = np.c_[[buses.r_ohm[branches], buses.x_ohm[branches]], [switches.r_ohm[ties], switches.x_ohm[ties]]]
    ohms[:, far[is_live]] = (given_ohm * (buses.kv[far] / buses.kv[first]) ** 2)[:, is_live]

    behind_tie = np.zeros(len(buses), bool)
    behind_tie[far[len(branches) :]] = True
    rewired = replace(
        scenario,
        buses=replace(buses, parent=parent, r_ohm=r_ohm, x_ohm=x_ohm, watched=buses.watched & ~dead),
        devices=replace(scenario.devices, zone=_zones(scenario, parent, behind_tie & ~dead)),
    )
    return LiveWires(rewired, dead)


def possible_zones(scenario: Scenario) -> Array:
    """Those that have devices, or that a tie could give some, in ascending order."""
    spare = [scenario.zones.index(name) for name in spare_zones(scenario)]
    return np.unique(np.r_[scenario.devices.zone, np.array(spare, int)])


def _fed_from(sources: Array, ends: Array, count: int) -> tuple[Array, Array]:
    """Each bus's parent along these wires, and whether it is dead."""
    to_sources = np.column_stack([np.full(len(sources), count), sources])
    _, before = breadth_first_order(graph(np.concatenate([ends, to_sources]), count + 1), count)
    before = before[:count].astype(np.int64)
    dead = before < 0
    return np.where(dead | (before == count), -1, before), dead


def _zones(scenario: Scenario, parent: Array, behind_tie: Array) -> Array:
    """A device that is fed over ties has the zone of the bus in front of the first. A dead one keeps its own."""
    heads = behind_tie & (sums_along(parent, behind_tie) == 1)
    head_of_device = tops(np.where(heads, -1, parent))[scenario.devices.bus]
    zone = scenario.devices.zone.copy()
    for head in np.flatnonzero(heads):
        zone[head_of_device == head] = _zone_of_bus(scenario, parent[head])
    return zone


def _zone_of_bus(scenario: Scenario, bus: int) -> int:
    """By the tables: that of the electrically nearest device of its feeder."""
    buses, devices = scenario.buses, scenario.devices
    source = tops(buses.parent)  # two sources may each have a feeder of one name
    on_feeder = ((source == source[bus]) & (buses.feeder == buses.feeder[bus]))[devices.bus] & scenario.in_table
    if not on_feeder.any():
        return scenario.zones.index(spare_zone(buses, source, bus))
    return int(devices.zone[nearest_device(scenario, on_feeder)[bus]])
