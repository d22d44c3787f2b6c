"""The bytes of one datagram: a header, whole rows of one type, and a keyed MAC over both."""

import hashlib
import struct
from enum import IntEnum
from hmac import compare_digest
from typing import NamedTuple

WIRE_VERSION = 1
MOST_BYTES = 1400
KEY_BYTES = 32
_MAC_BYTES = 16
_HEADER = struct.Struct("<BBHHQQII")
ROOM_BYTES = MOST_BYTES - _HEADER.size - _MAC_BYTES


class Kind(IntEnum):
    HELLO = 0
    OFFER = 1
    MEASUREMENTS = 2
    COMMANDS = 3
    REPORTS = 4
    FRAMES = 5
    MAIL = 6
    PACE = 7
    JOIN = 8


class Datagram(NamedTuple):
    kind: int
    sender: int
    receiver: int
    ticket: int  # issued by the receiver; in an OFFER, the one that the sender issues
    serial: int  # rises by one with each datagram to this receiver; in an OFFER, that of the datagram it answers
    tick: int
    total_rows: int  # in this datagram and the others of its kind and tick
    rows: bytes


class Refused(Exception):
    """Its argument names the counter: "malformed", "forged" or "other_version"."""


class Seal:
    def __init__(self, key: bytes) -> None:
        self._keyed = hashlib.blake2b(key=key, digest_size=_MAC_BYTES)

    def close(self, datagram: Datagram) -> bytes:
        text = _HEADER.pack(WIRE_VERSION, *datagram[:-1]) + datagram.rows
        return text + self._mac(text)

    def open(self, data: bytes) -> Datagram:
        if not _HEADER.size + _MAC_BYTES <= len(data) <= MOST_BYTES:
            raise Refused("malformed")
        text = data[:-_MAC_BYTES]
        if not compare_digest(self._mac(text), data[-_MAC_BYTES:]):
            raise Refused("forged")
        version, kind, sender, receiver, ticket, serial, tick, total_rows = _HEADER.unpack_from(text)
        if version != WIRE_VERSION:
            raise Refused("other_version")
        return Datagram(kind, sender, receiver, ticket, serial, tick, total_rows, text[_HEADER.size :])

    def _mac(self, text: bytes) -> bytes:
        mac = self._keyed.copy()
        mac.update(text)
        return mac.digest()
