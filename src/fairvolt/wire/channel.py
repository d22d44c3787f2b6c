"""Replay protection between two processes, with no clock and nothing stored.

A receiver takes only datagrams that carry the random ticket it issued, each serial number once. It answers any other
authentic datagram with an offer of a fresh ticket, and the first use of that ticket voids the old one. A restarted
receiver has forgotten its tickets and a restarted sender must use a new one, so no recording is taken again.
"""

import secrets
from collections import deque
from enum import Enum, auto
from itertools import takewhile

_WINDOW = 4096  # how far datagrams may be reordered
_SERIALS_OF_ONE_PROCESS = 2**40  # each starts at a random one of 2**62
_SENDERS_REMEMBERED = 8
_WINDOW_MASK = (1 << _WINDOW) - 1


class Verdict(Enum):
    FRESH = auto()
    OPENED = auto()  # fresh, and the first under a new ticket: the sender has just started, or the receiver has
    DUPLICATE = auto()
    STALE = auto()  # deserves an offer, in case the sender is alive and has no valid ticket


class Inbound:
    def __init__(self) -> None:
        self.offer = _new_ticket()
        self._ticket: int | None = None
        self._newest = 0
        self._seen = 0  # bit n: the serial number `_newest - n` has arrived
        self._senders: deque[int] = deque(maxlen=_SENDERS_REMEMBERED)  # a serial number of each that has held a ticket

    def is_from_sender(self, serial: int) -> bool:
        """Whether that serial number is of the process that holds the ticket."""
        return _of_one_process(serial, self._newest)

    def has_heard(self, serial: int) -> bool:
        """Whether that process holds the ticket, or has held an earlier one."""
        return any(_of_one_process(serial, known) for known in self._senders)

    def heard_after_sender(self, serial: int) -> bool:
        """Whether that process first held a ticket later than the one that holds it now."""
        later = takewhile(lambda known: not self.is_from_sender(known), reversed(self._senders))
        return any(_of_one_process(serial, known) for known in later)

    def judge(self, ticket: int, serial: int, length: int = 1) -> Verdict:
        """Of a train of `length` datagrams from that serial number on, as a whole."""
        last, train = serial + length - 1, (1 << length) - 1
        if ticket == self.offer:
            self._ticket, self.offer = ticket, _new_ticket()
            self._newest, self._seen = last, train
            if not self.has_heard(serial):
                self._senders.append(serial)
            return Verdict.OPENED
        # Twins that call at once are made the same offer, and only the first to use it has it.
        if ticket != self._ticket or serial <= self._newest - _WINDOW or not self.is_from_sender(serial):
            return Verdict.STALE
        newest = max(last, self._newest)
        seen, train = self._seen << min(newest - self._newest, _WINDOW), train << (newest - last)
        if seen & train:
            return Verdict.DUPLICATE
        self._newest, self._seen = newest, (seen | train) & _WINDOW_MASK
        return Verdict.FRESH


class Outbound:
    def __init__(self) -> None:
        self.ticket = 0  # none yet
        self._serial = secrets.randbits(62)  # so that an offer made to an earlier process answers nothing of ours
        self._ticketed_at = self._serial

    @property
    def identity(self) -> int:
        """A serial number by which the receiver knows this process; 0 while it has never had a ticket."""
        return self._serial if self.ticket else 0

    def next_serials(self, count: int) -> int:
        """Returns the first of them."""
        self._serial += count
        return self._serial - count + 1

    def sent_lately(self, serial: int) -> bool:
        return max(self._ticketed_at, self._serial - _WINDOW) < serial <= self._serial

    def take(self, ticket: int, answered_serial: int) -> bool:
        """Use an offered ticket, if the offer answers something sent since the last one was taken."""
        if not self._ticketed_at < answered_serial <= self._serial:
            return False
        self.ticket, self._ticketed_at = ticket, self._serial
        return True


def _of_one_process(serial: int, other: int) -> bool:
    return abs(serial - other) < _SERIALS_OF_ONE_PROCESS


def _new_ticket() -> int:
    return secrets.randbits(64) | 1
