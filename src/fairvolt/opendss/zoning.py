"""Other zones and radio links for an imported scenario than one of each for a phase."""

from dataclasses import replace

import numpy as np

from fairvolt.grid.unbalanced.circuit import GROUND, Circuit
from fairvolt.scenario.links import default_links
from fairvolt.scenario.model import Scenario
from fairvolt.scenario.supplies import parted_by_supply
from fairvolt.units import Array


def regulators_feeding(scenario: Scenario) -> Array:
    """For each bus, the last regulator on the way to it, as `/vreg2_a`, or nothing."""
    assert scenario.circuit is not None
    circuit, buses = Circuit.from_arrays(scenario.circuit), scenario.buses
    node, feeds = circuit.row_nodes[:, 0], np.full(len(buses), "", object)
    for stepper in circuit.regulators["switch"]:
        on_it = np.isin(node, circuit.switch_nodes[stepper]) & (node != GROUND)
        behind = on_it & on_it[buses.parent] & (buses.parent >= 0) & (node != node[buses.parent])
        feeds[behind] = "/" + str(circuit.switch_name[stepper]).partition(".")[2]
    head = np.where((feeds != "") | (buses.parent < 0), np.arange(len(buses)), buses.parent)
    for _ in range(len(buses).bit_length()):
        head = head[head]
    return feeds[head]


def with_zones_split_at_regulators(scenario: Scenario) -> Scenario:
    """A zone is then a phase and the regulator that feeds it, as `A/vreg2_a`."""
    buses, devices = scenario.buses, scenario.devices
    names = (buses.feeder + regulators_feeding(scenario))[devices.bus].tolist()
    zones = tuple(dict.fromkeys(names))
    devices = replace(devices, zone=np.array([zones.index(name) for name in names], int))
    devices, zones = parted_by_supply(buses, devices, zones, scenario.circuit)
    return replace(
        scenario, devices=devices, zones=zones, links=default_links(buses, devices, scenario.radio.neighbors)
    )


def with_links_across_zones(scenario: Scenario) -> Scenario:
    """Each radio reaches its nearest neighbors whatever their zone, and relays for them."""
    as_one_zone = replace(scenario.devices, zone=0 * scenario.devices.zone)
    return replace(scenario, links=default_links(scenario.buses, as_one_zone, scenario.radio.neighbors))
