"""From the states of the line switches to the wires that are live, and the zones that go with them."""

from dataclasses import replace
from functools import partial

import numpy as np

from fairvolt.grid.distance import nearest_device
from fairvolt.grid.live_tree import LiveWires, ZoneOfBus, rewired
from fairvolt.grid.unbalanced.live_circuit import live_circuit
from fairvolt.scenario.line_switches import spare_zone, spare_zones
from fairvolt.scenario.model import Scenario
from fairvolt.scenario.supplies import supplies
from fairvolt.scenario.tree import tops
from fairvolt.units import STEPPER, Array


def normal_wires(scenario: Scenario) -> LiveWires:
    return LiveWires(scenario, np.zeros(len(scenario.buses), bool))


def live_wires(scenario: Scenario, closed: Array) -> LiveWires:
    """`scenario` has the tables' wires, and `closed` the state of each of its line switches. They must make no loop."""
    if np.array_equal(closed, scenario.line_switches.normally_closed):
        return normal_wires(scenario)
    wires = rewired(scenario, closed, zones_fed_from(scenario))
    if scenario.circuit is None:
        return wires
    return replace(wires, scenario=replace(wires.scenario, circuit=live_circuit(scenario, closed, wires)))


def zones_fed_from(scenario: Scenario) -> ZoneOfBus:
    return partial(zone_of_bus if scenario.circuit is None else _zones_by_phase, scenario, tops(scenario.buses.parent))


def _zones_by_phase(scenario: Scenario, source: Array, bus: int) -> Array:
    """For each device. One on several phases joins its like, if that supply has any. A stepper keeps its zone."""
    buses, devices = scenario.buses, scenario.devices
    devices = replace(devices, bus=np.where(devices.recorded_bus < 0, devices.bus, devices.recorded_bus))
    scenario, supply = replace(scenario, devices=devices), supplies(buses, devices, scenario.circuit)
    zone, phases = np.full(len(devices), zone_of_bus(scenario, source, bus)), buses.feeder[devices.bus]
    on_supply = (supply[devices.bus] == supply[bus]) & scenario.in_table & (devices.kind != STEPPER)
    for several in {each for each in phases[on_supply] if len(each) > 1}:
        zone[phases == several] = devices.zone[nearest_device(scenario, on_supply & (phases == several))[bus]]
    return np.where(devices.kind == STEPPER, devices.zone, zone)


def possible_zones(scenario: Scenario) -> Array:
    """Those that have devices, or that a tie could give some, in ascending order."""
    spare = [scenario.zones.index(name) for name in spare_zones(scenario)]
    return np.unique(np.r_[scenario.devices.zone, np.array(spare, int)])


def zone_of_bus(scenario: Scenario, source: Array, bus: int) -> int:
    """By the tables: that of the electrically nearest device of its feeder. `source` has each bus's."""
    buses, devices = scenario.buses, scenario.devices
    on_feeder = (source[devices.bus] == source[bus]) & scenario.in_table  # two sources may have feeders of one name
    on_feeder &= devices.kind != STEPPER
    on_feeder[on_feeder] = buses.feeder[devices.bus[on_feeder]] == buses.feeder[bus]
    if not on_feeder.any():
        return scenario.zones.index(spare_zone(buses, source, bus))
    if not np.ptp(zones := devices.zone[on_feeder]):
        return int(zones[0])
    return int(devices.zone[nearest_device(scenario, on_feeder)[bus]])
