"""A margin infers the load from a lane's own voltage, as if the whole zone had its sun and its ratio. In a conflict
it has neither, so the margins for low buses are put right here.
"""

from math import inf

from fairvolt.compiled import F32, Flag, clip, inlined, minimum, where
from fairvolt.control.batch.rows import LaneState
from fairvolt.control.sensing.reading import LOW, Reading
from fairvolt.units import TICK_S, Array

_LIFTED_PU, _MOST_UNSEEN_PU = 0.014, 0.008  # what the high branch's sun may add to its voltage, and hide of a margin
_TOUCHY = 0.7  # of margin for each pu of its own voltage: it would take the other side's push for load, and run away
_GROWTH_PU = 0.01
_SHOCK_PU = 0.015  # in one reading: only the weather is so quick
_SPLIT_S = 5.0  # a reset uncrosses the limits for a moment


class SplitMargins(LaneState):
    voided_by = ("zone",)

    _touchy: Flag  # it already overrates in a conflict, so it allows for nothing unseen
    _touchy_ward: Flag
    _unseen_pu: F32
    _before_pu: F32
    _split_s: F32

    def start(self, settings: Array) -> None:
        per_strain = settings["margin_pu"][:, LOW, 1]
        self._touchy = touchy = per_strain > _TOUCHY
        self._unseen_pu = clip(per_strain * _LIFTED_PU, 0, _MOST_UNSEEN_PU) * ~touchy
        self._touchy_ward = settings["ward_margin_pu"][:, LOW, 1] > _TOUCHY

    @inlined
    def is_blind_to_ward(self) -> bool:
        """Its own voltage now tells nothing of its low ward's, which may even be on the high branch."""
        return self._touchy_ward & (self._split_s > 0)

    @inlined
    def correct(self, low_pu: float, reading: Reading, at_odds: bool) -> float:
        """That low strain, put right."""
        own_pu = reading.own_strain_pu[LOW]
        self._split_s = where(at_odds, _SPLIT_S, self._split_s - TICK_S)
        held = (self._split_s > 0) & (abs(reading.step_pu) < _SHOCK_PU)
        self._before_pu = where(self._touchy & ~held, low_pu - own_pu, self._before_pu)
        most_pu = where(self._touchy, own_pu + self._before_pu + _GROWTH_PU, inf)
        return minimum(low_pu, most_pu) + self._unseen_pu * at_odds
