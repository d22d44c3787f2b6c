"""How far inside the band a zone must aim with its headroom, since it may underrate its worst bus."""

import numpy as np

from fairvolt.grid import hardware
from fairvolt.scenario.model import Scenario
from fairvolt.units import Array

_MOST_PU = 0.012  # the usual guard
_FOR_MARGINS_PU = 0.01
_WEAK_PU, _STRONG_PU = 0.01, 0.03  # of swing: a zone that is stronger than a regulator's band would wind up its taps


def least_guard_pu(scenario: Scenario, zone_swing_pu: Array, part: Array) -> Array:
    """`part` sorts the devices by zone, between the same regulators.

    A weak zone's guard is otherwise thin, so near the limit it would give less than the curves that it replaced.
    """
    has_box = scenario.devices.takes_part
    boxes, is_thin = np.bincount(part, has_box)[part], np.bincount(part, ~has_box)[part] > 0
    # A zone follows its highest reading, whose error lies this far under the largest on average.
    for_meters_pu = hardware.meter_error_pu(scenario) * 2 / (np.maximum(boxes, 1) + 1)
    for_margins_pu = np.interp(zone_swing_pu, (_WEAK_PU, _STRONG_PU), (_FOR_MARGINS_PU, 0)) * is_thin
    return np.minimum(for_meters_pu + for_margins_pu, _MOST_PU)
