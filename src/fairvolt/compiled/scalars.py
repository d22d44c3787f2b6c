"""NumPy's choices between numbers, without a branch. Called from Python they are NumPy's own, so one formula can
serve both an array and a compiled lane."""

from collections.abc import Callable
from typing import Any

import numpy as np

# NumPy's own types, under names that a type checker lets pass for `float` and `int`.
single: Callable[[Any], Any] = np.float32
double: Callable[[Any], Any] = np.float64
integer: Callable[[Any], Any] = np.int64


def minimum(a: Any, b: Any) -> Any:
    return np.minimum(a, b)


def maximum(a: Any, b: Any) -> Any:
    return np.maximum(a, b)


def fmin(a: Any, b: Any) -> Any:
    return np.fmin(a, b)


def fmax(a: Any, b: Any) -> Any:
    return np.fmax(a, b)


def clip(value: Any, least: Any, most: Any) -> Any:
    return np.minimum(np.maximum(value, least), most)


def where(flag: Any, chosen: Any, other: Any) -> Any:
    return np.where(flag, chosen, other)[()]
