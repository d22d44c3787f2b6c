"""How many of a zone's vars displace more of its sun than may go for a guard, and from which sun on."""

import numpy as np

from fairvolt.scenario.model import Devices
from fairvolt.units import KVAR_SHARE, Array

_FREE_SHARE = 0.04  # of its sun: under the 5% that count as harm
_HALVINGS = 8


def costly_vars(devices: Devices, present: Array) -> Array:
    """(devices, 2), by the `present` roofs of each one's zone."""

    def is_costly(push: Array | float, sun: Array | float) -> Array:
        could_kw = np.minimum(devices.sun_kw(sun), devices.kva) * present
        lost_kw = np.maximum(could_kw - devices.kva * np.sqrt(1 - (KVAR_SHARE * push) ** 2), 0)
        return np.bincount(devices.zone, lost_kw - _FREE_SHARE * could_kw)[devices.zone] > 0

    push, sun = np.ones((2, len(devices)))
    for step in 0.5 ** np.arange(1, _HALVINGS):
        push -= step * is_costly(push - step, 1.0)
        sun -= step * is_costly(1.0, sun - step)
    return np.c_[1 - push, sun]
