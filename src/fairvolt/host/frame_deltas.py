"""Frames between hosts, without the words in which each repeats the one before. journal/bugs/the-start-s-storm.md

A frame becomes a mask and the words that the mask names. The first of each datagram is whole, so each stands alone.
"""

from typing import Annotated

import numpy as np

from fairvolt.compiled import array_of, inlined, kernel
from fairvolt.control.batch.rows import bytes_of
from fairvolt.control.frames import FRAME_LIMIT_BYTES
from fairvolt.control.mesh.names import count_names
from fairvolt.units import Array
from fairvolt.wire.row_changes import WORD

_WORD_BYTES = WORD.itemsize
_PADDING = 1 << 31  # in place of a mask, up to the end of a datagram
assert FRAME_LIMIT_BYTES <= 31 * _WORD_BYTES

_Bytes = Annotated[Array, array_of(np.uint8, 2)]
_GivenBytes = Annotated[Array, array_of(np.uint8, 2, read_only=True)]
_Words = Annotated[Array, array_of(np.uint32)]


def to_deltas(frames: Array, room_bytes: int) -> Array:
    """For datagrams with that much room."""
    room, longest = room_bytes // _WORD_BYTES, 1 + _words_in(frames.itemsize)
    words = np.empty((len(frames) // (room // longest) + 1) * room, WORD)
    return words[: _write_deltas(bytes_of(frames), room, words)]


def from_deltas(words: Array, frame_type: np.dtype) -> Array:
    """Of any datagrams, in any order. Raises ValueError if they are no deltas of such frames."""
    if (count := _count_frames(words, frame_type.itemsize)) < 0:
        raise ValueError("these are no deltas of frames")
    _read_deltas(words, data := np.empty((count, frame_type.itemsize), np.uint8))
    return np.frombuffer(data, frame_type, count)


@inlined
def _words_in(frame_bytes: int) -> int:
    return (frame_bytes + _WORD_BYTES - 1) // _WORD_BYTES


@inlined
def _start_of(word: int, frame_bytes: int) -> int:
    """The last word may overlap the one before."""
    return min(word * _WORD_BYTES, frame_bytes - _WORD_BYTES)


@inlined
def _word_of(frame: Array, word: int) -> int:
    at, value = _start_of(word, len(frame)), np.int64(0)
    for byte in range(_WORD_BYTES):
        value |= np.int64(frame[np.uint64(at + byte)]) << 8 * byte
    return int(value)


@kernel
def _write_deltas(frames: _GivenBytes, room: int, words: _Words) -> int:
    """Returns how many words it has written."""
    length, end, datagram_end = _words_in(frames.shape[1]), 0, 0
    for row in range(len(frames)):
        mask = 0
        if end + 1 + length > datagram_end:
            words[end:datagram_end] = _PADDING
            end, datagram_end, mask = datagram_end, datagram_end + room, (1 << length) - 1
        frame, before, mask_at = frames[row], frames[max(row - 1, 0)], end
        end += 1
        for word in range(length):
            value = _word_of(frame, word)
            words[np.uint64(end)] = value
            mask |= (value != _word_of(before, word)) << word
            end += mask >> word & 1
        words[mask_at] = mask
    return end


@kernel
def _count_frames(words: _Words, frame_bytes: int) -> int:
    """Or -1, if the words do not add up."""
    whole, count, mask_at = (1 << _words_in(frame_bytes)) - 1, 0, 0
    for at in range(len(words)):
        if at == mask_at:
            mask = np.int64(words[at])
            mask_at += 1
            if mask != _PADDING:
                if mask > whole or (mask != whole and not count):
                    return -1
                mask_at += count_names(np.uint64(mask))
                count += 1
    return count if mask_at == len(words) else -1


@kernel
def _read_deltas(words: _Words, frames: _Bytes) -> None:
    at = 0
    for row in range(len(frames)):
        while words[at] == _PADDING:
            at += 1
        frame, before, mask = frames[row], frames[max(row - 1, 0)], np.int64(words[at])
        at += 1
        for byte in range(len(frame)):
            frame[byte] = before[byte]
        while mask:
            start = _start_of(count_names(np.uint64((mask & -mask) - 1)), len(frame))
            for byte in range(_WORD_BYTES):
                frame[np.uint64(start + byte)] = words[at] >> 8 * byte & 0xFF
            at, mask = at + 1, mask & (mask - 1)
