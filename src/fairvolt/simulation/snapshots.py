"""The whole state of a simulation as bytes, from which it goes on exactly as it would have."""

import io
import pickle
import sys
from typing import Any

import numpy as np

from fairvolt.control.rule import Rule
from fairvolt.units import Array

_OF_EVERY_RULE = ("__abstractmethods__", "_abc_impl")


def frozen(state: object, sink: object = None) -> bytes:
    """`sink` is left out, and `thawed` puts another in its place."""
    _Freezer(data := io.BytesIO(), sink).dump(state)
    return data.getvalue()


def thawed(data: bytes, sink: object = None) -> Any:
    """This can run any code, so `data` must be our own."""

    class Thawer(pickle.Unpickler):
        def find_class(self, module: str, name: str) -> Any:
            return (lambda: sink) if (found := super().find_class(module, name)) is _Sink else found

    return Thawer(io.BytesIO(data)).load()


class _Sink:
    """Stands for the one that was left out."""


class _Freezer(pickle.Pickler):
    """Plain pickling would turn each view of an array into a copy, which no longer follows it."""

    def __init__(self, file: io.BytesIO, sink: object) -> None:
        super().__init__(file, protocol=5)
        self._sink = sink
        self._memories: dict[int, tuple[Array, Array]] = {}  # by its id: an array that owns memory, and those bytes

    def reducer_override(self, part: Any) -> Any:
        if part is self._sink:
            return _Sink, ()
        if isinstance(part, type) and issubclass(part, Rule) and not _is_importable(part):  # as one with options
            own = {name: value for name, value in vars(part).items() if name not in _OF_EVERY_RULE}
            return type(part), (part.__name__, part.__bases__, {}), (None, own)
        if type(part) is not np.ndarray or not part.size or part.dtype.hasobject:
            return NotImplemented
        owner = _owner(part)
        if id(owner) not in self._memories:
            self._memories[id(owner)] = owner, owner.ravel("K").view(np.uint8)
        memory = self._memories[id(owner)][1]
        if memory.ctypes.data != owner.ctypes.data:  # it has gaps, and is some other library's
            return NotImplemented
        if part is memory:
            return np.frombuffer, (bytearray(memory.data), np.uint8)
        offset = part.ctypes.data - owner.ctypes.data
        return _view, (part.shape, part.dtype, memory, offset, part.strides, part.flags.writeable)


def _is_importable(kind: type) -> bool:
    return getattr(sys.modules.get(kind.__module__), kind.__qualname__, None) is kind


def _owner(array: Array) -> Array:
    base: Any = array
    while (base := getattr(base, "base", None)) is not None:
        array = base if isinstance(base, np.ndarray) else array
    return array


def _view(shape: tuple, dtype: np.dtype, memory: Array, offset: int, strides: tuple, writeable: bool) -> Array:
    view: Array = np.ndarray(shape, dtype, memory, offset, strides)
    view.flags.writeable = writeable
    return view
