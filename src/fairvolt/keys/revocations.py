"""Which credentials are void: one small signed fact, for all zones."""

import struct
import time
from collections.abc import Iterable, Mapping
from dataclasses import dataclass, field, replace

from fairvolt.control.facts.fact import Fact, FactKind, decoded
from fairvolt.control.orders.signatures import SIGNATURE_BYTES, is_signed
from fairvolt.keys.badge import FIRST_PERSON, Badge

FIRST_SERIAL = 1
MOST_EXCEPTIONS = 140  # it then fits one datagram, beside a badge

_PAIR = struct.Struct("<II")


@dataclass(frozen=True)
class Revocations:
    """A credential counts from the least serial number of its holder on."""

    version: int = 0
    least_of_machines: int = FIRST_SERIAL
    least_of_people: int = FIRST_SERIAL
    exceptions: Mapping[int, int] = field(default_factory=dict)  # higher if revoked, lower if it missed a rotation

    def least(self, holder: int) -> int:
        return self.exceptions.get(holder, self._usual(holder))

    def voids(self, badge: Badge) -> bool:
        return badge.serial < self.least(badge.holder)

    def serial_to_issue(self, holder: int) -> int:
        return max(self.least(holder), self._usual(holder))

    def advanced(self) -> "Revocations":
        """Its version is a serial number that was never issued, even if this list is from an old backup."""
        return replace(self, version=max(self.version + 1, FIRST_SERIAL + 1, int(time.time())))

    def without(self, holders: Iterable[int]) -> "Revocations":
        later = self.advanced()
        return replace(later, exceptions={**later.exceptions, **dict.fromkeys(holders, later.version)})

    def merged(self, other: "Revocations") -> "Revocations":
        """It voids what either does."""
        both = Revocations(
            max(self.version, other.version),
            max(self.least_of_machines, other.least_of_machines),
            max(self.least_of_people, other.least_of_people),
        )
        least = {
            holder: max(self.least(holder), other.least(holder)) for holder in {*self.exceptions, *other.exceptions}
        }
        return replace(both, exceptions={holder: own for holder, own in least.items() if own != both._usual(holder)})

    def fact(self) -> Fact:
        """Unsigned."""
        pairs = [(self.least_of_machines, self.least_of_people), *sorted(self.exceptions.items())]
        return Fact(FactKind.REVOCATIONS.value, 0, self.version, (), b"".join(_PAIR.pack(*pair) for pair in pairs))

    def _usual(self, holder: int) -> int:
        return self.least_of_machines if holder < FIRST_PERSON else self.least_of_people


def signed_list(data: bytes, authority: bytes) -> Fact:
    """Raises ValueError unless the operator has signed it."""
    (fact,) = decoded(data)
    if fact.kind != FactKind.REVOCATIONS or not is_signed(fact, authority):
        raise ValueError("the revocations are not signed with this cluster's operator-key")
    return fact


def revocations_in(fact: Fact) -> Revocations:
    (of_machines, of_people), *exceptions = _PAIR.iter_unpack(fact.value[:-SIGNATURE_BYTES])
    return Revocations(fact.version, of_machines, of_people, dict(exceptions))
