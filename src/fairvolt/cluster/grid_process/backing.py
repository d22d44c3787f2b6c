"""Keeps a grid process's installations on its hosts' disks too, and gets them back from there.

One counts once a majority of the hosts has synced it. A disk cannot tell that it is old, so after each start the
process adds none, and denies none, until it has heard from a majority.
"""

import threading
from collections.abc import Callable, Sequence

import numpy as np

from fairvolt.units import Array
from fairvolt.wire.datagram import Datagram, Kind
from fairvolt.wire.endpoint import rows_of
from fairvolt.wire.ledger import HELD, PIECE, Ledger

Send = Callable[[int, Kind, int, Array], None]


class Backing:
    """For the simulator's loop, but any thread may read it and wait."""

    def __init__(self, ledger: Ledger, hosts: Sequence[int], send: Send) -> None:
        self.in_force = len(ledger)  # how many of the installations the simulator runs
        self.settled = not hosts
        self._ledger, self._hosts, self._send = ledger, hosts, send
        self._majority = min(len(hosts) // 2 + 1, len(hosts))
        self._held: dict[int, np.void] = {}
        self._offered = ledger.synced
        self._change = threading.Condition()

    def has_all_of(self, host: int) -> bool:
        return host in self._held and self._held[host]["count"] <= len(self._ledger)

    def settle(self, witnesses: int) -> None:
        """It has all of so many hosts whose disks are sound."""
        self.settled |= witnesses >= self._majority

    def hear(self, datagram: Datagram) -> None:
        host, ledger = datagram.sender, self._ledger
        if datagram.kind == Kind.LEDGER_HELD:
            self._held[host] = held = rows_of([datagram], HELD)[0]
            self._offer(host, held["count"])
        elif ledger.take(rows_of([datagram], PIECE)):
            self.in_force = len(ledger)
        else:
            return
        answer = ledger.held()
        answer["settled"] = self.settled
        if self.has_all_of(host) and not self._agrees(held := self._held[host]):
            answer["answered_count"], answer["answered_check"] = held["count"], held["check"]
        self._send(host, Kind.LEDGER_HELD, 0, answer)
        self._count()

    def tend(self) -> None:
        """Hands on at once what has just been synced here. What is lost on the way, a host's next word asks for."""
        if (synced := self._ledger.synced) > self._offered:
            for host, held in self._held.items():
                self._offer(host, max(held["count"], self._offered))
            self._offered = synced
            self._count()

    def wait_for(self, count: int, timeout_s: float) -> bool:
        """Until that many are safe."""
        with self._change:
            return self._change.wait_for(lambda: self.safe >= count, timeout_s)

    @property
    def safe(self) -> int:
        """How many would outlast the loss of this disk, or of a host's."""
        there = sorted((int(held["synced"]) for held in list(self._held.values()) if self._agrees(held)), reverse=True)
        return min([self._ledger.synced, *there[: self._majority]]) if len(there) >= self._majority else 0

    def _agrees(self, held: np.void) -> bool:
        return self._ledger.begins_with(held["count"], held["check"])

    def _offer(self, host: int, first: int) -> None:
        """Never what a crash could take back here."""
        if first < self._ledger.synced and self._agrees(self._held[host]):
            self._send(host, Kind.LEDGER_PIECES, 0, self._ledger.pieces(int(first), self._ledger.synced))

    def _count(self) -> None:
        if self.in_force < len(self._ledger):
            self.in_force = max(self.in_force, self.safe)
        with self._change:
            self._change.notify_all()
