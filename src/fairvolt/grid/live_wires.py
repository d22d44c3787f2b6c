"""From the states of the line switches to the wires that are live, and the zones that go with them."""

from functools import partial

import numpy as np

from fairvolt.grid.distance import nearest_device
from fairvolt.grid.live_tree import LiveWires, rewired
from fairvolt.scenario.line_switches import spare_zone, spare_zones
from fairvolt.scenario.model import Scenario
from fairvolt.scenario.tree import tops
from fairvolt.units import Array


def normal_wires(scenario: Scenario) -> LiveWires:
    return LiveWires(scenario, np.zeros(len(scenario.buses), bool))


def live_wires(scenario: Scenario, closed: Array) -> LiveWires:
    """`scenario` has the tables' wires, and `closed` the state of each of its line switches. They must make no loop."""
    if np.array_equal(closed, scenario.line_switches.normally_closed):
        return normal_wires(scenario)
    return rewired(scenario, closed, partial(zone_of_bus, scenario, tops(scenario.buses.parent)))


def possible_zones(scenario: Scenario) -> Array:
    """Those that have devices, or that a tie could give some, in ascending order."""
    spare = [scenario.zones.index(name) for name in spare_zones(scenario)]
    return np.unique(np.r_[scenario.devices.zone, np.array(spare, int)])


def zone_of_bus(scenario: Scenario, source: Array, bus: int) -> int:
    """By the tables: that of the electrically nearest device of its feeder. `source` has each bus's."""
    buses, devices = scenario.buses, scenario.devices
    on_feeder = (source[devices.bus] == source[bus]) & scenario.in_table  # two sources may have feeders of one name
    on_feeder[on_feeder] = buses.feeder[devices.bus[on_feeder]] == buses.feeder[bus]
    if not on_feeder.any():
        return scenario.zones.index(spare_zone(buses, source, bus))
    if not np.ptp(zones := devices.zone[on_feeder]):
        return int(zones[0])
    return int(devices.zone[nearest_device(scenario, on_feeder)[bus]])
