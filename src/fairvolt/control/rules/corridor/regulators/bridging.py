"""Own taps take back most of what a spill does, or a spill keeps them from a step that would do more.

So a spill is first a bridge until they have acted. After that, sun goes only for a bus that it lowers for good.
"""

from math import inf

import numpy as np

from fairvolt.compiled import F32, Flag, clip, inlined, maximum, minimum, where
from fairvolt.control.batch.rows import LaneState
from fairvolt.control.rules.corridor.sense.values import Voltage
from fairvolt.control.rules.corridor.thresholds import EDGE_PU, LASTING_SPILL_PU
from fairvolt.control.sensing.reading import HIGH
from fairvolt.units import TICK_S, Array

_BRIDGE_S = 60.0  # the trial that the promises ask for. The plan lets go well within the 30 s that they then leave
_ASIDE_S = 180.0  # for the plan to let go, and then for a substation's tap changer
_EARNED_SHARE = 0.025  # of all the time: half of the sun that trying again may cost
_WORTH_A_TRY_S = 30.0
_NEAR_PU = 0.003
_NEARLY_ALL = 0.9


class Bridging(LaneState):
    """Every lane counts the same common ratio, so a zone's bridges end together without a word."""

    is_over: Flag
    _left_s: F32  # at all the spill that its owner allows
    _most_spill: F32
    _over_s: F32
    _needs_taps: Flag
    _own_pu: F32  # what a whole spill lastingly does for its own bus
    _helps_own: Flag
    _helps_care: Flag

    def start(self, settings: Array) -> None:
        self._left_s, self._own_pu = _BRIDGE_S, settings["lasting_spill_pu"][:, 0]
        self._most_spill = settings["most_spill"].clip(0.01)
        self._needs_taps = settings["needs_taps"]
        self._helps_own, self._helps_care = np.transpose(settings["lasting_spill_pu"] >= LASTING_SPILL_PU)

    @inlined
    def step(self, ratio: float) -> None:
        share = clip((-ratio - 1) / self._most_spill, 0, 1)
        # Where a spill does lasting good, a part of it may be holding the band. Only all of it is shown to be futile.
        spent_s = (share * (~self._helps_own | (share > _NEARLY_ALL)) - _EARNED_SHARE) * TICK_S
        self._left_s = clip(self._left_s - spent_s, 0, _BRIDGE_S)
        self.is_over = self._left_s <= where(self.is_over, _WORTH_A_TRY_S, 0.0)
        self._over_s = (self._over_s + TICK_S) * self.is_over

    @inlined
    def spares_care(self) -> bool:
        """No sun is to go for the unmetered buses in its care."""
        return self.is_over & ~self._helps_care

    @inlined
    def most_absorbed(self, voltage: Voltage, ratio: float) -> float:
        unspilled_pu = voltage.own_strain_pu[HIGH] + self._own_pu * minimum(maximum(-ratio - 1, 0), 1)
        needs_it = self._helps_own & (unspilled_pu > EDGE_PU - _NEAR_PU)
        # Even its vars may be holding a regulator just inside its band, whose step would do more than they do.
        stands_aside = self._needs_taps & (self._over_s < _ASIDE_S)
        return where(self.spares_care() & ~needs_it, where(stands_aside, 0.0, 1.0), inf)
