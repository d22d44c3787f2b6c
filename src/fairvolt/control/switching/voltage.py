"""What the homes on one side of a line switch show of the voltage at it."""

import numpy as np

from fairvolt.units import Array

QUORUM = 3  # homes, so that two bad sensors are not enough
UNKNOWN = (-np.inf, np.inf)

_FIT_PU, _DOUBT_PU = 0.001, 0.0015  # of each reading: to be believed at all, and to rule a state out
_MODEL_ERROR, _RATIO_ERROR = 0.1, 0.7
_UNEVEN_LOAD = 2.0  # that these homes may have beyond the rest of their feeder
_LOAD, _SUN, _RATIO = map(np.ravel, np.meshgrid(np.linspace(0, 6, 11), np.linspace(0, 1, 5), np.linspace(-2, 2, 13)))
# How much there is of each cause of a rise.
_STATES = np.c_[
    _LOAD, _SUN, (_RATIO + 1).clip(-1, 0) * _SUN, _RATIO.clip(-1, 0), _RATIO.clip(0, 1), (_RATIO - 1).clip(0, 1)
]


def switch_range_pu(rises_pu: Array, readings_pu: Array) -> tuple[float, float]:
    """Its least and most, over all states of load, sun and ratio that explain how these homes differ from each other.

    `rises_pu` is (causes, homes), above the switch, and `readings_pu` has each home's least and most.
    A home that fits no state with the others is left out, if a quorum remains.
    """
    if len(readings_pu) < QUORUM:
        return UNKNOWN
    least_pu, most_pu = _implied_pu(rises_pu, readings_pu)
    misfit_pu = (least_pu - most_pu) / 2
    if misfit_pu.min() <= _FIT_PU:
        possible, uneven_pu = misfit_pu <= _DOUBT_PU, _UNEVEN_LOAD * abs(rises_pu[0]).min()
        return least_pu[possible].min() - _DOUBT_PU, most_pu[possible].max() + _DOUBT_PU + uneven_pu
    ranges = [switch_range_pu(rises_pu[:, kept], readings_pu[kept]) for kept in ~np.eye(len(readings_pu), dtype=bool)]
    known = [each for each in ranges if each != UNKNOWN]
    return (np.min(known), np.max(known)) if known else UNKNOWN


def read_as_one_feeder(rises_pu: Array, readings_pu: Array, ratio: float) -> bool:
    """In some state with about that ratio."""
    least_pu, most_pu = _implied_pu(rises_pu, readings_pu)
    return bool(np.any((least_pu - most_pu <= 2 * _DOUBT_PU) & (abs(_RATIO - ratio) <= _RATIO_ERROR)))


def _implied_pu(rises_pu: Array, readings_pu: Array) -> tuple[Array, Array]:
    """For each state, the least and the most voltage at the switch that all these homes allow."""
    expected_pu = _STATES @ rises_pu
    error_pu, (lows_pu, highs_pu) = _MODEL_ERROR * abs(expected_pu), readings_pu.T
    return (lows_pu - expected_pu - error_pu).max(axis=1), (highs_pu - expected_pu + error_pu).min(axis=1)
