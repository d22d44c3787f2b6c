"""A ward may be silent only because one link is down. Its guardian asks around, and whoever still hears it says so.

A frame does either by naming the ward. With a call it asks; without, it vouches.
"""

import numpy as np

from fairvolt.control.rows import RowState
from fairvolt.control.rule import Lanes
from fairvolt.control.rules.corridor.frame import News, name_of
from fairvolt.control.selection import which
from fairvolt.control.settings import NOBODY
from fairvolt.units import TICK_S, Array

_SEARCH_S = 1.5


class Vouching(RowState):
    def __init__(self, lanes: Lanes) -> None:
        self._links = name_of(lanes.neighbors)
        self._sought, self._found = np.full((2, len(lanes.settings)), NOBODY)  # names, on behalf of a guardian
        self._sought_s = np.zeros(len(lanes.settings), np.float32)

    @property
    def busy(self) -> Array:
        return (self._sought != NOBODY) | (self._found != NOBODY)

    def hear(self, news: News, helps: Array) -> None:
        """A ward's neighbors look for it, and so does a lane that `helps` with any ward."""
        lane = news.lane
        if len(at := which(self._sought != NOBODY)):
            answered = lane[(name_of(news.sender) == self._sought[lane]) & ((news.v_pu > 0) | (news.name > 0))]
            self._found[answered], self._sought_s[answered] = self._sought[answered], np.inf
            self._sought_s[at] += TICK_S
            self._sought[at[self._sought_s[at] > _SEARCH_S]] = NOBODY
        if len(naming := which(news.name)):
            asks = naming[news.called[naming] > 0]
            asks = asks[helps[lane[asks]] | (self._links[lane[asks]] == news.name[asks, None]).any(axis=1)]
            self._sought[lane[asks]], self._sought_s[lane[asks]] = news.name[asks], 0

    def tell(self, at: Array, ward: Array, asks_around: Array) -> tuple[Array, Array]:
        """Whom each of these senders calls, and whom it names. `ward` is whom it calls for itself."""
        found, self._found[at] = self._found[at], NOBODY
        called = np.where(found != NOBODY, NOBODY, np.where(ward != NOBODY, ward, self._sought[at]))
        return called, np.where((found == NOBODY) & asks_around, ward, found)
