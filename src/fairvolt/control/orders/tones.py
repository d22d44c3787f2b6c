"""Each zone's tone in a watermark, and how strongly a trace of voltage answers to each."""

from typing import Any

import numpy as np

from fairvolt.units import Array

TONES = 24
CYCLE_S = 300  # each tone has whole periods in it, so none leaks into another
# Periods of 8 to 23 s: slower ones drown in the weather. Zones that follow each other get tones far apart.
RADIANS_PER_S = 2 * np.pi / CYCLE_S * (13 + (7 + 5 * np.arange(TONES)) % TONES)

_QUIET_PU = 2e-4
_NEARBY = np.array([1, 2, 3, 4, 3, 2, 1]) / 16
_LEAST_CHANGES = 25


def tone_of(zone: Any) -> Any:
    return zone % TONES


def answers_pu(time_s: Array, v_pu: Array) -> Array | None:
    """(2, tones): the voltage's amplitude in step with each tone, and a quarter period ahead. None if it is too short.

    It correlates changes, in which a tap's step is one outlier, and gives little weight to restless times.
    """
    if (is_known := np.isfinite(change_pu := np.diff(v_pu))).sum() < _LEAST_CHANGES:
        return None
    angles, change_pu = np.outer(RADIANS_PER_S, time_s).astype(np.float32), change_pu[is_known]
    waves, squares = np.diff([np.sin(angles), np.cos(angles)])[..., is_known], change_pu**2
    restless = np.maximum(np.convolve(squares, _NEARBY, "same"), squares / 2)
    weights = 1 / np.maximum(restless, 4 * (np.median(squares) + _QUIET_PU**2))
    drift_pu = weights @ change_pu / weights.sum()
    return waves @ (weights * (change_pu - drift_pu)) / (waves**2 @ weights)
