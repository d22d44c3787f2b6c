"""Keeps a grid process's installations on its hosts' disks too, and gets them back from there.

An installation counts once a majority of the hosts has synced its line. A disk cannot tell that it is old. So after
each start the process adds no line, and denies no device, until a majority has nothing that it lacks and no other
majority can have more. The same datagrams carry its reservation of epochs.
"""

import threading
from collections.abc import Callable, Collection, Mapping, Sequence
from typing import NoReturn

import numpy as np

from fairvolt.cluster.grid_process.reservation import Reservation
from fairvolt.store.quorums import majority
from fairvolt.units import Array
from fairvolt.wire.datagram import Datagram, Kind
from fairvolt.wire.endpoint import rows_of
from fairvolt.wire.ledger import HELD, LINES_AT_ONCE, PIECE, Ledger

Send = Callable[[int, Kind, int, Array], None]


class Replaced(Exception):
    """A later start of this grid process has taken its place."""


def voters(hosts: Sequence[int], keepers: Sequence[int]) -> list[int]:
    """The hosts whose majority counts. An only host may share the grid process's disk, so its backups count too."""
    return [*hosts] if len(hosts) > 1 else [*hosts, *keepers]


class Backing:
    """The simulator's loop drives it. Any thread may read it, and wait on it."""

    def __init__(self, ledger: Ledger, hosts: Sequence[int], send: Send) -> None:
        """Any host may keep a copy, but only those of `hosts` count."""
        self.given_up: set[int] = set()  # no lookup waits for these
        self.gives_up = False  # it may go on without a quorum, so hosts must ask before each device's first change
        self.reservation = Reservation()
        self.in_force = len(ledger)  # how many of its lines the simulator runs
        self.settled = not hosts
        # By device id, the hosts that hold a record of it. None until enough of them have told.
        self.holders_by_id: Mapping[int, Collection[int]] | None = {}
        self._ledger, self._hosts, self._send = ledger, set(hosts), send
        self._majority = majority(len(hosts))
        self._held: dict[int, np.void] = {}
        self._sent: dict[int, int] = {}  # by host: up to which line
        # Each host is answered once a turn, since every answer makes it ask for more lines.
        self._to_answer: set[int] = set()
        self._offered = ledger.synced
        self._new_words, self._counted = 0, (0, len(ledger), ledger.synced)
        self._inherited = len(ledger)  # how many lines are from earlier starts
        self._confirmed = 0  # how many lines a majority has had
        self._change, self._announced = threading.Condition(), 0

    def has_all_of(self, host: int) -> bool:
        return host in self._held and self._agrees(self._held[host])

    def is_majority(self, hosts: Collection[int]) -> bool:
        return len(self._hosts.intersection(hosts)) >= self._majority

    def hear(self, datagram: Datagram) -> None:
        host, ledger = datagram.sender, self._ledger
        if datagram.kind == Kind.LEDGER_HELD:
            earlier, held = self._held.get(host), rows_of([datagram], HELD)[0]
            self._held[host], is_repeat = held, earlier is not None and held.tobytes() == earlier.tobytes()
            self._new_words += not is_repeat
            self.reservation.hear(host, int(held["epochs"]))
            if earlier is None or held["count"] < earlier["count"] or is_repeat:  # what it was sent is lost
                self._sent[host] = 0
            self._offer(host)
            if not self._is_final and ledger.differs_from(held) and self._is_outvoted:
                self._give_way()
        elif not self._take(rows_of([datagram], PIECE)):
            return
        self._to_answer.add(host)

    def tell(self, host: int) -> None:
        word = self._ledger.held(self._held.get(host))
        word["settled"] = self._is_final
        # A host must first tell what earlier starts reserved.
        word["epochs"] = self.reservation.wanted * (host in self._held)
        # The tick's field carries 0, or 1 more than the number of given-up hosts that it still goes on without.
        self._send(host, Kind.LEDGER_HELD, self.gives_up + len(self.given_up - self._held.keys()), word)

    def tend(self) -> None:
        """Sends lines on as soon as they are synced here. A host asks again for any that are lost on the way."""
        if (synced := self._ledger.synced) > self._offered:
            for host in self._held:
                self._offer(host)
            self._offered = synced
        # A count reads every host's last answer. With a thousand hosts, a count at each answer would hold up the ticks.
        if (basis := (self._new_words, len(self._ledger), synced)) != self._counted:
            self._counted, self.settled = basis, self.settled or self._has_all_acknowledged
            self._count()
        while self._to_answer:
            self.tell(self._to_answer.pop())

    def inherit(self, lines: Sequence[bytes]) -> None:
        """Takes an earlier release's installations, which are already in force.

        Call it before this start adds a line.
        """
        for line in lines:
            self._ledger.append(line, len(self._ledger))
        self.in_force = self._inherited = len(self._ledger)

    def wait_for(self, count: int, timeout_s: float) -> bool:
        """Waits until that many lines are safe."""
        with self._change:
            return self._change.wait_for(lambda: self.safe >= count, timeout_s)

    @property
    def safe(self) -> int:
        """How many lines would outlast the loss of this disk, or of a host's."""
        there = sorted((int(held["synced"]) for held in self._votes if self._agrees(held)), reverse=True)
        return min([self._ledger.synced, *there[: self._majority]]) if len(there) >= self._majority else 0

    @property
    def known(self) -> int:
        """How many lines may be looked up. Once hosts are given up, no majority may be left to confirm more."""
        return self.in_force if self.given_up - self._held.keys() else self.safe

    @property
    def _is_final(self) -> bool:
        """Whether a host may drop its own lines for these. Being settled is not enough: a later start may have run."""
        return self.settled and self._confirmed >= len(self._ledger)

    @property
    def _votes(self) -> list[np.void]:
        return [held for host, held in list(self._held.items()) if host in self._hosts]

    @property
    def _has_all_acknowledged(self) -> bool:
        """Whether the ledger has every line that was ever acknowledged.

        A host that agrees may have gone back with this disk. So it must not make a majority with the unknown hosts.
        """
        agreeing = set(filter(self.has_all_of, self._hosts))
        if len(agreeing) < self._majority:
            return False
        differing = {host for host, held in self._held.items() if self._ledger.differs_from(held)}
        unknown = self._hosts.difference(agreeing, differing)
        return not unknown or len(unknown) + 1 < self._majority

    @property
    def _is_outvoted(self) -> bool:
        """No majority can have this ledger's lines, so they were never acknowledged."""
        return sum(map(self._ledger.differs_from, self._votes)) > len(self._hosts) - self._majority

    def _take(self, pieces: Array) -> bool:
        has_added = len(self._ledger) > self._inherited
        if not self._ledger.take(pieces):
            return False
        if has_added:
            raise Replaced
        self.in_force = self._inherited = len(self._ledger)
        return True

    def _give_way(self) -> NoReturn:
        """Hosts with the same lines must drop them too, or the next start might take them back from such a host."""
        for host in self._held:
            self._send(host, Kind.LEDGER_HELD, 0, self._ledger.disowned())
        self._ledger.give_way()

    def _agrees(self, held: np.void) -> bool:
        return self._ledger.begins_with(held["count"], held["check"])

    def _offer(self, host: int) -> None:
        """Offers only synced lines, which no crash here can take back. Each answer of the host slides the window on."""
        count = int(self._held[host]["count"])
        first, end = max(count, self._sent[host]), min(count + LINES_AT_ONCE, self._ledger.synced)
        if first < end and self._agrees(self._held[host]):
            self._sent[host] = end
            self._send(host, Kind.LEDGER_PIECES, 0, self._ledger.pieces(first, end))

    def _count(self) -> None:
        if self._confirmed < len(self._ledger):
            self._confirmed = max(self._confirmed, self.safe)
            self.in_force = max(self.in_force, self._confirmed)
        if (safe := self.safe) != self._announced:  # each waiter that wakes takes the interpreter from the ticks
            self._announced = safe
            with self._change:
                self._change.notify_all()
