"""The codes of a survey, which follow from their number and the time, and how much of each a voltage shows."""

from typing import NamedTuple

import numpy as np

from fairvolt import chance
from fairvolt.units import Array

CHIP_S = 4  # a real inverter needs about this long to follow
LONGEST_S = 3600  # for which a controller listens
TURN_S = 2.0  # from one chip to the next

_QUIET_PU = 2e-4  # half a step of a real meter
_ROUNDS, _OUTLIER = 3, 2.0  # in the usual errors
_MAD_TO_DEVIATION = 1.48
_CHIPS_FOR_EACH_CODE = 3


class Heard(NamedTuple):
    gains_pu: Array  # for each code, how far the voltage follows it either way
    error_pu: float  # the standard error of each


def chips(code: Array, chip: Array | int) -> Array:
    """1 or -1. A bit is two opposite chips, so there is no drift for a regulator to follow."""
    bit, half = np.divmod(chip, 2)
    return np.where((chance.uniform(chance.keys(0, "survey", code), bit) < 0.5) == (half == 0), 1.0, -1.0)


def levels(code: Array, clock_s: float) -> Array:
    """From -1 to 1. Inverters take their commands up to a second apart, so a step would leave them unfair."""
    chip, into_s = divmod(clock_s + TURN_S / 2, CHIP_S)
    before, now = chips(code, int(chip) - 1), chips(code, int(chip))
    return before + (now - before) * min(into_s / TURN_S, 1)


def shortest_s(codes: int) -> int:
    """In which a controller can tell that many apart. A chip is lost at either end, and two to the differences."""
    return CHIP_S * (codes + _CHIPS_FOR_EACH_CODE * (codes + 1) + 4)


def correlate(first_chip: int, v_pu: Array, codes: int) -> Heard | None:
    """`v_pu` has the mean for each chip, or NaN. None if too few are known.

    It fits second differences, which a cloud's ramp does not pass, and in which a tap or an appliance is an outlier.
    """
    sent = chips(np.arange(codes), first_chip + np.arange(len(v_pu))[:, None])
    is_known = np.isfinite(bends_pu := np.diff(v_pu, 2))
    bends, bends_pu = np.diff(sent, 2, axis=0)[is_known], bends_pu[is_known]
    if (spare := len(bends) - codes) < _CHIPS_FOR_EACH_CODE * (codes + 1):
        return None
    weights = np.ones(len(bends))
    for _ in range(_ROUNDS):
        inverse = np.linalg.pinv((bends.T * weights) @ bends)
        gains_pu = inverse @ ((bends.T * weights) @ bends_pu)
        left_pu = abs(bends_pu - bends @ gains_pu)
        usual_pu = max(_MAD_TO_DEVIATION * float(np.median(left_pu)) * (len(bends) / spare) ** 0.5, _QUIET_PU)
        weights = 1 / (1 + (left_pu / (_OUTLIER * usual_pu)) ** 2)
    return Heard(gains_pu, usual_pu * float(inverse.diagonal().max()) ** 0.5)
