"""Reserves epochs ahead on the hosts' disks, so that none is granted again when a disk has forgotten it."""

import heapq
from collections.abc import Collection

from fairvolt.control.registry.placement import OTHER_COPIES

EPOCHS_AT_ONCE = 100


class Reservation:
    """Each figure is the highest epoch that may be granted."""

    def __init__(self) -> None:
        self.wanted = 0
        self.earlier = 0  # by earlier starts of this process
        self.has_news = False
        self._synced: dict[int, int] = {}

    def hear(self, host: int, synced: int) -> None:
        """Before that host is answered."""
        if host not in self._synced:
            self.earlier = max(self.earlier, synced)
        self.has_news |= synced != self._synced.get(host)
        self._synced[host] = synced

    def stay_ahead_of(self, epoch: int) -> None:
        self.wanted = ((epoch + EPOCHS_AT_ONCE // 2) // EPOCHS_AT_ONCE + 1) * EPOCHS_AT_ONCE

    @property
    def behind(self) -> list[int]:
        return [host for host, synced in self._synced.items() if synced < self.wanted]

    def safe_for(self, host: int, holders: set[int], given_up: Collection[int] = ()) -> int:
        """It needs one disk more than the holders' copies, since any one of them may be shared with this process."""
        holders = holders.difference(given_up)
        safe = self._on(_copies_on(holders) + 1, (holders | {host}).difference(given_up) or {host})
        return safe if self.earlier or not holders else min(safe, self._on((len(holders) + 1) // 2, holders))

    def _on(self, count: int, hosts: Collection[int]) -> int:
        """The highest that so many of these have synced, or all of them."""
        return heapq.nlargest(count, (self._synced.get(host, 0) for host in hosts))[-1]

    def is_first(self, holders: Collection[int]) -> bool:
        """A host's first reservation needs half of its holders. So it has never run if a majority knows of none."""
        return not self.earlier and 2 * len(self._synced.keys() & holders) > len(holders)

    def most_silent(self, holders: Collection[int]) -> int:
        """How many of them could not hide an earlier reservation. A cluster in which none is known may begin."""
        return _copies_on(holders) - 1 if self.earlier else len(holders)


def _copies_on(holders: Collection[int]) -> int:
    """One will do where a host has only two holders, so that either may be down or have a full disk."""
    return max(min(OTHER_COPIES, len(holders) - 1), 1)
