"""SQLite takes any damage to its log for a torn last write, and drops the rest in silence."""

from pathlib import Path

import numpy as np

from fairvolt.units import Array

_HEADER_WORDS, _FRAME_HEADER_WORDS = 8, 6


def has_lost_commits(path: Path) -> bool:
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
    # A write begins only once the one before is synced.
    ends_a_lost_write = np.logical_or.accumulate(~is_sound) & (frames[:, 1] > 0)
    return bool((ends_a_lost_write[:-1] & is_sound[1:] & (frames[:-1, 2] == stored[4])).any())


def _checksums(earlier: Array, words: Array) -> Array:
    """Of each row, going on from those sums."""
    first, second = earlier.T.astype(np.uint32)
    for even, odd in zip(words.T[::2], words.T[1::2], strict=True):
        first += even + second
        second += odd + first
    return np.column_stack([first, second])
