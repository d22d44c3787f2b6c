"""A fact, and its bytes on the air and on a disk."""

import hashlib
import struct
from collections.abc import Iterator, Set
from enum import IntEnum
from functools import lru_cache
from typing import NamedTuple

from fairvolt.control.registry.records import Entry
from fairvolt.store.items import APART as APART

FACT_LIMIT_BYTES = 2048
MOST_ZONES = 900  # of one fact, which leaves room for a value
CHECKSUM_BYTES = 4
MOST_CHECKSUMS = 500  # that a value has room for
NO_ZONE = 0xFFFF

_HEAD = struct.Struct("<BIQHH")
FIRST_ON_DISK = 0xFFFFFF00  # a kind is stored in place of a device, and no device has such an id
_STORED_FORMAT = b"\xf0"  # nor does a record begin so
_TERMS_BYTES = 5  # an order's value begins with its kind and its terms
_LENGTH_BITS = 32  # are left free in an order's key, for `namesakes.slot_of`

Key = tuple[int, int]


class FactKind(IntEnum):
    """Controllers keep and pass on kinds that they do not know."""

    SWITCH = 1
    ORDER = 2
    ORDER_SWEEP = 3
    REVOCATIONS = 4
    IN_SERVICE = 5  # inverters behind a tie are, since the closing that has this version
    HOME = 6  # see `orders.inheritance`
    RUN_OUT = 128  # see `orders.running_out`
    HEARSAY = 129  # 0.4.0 noted who had told it a switch's state
    LEAPS = 130  # see `orders.leaps`
    SWITCH_WORDS = 131  # see `switch_words`


_ORDER = FactKind.ORDER.value
OF_THE_WIRES = FactKind.SWITCH, FactKind.IN_SERVICE
NEVER_PASSED_ON = FactKind.HOME, FactKind.RUN_OUT, FactKind.HEARSAY, FactKind.LEAPS, FactKind.SWITCH_WORDS, APART


class Fact(NamedTuple):
    """Of two with one key the greater tuple wins, even if they share a version. For orders see `namesakes`."""

    kind: int
    subject: int  # 32 bits
    version: int
    zones: tuple[int, ...]  # that it concerns, or none for all; the same in every version
    value: bytes

    @property
    def key(self) -> Key:
        """Whoever gives an order chooses its subject, and must not displace one of another zone or other terms."""
        if self.kind == _ORDER and self.zones:
            name = (self.zones[0] << 32 | self.subject) << 8 * _TERMS_BYTES | int.from_bytes(self.value[:_TERMS_BYTES])
            return _ORDER, name << _LENGTH_BITS
        return self.kind, self.subject

    @property
    def checksum(self) -> bytes:
        return _checksum(self)

    def concerns(self, zones: Set[int]) -> bool:
        return not self.zones or not zones.isdisjoint(self.zones)

    def encode(self) -> bytes:
        head = _HEAD.pack(self.kind, self.subject, self.version, len(self.zones), len(self.value))
        return head + struct.pack(f"<{len(self.zones)}H", *self.zones) + self.value

    def entry(self, holder: int) -> Entry:
        return Entry(holder, FIRST_ON_DISK + self.kind, self.subject, _stored(self))


def decoded(data: bytes) -> Iterator[Fact]:
    """Encodings that follow each other, as far as they are whole."""
    while len(data) >= _HEAD.size:
        kind, subject, version, zones, value_bytes = _HEAD.unpack_from(data)
        value_at = _HEAD.size + 2 * zones
        if (end := value_at + value_bytes) > min(len(data), FACT_LIMIT_BYTES):
            return
        yield Fact(kind, subject, version, struct.unpack_from(f"<{zones}H", data, _HEAD.size), data[value_at:end])
        data = data[end:]


def is_fact(entry: Entry) -> bool:
    return entry.device >= FIRST_ON_DISK


def stored_fact(entry: Entry) -> Fact | None:
    """None unless the entry is an undamaged one."""
    fact = next(decoded((entry.body or b"")[len(_STORED_FORMAT) :]), None)
    if fact and fact.kind == _ORDER and entry.device == FIRST_ON_DISK + APART:
        return fact if _stored(fact) == entry.body else None
    return fact if fact and fact.entry(entry.holder) == entry else None


@lru_cache(maxsize=4096)
def _checksum(fact: Fact) -> bytes:
    return hashlib.blake2b(fact.encode(), digest_size=CHECKSUM_BYTES).digest()


@lru_cache(maxsize=4096)
def _stored(fact: Fact) -> bytes:
    return _STORED_FORMAT + fact.encode() + fact.checksum
