"""Reserves epochs ahead on the hosts' disks, so that none is granted again when a disk has forgotten it."""

import heapq
from collections.abc import Collection

import numpy as np

from fairvolt.control.registry.records import EPOCHS_AT_ONCE, block_of
from fairvolt.store.quorums import quorum
from fairvolt.units import Array
from fairvolt.wire.recall import BLOCKS_PER_REMNANT, is_for_a_remnant

_PAIRS = 3  # among three hosts
_REMNANT = _PAIRS  # the allotment after those of the pairs


def _allotment_of(epochs: Array) -> Array:
    """Blocks of epochs go to the pairs of three hosts in turn. A pair has the number of the host that it lacks."""
    return np.where(is_for_a_remnant(epochs), _REMNANT, block_of(epochs) % _PAIRS)


class Reservation:
    """Each of its numbers is a highest epoch that may be granted.

    Two hosts of three must be able to go on, but the next two that meet may know nothing of what those reserved, and
    would grant it again. So each pair of hosts has an allotment: blocks of epochs that no other pair grants.
    A remnant, which is what goes on after hosts were given up, has an allotment too. A quorum uses every pair's.
    """

    def __init__(self) -> None:
        self.wanted = 0
        self.earlier = 0  # by earlier starts of this process
        self.on_quorum = 0  # of all hosts, so that any later start hears of it, whoever was given up
        self.has_news = False
        self._synced: dict[int, int] = {}
        self._safe = np.zeros(_PAIRS + 1, np.int64)  # in each allotment

    def hear(self, host: int, synced: int) -> None:
        """Call it before that host is answered, or this start's own reservation would pass for an earlier one."""
        if host not in self._synced:
            self.earlier = max(self.earlier, synced)
        self.has_news |= synced != self._synced.get(host)
        self._synced[host] = synced

    def stay_ahead_of(self, epoch: int) -> None:
        blocks = (epoch + EPOCHS_AT_ONCE // 2) // EPOCHS_AT_ONCE + 1
        self.wanted = (blocks + (blocks % BLOCKS_PER_REMNANT == 0)) * EPOCHS_AT_ONCE  # a quorum skips that one

    @property
    def behind(self) -> list[int]:
        return [host for host, synced in self._synced.items() if synced < self.wanted]

    @property
    def is_made(self) -> bool:
        return self.on_quorum >= self.wanted

    @property
    def is_made_in_one_allotment(self) -> bool:
        return not self.is_made and bool(self._safe.max() >= self.wanted)

    def count_on(self, hosts: Collection[int], remaining: Collection[int]) -> None:
        """The `remaining` are those that are not given up."""
        self.on_quorum = max(self.on_quorum, self._on_quorum_of(hosts))
        safe = [self.on_quorum] * _PAIRS
        if len(hosts) == _PAIRS:
            safe = [self._on_quorum_of(set(hosts) - {lacking}) for lacking in sorted(hosts)]
        remnant = self._on_quorum_of(remaining) if len(remaining) < len(hosts) else 0
        self._safe = np.maximum(self._safe, [*safe, remnant])

    def covers(self, epochs: Array) -> Array:
        least, most = (int(epochs.min()), int(epochs.max())) if len(epochs) else (0, 0)
        if most - least < len(epochs):  # many share a few numbers
            return self._covers(np.arange(least, most + 1)).take(epochs - least)
        return self._covers(epochs)

    def _covers(self, epochs: Array) -> Array:
        return epochs <= self._safe[_allotment_of(epochs)]

    def before_an_open_block(self, epochs: Array) -> Array:
        """The epoch to which each must skip, so that the hosts which are there may grant the next one."""
        ahead = epochs[:, None] + 1 + EPOCHS_AT_ONCE * np.arange(BLOCKS_PER_REMNANT)
        blocks = (self._safe[_allotment_of(ahead)] >= self.wanted).argmax(axis=1)
        return np.where(blocks, (epochs // EPOCHS_AT_ONCE + blocks) * EPOCHS_AT_ONCE, epochs)

    def _on_quorum_of(self, hosts: Collection[int]) -> int:
        return min(heapq.nlargest(quorum(len(hosts)), (self._synced.get(host, 0) for host in hosts)), default=0)
