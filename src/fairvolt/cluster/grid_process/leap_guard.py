"""A process that has run apart leaps to another cell's beat only while its hosts are there to see that.

They time orders by its ticks, and allow only for a leap that one of them has noted.
journal/bugs/a-leap-cut-orders-short.md
"""

import math
from collections.abc import Collection

from fairvolt.control.orders.leaps import LEAST_LEAP_S

_SETTLED_TICKS = 30  # by then a host that has started has read its store, and knows the pace of the ticks
_LATE_TICKS = 10  # a longer silence may be a restart


class LeapGuard:
    def __init__(self, elsewhere: Collection[int], was_apart: bool = False) -> None:
        """`elsewhere` are the processes of other cells. Hosts go by the latest tick of their own cell in any case.

        If it was apart when it stopped, it cannot tell how much of another's lead is the time that it was down.
        """
        self._elsewhere, self._unjoined, self._was_apart = elsewhere, set(elsewhere), was_apart
        self._watched_ticks = self._missed_ticks = 0

    @property
    def may_be_apart(self) -> bool:
        """Whether a process of another cell may be far ahead."""
        return bool(self._unjoined)

    def note_tick(self, answered: int, hosts: int) -> None:
        """Any majority has a host with each acknowledged order."""
        self._missed_ticks = 0 if 2 * answered > hosts or not hosts else self._missed_ticks + 1
        self._watched_ticks = 0 if self._missed_ticks >= _LATE_TICKS else self._watched_ticks + 1

    def allowed(self, sender: int, theirs_s: float, own_s: float, next_tick_s: float) -> float:
        """Another's time into the scenario, or NaN if it may not follow that yet. `own_s` is NaN before its beat."""
        if math.isnan(own_s) and self._was_apart:
            own_s = next_tick_s
        is_watched = self._watched_ticks >= _SETTLED_TICKS and not self._missed_ticks
        if sender in self._elsewhere and theirs_s - own_s > LEAST_LEAP_S and not is_watched:
            self._unjoined.add(sender)
            return math.nan
        if not math.isnan(theirs_s):
            self._unjoined.discard(sender)
        return theirs_s
