"""A device that hears nobody must hold still after 20 s, and must not overload its wires for good.

So it cannot be patient. It takes up the bars of its own estimate early in a silence, and they follow only the weather.
"""

import numpy as np

from fairvolt.control.relief.need import FULL, Case, lasting_bars, needed_bars
from fairvolt.units import Array

_FROM_S, _BY_S = 4.0, 9.0  # after a lapse, and early enough for its droop to settle


def solitude(silent_s: Array) -> Array:
    """How far its own bars have taken the place of the agreed ones, from 0 to 1."""
    return ((silent_s - _FROM_S) / (_BY_S - _FROM_S)).clip(0, 1)


def own_bars(case: Case, metered: Array) -> Array:
    """`metered` are the bars that it has from a meter."""
    return np.maximum(lasting_bars(case), outlasting(case, metered))


def outlasting(case: Case, metered: Array) -> Array:
    """What stays of an unheard meter's bars, or the sun would overload the element at once."""
    if not metered.any():
        return metered
    return np.minimum(metered, needed_bars(case._replace(allowed=np.full(len(metered), FULL))))
