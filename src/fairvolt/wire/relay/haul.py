"""Answers on their way back, merged: a text that many boxes give travels once, and zones' figures are added up."""

import io
import struct
from dataclasses import dataclass, field
from itertools import accumulate, pairwise
from typing import NamedTuple

from fairvolt.wire.relay.packets import NAME_BYTES, ROOM_BYTES

TAG_BYTES = 4
PIECE_BYTES = 380

_PIECE, _RECEIPTS, _SUBTOTAL = b"PRT"
_RECEIPT = struct.Struct(f"<H{TAG_BYTES}s")
_MOST_BOXES = 300  # in one subtotal, which then fits a packet


class Piece(NamedTuple):
    text: bytes  # its name
    data: bytes  # from `pieces_of`


class Receipt(NamedTuple):
    """One box's word for an answer. Only the asker can check it."""

    text: bytes  # the answer's name
    box: int
    tag: bytes


class Subtotal(NamedTuple):
    zone: int
    boxes: frozenset[int]
    sums: dict[int, int]
    peaks: dict[int, int]

    def joined(self, other: "Subtotal") -> "Subtotal":
        sums = {key: self.sums.get(key, 0) + other.sums.get(key, 0) for key in self.sums | other.sums}
        peaks = self.peaks | {key: max(value, self.peaks.get(key, value)) for key, value in other.peaks.items()}
        return Subtotal(self.zone, self.boxes | other.boxes, sums, peaks)

    def encode(self) -> bytes:
        steps = [later - earlier for earlier, later in pairwise([0, *sorted(self.boxes)])]
        lists = [self.zone], steps, *([n for pair in each.items() for n in pair] for each in (self.sums, self.peaks))
        return bytes([_SUBTOTAL]) + b"".join(_varint(number) for each in lists for number in (len(each), *each))


@dataclass
class Haul:
    pieces: list[Piece] = field(default_factory=list)
    receipts: list[Receipt] = field(default_factory=list)
    subtotals: list[Subtotal] = field(default_factory=list)

    def __bool__(self) -> bool:
        return bool(self.pieces or self.receipts or self.subtotals)

    @property
    def items(self) -> list[Piece | Receipt]:
        return [*self.pieces, *self.receipts]

    def add_subtotal(self, subtotal: Subtotal) -> None:
        """No box is counted twice."""
        own = [at for at, each in enumerate(self.subtotals) if each.zone == subtotal.zone]
        if any(self.subtotals[at].boxes & subtotal.boxes for at in own):
            return
        if own and len(self.subtotals[own[-1]].boxes) + len(subtotal.boxes) <= _MOST_BOXES:
            subtotal = self.subtotals.pop(own[-1]).joined(subtotal)
        self.subtotals.append(subtotal)

    def take(self, room_bytes: int = ROOM_BYTES) -> bytes:
        """As much of it as fits, and at least something."""
        data = b""
        while self.subtotals and (len(data) + len(text := self.subtotals[-1].encode()) <= room_bytes or not data):
            data += text
            self.subtotals.pop()
        self.receipts.sort()
        while self.receipts and (room := (room_bytes - len(data) - NAME_BYTES - 2) // _RECEIPT.size) > 0:
            alike = [each for each in self.receipts[: min(room, 255)] if each.text == self.receipts[0].text]
            data += bytes([_RECEIPTS, len(alike)]) + alike[0].text + b"".join(_RECEIPT.pack(*r[1:]) for r in alike)
            del self.receipts[: len(alike)]
        while self.pieces and (len(data) + len(self.pieces[0].data) + NAME_BYTES + 3 <= room_bytes or not data):
            name, piece = self.pieces.pop(0)
            data += bytes([_PIECE]) + name + len(piece).to_bytes(2) + piece
        return data

    @classmethod
    def decode(cls, data: bytes) -> "Haul":
        """Raises ValueError."""
        haul, stream = cls(), io.BytesIO(data)
        while kind := stream.read(1):
            if kind[0] == _PIECE:
                name = _read(stream, NAME_BYTES)
                haul.pieces.append(Piece(name, _read(stream, int.from_bytes(_read(stream, 2)))))
                if len(haul.pieces[-1].data) > PIECE_BYTES + 2:
                    raise ValueError("it would not fit a packet")
            elif kind[0] == _RECEIPTS:
                (count,), name = _read(stream, 1), _read(stream, NAME_BYTES)
                haul.receipts += [
                    Receipt(name, *each) for each in _RECEIPT.iter_unpack(_read(stream, count * _RECEIPT.size))
                ]
            elif kind[0] == _SUBTOTAL:
                (zone,), steps, *pairs = ([_number(stream) for _ in range(_number(stream))] for _ in range(4))
                sums, peaks = (dict(zip(each[::2], each[1::2], strict=True)) for each in pairs)
                haul.subtotals.append(Subtotal(zone, frozenset(accumulate(steps)), sums, peaks))
            else:
                raise ValueError("no haul")
        return haul


def _read(stream: io.BytesIO, size_bytes: int) -> bytes:
    if len(data := stream.read(size_bytes)) < size_bytes:
        raise ValueError("it is cut short")
    return data


def _varint(number: int) -> bytes:
    """Seven bits to a byte, with the sign lowest."""
    bits, data = 2 * number if number >= 0 else -2 * number - 1, bytearray()
    while bits >= 0x80:
        data.append(bits & 0x7F | 0x80)
        bits >>= 7
    return bytes([*data, bits])


def _number(stream: io.BytesIO) -> int:
    bits = 0
    for shift in range(0, 63, 7):
        (byte,) = _read(stream, 1)
        bits |= (byte & 0x7F) << shift
        if byte < 0x80:
            return -(bits + 1) // 2 if bits % 2 else bits // 2
    raise ValueError("a number is too long")
