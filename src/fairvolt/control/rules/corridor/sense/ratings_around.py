"""A swing is that of the ratings which were commissioned. A lane scales it by those that it and its neighbors have now.

To underrate a swing makes a zone ring. So raises count as if its whole zone had the like, and cuts only as far as it
can see.
"""

from typing import Annotated, Any

import numpy as np

from fairvolt.compiled import F32, Flag, cells, inlined, maximum, minimum, where
from fairvolt.control.batch.rows import LaneState
from fairvolt.control.rule import Lanes
from fairvolt.control.rules.corridor.frame import Said
from fairvolt.control.rules.corridor.sense.raises import FIRST_PERMILLE
from fairvolt.control.settings import NOBODY

_WATCHED = 16  # of its neighbors
_OWN_WEIGHT = 2.0  # its own inverter also acts over its service
_SEEN_HOPS = 2.0  # from a neighbor on one side to one on the other
_LEAST_SPILL_SHARE = 0.5  # which is stable even if no other rating has fallen


class RatingsAround(LaneState):
    multiple: F32  # of all its swings,
    spill_share: F32  # and what is left of that to a spill
    _neighbors: Annotated[Any, cells(np.uint32, _WATCHED, together=True)]
    _added: Annotated[Any, cells(np.float32, _WATCHED, together=True)]  # by each, in multiples of its first rating
    _added_by_all: F32
    _any_differs: Flag
    _weights: F32
    _seen_share: F32  # of its zone

    def start(self, lanes: Lanes) -> None:
        neighbors = np.pad(lanes.neighbors, ((0, 0), (0, _WATCHED)), constant_values=NOBODY)[:, :_WATCHED]
        self._neighbors, self._weights = neighbors, (neighbors != NOBODY).sum(axis=1) + _OWN_WEIGHT
        self.multiple = self.spill_share = 1
        self._seen_share = _SEEN_HOPS / np.maximum(lanes.settings["hops"], _SEEN_HOPS)

    @inlined
    def hear(self, said: Said) -> None:
        is_told = said.retired | (said.rating_permille > 0)
        if is_told and (self._any_differs or said.rating_permille != FIRST_PERMILLE):
            added = where(said.retired, 0.0, np.float32(said.rating_permille)) / FIRST_PERMILLE - 1
            if np.isnan(said.sun) and not said.retired:  # a battery that is short of room has no sun to spill
                added = maximum(added, 0)
            self._added_by_all, self._any_differs = 0.0, False
            for neighbor in range(_WATCHED):
                if self._neighbors[neighbor] == said.sender:
                    self._added[neighbor] = added
                self._added_by_all += self._added[neighbor]
                self._any_differs |= self._added[neighbor] != 0

    @inlined
    def have_all_retired(self) -> bool:
        return self._any_differs & (self._added_by_all <= _OWN_WEIGHT - self._weights)

    @inlined
    def step(self, own_scale: float) -> None:
        added = (self._added_by_all + _OWN_WEIGHT * (own_scale - 1)) / self._weights
        self.multiple = 1 + maximum(added, 0)
        self.spill_share = maximum(1 + minimum(added, 0) * self._seen_share, _LEAST_SPILL_SHARE)
