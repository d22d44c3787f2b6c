"""The pair that an averaging rule spreads: (demand, headroom), in kvar. The ratio is the quotient of their totals.

A pair is held as one complex number, demand real and headroom imaginary, so that one array operation moves both.
"""

import numpy as np

from fairvolt.compiled import clip
from fairvolt.control.batch.rows import RowState
from fairvolt.control.rule import Lanes, View
from fairvolt.control.sensing.reading import DIRECTION, Reading
from fairvolt.units import RATIO_LIMIT, TICK_S, Array

_LEAST_SHARE_KVAR = 0.01
_MOST_KVAR = 1e9


def plausible(pair: Array) -> Array:
    return (abs(pair.real) < _MOST_KVAR) & (abs(pair.imag) < _MOST_KVAR)


def quotient(pair: Array) -> Array:
    """The ratio that a share stands for, past the table's ends too; 0 for a share with no headroom."""
    ratio = pair.real / np.maximum(pair.imag, _LEAST_SHARE_KVAR) * (pair.imag > _LEAST_SHARE_KVAR)
    return clip(ratio, -2 * RATIO_LIMIT, 2 * RATIO_LIMIT).astype(np.float32)


class Demand(RowState):
    """A lane's demand grows while its buses are beyond the target, and falls back to 0 while they are inside it."""

    def __init__(self, lanes: Lanes, target_pu: float, gain_per_s: float) -> None:
        self._target_pu = target_pu
        # Dividing by the swing gives every zone the same loop gain.
        self._gain = gain_per_s * TICK_S / np.maximum(lanes.settings["swing_pu"][:, 1:3].max(axis=1), 0.02)
        self._kvar = np.zeros((len(lanes.settings), 2), order="F")  # to inject, to absorb

    def step(self, view: View, reading: Reading, share: Array) -> Array:
        """Each lane's own pair, given the share of the group's totals that it holds."""
        ratio, headroom, strain_pu = quotient(share), np.maximum(share.imag, 0), reading.strain_pu[:]
        for side, direction in enumerate(DIRECTION):
            change = (strain_pu[:, side] - self._target_pu) * self._gain
            # No windup past the table's end, and no release that would turn its own ratio the other way.
            toward = direction * ratio
            change = clip(change, -np.maximum(toward, 0), np.maximum(RATIO_LIMIT - toward, 0))
            self._kvar[:, side] = np.maximum(self._kvar[:, side] + change * headroom, 0) * view.member
        return self._kvar[:, 0] - self._kvar[:, 1] + 1j * (view.reach.kvar * view.member)
