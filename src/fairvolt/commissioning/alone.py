"""What a device can do for its own voltage when it hears nobody, and so is a group of one."""

import numpy as np

from fairvolt.grid.network import Network
from fairvolt.grid.tree import Tree
from fairvolt.scenario.model import Scenario
from fairvolt.units import KVAR_SHARE, Array

_HELD_PU, _BESIDE_PU = 0.005, 0.01  # as the promises define "held upstream"
_LIGHT_LOAD = 0.1


def held_alone(scenario: Scenario, network: Network, behind: Array, worst_bus: Array) -> Array:
    """Whether the source holds each device's buses when they are high: they lie close to it, and the device is weak.

    It assumes the day that lifts them furthest, so that no device gives up on a bus that it owes its reserve.
    """
    devices, every_bus = scenario.devices, np.ones(len(scenario.buses))
    held = np.zeros(len(devices), bool)
    if scenario.circuit is None:
        return held
    kw, kvar = np.minimum(devices.kw, devices.kva), np.minimum(KVAR_SHARE * devices.kva, devices.kvar_absorb)
    sun_kw = np.minimum(devices.sun_kw(1.0), devices.kva)
    v_pu = network.voltages(sun_kw, 0 * sun_kw, _LIGHT_LOAD * every_bus, scenario.source_pu * every_bus)
    tree = Tree(scenario.buses.parent)
    rise_pu = v_pu - tree.above((v_pu * (scenario.buses.parent < 0))[tree.bus])[tree.place]
    rise_pu = np.maximum(rise_pu[devices.bus], rise_pu[worst_bus])
    for row in np.flatnonzero(~behind & (kw > 0) & (rise_pu < _BESIDE_PU + _HELD_PU)):
        per_kw, per_kvar = network.sensitivity(devices.bus[row])
        lowered_pu = per_kw[row] * kw[row] + per_kvar[row] * kvar[row]
        held[row] = lowered_pu < _HELD_PU and rise_pu[row] - lowered_pu < _BESIDE_PU
    return held
