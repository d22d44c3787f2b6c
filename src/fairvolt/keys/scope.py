"""What a personal key may do, and in which zones."""

import struct
from collections.abc import Iterable
from typing import NamedTuple

from fairvolt.control.orders.order import OrderKind

MOST_ZONES = 200  # each order carries them all

_VERBS = struct.Struct("<I")
_EVERY_VERB = 2**32 - 1  # also those that a later release adds
_FIRST_CHANGE = 16  # the bits below it are the kinds of order
CHANGES = "enroll", "retire", "set-capacity", "switch", "engage", "release"

RESUME, ALL = "resume", "all"


def verb_of(kind: OrderKind) -> str:
    return kind.name.lower().replace("_", "-")


VERB_BITS = {verb_of(kind): kind.value for kind in OrderKind} | {RESUME: 0}
VERB_BITS |= {verb: bit for bit, verb in enumerate(CHANGES, _FIRST_CHANGE)}


class Scope(NamedTuple):
    verbs: int = _EVERY_VERB  # as `VERB_BITS` has them
    zones: tuple[int, ...] = ()  # their numbers, or none for all

    @classmethod
    def of(cls, verbs: Iterable[str], zones: Iterable[int] = ()) -> "Scope":
        names = set(verbs)
        return cls(_EVERY_VERB if ALL in names else sum(1 << VERB_BITS[name] for name in names), (*sorted({*zones}),))

    @classmethod
    def decode(cls, data: bytes) -> "Scope":
        """Raises struct.error."""
        return cls(
            _VERBS.unpack_from(data)[0], tuple(zone for (zone,) in struct.iter_unpack("<H", data[_VERBS.size :]))
        )

    def encode(self) -> bytes:
        return _VERBS.pack(self.verbs) + struct.pack(f"<{len(self.zones)}H", *self.zones)

    @property
    def verb_names(self) -> list[str]:
        return [ALL] if self.may(ALL) else [*filter(self.may, VERB_BITS)]

    def may(self, *verbs: str) -> bool:
        return {*verbs} <= {ALL, *VERB_BITS} and not Scope.of(verbs).verbs & ~self.verbs

    def reaches(self, zone: int | None) -> bool:
        """None stands for the whole fleet."""
        return not self.zones or zone in self.zones

    def covers(self, other: "Scope") -> bool:
        return not other.verbs & ~self.verbs and all(map(self.reaches, other.zones or [None]))
