"""A ward may be silent only because one link is down. Its guardian asks around, and whoever still hears it says so.

A frame does either by naming the ward. With a call it asks; without, it vouches.
"""

from typing import Any

from fairvolt.compiled import F32, compiled, inlined
from fairvolt.control.batch.rows import LaneState
from fairvolt.control.rules.corridor.frame import Id, News, Said, name_of
from fairvolt.control.settings import NOBODY
from fairvolt.units import TICK_S, Array

_SEARCH_S = 1.5


class Vouching(LaneState):
    _sought: Id  # these two are names, on behalf of a guardian
    _found: Id
    _sought_s: F32

    def start(self) -> None:
        self._sought = self._found = NOBODY

    @inlined
    def is_busy(self) -> bool:
        return (self._sought != NOBODY) | (self._found != NOBODY)

    @inlined
    def search(self, news: News) -> None:
        if self._sought == NOBODY:
            return
        for delivery in news.of(self.row):
            said = news.told(delivery)
            if said.sender_name == self._sought and (said.v_pu > 0 or said.name):
                self._found, self._sought = self._sought, NOBODY
        self._sought_s += TICK_S
        if self._sought_s > _SEARCH_S:
            self._sought = NOBODY

    @inlined
    def hear(self, said: Said, links: Array, helps: bool) -> None:
        """After `search`. A ward's neighbors look for it, and so does a lane that `helps` with any ward."""
        if said.name and said.called and (helps or _has_name(links, said.name)):
            self._sought, self._sought_s = said.name, 0.0

    @inlined
    def tell(self, ward: int, asks_around: bool) -> tuple[Any, Any]:
        """Whom its frame calls, and whom it names. `ward` is whom it calls for itself."""
        found, self._found = self._found, NOBODY
        if found != NOBODY:
            return NOBODY, found
        return ward if ward != NOBODY else self._sought, ward if asks_around else NOBODY


@compiled
def _has_name(links: Array, name: int) -> bool:
    found = False
    for link in links:
        found |= name_of(link) == name
    return found
