"""Which credentials are void: whatever any of the operator's signed lists voids."""

import io
import struct
import time
import zlib
from collections import defaultdict
from collections.abc import Iterable, Mapping
from dataclasses import dataclass, field, replace
from functools import reduce

from fairvolt.control.facts.fact import Fact, FactKind, decoded
from fairvolt.control.orders.signatures import SIGNATURE_BYTES, is_signed
from fairvolt.keys.badge import FIRST_PERSON, Badge

FIRST_SERIAL = 1
LAST_SERIAL = 2**32 - 1  # of the token that a command makes for itself from operator-key
MOST_EXCEPTIONS = 140  # it then fits one datagram, beside a badge
# No machine has this number. It misses every rotation, for as long as no revoked machine's name is dropped.
NAMES_KEPT = FIRST_PERSON - 1

_PAIR = struct.Struct("<II")
# In place of a holder, plus the size in pairs of the bitmap that follows. That has the machines of one serial number.
_BITMAP, _BITS_IN_A_PAIR = 1 << 30, 8 * _PAIR.size
_DEFLATED = 1 << 16  # added to that if it is
_REISSUED = 1 << 29  # in place of a holder, plus that holder's lower bits
_ALL_REISSUED = 2 * _REISSUED - 1  # by a rotation that has not ended
_REISSUES_SINCE = _ALL_REISSUED - 1


