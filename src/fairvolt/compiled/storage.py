"""Memory for batches. In one large block they lie on huge pages, and a tick looks up far fewer addresses."""

from collections.abc import Iterator
from contextlib import contextmanager
from contextvars import ContextVar

import numpy as np

from fairvolt.units import Array

LINE_BYTES = 64  # of the cache

_HUGE_PAGE_BYTES = 2**21
_LEAST_BLOCK_BYTES = 4 * _HUGE_PAGE_BYTES  # half of its last page is wasted
_room: ContextVar[Array | None] = ContextVar("room", default=None)


@contextmanager
def side_by_side(most_bytes: int) -> Iterator[None]:
    """Batches that are made meanwhile share a block, which is freed with the last. Room to spare costs nothing."""
    token = _room.set(_aligned(most_bytes, _HUGE_PAGE_BYTES) if most_bytes >= _LEAST_BLOCK_BYTES else None)
    try:
        yield
    finally:
        _room.reset(token)


def zeroed_lines(count_bytes: int) -> Array:
    if (room := _room.get()) is None or len(room) < count_bytes:
        return _aligned(count_bytes, LINE_BYTES)
    _room.set(room[count_bytes:])
    return room[:count_bytes]


def _aligned(count_bytes: int, to_bytes: int) -> Array:
    spare = np.zeros(count_bytes + to_bytes, np.uint8)
    return spare[-spare.ctypes.data % to_bytes :][:count_bytes]
