"""A lane whose bus rings trusts a larger swing, which lowers the gain of every loop that it is part of.

A swing that was commissioned too small makes each correction overshoot, and with slow inverters that never ends.
"""

from math import inf

import numpy as np

from fairvolt.compiled import F32, inlined, maximum, minimum, where
from fairvolt.control.batch.rows import LaneState
from fairvolt.control.rules.corridor.regulators.terms import Terms
from fairvolt.control.sensing.reading import Reading
from fairvolt.units import TICK_S, Array

_TURN_PU, _LEAST_TURN_SHARE = 0.025, 0.4  # at the far end, and what is left of that near the source: over a tap
_LONGEST_LEG_S = 12.0
_EXCESS, _RINGING_LEGS = 1.2, 3  # after fewer, the ordinary overshoots of a sound zone would make it sluggish
_OWN_SHARE = 0.15  # of a leg that its ratio must explain, or a cloud's edges would pass for a ring
_SUDDEN_PU, _MOVING_S = 0.02, 3.0
_GROWTH, _MOST = 1.7, 3.0
_FADE, _FADES_AFTER_S = 1.2, 900.0  # in steps, since a reflex takes any change of its swing for a switching


class Ringing(LaneState):
    """A *leg* is its voltage's way from one extreme to the next. It *overshoots* if that is more than it expected."""

    voided_by = ("zone", "swing_pu")

    multiple: F32  # of its commissioned swings
    _turn_pu: F32
    _way: F32  # 1 while its voltage rises, and else -1
    _from_pu: F32  # the ends of this leg,
    _to_pu: F32
    _helped_from_pu: F32  # and what its ratio had done by then
    _helped_to_pu: F32
    _leg_s: F32
    _overshoots: F32  # in a row
    _unchanged_s: F32
    _moving_pu_s: F32

    def start(self, settings: Array, terms: Terms) -> None:
        share = settings["swing_pu"][:, 1] / settings["zone_swing_pu"].clip(1e-6)
        self._turn_pu = np.where(terms.damps_rings[:], _TURN_PU * share.clip(_LEAST_TURN_SHARE, 1), inf)
        self.multiple = self._way = 1
        self._leg_s = inf

    @inlined
    def step(self, reading: Reading) -> None:
        v_pu, helped_pu, way = reading.smooth_pu, reading.helped_pu(), self._way
        self._leg_s = where(self._is_sudden(reading) | ~reading.seeing, inf, self._leg_s + TICK_S)
        turns = way * (self._to_pu - v_pu) > self._turn_pu
        leg_pu, own_pu = way * (self._to_pu - self._from_pu), way * (self._helped_to_pu - self._helped_from_pu)
        # Once it rings, the other phases' moves count as its zone's.
        overshoots = (own_pu > _OWN_SHARE * leg_pu) | (self._overshoots > 0)
        overshoots &= (self._leg_s < _LONGEST_LEG_S) & (leg_pu > _EXCESS * self.multiple * own_pu)
        self._overshoots = where(turns, (self._overshoots + 1) * overshoots, self._overshoots)
        self._trust(turns & (self._overshoots >= _RINGING_LEGS))

        self._from_pu = where(turns, self._to_pu, self._from_pu)
        self._helped_from_pu = where(turns, self._helped_to_pu, self._helped_from_pu)
        is_extreme = turns | (way * (v_pu - self._to_pu) > 0)
        self._to_pu = where(is_extreme, v_pu, self._to_pu)
        self._helped_to_pu = where(is_extreme, helped_pu, self._helped_to_pu)
        self._leg_s, self._way = where(turns, 0.0, self._leg_s), where(turns, -way, way)

    @inlined
    def _is_sudden(self, reading: Reading) -> bool:
        """And so weather. A polled meter shows a ring as jumps too, but one after another."""
        step_pu, moving_pu_s = abs(reading.step_pu), self._moving_pu_s
        self._moving_pu_s = (moving_pu_s + (step_pu - moving_pu_s * TICK_S) / _MOVING_S) * (
            moving_pu_s + step_pu > 1e-9
        )
        return step_pu > _SUDDEN_PU + _MOVING_S * moving_pu_s * reading.poll_s

    @inlined
    def _trust(self, rings: bool) -> None:
        fades = self._unchanged_s > _FADES_AFTER_S
        faded = where(fades, maximum(self.multiple / _FADE, 1), self.multiple)
        self.multiple = where(rings, minimum(self.multiple * _GROWTH, _MOST), faded)
        self._unchanged_s = where(rings | fades, 0.0, self._unchanged_s + TICK_S)
