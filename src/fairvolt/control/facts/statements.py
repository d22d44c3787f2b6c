"""What a host finds for itself and keeps in its cell's store: a device's home, a leap, or words on a switch.

A stolen host could make those up. So each host has keys of its own there, signs what it puts under them, and never
passes another's word off as its own. journal/bugs/a-stolen-host-wrote-in-the-store.md
"""

import struct
from typing import NamedTuple

from fairvolt.control.facts.fact import Fact, FactKind

STATED = FactKind.HOME, FactKind.LEAPS, FactKind.SWITCH_WORDS

_SIZE = struct.Struct("<H")  # of the content, which the proof follows
_VERSION_BITS = 32


class Statement(NamedTuple):
    host: int
    kind: int
    subject: int
    version: int  # of two by one host, the higher is the later
    content: bytes
    serial: int = 0  # of its host's credential. It ranks first, so that a thief cannot outrank a replacement
    proof: bytes = b""

    @property
    def text(self) -> bytes:
        """What is signed. No other signed text begins so."""
        return b"fairvolt host's statement " + self._replace(proof=b"").fact().encode()

    def fact(self) -> Fact:
        value = _SIZE.pack(len(self.content)) + self.content + self.proof
        return Fact(self.kind, self.subject, self.serial << _VERSION_BITS | self.version, (self.host,), value)


def statement_in(fact: Fact) -> Statement | None:
    """None if it is malformed."""
    if fact.kind not in STATED or len(fact.zones) != 1 or len(fact.value) < _SIZE.size:
        return None
    end, (serial, version) = _SIZE.size + _SIZE.unpack_from(fact.value)[0], divmod(fact.version, 1 << _VERSION_BITS)
    content, proof = fact.value[_SIZE.size : end], fact.value[end:]
    found = Statement(fact.zones[0], fact.kind, fact.subject, version, content, serial, proof)
    return found if end <= len(fact.value) else None


class Notary:
    """For a simulation, where nobody lies. A host's process has one with keys."""

    def signed(self, statement: Statement) -> Statement:
        return statement

    def is_genuine(self, statement: Statement) -> bool:
        """All hosts answer alike, and never change their minds."""
        return True

    def is_void(self, statement: Statement) -> bool:
        """Its host has been revoked since."""
        return False
