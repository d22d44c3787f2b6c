"""How much a lane moves each side of a conflict.

Two buses of one side may take turns at being the neediest: the zone leans to one, and that puts the other out. So a
district that is named for a second time counts from then on, together with the one that is named now.
"""

import numpy as np

from fairvolt.control.reading import HIGH, LOW, clip
from fairvolt.control.rows import RowState
from fairvolt.control.rule import Lanes
from fairvolt.control.rules.corridor.plan import NEVER
from fairvolt.control.settings import DISTRICTS
from fairvolt.units import TICK_S, TICKS_PER_S, Array

_SETTLED_S = 6.0  # until then, many buses name their districts in passing
_ROOMY_PU, _ROOMY_WIDTH_PU = 0.02, 0.015
_LEAST_TURN_TICKS, _RECALL_TICKS = TICKS_PER_S, 60 * TICKS_PER_S


class Sway(RowState):
    def __init__(self, lanes: Lanes) -> None:
        self._over_district, self._outswayed = lanes.settings["sway"].copy(), lanes.settings["outswayed"].copy()
        self._torn_s = np.zeros(len(lanes.settings), np.float32)
        self._named_tick, self._returned_tick = np.full((2, len(lanes.settings), 2, DISTRICTS), NEVER)

    def step(self, at: Array, district: Array, tick: Array, torn: Array, strain_pu: Array) -> tuple[Array, Array]:
        """Its greatest sway over the districts that count, and the least by which others outdo it there.

        Both are (lanes, side), like its strain and the `district` that is named.
        """
        self._torn_s[at] = (self._torn_s[at] + TICK_S) * torn
        settled, named, tick = self._torn_s[at, None] > _SETTLED_S, (at[:, None], [LOW, HIGH], district), tick[:, None]
        absent_ticks = tick - self._named_tick[named]
        returns = settled & (absent_ticks > _LEAST_TURN_TICKS) & (absent_ticks < _RECALL_TICKS)
        self._named_tick[named] = np.where(settled, tick, NEVER)
        self._returned_tick[named] = np.where(returns, tick, self._returned_tick[named])
        counts = settled[..., None] & (self._returned_tick[at] > tick[..., None] - _RECALL_TICKS)
        counts |= district[..., None] == np.arange(DISTRICTS)
        sway = np.where(counts, self._over_district[at, None], -np.inf).max(axis=2)
        # A lane that has much room shows that the other bus has too.
        named_sway = self._over_district[at[:, None], district]
        sway = named_sway + (sway - named_sway) * clip((strain_pu - _ROOMY_PU) / _ROOMY_WIDTH_PU, 0, 1)
        return sway, np.where(counts, self._outswayed[at, None], np.inf).min(axis=2)
