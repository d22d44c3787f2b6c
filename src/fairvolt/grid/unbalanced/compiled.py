"""How the power flow's inner loops are compiled."""

from collections.abc import Callable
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
        return cast(Function, numba.njit(function, error_model="numpy"))
