"""What travels by radio: a rule's frames (see `control.rule.FRAME_HEADER`) and the registry's mail."""

from typing import Annotated, NamedTuple

import numpy as np

from fairvolt.array_types import GivenIndices
from fairvolt.compiled import array_of, kernel
from fairvolt.control.batch.rows import every, whole
from fairvolt.control.settings import NOBODY
from fairvolt.errors import InputError
from fairvolt.units import Array

FRAME_LIMIT_BYTES = 99
MAIL_HEADER_BYTES = 9  # version, sender and addressee
MAIL_BODY_LIMIT_BYTES = FRAME_LIMIT_BYTES - MAIL_HEADER_BYTES
FIRST_BROADCAST = np.uint32(0xFFFF0000)  # no device has such an id, so the lower half of `to` is free for a digest

# One field of several frames, where it lies.
FrameBytes = Annotated[Array, array_of(np.uint8, order="A", read_only=True)]
Zones = Annotated[Array, array_of(np.uint16, order="A", read_only=True)]
Radios = Annotated[Array, array_of(np.uint32, order="A", read_only=True)]


def addressees(frames: Array) -> Array:
    """NOBODY for a broadcast."""
    to = frames["to"].copy()  # NumPy is slow on a field that is not aligned
    to[to >= FIRST_BROADCAST] = NOBODY
    return to


class Mail(NamedTuple):
    """A rare message with a free-form body. It crosses one link, or all of the sender's if `to` is NOBODY."""

    sender: int
    to: int
    body: bytes

    @property
    def size_bytes(self) -> int:
        return MAIL_HEADER_BYTES + len(self.body)


class Delivery(NamedTuple):
    """What a radio hands a batch of controllers in one tick."""

    rows: Array  # sent[index[i]] reached rows[i]
    sent: Array  # only to be read. Some may have reached nobody
    index: Array  # type: ignore[assignment]
    mail: list[tuple[int, Mail]]  # (row, what reached it), sorted
    hearing: Array  # for each row: a frame or mail reached it
    calls: Array | None = None  # for each row, on a shared channel: the registry's calls that it heard, of any radio

    @classmethod
    def nothing(cls, rows: int, frame_type: np.dtype) -> "Delivery":
        return cls(np.empty(0, np.intp), np.empty(0, frame_type), np.empty(0, np.intp), [], np.zeros(rows, bool))

    @property
    def frames(self) -> Array:
        """A copy for each delivery."""
        return whole(self.sent).take(self.index).view(self.sent.dtype)

    def check(self, rows: int) -> None:
        """Compiled code takes its indices on trust."""
        is_whole = self.rows.dtype == self.index.dtype == np.intp and len(self.hearing) == rows
        if not (is_whole and _point_within(self.rows, rows, self.index, len(self.sent))):
            raise InputError(
                f"a delivery needs `rows` below {rows} and as many of `index` below {len(self.sent)}, "
                "both as np.intp, and `hearing` for each row"
            )

    def to_rows(self, listening: Array) -> "Delivery":
        """Without what reached the other rows."""
        if every(listening) or not (self.hearing & ~listening).any():
            return self
        kept = listening[self.rows]
        mail = [(row, letter) for row, letter in self.mail if listening[row]]
        return Delivery(self.rows[kept], self.sent, self.index[kept], mail, self.hearing & listening, self.calls)


@kernel
def _point_within(rows: GivenIndices, row_count: int, index: GivenIndices, frame_count: int) -> bool:
    if len(rows) != len(index):
        return False
    within = True
    for at in range(len(rows)):
        within &= (rows[at] >= 0) & (rows[at] < row_count) & (index[at] >= 0) & (index[at] < frame_count)
    return within
