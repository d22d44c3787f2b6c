"""SQLite takes any damage to its log for a torn last write, and drops the rest in silence. This detects that loss."""

import sys
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

import numpy as np

from fairvolt.units import Array

_HEADER_WORDS, _FRAME_HEADER_WORDS = 8, 6
_INDEX_HEADER_BYTES = 48


class Commit(NamedTuple):
    frames: int  # in the log, up to its end
    salts: bytes  # of that log


def last_synced_commit(index: Path) -> Commit | None:
    """SQLite notes a commit in its index only after the sync. Read the index before SQLite does, which makes a new one.

    The index is never synced, so after a power cut it may tell of an earlier commit, or of none.
    """
    with suppress(OSError), index.open("rb") as file:
        header, copy = file.read(_INDEX_HEADER_BYTES), file.read(_INDEX_HEADER_BYTES)
        if header == copy and len(header) == _INDEX_HEADER_BYTES:
            return Commit(int.from_bytes(header[16:20], sys.byteorder), header[32:40])
    return None


def has_lost_commits(path: Path, synced: Commit | None) -> bool:
    content = path.read_bytes() if path.exists() else b""
    stored = np.frombuffer(content, ">u4", len(content) // 4)
    if len(stored) <= _HEADER_WORDS:  # the header is synced before any frame is written
        return False
    summed = stored if stored[0] & 1 else stored.view("<u4")
    if (_checksums(np.zeros((1, 2)), summed[None, :6]) != stored[6:8]).any() or not stored[0]:
        return True
    width = _FRAME_HEADER_WORDS + int(stored[2]) // 4
    count = (len(stored) - _HEADER_WORDS) // width
    frames, words = (each[_HEADER_WORDS:][: count * width].reshape(count, width) for each in (stored, summed))
    found = _checksums(np.vstack([stored[6:8], frames[:, 4:6]])[:-1], np.delete(words, slice(2, 6), axis=1))
    is_sound = (np.hstack([np.tile(stored[4:6], (count, 1)), found]) == frames[:, 2:6]).all(axis=1)
    if synced and synced.salts == content[16:24] and not is_sound[: synced.frames].all():
        return True
    # A write begins only once the one before is synced. So a sound frame after a damaged write shows a loss.
    ends_a_lost_write = np.logical_or.accumulate(~is_sound) & (frames[:, 1] > 0)
    return bool((ends_a_lost_write[:-1] & is_sound[1:] & (frames[:-1, 2] == stored[4])).any())


def _checksums(earlier: Array, words: Array) -> Array:
    """Of each row, going on from those sums."""
    first, second = earlier.T.astype(np.uint32)
    for even, odd in zip(words.T[::2], words.T[1::2], strict=True):
        first += even + second
        second += odd + first
    return np.column_stack([first, second])
