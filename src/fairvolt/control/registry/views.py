"""What an agent has told its witnesses about each other, so that a later start knows whose word is enough."""

import struct
from typing import NamedTuple, Self

from fairvolt.control.registry.records import unwrapped, wrapped

NO_WITNESS = 0xFFFF
VIEW_VERSION = 0  # no record has it, so a witness stores its view there

_LAYOUT = struct.Struct("<IIIH?x")
VIEW_BYTES = _LAYOUT.size


class View(NamedTuple):
    """Later ones compare greater."""

    epoch: int = 0
    number: int = 0
    roll: int = 0  # changes whenever another start of a witness is to count, and only those that count are given it
    left_out: int = NO_WITNESS  # it counts toward no majority
    sealed: bool = False  # both others know that, so nothing is stored or granted without each of them

    def binds(self, witness: int) -> bool:
        return self.left_out not in (NO_WITNESS, witness)

    def encode(self) -> bytes:
        return _LAYOUT.pack(*self)

    @classmethod
    def decode(cls, data: bytes) -> Self:
        return cls(*_LAYOUT.unpack_from(data)) if len(data) >= VIEW_BYTES else cls()

    def stored(self, device: int) -> bytes:
        return wrapped(device, VIEW_VERSION, self.encode())

    @classmethod
    def from_stored(cls, device: int, body: bytes | None) -> Self:
        return cls.decode(unwrapped(device, VIEW_VERSION, body or b""))
