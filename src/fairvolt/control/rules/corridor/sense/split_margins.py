"""A margin infers the load from a lane's own voltage, as if the whole zone had its sun and its ratio. In a conflict
it has neither, so the margins for low buses are put right here.
"""

import numpy as np

from fairvolt.control.reading import LOW, Reading, clip
from fairvolt.control.rows import RowState
from fairvolt.control.rule import Lanes
from fairvolt.control.selection import which
from fairvolt.units import TICK_S, Array

_LIFTED_PU, _MOST_UNSEEN_PU = 0.014, 0.008  # what the high branch's sun may add to its voltage, and hide of a margin
_TOUCHY = 0.7  # of margin for each pu of its own voltage: it would take the other side's push for load, and run away
_GROWTH_PU = 0.01
_SHOCK_PU = 0.015  # in one reading: only the weather is so quick
_SPLIT_S = 5.0  # a reset uncrosses the limits for a moment


class SplitMargins(RowState):
    voided_by = ("zone",)

    def __init__(self, lanes: Lanes) -> None:
        per_strain = lanes.settings["margin_pu"][:, LOW, 1]
        self._touchy = per_strain > _TOUCHY  # it already overrates in a conflict, so it allows for nothing unseen
        self._unseen_pu = clip(per_strain * _LIFTED_PU, 0, _MOST_UNSEEN_PU) * ~self._touchy
        self._touchy_ward = lanes.settings["ward_margin_pu"][:, LOW, 1] > _TOUCHY
        self._before_pu, self._split_s = np.zeros((2, len(per_strain)), np.float32)

    @property
    def blind_to_ward(self) -> Array:
        """Its own voltage now tells nothing of its low ward's, which may even be on the high branch."""
        return self._touchy_ward & (self._split_s > 0)

    def correct(self, covered_pu: Array, reading: Reading, at_odds: Array) -> Array:
        """The strain `covered_pu`, with its low side put right."""
        corrected_pu = covered_pu.copy(order="F")
        strain_pu, own_pu = corrected_pu[:, LOW], reading.own_strain_pu[:, LOW]
        self._split_s -= np.float32(TICK_S)
        self._split_s[split := which(at_odds)] = _SPLIT_S
        if len(at := which(self._touchy)):
            held = (self._split_s[at] > 0) & (abs(reading.step_pu[at]) < _SHOCK_PU)
            before_pu = self._before_pu[at] = np.where(held, self._before_pu[at], (strain_pu - own_pu)[at])
            strain_pu[at] = np.minimum(strain_pu[at], own_pu[at] + before_pu + _GROWTH_PU)
        strain_pu[split] += self._unseen_pu[split]
        return corrected_pu
