"""OpenBLAS calls C's `exit(1)` when it runs out of memory, and to our users 1 means a broken promise."""

import ctypes
import os
from collections.abc import Iterator
from contextlib import contextmanager


@contextmanager
def native_exit_becomes(code: int) -> Iterator[None]:
    libc, working, owner = ctypes.CDLL(None), True, ctypes.c_int()

    @ctypes.CFUNCTYPE(None, ctypes.c_void_p)
    def on_exit(_: int) -> None:
        if working:
            os._exit(code)

    libc["__cxa_atexit"](on_exit, None, ctypes.byref(owner))
    try:
        yield
    finally:
        working = False
        libc["__cxa_finalize"](ctypes.byref(owner))  # the only way to take a handler back is to run it
