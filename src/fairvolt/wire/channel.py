"""Replay protection between two processes, with no clock and nothing stored.

A receiver takes only datagrams that carry the random ticket it issued, each serial number once. It answers any other
authentic datagram with an offer of a fresh ticket, and the first use of that ticket voids the old one. A restarted
receiver has forgotten its tickets and a restarted sender must use a new one, so no recording is taken again.
"""

import secrets
from enum import Enum, auto

_WINDOW = 4096  # how far datagrams may be reordered
_SERIALS_OF_ONE_PROCESS = 2**40  # each starts at a random one of 2**62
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

    def is_from_sender(self, serial: int) -> bool:
        """Whether that serial number is of the process that holds the ticket."""
        return abs(serial - self._newest) < _SERIALS_OF_ONE_PROCESS

    def judge(self, ticket: int, serial: int, length: int = 1) -> Verdict:
        """Of a train of `length` datagrams from that serial number on, as a whole."""
        last, train = serial + length - 1, (1 << length) - 1
        if ticket == self.offer:
            self._ticket, self.offer = ticket, _new_ticket()
            self._newest, self._seen = last, train
            return Verdict.OPENED
        if ticket != self._ticket or serial <= self._newest - _WINDOW:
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


def _new_ticket() -> int:
    return secrets.randbits(64) | 1
