"""How the power flow's inner loops are compiled."""

import logging
import multiprocessing
from collections.abc import Callable
from functools import cache
from typing import Any, TypeVar, cast

import numba

Function = TypeVar("Function", bound=Callable[..., Any])


def compiled(function: Function) -> Function:
    """Machine code, made at the first call and kept on disk if there is a folder that may be written.

    Numba renews what it keeps only when the function's own file changes, so it must call no code of another file.
    """
    try:
        return cast(Function, numba.njit(function, cache=True, error_model="numpy"))
    except RuntimeError:
        _say_how_to_keep()
        return cast(Function, numba.njit(function, error_model="numpy"))


@cache
def _say_how_to_keep() -> None:
    if multiprocessing.parent_process() is None:  # not once more from each worker
        logging.getLogger(__name__).warning(
            "The power flow is compiled anew in each process, since Numba can write neither beside fairvolt nor in "
            "your home. To keep it, set NUMBA_CACHE_DIR to a folder that you may write"
        )
