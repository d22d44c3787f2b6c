"""Frames as they go on the air: every byte that has its usual value is left out. Nothing is lost.

A packed frame is its version; 16 bits that say which groups of eight bytes have an unusual one; a byte for each such
group that says which; and those bytes. So a field that is not in use is free, and a later version may append some.
"""

from collections.abc import Mapping, Sequence
from typing import Annotated

import numpy as np

from fairvolt.compiled import array_of, kernel
from fairvolt.control.batch.rows import bytes_of
from fairvolt.control.mesh.names import count_names
from fairvolt.control.settings import NOBODY
from fairvolt.units import Array

_GROUPS, _GROUP_BYTES = 16, 8
_HEAD_BYTES = 1 + _GROUPS // 8
_MOST_BYTES = 1 + _GROUPS * _GROUP_BYTES


class Packing:
    def __init__(self, frame_type: np.dtype, usual: Mapping[str, object] | None = None) -> None:
        """`usual` has the commonest value of each field for which that is not 0."""
        assert frame_type.itemsize <= _MOST_BYTES
        self.frame_type, frame = frame_type, np.zeros(1, frame_type)
        for name, value in {"to": NOBODY, **(usual or {})}.items():
            frame[name] = value
        self._usual = frame.view(np.uint8)

    def subtract_guesses(self, frames: Array) -> None:
        """A subclass may turn into zeros, in place, what can be guessed from the rest of a frame."""

    def add_guesses(self, frames: Array) -> None:
        """Undoes that."""

    def size_bytes(self, frames: Array) -> Array:
        """Of each frame, once packed. Frames may be padded at their ends."""
        _count_bytes(self._less_guesses(frames), self._usual, sizes := np.empty(len(frames), np.int32))
        return sizes

    def pack(self, frames: Array) -> list[bytes]:
        packed = []
        for version, body in zip(frames["version"], self._bodies(frames), strict=True):
            masks = np.packbits(body != 0)
            packed.append(np.r_[version, np.packbits(masks != 0), masks[masks != 0], body[body != 0]].tobytes())
        return packed

    def unpack(self, packed: Sequence[bytes]) -> Array:
        """Raises ValueError if any is no packed frame. Fields beyond those that it knows are skipped."""
        data = np.array([_spread(each) for each in packed], np.uint8).reshape(-1, _MOST_BYTES)
        frames = (data[:, : len(self._usual)] ^ self._usual).view(self.frame_type)[:, 0]
        self.add_guesses(frames)
        return frames

    def _less_guesses(self, frames: Array) -> Array:
        """As rows of bytes."""
        data = bytes_of(frames)[:, : len(self._usual)].copy()
        self.subtract_guesses(np.frombuffer(data, self.frame_type, len(data)))
        return data

    def _bodies(self, frames: Array) -> Array:
        """All after the version, with 0 for each usual byte."""
        bodies = np.zeros((len(frames), _MOST_BYTES - 1), np.uint8)
        bodies[:, : len(self._usual) - 1] = (self._less_guesses(frames) ^ self._usual)[:, 1:]
        return bodies


@kernel
def _count_bytes(
    data: Annotated[Array, array_of(np.uint8, 2)],
    usual: Annotated[Array, array_of(np.uint8)],
    sizes: Annotated[Array, array_of(np.int32)],
) -> None:
    for row, frame in enumerate(data):
        unusual = groups = 0
        for at in range(1, len(usual)):
            unusual += frame[at] != usual[at]
            groups |= (frame[at] != usual[at]) << (at - 1) // _GROUP_BYTES
        sizes[row] = _HEAD_BYTES + count_names(np.uint64(groups)) + unusual


def _spread(packed: bytes) -> Array:
    data = np.frombuffer(packed, np.uint8)
    if len(data) < _HEAD_BYTES:
        raise ValueError("a packed frame is cut short")
    masks, rest = _placed(data[1:_HEAD_BYTES], data[_HEAD_BYTES:])
    body, rest = _placed(masks, rest)
    if len(rest):
        raise ValueError("a packed frame has bytes left over")
    return np.r_[data[0], body]


def _placed(masks: Array, data: Array) -> tuple[Array, Array]:
    """A byte for each bit of the masks, taken from the data where that is set; and the rest of the data."""
    placed = np.unpackbits(masks)
    if (count := np.count_nonzero(placed)) > len(data):
        raise ValueError("a packed frame is cut short")
    placed[placed != 0] = data[:count]
    return placed, data[count:]
