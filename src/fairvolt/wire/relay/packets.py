"""The bytes of what boxes pass each other for the office."""

import struct
from collections.abc import Iterator
from enum import IntEnum
from typing import NamedTuple

TO_ALL = 0xFFFF
ROOM_BYTES = 900  # with all headers, within IPv6's least MTU
NAME_BYTES = 4  # of a question or a text: the beginning of its hash

_HEAD = struct.Struct(f"<BHB{NAME_BYTES}sB")


class Way(IntEnum):
    FLOOD = 0  # a piece of a question, for every box in range
    DOWN = 1  # a piece of a question for one box, whose number it begins with
    UP = 2  # a haul
    TAKEN = 3  # the senders and serial numbers of what went down or up
    HINT = 4  # that its sender has a question, which a box that missed it may then want
    WANT = 5


class Packet(NamedTuple):
    way: int
    to: int = TO_ALL
    serial: int = 0
    question: bytes = b""
    depth: int = 0  # of its sender, in hops from the box that was asked
    body: bytes = b""

    def encode(self) -> bytes:
        return _HEAD.pack(*self[:-1]) + self.body

    @classmethod
    def decode(cls, data: bytes) -> "Packet":
        """Raises struct.error."""
        way, to, serial, question, depth = _HEAD.unpack_from(data)
        return cls(way, to, serial, question, depth, data[_HEAD.size :])


def pieces_of(data: bytes, size_bytes: int) -> Iterator[bytes]:
    """Each begins with its place and their number."""
    starts = range(0, len(data) or 1, size_bytes)
    return (bytes([place, len(starts)]) + data[at : at + size_bytes] for place, at in enumerate(starts))


def whole_of(pieces: set[bytes]) -> bytes | None:
    """None while any is missing."""
    ordered = sorted(pieces)
    is_whole = ordered and [piece[:2] for piece in ordered] == [bytes([at, len(ordered)]) for at in range(len(ordered))]
    return b"".join(piece[2:] for piece in ordered) if is_whole else None