@dataclass(frozen=True)
class Revocations:
    """A credential counts if its serial number is at least its holder's `least`.

    An exception is higher than usual if the holder is revoked, and lower if it missed a rotation. An exception that is
    as usual only names a machine that was revoked before the rotation, so that a folder which missed both does not
    renew that machine.

    A rotation keeps the reissues too. If it has neither a name nor a reissue for a revoked machine, it did not know of
    the revocation. The key that it gave that machine is then void.
    """

    version: int = 0
    least_of_machines: int = FIRST_SERIAL
    least_of_people: int = FIRST_SERIAL
    exceptions: Mapping[int, int] = field(default_factory=dict)
    reissues: Mapping[int, int] = field(default_factory=dict)  # their serial numbers, by `_as_reissued`
    reissues_since: int = 0  # the first version that would list one, if any. 0a5b6a60 listed none
    dropped: Mapping[int, int] = field(default_factory=dict, compare=False)  # see `Keyring.fuller_lists`; in no fact

    @property
    def room(self) -> int:
        """How many more exceptions fit. Negative if it has too many."""
        taken = len(_packed(self.exceptions)) // _PAIR.size + len(self.reissues)
        return MOST_EXCEPTIONS + (NAMES_KEPT in self.exceptions) - taken

    @property
    def fits(self) -> bool:
        return self.room >= 0

    def least(self, holder: int) -> int:
        return self.exceptions.get(holder, self._usual(holder))

    def voids(self, badge: Badge) -> bool:
        return badge.serial < self.least(badge.holder)

    def names(self, holder: int) -> bool:
        """Whether it names that holder as revoked. The holder may have been reissued since."""
        return self.exceptions.get(holder, 0) >= self._usual(holder)

    def last_reissue(self, holder: int) -> int:
        return self.reissues.get(_as_reissued(holder), 0)

    def is_reissued(self, holder: int) -> bool:
        return self.last_reissue(holder) >= self.least(holder)

    def may_hide_reissue(self, holder: int) -> bool:
        return not 0 < self.reissues_since <= self.least(holder)

    def is_revoked_since(self, holder: int, serial: int) -> bool:
        """Whether the holder was revoked after that serial number, even if it was then reissued."""
        listed = max(self.least(holder) * self.names(holder), self.last_reissue(holder))
        return max(listed, self.dropped.get(holder, 0)) > serial

    @property
    def thefts(self) -> dict[int, int]:
        """By machine that it names or has reissued, the serial number since which that machine's word counts."""
        reissued = {each - _REISSUED: serial for each, serial in self.reissues.items() if each < _REISSUES_SINCE}
        named = {each: serial for each, serial in self.exceptions.items() if each < NAMES_KEPT and self.names(each)}
        return reissued | {each: max(serial, reissued.get(each, 0)) for each, serial in named.items()}

    def has_voided(self, badge: Badge) -> bool:
        """Whether it was revoked or rotated out. A rotation drops the names of people, so the two look alike."""
        return self.voids(badge) or self.is_revoked_since(badge.holder, badge.serial)

    def has_renewed(self, machine: int, since_serial: int) -> bool:
        """Whether that machine has a credential that counts, even if the one with that serial number does not."""
        if machine in self.exceptions:
            return self.is_reissued(machine) or not self.names(machine)
        return self.is_reissued(machine) or self.least(NAMES_KEPT) <= max(since_serial, FIRST_SERIAL)

    def covers(self, other: "Revocations") -> bool:
        """Whether it voids all that the other does."""
        own, both = self.merged(self), self.merged(other)
        return replace(both, version=own.version, reissues=own.reissues, reissues_since=own.reissues_since) == own

    def serial_to_issue(self, holder: int) -> int:
        return max(self.least(holder), self._usual(holder))

    def is_older_than(self, badge: Badge) -> bool:
        return badge.serial > self.serial_to_issue(badge.holder)

    def advanced(self) -> "Revocations":
        """The next list.

        Its version is a serial number that was never issued, even if this list is from an old backup.
        """
        version = max(self.version + 1, FIRST_SERIAL + 1, int(time.time()))
        return replace(self, version=version, reissues_since=self.reissues_since or version)

    def without(self, holders: Iterable[int]) -> "Revocations":
        later = self.advanced()
        return replace(later, exceptions={**later.exceptions, **dict.fromkeys(holders, later.version)})._with_room()

    def with_reissued(self, holders: Iterable[int]) -> "Revocations":
        """The reissues are listed only if there is room for them."""
        serials = {_as_reissued(holder): self.serial_to_issue(holder) for holder in holders}
        later = replace(self.advanced(), reissues={**self.reissues, **serials})
        return later if later.fits else self.advanced()

    def naming(self, machines: Iterable[int], serial: int) -> "Revocations":
        """Those that a rotation leaves out, as its end will. Or that end would look like a rival's, which knew more."""
        named = replace(
            self, exceptions={**self.exceptions, **{each: serial for each in machines if not self.names(each)}}
        )
        return named if named.room > 0 else self

    def handing_out(self, serial: int) -> "Revocations":
        """The list for a rotation's credentials. It shows what the rotation did not know, even if that is cut short."""
        later = replace(self.advanced(), reissues={**self.reissues, _ALL_REISSUED: serial})
        return later if later.fits else self

    def merged(self, other: "Revocations") -> "Revocations":
        """It voids what either does."""
        both = Revocations(
            max(self.version, other.version),
            max(self.least_of_machines, other.least_of_machines),
            max(self.least_of_people, other.least_of_people),
            reissues_since=min(filter(None, (self.reissues_since, other.reissues_since)), default=0),
        )
        least = {
            holder: max(self._least_knowing(other, holder), other._least_knowing(self, holder))
            for holder in {*self.exceptions, *other.exceptions}
        }
        kept = {holder for holder, own in least.items() if own != both._usual(holder)}
        for each in (self, other):
            if NAMES_KEPT in kept and each.least_of_machines == both.least_of_machines:
                kept |= each._mere_names()
        both = replace(both, exceptions={holder: least[holder] for holder in kept})
        reissues = sorted((*self.reissues.items(), *other.reissues.items()))
        lasting = {each: serial for each, serial in reissues if serial >= both.least(NAMES_KEPT)}
        noted = replace(both, reissues=lasting).without_ended_rotation()
        return noted if noted.fits else both

    def without_ended_rotation(self) -> "Revocations":
        has_ended = self.reissues.get(_ALL_REISSUED, 0) <= self.least_of_machines
        others = {each: serial for each, serial in self.reissues.items() if each != _ALL_REISSUED}
        return replace(self, reissues=others) if has_ended else self

    def fact(self) -> Fact:
        """Unsigned."""
        is_short = len(self.exceptions) + len(self.reissues) <= MOST_EXCEPTIONS  # then 0a5b6a60 can read it too
        listed = (_pairs if is_short else _packed)(self.exceptions) + _pairs(self.reissues)
        listed += _PAIR.pack(_REISSUES_SINCE, self.reissues_since) * bool(self.reissues_since)
        value = _PAIR.pack(self.least_of_machines, self.least_of_people) + listed
        return Fact(FactKind.REVOCATIONS.value, 0, self.version, (), value)

    def _least_knowing(self, earlier: "Revocations", holder: int) -> int:
        """The holder's least serial.

        It is above the last rotation's if that renewed a machine which `earlier` revokes.
        """
        revoked = earlier.exceptions.get(holder, 0)
        would_name = holder < _REISSUED and earlier.names(holder) and revoked > self.least(NAMES_KEPT)
        is_aware = self.names(holder) or max(self.last_reissue(holder), earlier.last_reissue(holder)) >= revoked
        renewed = max(self.least_of_machines, self.reissues.get(_ALL_REISSUED, 0))
        has_rotated_since = earlier.least_of_machines <= renewed  # two rotations may share a serial number
        return renewed + 1 if has_rotated_since and would_name and not is_aware else self.least(holder)

    def _with_room(self) -> "Revocations":
        if self.fits:
            return self
        dropped = {*self._mere_names(), NAMES_KEPT}
        kept = {each: own for each, own in self.exceptions.items() if each not in dropped}
        return replace(self, exceptions=kept, reissues={})

    def _mere_names(self) -> set[int]:
        return {holder for holder, own in self.exceptions.items() if own == self._usual(holder)}

    def _usual(self, holder: int) -> int:
        return self.least_of_machines if holder < FIRST_PERSON else self.least_of_people


