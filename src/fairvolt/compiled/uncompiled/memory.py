"""Arrays and records as compiled code sees them: what it reads is widened, and what it writes wraps."""

from collections.abc import Callable, Iterator
from operator import attrgetter
from typing import Any

import numpy as np

from fairvolt.compiled.uncompiled.numbers import fitting, kind_of, once_per_type
from fairvolt.units import Array

_PLAIN_INDICES = frozenset((int, np.int64))


def loaded(value: Any) -> Any:
    return _reader(type(value))(value)


@once_per_type
def _reader(kind: Any) -> Callable[[Any], Any]:
    return Cells if issubclass(kind, np.ndarray) else Struct if kind is np.void else kind_of(kind)


class Cells:
    __slots__ = ("_array", "_fit")

    def __init__(self, array: Array) -> None:
        self._array, self._fit = array, _writer(array.dtype.type)

    def __getitem__(self, at: Any) -> Any:
        value = self._array[at if type(at) in _PLAIN_INDICES else _index(at)]
        return value if type(value) is np.float32 else _reader(type(value))(value)

    def __setitem__(self, at: Any, value: Any) -> None:
        self._array[at if type(at) in _PLAIN_INDICES else _index(at)] = self._fit(value) if self._fit else value

    def __len__(self) -> int:
        return len(self._array)

    def __iter__(self) -> Iterator[Any]:
        return map(loaded, self._array)

    def __array__(self, dtype: Any = None, copy: Any = None) -> Array:
        return self._array

    @property
    def shape(self) -> tuple[Any, ...]:
        return tuple(map(np.int64, self._array.shape))

    @property
    def flat(self) -> "Cells":
        return Cells(self._array.reshape(-1))


def _index(at: Any) -> Any:
    """To NumPy a flag is a mask."""
    if type(at) is tuple:
        return tuple(map(int, at)) if bool in map(type, at) else at
    return int(at) if type(at) is bool else at


@once_per_type
def _writer(kind: type) -> Callable[[Any], Any] | None:
    """None where NumPy takes any number."""
    return attrgetter("_row") if kind is np.void else fitting(kind) if issubclass(kind, np.integer) else None


class Struct:
    __slots__ = ("_row",)

    _row: np.void

    def __init__(self, row: np.void) -> None:
        object.__setattr__(self, "_row", row)

    def __getitem__(self, name: str) -> Any:
        return _reader(type(value := self._row[name]))(value)

    def __setitem__(self, name: str, value: Any) -> None:
        self._row[name] = fitting(self._row.dtype[name])(value)

    __getattr__, __setattr__ = __getitem__, __setitem__
