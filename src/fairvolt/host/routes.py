"""Which other hosts a frame or a letter must travel to."""

from collections.abc import Iterator, Sequence

import numpy as np

from fairvolt.control.frames import MAIL_BODY_LIMIT_BYTES, Mail, addressees
from fairvolt.control.registry.transport import HOST_MAIL_LIMIT_BYTES, HostMail
from fairvolt.control.settings import NOBODY, Fleet
from fairvolt.units import Array

LETTER = np.dtype([("sender", "<u4"), ("to", "<u4"), ("length", "u1"), ("body", f"V{MAIL_BODY_LIMIT_BYTES}")])
HOST_LETTER = np.dtype([("length", "<u2"), ("body", f"V{HOST_MAIL_LIMIT_BYTES}")])
_NO_PAIRS = np.empty((0, 2), int)


class Routes:
    def __init__(self, host: int, fleet: Fleet, neighbor_hosts: Array, in_reach: Array = _NO_PAIRS) -> None:
        """`in_reach` pairs a row with a host that gets all that it sends, whoever it is for."""
        disturbing_row, disturbed_host = in_reach[in_reach[:, 1] != host].T
        abroad = (fleet.neighbors != NOBODY) & (neighbor_hosts != host)
        self._ids = fleet.settings["id"].copy()
        self._neighbors = fleet.neighbors
        self._peers = np.union1d(neighbor_hosts[abroad], disturbed_host)
        self.peers: list[int] = self._peers.tolist()
        self._linked, self._disturbed = np.zeros((2, len(self.peers), len(fleet)), bool)
        self._linked[self._peers.searchsorted(neighbor_hosts[abroad]), np.nonzero(abroad)[0]] = True
        self._disturbed[self._peers.searchsorted(disturbed_host), disturbing_row] = True
        self._shares_air = bool(len(disturbed_host))
        self._neighbor_hosts = neighbor_hosts

    def frames(self, sender_rows: Array, frames: Array) -> Iterator[tuple[int, Array]]:
        if len(frames) and self.peers:
            wanted = self._wanted(sender_rows, addressees(frames))
            raw = frames.view((np.void, frames.itemsize))
            for peer in np.flatnonzero(wanted.any(axis=1)).tolist():
                yield self.peers[peer], raw.compress(wanted[peer])

    def letters(self, mail: Sequence[Mail]) -> Iterator[tuple[int, Array]]:
        if mail:
            letters = np.array([(sender, to, len(body), body) for sender, to, body in mail], LETTER)
            yield from self.frames(self._ids.searchsorted(letters["sender"]), letters)

    def _wanted(self, sender_rows: Array, to: Array) -> Array:
        wanted = self._linked[:, sender_rows]
        if len(single := np.flatnonzero(to != NOBODY)):
            rows = sender_rows[single]
            slot = (self._neighbors[rows] == to[single, None]).argmax(axis=1)
            wanted[:, single] &= self._peers[:, None] == self._neighbor_hosts[rows, slot]
        return wanted | self._disturbed[:, sender_rows] if self._shares_air else wanted


def host_letters(mail: Sequence[HostMail]) -> Iterator[tuple[int, Array]]:
    bodies: dict[int, list[bytes]] = {}
    for item in mail:
        bodies.setdefault(item.to_host, []).append(item.encode())
    for host, own in bodies.items():
        yield host, np.array([(len(body), body) for body in own], HOST_LETTER)


def host_mail_of(host: int, letters: Array) -> list[HostMail]:
    return [item for length, body in letters.tolist() if (item := HostMail.decode(host, body[:length]))]


def mail_of(letters: Array) -> list[Mail]:
    return [Mail(sender, to, body[:length]) for sender, to, length, body in letters.tolist()]