def signed_list(data: bytes, authority: bytes) -> Fact:
    """Raises ValueError unless the operator has signed it."""
    (fact,) = decoded(data)
    if fact.kind != FactKind.REVOCATIONS or not is_signed(fact, authority):
        raise ValueError("the revocations are not signed with this cluster's operator-key")
    return fact


def revocations_in(*lists: Fact) -> Revocations:
    """It voids what any of them does."""
    return reduce(Revocations.merged, map(_listed_in, lists))


def uncovered(lists: Iterable[Fact]) -> list[Fact]:
    """The latest list, and then each that voids more than the later ones. Only the operator could sign them as one."""
    kept: list[Fact] = []
    for each in sorted(set(lists), reverse=True):
        if not (kept and revocations_in(*kept).covers(revocations_in(each))):
            kept.append(each)
    return kept


def _as_reissued(holder: int) -> int:
    return _REISSUED + holder % _REISSUED


def _pairs(exceptions: Mapping[int, int]) -> bytes:
    return b"".join(_PAIR.pack(*pair) for pair in sorted(exceptions.items()))


def _packed(exceptions: Mapping[int, int]) -> bytes:
    """With a bitmap wherever that is shorter, as for the many machines that may miss a rotation."""
    rest, bitmaps, by_serial = dict(exceptions), b"", defaultdict[int, list[int]](list)
    for holder, serial in exceptions.items():
        if holder < _BITMAP:
            by_serial[serial].append(holder)
    for serial, machines in sorted(by_serial.items()):
        plain = sum(1 << each for each in machines).to_bytes((max(machines) // _BITS_IN_A_PAIR + 1) * _PAIR.size)
        deflated = zlib.compress(plain, 9)
        bits = min(plain, deflated + bytes(-len(deflated) % _PAIR.size), key=len)
        if 1 + (size := len(bits) // _PAIR.size) < len(machines):
            bitmaps += _PAIR.pack(_BITMAP + _DEFLATED * (bits is not plain) + size, serial) + bits
            for machine in machines:
                del rest[machine]
    return _pairs(rest) + bitmaps


def _listed_in(fact: Fact) -> Revocations:
    listed, exceptions, reissues = io.BytesIO(fact.value[:-SIGNATURE_BYTES]), dict[int, int](), dict[int, int]()
    of_machines, of_people = _PAIR.unpack(listed.read(_PAIR.size))
    while pair := listed.read(_PAIR.size):
        holder, serial = _PAIR.unpack(pair)
        if not _BITMAP <= holder < NAMES_KEPT:
            (reissues if _REISSUED <= holder < _BITMAP else exceptions)[holder] = serial
            continue
        is_deflated, size = divmod(holder - _BITMAP, _DEFLATED)
        data = listed.read(size * _PAIR.size)
        bits = int.from_bytes(zlib.decompress(data) if is_deflated else data)
        exceptions |= {machine: serial for machine in range(bits.bit_length()) if bits >> machine & 1}
    since = reissues.pop(_REISSUES_SINCE, 0)
    return Revocations(fact.version, of_machines, of_people, exceptions, reissues, since)
