"""A process that has run apart leaps to the others' beat only while its hosts are there to see that.

They time orders by its ticks, and allow only for a leap that one of them has noted.
journal/bugs/a-leap-cut-orders-short.md
"""

import math

from fairvolt.control.orders.leaps import LEAST_LEAP_S

_SETTLED_TICKS = 30  # by then a host that has started has read its store, and knows the pace of the ticks
_LATE_TICKS = 10  # a longer silence may be a restart


class LeapGuard:
    def __init__(self, shares_hosts: bool) -> None:
        """Hosts that it shares with another process go by the later tick already, so there is nothing to guard."""
        self._shares_hosts, self._watched_ticks, self._missed_ticks = shares_hosts, 0, 0

    def note_tick(self, answered: int, hosts: int) -> None:
        """Any majority has a host with each acknowledged order."""
        self._missed_ticks = 0 if 2 * answered > hosts or not hosts else self._missed_ticks + 1
        self._watched_ticks = 0 if self._missed_ticks >= _LATE_TICKS else self._watched_ticks + 1

    def allowed(self, theirs_s: float, own_s: float) -> float:
        """Another's time into the scenario, or NaN if it may not follow that yet. It may before it has begun."""
        is_watched = self._watched_ticks >= _SETTLED_TICKS and not self._missed_ticks
        return math.nan if theirs_s - own_s > LEAST_LEAP_S and not (self._shares_hosts or is_watched) else theirs_s
