"""Allocators keep what has been freed, so a process that has once read or worked out much would stay large."""

import ctypes
import gc
import sys
from contextlib import suppress


def give_memory_back() -> None:
    gc.collect()
    if arrow := sys.modules.get("pyarrow"):
        arrow.default_memory_pool().release_unused()
    with suppress(AttributeError):  # only glibc has it
        ctypes.CDLL(None).malloc_trim(0)
