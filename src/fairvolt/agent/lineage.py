"""The earlier starts of a box of which its disk has forgotten no epoch, as far as its machine can vouch.

A box whose only witness restarts could not otherwise tell whether that has forgotten a replacement.
journal/decisions/a-witness-vouches-for-its-disk.md
"""

import hashlib
import struct
from collections.abc import Iterable
from contextlib import suppress

from fairvolt.control.facts.fact import is_fact
from fairvolt.control.registry.records import Entry
from fairvolt.control.registry.witnesses import epoch_of
from fairvolt.host.last_save import LastSave

_STARTS, _DIGEST_BYTES = 3, 6  # a note has room for two saves of this size
_SAVE = struct.Struct(f"<{_DIGEST_BYTES}s{_STARTS}I")


class Lineage:
    """Its note names the last starts, and the highest epoch of each device that they have begun to store."""

    def __init__(self, note: LastSave, nonce: int, stored: Iterable[Entry]) -> None:
        self._note, self._epochs = note, dict[int, int]()
        self._raise_epochs(stored)
        noted = [_SAVE.unpack(save.to_bytes(_SAVE.size)) for save in note.saves if save < 256**_SAVE.size]
        # Of two, the earlier may be from before a write that was then made.
        digest, *starts = noted[-1] if noted else (b"",)
        self.earlier_starts: list[int] = [start for start in starts if start] if digest == self._digest() else []
        self._starts = [nonce, *self.earlier_starts, *[0] * _STARTS][:_STARTS]
        self._write_note()

    def before_writing(self, entries: Iterable[Entry]) -> None:
        """So the note is never behind the disk."""
        if self._raise_epochs(entries):
            self._write_note()

    def _raise_epochs(self, entries: Iterable[Entry]) -> bool:
        has_risen = False
        for entry in entries:
            if entry.body and not is_fact(entry) and epoch_of(entry.version) > self._epochs.get(entry.device, 0):
                self._epochs[entry.device], has_risen = epoch_of(entry.version), True
        return has_risen

    def _digest(self) -> bytes:
        return hashlib.blake2s(repr(sorted(self._epochs.items())).encode(), digest_size=_DIGEST_BYTES).digest()

    def _write_note(self) -> None:
        # A box must control even if its whole machine has become read-only.
        with suppress(OSError), self._note.noting(int.from_bytes(_SAVE.pack(self._digest(), *self._starts))):
            pass
