"""What a box has said of a switch ends with its revocation. journal/bugs/a-false-switch-state-outlasted-its-box.md

Each box notes from which neighbor it has a state, and the last that it had at first hand. Once that neighbor is revoked
it recounts: it gives out the latter under the next version, with its own version in front of the value. Whoever has a
later one at first hand answers in the same way, and since the greater value wins, so does the latest.
"""

import struct
from collections.abc import Callable, Mapping

from fairvolt.control.facts.fact import NO_ZONE, Fact, FactKind, Key
from fairvolt.control.facts.gossip import Facts

_NOTE = struct.Struct("<II")  # the teller, and its least serial number then. The count follows
_VERSION_BYTES = 8


class Hearsay:
    def __init__(self, facts: Facts, device: int, usual: Mapping[Key, bytes], serial_of: Callable[[int], int]) -> None:
        """`usual` has each switch's normal state."""
        self._facts, self._device, self._usual, self._serial_of = facts, device, usual, serial_of
        facts.note_switch = self._note

    def tend(self, is_revoked_since: Callable[[int, int], bool]) -> None:
        for fact in [*filter(None, map(self._facts.held_by(self._device).get, self._usual))]:
            note, count = self._noted(fact), self._first_hand(fact.key, fact)
            teller, serial = _NOTE.unpack_from(note.value) if note else (self._device, 0)
            is_void = teller != self._device and is_revoked_since(teller, serial)
            if is_void or (_is_count(fact) and count > fact.value):
                self._facts.give([self._device], fact._replace(version=fact.version + is_void, value=count))

    def _note(self, fact: Fact, displaced: Fact | None, teller: int) -> None:
        count = self._first_hand(fact.key, displaced)
        if teller == self._device and not _is_count(fact):
            count = _counted(fact)
        value = _NOTE.pack(teller, self._serial_of(teller)) + count
        if not (noted := self._noted(fact)) or noted.value != value:
            self._facts.keep_private(self._device, Fact(FactKind.HEARSAY.value, fact.subject, 0, (NO_ZONE,), value))

    def _noted(self, fact: Fact) -> Fact | None:
        return self._facts.held_by(self._device).get((FactKind.HEARSAY, fact.subject))

    def _first_hand(self, key: Key, held: Fact | None) -> bytes:
        """An earlier release noted no teller, so what it stored counts as such."""
        if held and (note := self._noted(held)):
            return note.value[_NOTE.size :]
        return _counted(held) if held else bytes(_VERSION_BYTES) + self._usual.get(key, b"")


def _is_count(fact: Fact) -> bool:
    return len(fact.value) > _VERSION_BYTES


def _counted(fact: Fact) -> bytes:
    return fact.value if _is_count(fact) else fact.version.to_bytes(_VERSION_BYTES) + fact.value
