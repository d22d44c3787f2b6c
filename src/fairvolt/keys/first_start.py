"""A box cannot tell from silence which of its neighbors exist. So the operator signs that for one start of that box."""

import struct
from typing import NamedTuple

from fairvolt.control.orders.signatures import SIGNATURE_BYTES, is_signature


class FirstStart(NamedTuple):
    box: int
    boot: int  # so that a recording is of no use to a later start, which may be on a lost disk
    witnesses: tuple[int, ...]
    signature: bytes = b""

    @property
    def statement(self) -> bytes:
        return b"fairvolt first start " + self._replace(signature=b"").encode()

    def encode(self) -> bytes:
        return self.signature + struct.pack(f"<{2 + len(self.witnesses)}I", self.box, self.boot, *self.witnesses)


def signed_first_start(data: bytes, authority: bytes) -> FirstStart:
    """Raises ValueError unless the operator has signed it."""
    box, boot, *witnesses = (int.from_bytes(data[at : at + 4], "little") for at in range(SIGNATURE_BYTES, len(data), 4))
    found = FirstStart(box, boot, tuple(witnesses), data[:SIGNATURE_BYTES])
    if not is_signature(found.signature, found.statement, authority):
        raise ValueError("it is not signed with this cluster's operator-key")
    return found
