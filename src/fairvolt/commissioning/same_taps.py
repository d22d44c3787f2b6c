"""Gives a customer across two phases a guardian that the same regulators hold.

A margin is for the taps as they stood at commissioning. From a device on one of those phases it is wrong by half of
what their taps have since moved apart.
"""

import numpy as np

from fairvolt.commissioning.sections import guardians
from fairvolt.grid.network import Network
from fairvolt.grid.unbalanced.network import UnbalancedNetwork
from fairvolt.scenario.model import Scenario
from fairvolt.units import Array

_TELLING_SHARE = 0.25  # of a change in a regulator's set-point


def guardians_behind_same_taps(scenario: Scenario, network: Network, present: Array) -> Array:
    """As `guardians`, which stands where no such device is present."""
    nearest = guardians(scenario, present)
    if not (isinstance(network, UnbalancedNetwork) and len(network.circuit.regulators) and present.any()):
        return nearest
    of_buses = network.ideal_regulators.pu_per_v * network.circuit.regulators["target_v"][:, 0]
    of_devices = network.at_devices(of_buses.T).T
    is_across = scenario.buses.watched & ((of_buses > _TELLING_SHARE).sum(axis=1) > 1)
    strays = np.flatnonzero(is_across & (nearest >= 0) & ~_alike(of_buses, of_devices[nearest]))
    while len(strays):
        shares = of_buses[strays[0]]
        same = _alike(of_buses[strays], shares)
        found = guardians(scenario, present & _alike(of_devices, shares))[strays[same]]
        nearest[strays[same][found >= 0]], strays = found[found >= 0], strays[~same]
    return nearest


def _alike(shares: Array, others: Array) -> Array:
    return abs(shares - others).max(axis=1) < _TELLING_SHARE
