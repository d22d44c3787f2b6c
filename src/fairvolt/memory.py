"""Allocators keep what has been freed, so a process that has once read or worked out much would stay large."""

import ctypes
import gc
import sys
from collections.abc import Iterator
from contextlib import contextmanager, suppress

_YOUNG_OBJECTS = 100_000
_HEAP_BYTES, _PIECE_BYTES = 2**29, 2**24
_M_TRIM_THRESHOLD, _M_MMAP_THRESHOLD = -1, -3


def give_memory_back() -> None:
    gc.collect()
    if arrow := sys.modules.get("pyarrow"):
        arrow.default_memory_pool().release_unused()
    with suppress(AttributeError):  # only glibc has it
        ctypes.CDLL(None).malloc_trim(0)


@contextmanager
def rare_collections() -> Iterator[None]:
    """For work in virtual time, which a pause cannot harm. It makes many objects that last, and little garbage."""
    usual = gc.get_threshold()
    gc.set_threshold(_YOUNG_OBJECTS, *usual[1:])
    try:
        yield
    finally:
        gc.set_threshold(*usual)


@contextmanager
def lasting_imports() -> Iterator[None]:
    """Python would search them for garbage as they are made, and take them apart as it exits."""
    gc.disable()
    try:
        yield
    finally:
        gc.freeze()
        gc.enable()


def reuse_large_arrays() -> None:
    """What is freed stays in the heap, since the kernel would have to clear every page of it for the next second."""
    with suppress(AttributeError):  # only glibc has it
        ctypes.CDLL(None).mallopt(_M_TRIM_THRESHOLD, 2 * _HEAP_BYTES)
        ctypes.CDLL(None).mallopt(_M_MMAP_THRESHOLD, 2 * _PIECE_BYTES)


def keep_heap_on_huge_pages() -> None:
    """For a process in virtual time, as it gives nothing back from then on. journal/decisions/the-world-again.md"""
    import numpy as np

    reuse_large_arrays()
    with suppress(MemoryError):
        # NumPy asks for huge pages for each large array. These are never touched, and leave that advice behind.
        [np.empty(_PIECE_BYTES, np.uint8) for _ in range(_HEAP_BYTES // _PIECE_BYTES)]
