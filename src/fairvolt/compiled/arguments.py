"""How a kernel's annotations name arrays."""

from typing import Annotated, Any, NamedTuple

import numpy as np

from fairvolt.units import Array


class ArrayKind(NamedTuple):
    dtype: np.dtype
    axes: int
    order: str
    read_only: bool


def array_of(dtype: Any, axes: int = 1, order: str = "C", read_only: bool = False) -> ArrayKind:
    """For `Annotated[Array, ...]`. The order "A" takes any strides, and `read_only` takes writable arrays too."""
    return ArrayKind(np.dtype(dtype), axes, order, read_only)


Floats = Annotated[Array, array_of(np.float32)]
Doubles = Annotated[Array, array_of(np.float64)]
Flags = Annotated[Array, array_of(bool)]
Indices = Annotated[Array, array_of(np.intp)]
