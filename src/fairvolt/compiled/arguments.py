"""A kernel's annotations are its one signature, so nothing is compiled in the middle of a run."""

import inspect
import sys
from collections.abc import Callable
from functools import reduce
from typing import Annotated, Any, get_type_hints

import numpy as np
from numba import from_dtype
from numba.core import types

from fairvolt.compiled.lane_types import batch_type
from fairvolt.compiled.lanes import Cells, Lane
from fairvolt.units import Array

_PLAIN = {bool: types.boolean, int: types.int64, float: types.float64}


def array_of(dtype: Any, axes: int = 1, order: str = "C", read_only: bool = False) -> Any:
    """For `Annotated[Array, ...]`. The order "A" takes any strides, and `read_only` takes writable arrays too."""
    return types.Array(from_dtype(np.dtype(dtype)), axes, order, readonly=read_only)


Floats = Annotated[Array, array_of(np.float32)]
Doubles = Annotated[Array, array_of(np.float64)]
Flags = Annotated[Array, array_of(bool)]
Indices = Annotated[Array, array_of(np.intp)]


def signature(function: Callable[..., Any]) -> tuple[Any, ...] | None:
    """None if an argument may be of several types, such as a plain `Array`."""
    hints = get_type_hints(function, include_extras=True)
    *owners, _ = function.__qualname__.split(".")
    if "self" in (names := inspect.signature(function).parameters):
        hints["self"] = reduce(getattr, owners, sys.modules[function.__module__])
    return _types_of([hints.get(name) for name in names])


def _types_of(hints: list[Any]) -> tuple[Any, ...] | None:
    kinds = tuple(map(_type_of, hints))
    return None if None in kinds else kinds


def _type_of(hint: Any) -> Any:
    if detail := getattr(hint, "__metadata__", None):
        return from_dtype(detail[0].dtype) if isinstance(detail[0], Cells) else detail[0]
    if not isinstance(hint, type):
        return None
    if issubclass(hint, Lane):
        return batch_type(hint)
    if issubclass(hint, tuple):
        kinds = _types_of(list(get_type_hints(hint, include_extras=True).values()))
        return kinds and types.BaseTuple.from_types(kinds, hint)
    return _PLAIN.get(hint)
