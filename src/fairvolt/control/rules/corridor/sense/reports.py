"""The voltages that a lane's neighbors report, by which its own sensor is believed or doubted."""

from math import inf
from typing import Annotated, Any

import numpy as np

from fairvolt.compiled import I32, Flag, cells, inlined, maximum, minimum, where
from fairvolt.control.batch.rows import LaneState
from fairvolt.control.rules.corridor.frame import Said
from fairvolt.control.sensing.reading import HIGH, LOW, direction_of
from fairvolt.units import Array

LEAD_PU = 0.004  # beyond the commissioned lead, for noise and the age of reports
MOST_LEAD_PU = 0.03  # no one roof lifts its own voltage further above every neighbor's
_ABSURD_LEAD_PU = 0.3  # even over a neighbor beyond a regulator
_TICKS_PER_ROUND_S, _REPORT_TICKS = 200, (64, 300)  # two such spells are longer than most heartbeats
_NO_REPORT = -1.0
_STRAIN, _BEYOND_OWN = 0, 1  # what is kept of a report: its strain, and that less the lane's own at that moment

_Kept = Annotated[Any, cells(np.float32, 2, 2)]  # by those two, and by side


def leads_pu(settings: Array) -> tuple[Array, Array]:
    """`Testimony`'s usual and possible ones."""
    usual_pu = settings["lead_pu"] + LEAD_PU
    # Solar is spilled only where a second device is high too, unless none could be.
    high_pu = usual_pu[:, HIGH]
    high_pu[np.isfinite(high_pu) & (high_pu > MOST_LEAD_PU)] = MOST_LEAD_PU
    return usual_pu, np.maximum(settings["allowance_pu"][:, None] + LEAD_PU, usual_pu).clip(max=_ABSURD_LEAD_PU)


class Reports(LaneState):
    reported: Flag  # ever
    _heard_pu: Annotated[Any, cells(np.float32, 2)]  # the lowest and the highest in this tick
    _recent_pu: _Kept  # the most that any has reported lately,
    _earlier_pu: _Kept  # and in the spell before. At first none bears anything out
    _spell_ticks: I32
    _left_ticks: I32

    def start(self, settings: Array) -> None:
        self._heard_pu, self._recent_pu = (inf, -inf), _NO_REPORT
        self._spell_ticks = (settings["round_s"] * _TICKS_PER_ROUND_S).clip(*_REPORT_TICKS)
        self._left_ticks = _REPORT_TICKS[0] // 2

    @inlined
    def hear(self, said: Said) -> None:
        if said.v_pu > 0:
            self._heard_pu[LOW] = minimum(self._heard_pu[LOW], said.v_pu)
            self._heard_pu[HIGH] = maximum(self._heard_pu[HIGH], said.v_pu)

    @inlined
    def step(self, own_pu: float) -> None:
        ending, hearing = self._left_ticks == 1, self._heard_pu[HIGH] > 0
        self._left_ticks = where(ending, self._spell_ticks, np.int32(self._left_ticks - 1))
        passing = ending & (self._recent_pu[_STRAIN, LOW] != _NO_REPORT)
        for side in range(2):
            self._keep(_STRAIN, side, 1 - self._heard_pu[side], ending, passing, hearing)
            self._keep(_BEYOND_OWN, side, own_pu - self._heard_pu[side], ending, passing, hearing)
        self.reported |= hearing
        self._heard_pu[LOW], self._heard_pu[HIGH] = inf, -inf

    @inlined
    def _keep(self, kind: int, side: int, below_pu: float, ending: bool, passing: bool, hearing: bool) -> None:
        recent_pu, earlier_pu = self._recent_pu[kind, side], self._earlier_pu[kind, side]
        # With no witness to be had, it trusts itself.
        unwitnessed_pu = where(hearing, _NO_REPORT, where(ending, -_NO_REPORT, earlier_pu))
        self._earlier_pu[kind, side] = where(self.reported, where(passing, recent_pu, earlier_pu), unwitnessed_pu)
        self._recent_pu[kind, side] = maximum(where(passing, _NO_REPORT, recent_pu), direction_of(side) * below_pu)

    @inlined
    def lead_pu(self, side: int, own_pu: float) -> float:
        reported_pu = maximum(self._recent_pu[_STRAIN, side], self._earlier_pu[_STRAIN, side])
        beyond_pu = maximum(self._recent_pu[_BEYOND_OWN, side], self._earlier_pu[_BEYOND_OWN, side])
        # The first shows a jump at once. The second is not fooled by reports left over from a real shock.
        return maximum(direction_of(side) * (1 - own_pu) - reported_pu, -beyond_pu)
