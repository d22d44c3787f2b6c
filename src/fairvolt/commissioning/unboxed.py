"""What the inverters with no box do for a voltage at the limit, on their own curves."""

import numpy as np

from fairvolt.grid.network import Network
from fairvolt.scenario.earshot import has_radio
from fairvolt.scenario.model import Scenario
from fairvolt.units import Array

_ROUNDS, _DAMPING = 12, 0.4


def unboxed_kvar(scenario: Scenario, network: Network, bare_pu: Array, part: Array, is_low: bool = False) -> Array:
    """What each absorbs in the weather of `bare_pu`, when the highest device of each `part` is at the limit.

    That is when a margin matters. Without these vars, boxes would spill for neighbors that hold their own voltage.
    If the voltage `is_low`, it is what each injects when the lowest device is at the lower limit.
    """
    devices, curve = scenario.devices, scenario.own_curve * ~has_radio(scenario)
    kvar, moved_pu = np.zeros(len(devices)), np.zeros(len(bare_pu))
    for _ in range(_ROUNDS if curve.any() else 0):
        v_pu, worst_pu = network.at_devices(bare_pu + moved_pu), np.full(part.max() + 1, np.inf if is_low else 0.0)
        (np.minimum if is_low else np.maximum).at(worst_pu, part, v_pu)
        asked_kvar = _asked_kvar(scenario, curve, v_pu + scenario.band_pu[not is_low] - worst_pu[part])
        kvar += _DAMPING * (asked_kvar - kvar)
        moved_pu = network.response(0 * kvar, kvar)
    return kvar


def _asked_kvar(scenario: Scenario, curve: Array, v_pu: Array) -> Array:
    devices, share = scenario.devices, np.zeros(len(curve))
    for number in np.unique(curve):
        if points := scenario.curves[number].volt_var:
            share[curve == number] = np.interp(v_pu[curve == number], *np.transpose(points))
    return (share * devices.kva).clip(-devices.kvar_absorb, devices.kvar_inject)
