"""The one key that boxes share, for broadcast frames alone. Each version of the revocations has its own."""

from typing import NamedTuple

from fairvolt.control.orders.signatures import SIGNATURE_BYTES, is_signature

FRAME_KEY_BYTES = 16

_VERSION_BYTES = 4


class FrameKey(NamedTuple):
    version: int
    key: bytes
    signature: bytes = b""  # so that any neighbor may pass it on

    def __repr__(self) -> str:
        return f"FrameKey {self.version}"

    @property
    def statement(self) -> bytes:
        return b"fairvolt frame key " + self._replace(signature=b"").encode()

    def encode(self) -> bytes:
        return self.signature + self.version.to_bytes(_VERSION_BYTES) + self.key


def signed_frame_key(data: bytes, authority: bytes) -> FrameKey:
    """Raises ValueError unless the operator has signed it."""
    signature, rest = data[:SIGNATURE_BYTES], data[SIGNATURE_BYTES:]
    found = FrameKey(int.from_bytes(rest[:_VERSION_BYTES]), rest[_VERSION_BYTES:], signature)
    if not is_signature(signature, found.statement, authority):
        raise ValueError("a frame key is not signed with this cluster's operator-key")
    return found
