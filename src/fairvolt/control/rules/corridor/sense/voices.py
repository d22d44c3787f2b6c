"""A shock sets a zone's radios talking. A lane that then hears few of them takes the rest for dead."""

import numpy as np

from fairvolt.compiled import F32, I32, inlined, where
from fairvolt.control.batch.rows import LaneState
from fairvolt.control.mesh.airtime import U64, is_crowded
from fairvolt.control.mesh.names import count_names
from fairvolt.control.rule import Lanes
from fairvolt.control.rules.corridor.frame import Said
from fairvolt.control.rules.corridor.thresholds import LAPSE_S
from fairvolt.control.settings import NOBODY
from fairvolt.units import TICK_S

_SPELL_S = 0.45  # those count too that spoke in this one or the last, having read the shock sooner
_FEW_OF_LINKS = 0.4
_FEW_OF_A_CROWD, _MOST_FEW = 0.15, 10  # there only the beacons speak, and some of those who claim
_LATER_IN_A_CROWD = 1.9


class Voices(LaneState):
    _few: I32
    _few_later: I32  # more have had the time to be heard
    _recent: U64
    _earlier: U64
    _spell_s: F32
    _since_shock: U64  # however long ago, so that it grows as they return

    def start(self, lanes: Lanes) -> None:
        of_links = _FEW_OF_LINKS * (lanes.neighbors != NOBODY).sum(axis=1)
        of_crowd = np.minimum(_FEW_OF_A_CROWD * lanes.settings["peers"], _MOST_FEW)
        self._few = np.where(is_crowded(lanes.settings), of_crowd, of_links)
        self._few_later = np.where(is_crowded(lanes.settings), _LATER_IN_A_CROWD * of_crowd, of_links + 1)

    @inlined
    def hear(self, said: Said) -> None:
        self._recent |= said.sender_bit

    @inlined
    def are_few(self, since_shock_s: float) -> bool:
        """Once in each tick."""
        spell_s, recent = self._spell_s + TICK_S, self._recent
        is_over = (spell_s > _SPELL_S) & (since_shock_s > LAPSE_S)
        self._earlier, self._recent = where(is_over, recent, self._earlier), recent * ~is_over
        self._spell_s = spell_s * ~is_over
        self._since_shock = where(since_shock_s < LAPSE_S, self._earlier, self._since_shock) | recent
        return (since_shock_s < LAPSE_S) & (count_names(recent | self._earlier) <= self._few)

    @inlined
    def have_stayed_few(self) -> bool:
        """Since the last shock."""
        return count_names(self._since_shock) <= self._few_later
