"""What a zone with few boxes had better leave undone, since it would cost more than it gains."""

import numpy as np

from fairvolt.commissioning.wires import Responses
from fairvolt.grid.network import Network
from fairvolt.scenario.model import Scenario
from fairvolt.units import RATIO_LIMIT, SOLAR, Array

_TELLING_PU = 0.005  # a spill that does less for a bus is lost in the error of its margin,
_DOUBTFUL_SHARE = 0.5  # which can be this much of it
_HIGH_PU = 0.012  # a customer within a guard of the limit, or of the highest one,
_HARMLESS_PU = 0.002  # may be lifted this far


def unspilled_share(scenario: Scenario, network: Network, worst: Array) -> Array:
    """For each device: how much of its high margin no sun is to go for. `worst` is the bus of that margin."""
    devices, share = scenario.devices, np.zeros(len(scenario.devices))
    sun_kw = devices.sun_kw(1.0) * (devices.takes_part & (devices.kind == SOLAR))
    for zone in np.unique(devices.zone[~devices.takes_part]):
        inside = devices.zone == zone
        lowered_pu = network.response(sun_kw * inside, 0 * sun_kw)[worst[inside]]
        share[inside] = np.where(lowered_pu <= 0, 1, _DOUBTFUL_SHARE * (lowered_pu < _TELLING_PU))
    return share * (worst != devices.bus)


def most_for_guard(scenario: Scenario, network: Network, responses: Responses, noon_pu: Array) -> Array:
    """For each device: the ratio beyond which its zone lifts a high customer of another phase.

    It counts on all that the other zones can do for that one. No guard is worth putting a customer out for.
    """
    zone, watched = scenario.devices.zone, scenario.buses.watched
    is_high = watched & (noon_pu > min(noon_pu[watched].max(initial=0), scenario.band_pu[1]) - _HIGH_PU)
    inside = zone == np.arange(len(scenario.zones))[:, None]
    lifted_pu = -network.response(responses.kw[1] * inside, responses.kvar[1] * inside)[:, is_high]
    room_pu = _HARMLESS_PU - np.minimum(lifted_pu, 0).sum(axis=0)
    most = (room_pu / np.maximum(lifted_pu, 1e-9)).min(axis=1, initial=RATIO_LIMIT)
    return np.where(most < 1, most, RATIO_LIMIT)[zone]
