"""Reserves epochs ahead on the hosts' disks, so that none is granted again when a disk has forgotten it."""

import heapq
from collections.abc import Collection

import numpy as np

from fairvolt.control.registry.placement import OTHER_COPIES
from fairvolt.units import Array

EPOCHS_AT_ONCE = 100
_PAIRS = 3  # among three hosts


def quorum(hosts: int) -> int:
    """On how many of a grid process's hosts a word is safe. Any one of them may share the process's disk."""
    return min(max(hosts // 2 + 1, OTHER_COPIES + 1), hosts)


def _pair_of(epochs: Array | int) -> Array:
    """Blocks of epochs go to the pairs of three hosts in turn. A pair has the number of the host that it lacks."""
    return (np.asarray(epochs, np.int64) - 1) // EPOCHS_AT_ONCE % _PAIRS


class Reservation:
    """Each figure is the highest epoch that may be granted.

    Two hosts of three must go on, though the next two may know nothing of them. So a pair has blocks of its own.
    """

    def __init__(self) -> None:
        self.wanted = 0
        self.earlier = 0  # by earlier starts of this process
        self.on_quorum = 0  # of all hosts, so that any later start hears of it, whoever was given up
        self.has_news = False
        self._synced: dict[int, int] = {}
        self._safe = np.zeros(_PAIRS, np.int64)  # in the blocks of each pair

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

    @property
    def is_made(self) -> bool:
        return bool(self._safe.min() >= self.wanted)

    @property
    def is_made_by_a_pair(self) -> bool:
        return not self.is_made and bool(self._safe.max() >= self.wanted)

    def count_on(self, hosts: Collection[int], remaining: Collection[int]) -> None:
        """A quorum of those `remaining` will do too, but a pair keeps to its blocks: the third may yet return."""
        if len(hosts) == _PAIRS:
            synced = [self._synced.get(host, 0) for host in sorted(hosts)]
            self._safe = np.maximum(self._safe, [min(np.delete(synced, lacking)) for lacking in range(_PAIRS)])
            remaining = hosts if len(remaining) > 1 else remaining
        self.on_quorum = max(self.on_quorum, self._on_quorum_of(hosts))
        self._safe = np.maximum(self._safe, max(self.on_quorum, self._on_quorum_of(remaining)))

    def _on_quorum_of(self, hosts: Collection[int]) -> int:
        return min(heapq.nlargest(quorum(len(hosts)), (self._synced.get(host, 0) for host in hosts)), default=0)

    def covers(self, epochs: Array) -> Array:
        return epochs <= self._safe[_pair_of(epochs)]

    def before_the_pairs_block(self, epochs: Array) -> Array:
        """Whither each must skip, so that the next is one that the pair which is there may grant."""
        blocks = (self._safe.argmax() - _pair_of(epochs + 1)) % _PAIRS
        return np.where(blocks, (epochs // EPOCHS_AT_ONCE + blocks) * EPOCHS_AT_ONCE, epochs)

    @staticmethod
    def most_silent(hosts: int) -> int:
        """How many of them cannot hide a reservation of the epochs that the others would grant."""
        return max(quorum(hosts) - 2, 0)
