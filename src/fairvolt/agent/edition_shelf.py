"""The signed settings on a box's disk: its own, and copies of its neighbors'."""

import threading
from collections import defaultdict
from contextlib import suppress
from pathlib import Path

from fairvolt.agent.settings import AgentSettings, with_edition
from fairvolt.errors import InputError
from fairvolt.host.edition_pieces import Json, Pieces
from fairvolt.keys.edition import SignedSettings, signed_settings
from fairvolt.keys.keyring import Keyring
from fairvolt.logs import log
from fairvolt.saving import is_synced, read_whole, write_whole

_LONGEST_LEAP = 2**20  # or whoever had stolen the operator's key could leave no number for its successor


class EditionShelf:
    """For any thread. It waits for the disk."""

    def __init__(self, filed: AgentSettings, data: Path, keyring: Keyring) -> None:
        """`filed` is what its file says, which counts unless it has been sent a later edition."""
        self._filed, self._data, self._keyring = filed, data, keyring
        self._pieces, self._lock = defaultdict[int, Pieces](Pieces), threading.Lock()
        self.latest: tuple[AgentSettings, SignedSettings | None] = filed, None
        if (own := self.held(filed.id)) and own.edition.number > filed.edition.number:
            try:
                self.latest = with_edition(filed, own), own
            except InputError as error:
                log("edition_unfit", level="error", edition=own.edition.number, problem=str(error))

    def held(self, box: int) -> SignedSettings | None:
        with suppress(ValueError):  # its neighbors and the office have it too
            if (data := read_whole(path := self._path(box))) and is_synced(path):
                return signed_settings(data, b"".join(self._keyring.credential.authorities))
        return None

    def whole_with(self, piece: Json, named_digest: str) -> SignedSettings | int:
        """Or else how many bytes it has. A retired key's count only as a copy, or if its record names them.

        Raises ValueError, KeyError or TypeError.
        """
        with self._lock:
            if (data := (pieces := self._pieces[piece["box"]]).whole_with(piece)) is None:
                return len(pieces.data)
        own = self._keyring.credential
        if (signed := signed_settings(data, b"".join(own.authorities))).box != piece["box"]:
            raise ValueError("these are another box's settings")
        is_vouched_for = signed.box != self._filed.id or signed.digest == named_digest
        return signed if is_vouched_for else signed_settings(data, own.trusted)

    def keep(self, signed: SignedSettings) -> None:
        """Unless it has a later edition. Raises InputError and OSError."""
        is_own = signed.box == self._filed.id
        with self._lock:
            held = self.latest[0] if is_own else self.held(signed.box)
            if (leap := signed.edition.number - (held.edition.number if held else 0)) > _LONGEST_LEAP:
                raise InputError("its number is too far ahead")
            if leap > 0:
                latest = (with_edition(self._filed, signed), signed) if is_own else self.latest
                write_whole(self._path(signed.box), signed.encode())
                self.latest = latest
                log("edition_saved", box=signed.box, edition=signed.edition.number)

    def _path(self, box: int) -> Path:
        return self._data / f"settings-{box}"
