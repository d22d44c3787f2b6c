"""The bytes of a datagram: a header, a serial number, whole rows of one type, and a keyed MAC over them all.

Rows that need several datagrams go as a train, which differs only in rows and serial numbers. Each datagram of a
train stands alone, so losing one loses only its own rows.
"""

import struct
from collections.abc import Iterator, Sequence
from enum import IntEnum
from hmac import compare_digest
from typing import NamedTuple

from cryptography.hazmat.primitives.hashes import SHA256
from cryptography.hazmat.primitives.hmac import HMAC

WIRE_VERSION = 1
MOST_BYTES = 1400
MOST_BYTES_ON_LOOPBACK = 60_012  # among the processes of one launcher
KEY_BYTES = 32
MAC_BYTES = 16
_HEADER = struct.Struct("<BBHHQII")
_SERIAL = struct.Struct("<Q")
HEADER_BYTES = _HEADER.size  # which all datagrams of a train share
_ROWS_START = _HEADER.size + _SERIAL.size
ROOM_BYTES, ROOM_BYTES_ON_LOOPBACK = MOST_BYTES - _ROWS_START - MAC_BYTES, 59_954


class Kind(IntEnum):
    HELLO = 0
    OFFER = 1
    FRAMES = 4
    MAIL = 5
    PACE = 6
    DISPLACED = 8  # in place of an OFFER: another live process has your number
    HOST_MAIL = 9
    WHERE = 11  # where have you heard these processes? (2, 3, 7, 10 and 16 are spent)
    WHERE_HEARD = 12
    UNHEARD = 13
    RECALL = 14  # what have your inverters shown you?
    RECALLED = 15
    LEDGER_PIECES = 17
    NAME = 18  # has one of your installations this name?
    AWAITED = 19  # some of your devices wait for these hosts. Its tick is a `Wait`
    LEDGER_HELD = 20  # in its tick, from a grid process: whether that gives up hosts
    TALLIES = 21  # keep these; from a host: these are synced
    WITNESSED = 22  # have enough hosts the tallies of these versions? From a grid process: they have
    COUNTED = 23  # keep these charge counters of another host's batteries
    MEASUREMENTS = 24  # these two are renumbered whenever their rows change, or an older process could misread them
    ANSWERS = 25
    FRAME_DELTAS = 26  # in place of FRAMES, to a host whose greeting asks for them
    MEASUREMENT_CHANGES = 27  # in place of rows that need several datagrams: see `tables`. Renumber these with theirs
    ANSWER_CHANGES = 28
    RECEIPT = 29  # for those two
    PACKED_FRAME = 30  # between agents
    RELAYED = 31  # likewise: see `relay`
    LEAPS = 32  # from a grid process that has leapt: its latest leaps, for a host that has just started
    INTRODUCTION = 40  # the only kind without a MAC: see `seals`


class Datagram(NamedTuple):
    """Or a train of them, with its rows joined."""

    kind: int
    sender: int
    receiver: int
    ticket: int  # issued by the receiver; in an OFFER, the one that the sender issues
    tick: int  # in an OFFER, with the next field: the sender's `Outbound.identity`
    total_rows: int  # in all datagrams of its kind and tick
    serial: int  # rises by one with each datagram to this receiver; an OFFER or DISPLACED repeats the one it answers
    rows: bytes = b""
    length: int = 1  # of the train
    room_bytes: int = 0  # of rows in each datagram of a train, but its last

    def apart(self) -> Iterator["Datagram"]:
        for at in range(self.length):
            rows = self.rows[at * self.room_bytes : (at + 1) * self.room_bytes or None]
            yield self._replace(serial=self.serial + at, rows=rows, length=1, room_bytes=0)


class Refused(Exception):
    """Its argument names the counter, such as "forged"."""


class Seal:
    """HMAC-SHA-256, for which most processors have instructions. It needs no nonce."""

    mac_bytes = MAC_BYTES

    def __init__(self, key: bytes) -> None:
        self._new_mac = HMAC(key, SHA256()).copy

    def mac(self, text: bytes | memoryview) -> bytes:
        mac = self._new_mac()
        mac.update(text)
        return mac.finalize()[:MAC_BYTES]

    def is_authentic(self, text: memoryview, mac: bytes) -> bool:
        return compare_digest(self.mac(text), mac)

    def close(self, train: Datagram, room_bytes: int = ROOM_BYTES) -> list[bytes]:
        header, rows, closed = _HEADER.pack(WIRE_VERSION, *train[:6]), memoryview(train.rows), []
        for serial, start in enumerate(range(0, len(rows) or 1, room_bytes), train.serial):
            text = header + _SERIAL.pack(serial) + rows[start : start + room_bytes]
            closed.append(text + self.mac(text))
        return closed

    def open(self, data: bytes, each_bytes: int) -> Iterator[Datagram | Refused]:
        """`data` is one datagram, or several that the kernel joined: all but the last are `each_bytes` long."""
        header, next_serial, parts = b"", -1, list[memoryview]()
        view, mac_bytes = memoryview(data), self.mac_bytes
        for start in range(0, len(data) or 1, each_bytes or 1):
            end = min(start + each_bytes, len(data)) - mac_bytes
            if end - start < _ROWS_START:
                yield Refused("malformed")
                continue
            if not self.is_authentic(text := view[start:end], data[end : end + mac_bytes]):
                yield Refused("forged")
                continue
            (serial,) = _SERIAL.unpack_from(text, _HEADER.size)
            if serial != next_serial or not data.startswith(header, start):
                if parts:
                    yield _train(header, next_serial, parts)
                header, parts = data[start : start + _HEADER.size], []
            parts.append(text[_ROWS_START:])
            next_serial = serial + 1
        if parts:
            yield _train(header, next_serial, parts)


def sender_of(data: bytes) -> int | None:
    """As it claims. None if it is too short for a datagram."""
    return int.from_bytes(data[2:4], "little") if len(data) >= _ROWS_START + MAC_BYTES else None


def bare(datagram: Datagram) -> bytes:
    """Without a MAC."""
    return _HEADER.pack(WIRE_VERSION, *datagram[:6]) + datagram.rows


def from_bare(data: bytes) -> Datagram | Refused:
    return _train(data[: _HEADER.size], 1, [data[_HEADER.size :]]) if len(data) > _HEADER.size else Refused("malformed")


def _train(header: bytes, next_serial: int, parts: Sequence[bytes | memoryview]) -> Datagram | Refused:
    version, kind, sender, receiver, ticket, tick, total_rows = _HEADER.unpack(header)
    if version != WIRE_VERSION:
        return Refused("other_version")
    serial, room_bytes = next_serial - len(parts), len(parts[0]) * (len(parts) > 1)
    return Datagram(kind, sender, receiver, ticket, tick, total_rows, serial, b"".join(parts), len(parts), room_bytes)
