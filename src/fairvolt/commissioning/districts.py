"""Divides each zone's wires into districts, so that in a conflict a device knows which of two buses it moves more."""

import numpy as np

from fairvolt.control.settings import DISTRICTS
from fairvolt.grid.distance import shared_path
from fairvolt.grid.tree import Tree
from fairvolt.scenario.model import Scenario
from fairvolt.units import Array

_LEAST_OHM = 1e-3


def commission_districts(scenario: Scenario, settings: Array, worst_bus: Array) -> None:
    """A district is the buses nearest a landmark. Each landmark is the bus furthest from the earlier ones."""
    devices, tree = scenario.devices, Tree(scenario.buses.parent)
    ohm = np.hypot(scenario.buses.r_ohm, scenario.buses.x_ohm)
    bus, zone = np.c_[worst_bus, devices.bus].ravel(), devices.zone.repeat(3)
    depth_ohm = shared_path(tree, ohm, bus, bus)
    nearest_ohm, district = np.full(len(bus), np.inf), np.zeros(len(bus), np.uint8)
    for number in range(DISTRICTS):
        landmark = _last_of_greatest(nearest_ohm if number else depth_ohm, zone, len(scenario.zones))[zone]
        shared_ohm = shared_path(tree, ohm, bus, bus[landmark])
        apart_ohm = depth_ohm + depth_ohm[landmark] - 2 * shared_ohm
        district[apart_ohm < nearest_ohm] = number
        nearest_ohm = np.minimum(nearest_ohm, apart_ohm)
        # Over the root of the landmark's depth, so that of two buses on one line each gets the devices around it.
        sway = np.log(shared_ohm + _LEAST_OHM) - np.log(depth_ohm[landmark] + _LEAST_OHM) / 2
        settings["sway"][:, number] = sway[2::3]
        most = np.full(len(scenario.zones), -np.inf)
        np.maximum.at(most, devices.zone[settings["enrolled"]], sway[2::3][settings["enrolled"]])
        settings["outswayed"][:, number] = np.maximum(most[devices.zone] - sway[2::3], 0)
    settings["district"] = district.reshape(-1, 3)[:, :2]


def _last_of_greatest(values: Array, zone: Array, zones: int) -> Array:
    most, last = np.full(zones, -np.inf), np.zeros(zones, np.intp)
    np.maximum.at(most, zone, values)
    greatest = np.flatnonzero(values == most[zone])
    last[zone[greatest]] = greatest
    return last
