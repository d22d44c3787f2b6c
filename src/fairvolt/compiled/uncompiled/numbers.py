"""Numbers that behave as in machine code: nothing raises, integers wrap, and each result has Numba's precision.

A flag is a `bool`, and a constant an `int` or a `float`, which takes the precision of what it meets. Reals and signed
integers of 32 bits or more are NumPy's. NumPy would not widen the other integers, so they have classes here.
"""

import operator
from collections.abc import Callable
from functools import cache
from math import isfinite
from typing import Any

import numpy as np
from numpy import float32, float64, int64

_MASK = 2**64 - 1

once_per_type: Callable[[Callable[..., Any]], Callable[..., Any]] = cache  # mypy does not know that types have a hash


class _Integer(int):
    __slots__ = ()
    __array_ufunc__ = None  # so that NumPy's numbers leave an operation to this class


class Short(_Integer):
    """Of 8 or 16 bits, which a float32 holds exactly."""

    __slots__ = ()


class Unsigned(_Integer):
    __slots__ = ()


class UnsignedShort(Unsigned, Short):
    __slots__ = ()


_REAL, _UNSIGNED = (float, float32), (Unsigned, bool)


def _signed(value: Any) -> Any:
    return int64((int(value) + 2**63 & _MASK) - 2**63) if isinstance(value, _Integer) else value


def _operation(apply: Callable[[Any, Any], Any]) -> Callable[[Any, Any], Any]:
    is_shift = apply in (operator.lshift, operator.rshift)
    is_real, may_raise = apply is operator.truediv, apply in (operator.floordiv, operator.mod)

    def operate(a: Any, b: Any) -> Any:
        if isinstance(a, Unsigned) and (is_shift or isinstance(b, _UNSIGNED)) and not is_real:
            return Unsigned(0 if may_raise and not b else apply(int(a), int(b) & 63 if is_shift else int(b)) & _MASK)
        if isinstance(a, bool) and isinstance(b, Unsigned):
            return operate(Unsigned(a), b)
        if isinstance(a, _REAL) or isinstance(b, _REAL):
            real = common_type(type(a), type(b))
            return apply(real(a), real(b))
        return apply(_signed(a), _signed(b))

    return operate


def _comparison(apply: Callable[[Any, Any], Any]) -> Callable[[Any, Any], Any]:
    return lambda a, b: apply(int(a), float(b) if isinstance(b, _REAL) else int(b))


def _define(name: str) -> None:
    operate = _operation(getattr(operator, f"__{name}__"))
    setattr(_Integer, f"__{name}__", operate)
    setattr(_Integer, f"__r{name}__", lambda self, other: operate(other, self))


for _name in ("add", "sub", "mul", "truediv", "floordiv", "mod", "pow", "and", "or", "xor", "lshift", "rshift"):
    _define(_name)
for _name in ("eq", "ne", "lt", "le", "gt", "ge"):
    setattr(_Integer, f"__{_name}__", _comparison(getattr(operator, _name)))


@once_per_type
def common_type(*kinds: Any) -> Callable[[Any], Any]:
    """What numbers of these types become when they meet."""
    if len(strong := {*kinds} - {bool, int, float}) == 1 and (float not in kinds or strong <= {float32, float64}):
        return strong.pop()
    if not strong:
        return next(kind for kind in (float, int, bool) if kind in kinds)
    if strong <= {float32, Short, UnsignedShort} and float32 in strong:
        return float32
    if {float, float32, float64} & {*kinds}:
        return float64
    return Unsigned if all(issubclass(kind, Unsigned) for kind in strong) else _signed


@once_per_type
def kind_of(dtype: Any) -> Callable[[Any], Any]:
    """What a stored value of this type becomes when it is read."""
    dtype = np.dtype(dtype)
    if dtype.kind in "bf":
        return bool if dtype.kind == "b" else dtype.type
    if dtype.kind == "u":
        return UnsignedShort if dtype.itemsize < 4 else Unsigned
    return Short if dtype.itemsize < 4 else int64


@once_per_type
def fitting(dtype: Any) -> Callable[[Any], Any]:
    """Makes any number one that this type can store."""
    dtype = np.dtype(dtype)
    if dtype.kind in "bf":
        return kind_of(dtype)
    mask, least = 2 ** (8 * dtype.itemsize) - 1, int(np.iinfo(dtype).min)
    return lambda value: (int(value) - least & mask) + least if isfinite(value) else 0


def cast_to(dtype: Any) -> Callable[[Any], Any]:
    kind, fit = kind_of(dtype), fitting(dtype)
    return kind if kind is fit else lambda value: kind(fit(value))


def invert(value: Any) -> Any:
    if type(value) is bool:
        return not value
    return Unsigned(~int(value) & _MASK) if isinstance(value, Unsigned) else ~_signed(value)


def _total(apply: Callable[[Any, Any], Any]) -> Callable[[Any, Any], Any]:
    """Two of Python's own numbers may raise, as two constants or counts that are divided."""

    def operate(a: Any, b: Any) -> Any:
        try:
            return apply(a, b)
        except ArithmeticError:
            return apply(np.asarray(a)[()], b)

    return operate


divide, floor_divide, remainder = map(_total, (operator.truediv, operator.floordiv, operator.mod))


def power(base: Any, exponent: Any) -> Any:
    """Numba multiplies for a whole exponent, in the precision of the base."""
    if isinstance(exponent, _REAL) or exponent < 0:
        return _real_power(base, exponent)
    result, left = common_type(type(base), int)(1), int(exponent)
    while left:
        result, base, left = result * base if left & 1 else result, base * base, left >> 1
    return result


def _real_power(base: Any, exponent: Any) -> Any:
    if type(base) in (int, float) and type(exponent) in (int, float):
        return float(float64(base) ** exponent)
    return base**exponent
