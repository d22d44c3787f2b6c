"""One box's settings, without its secrets, as the operator has signed them."""

import hashlib
import struct
import zlib
from typing import NamedTuple

from fairvolt.control.orders.signatures import SIGNATURE_BYTES, is_signature

MOST_BYTES = 1 << 20

_HEAD = struct.Struct("<IQ4s")


class Edition(NamedTuple):
    """The higher number wins. The id is drawn by `prepare`, so that two folders' editions are told apart."""

    number: int = 0  # for a file of 0.3.0
    id: str = "00000000"

    def __str__(self) -> str:
        return f"{self.number}-{self.id}"

    @classmethod
    def named(cls, text: str) -> "Edition":
        """Raises ValueError."""
        number, id_ = text.split("-")
        if len(bytes.fromhex(id_)) != 4 or int(number) >= 2**63:
            raise ValueError(text)
        return cls(int(number), id_)


class SignedSettings(NamedTuple):
    box: int
    edition: Edition
    packed: bytes
    signature: bytes = b""

    @classmethod
    def of(cls, box: int, edition: Edition, text: str) -> "SignedSettings":
        return cls(box, edition, zlib.compress(text.encode(), 9))

    @property
    def text(self) -> str:
        return zlib.decompress(self.packed).decode()

    @property
    def statement(self) -> bytes:
        return b"fairvolt settings " + self._replace(signature=b"").encode()

    @property
    def digest(self) -> str:
        return hashlib.blake2b(self.statement, digest_size=10).hexdigest()

    def encode(self) -> bytes:
        return self.signature + _HEAD.pack(self.box, self.edition.number, bytes.fromhex(self.edition.id)) + self.packed


def signed_settings(data: bytes, authority: bytes) -> SignedSettings:
    """Raises ValueError unless the operator has signed them."""
    if len(data) > (end := SIGNATURE_BYTES + _HEAD.size):
        box, number, id_ = _HEAD.unpack_from(data, SIGNATURE_BYTES)
        found = SignedSettings(box, Edition(number, id_.hex()), data[end:], data[:SIGNATURE_BYTES])
        if is_signature(found.signature, found.statement, authority):
            return found
    raise ValueError("it is not signed with this cluster's operator-key")
