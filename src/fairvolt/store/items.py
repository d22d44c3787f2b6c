"""What the store keeps, and its bytes."""

import hashlib
import struct
from collections.abc import Iterator, Mapping
from typing import NamedTuple, Protocol

APART = 255  # no item has this kind. It is that of the place of an item whose key another one has

_HEAD = struct.Struct("<HBIQH")


class Key(NamedTuple):
    shelf: int  # 16 bits. Only items of one shelf can void each other
    kind: int  # 8 bits. Kind 0 is the store's own
    subject: int  # 32 bits


class Item(NamedTuple):
    """Of two items with one key, the greater tuple wins, even if they share a stamp, unless it `spares` the other."""

    key: Key
    stamp: int  # 64 bits
    value: bytes

    def encode(self) -> bytes:
        return _HEAD.pack(*self.key, self.stamp, len(self.value)) + self.value

    def digest(self) -> int:
        return int.from_bytes(hashlib.blake2b(self.encode(), digest_size=4).digest())


class Meaning(Protocol):
    """What the store must know of its items. If members answered differently, their tables would differ for good."""

    def admits(self, item: Item) -> bool:
        """Whether an item from another member may be stored. Its signature is checked here."""

    def spares(self, item: Item, lesser: Item) -> bool:
        """Whether both are kept, although they share a key. Not to spare must be transitive."""

    def is_void(self, item: Item, shelf: Mapping[Key, Item]) -> bool:
        """A void item is forgotten. It must stay void as the shelf takes later items, or it would come back."""

    def voided_by(self, item: Item, shelf: Mapping[Key, Item]) -> list[Key]:
        """The places of the items that have become void, now that the shelf has this item."""


def decoded_items(data: bytes) -> Iterator[Item]:
    """Reads encodings that follow each other. Raises ValueError if one is cut short."""
    at = 0
    while at < len(data):
        if at + _HEAD.size > len(data):
            raise ValueError("an item is cut short")
        shelf, kind, subject, stamp, size = _HEAD.unpack_from(data, at)
        if (at := at + _HEAD.size + size) > len(data):
            raise ValueError("an item is cut short")
        yield Item(Key(shelf, kind, subject), stamp, data[at - size : at])
