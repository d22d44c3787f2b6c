"""State that is written for one lane, and stored in tiles of 64, field by field.

A loop over a tile then becomes vector instructions, and a stage works within a core's cache. This file is the view
from Python; `lane_types.py` has the one from compiled code.
"""

from functools import cache
from math import prod
from typing import Annotated, Any, NamedTuple, Self, get_type_hints

import numpy as np

from fairvolt.compiled.storage import zeroed_lines
from fairvolt.units import Array

TILE = 64


class Cells(NamedTuple):
    dtype: np.dtype
    shape: tuple[int, ...]
    together: bool
    strides: tuple[int, ...]  # in bytes: from lane to lane, then along each axis


def cells(dtype: Any, *shape: int, together: bool = False) -> Cells:
    """For `Annotated[Any, ...]`. Keep a lane's cells `together` if loops run along them, and not across lanes."""
    size = np.dtype(dtype).itemsize
    lane, step = (size * prod(shape), size) if together else (size, size * TILE)
    strides = lane, *(step * prod(shape[axis + 1 :]) for axis in range(len(shape)))
    return Cells(np.dtype(dtype), shape, together, strides)


F32 = Annotated[Any, cells(np.float32)]
F64 = Annotated[Any, cells(np.float64)]
I32 = Annotated[Any, cells(np.int32)]
I64 = Annotated[Any, cells(np.int64)]
U8 = Annotated[Any, cells(np.uint8)]
Flag = Annotated[Any, cells(bool)]


class Layout(NamedTuple):
    fields: dict[str, tuple[int, "Cells | type[Lane]"]]  # with its offset in a tile
    tile_bytes: int


def layout(state: type) -> Layout:
    return _layout(state)


@cache
def _layout(state: type) -> Layout:
    fields: dict[str, tuple[int, Cells | type[Lane]]] = {}
    size = 0
    for name, hint in get_type_hints(state, include_extras=True).items():
        kind = getattr(hint, "__metadata__", [hint])[0]
        if isinstance(kind, Cells) or (isinstance(kind, type) and issubclass(kind, Lane)):
            fields[name], size = (size, kind), size + bytes_in_tile(kind)
    return Layout(fields, size)


def bytes_in_tile(kind: "Cells | type[Lane]") -> int:
    return TILE * kind.dtype.itemsize * prod(kind.shape) if isinstance(kind, Cells) else layout(kind).tile_bytes


class Place(NamedTuple):
    storage: Array  # bytes, a row for each tile
    offset: int
    lanes: int


class Column:
    """One field of every lane. Reading gives a copy, with a row for each lane; `column[rows] = values` writes."""

    def __init__(self, place: Place, kind: Cells) -> None:
        self._place, self._kind = place, kind

    def __len__(self) -> int:
        return self._place.lanes

    def __array__(self, dtype: Any = None, copy: Any = None) -> Array:
        return np.asarray(self[:], dtype)

    def __getitem__(self, rows: Any) -> Array:
        if isinstance(rows, slice):
            return self._tiled().copy().reshape(-1, *self._kind.shape)[: len(self)][rows]
        return self._tiled()[self._split(rows)]

    def __setitem__(self, rows: Any, values: Any) -> None:
        if isinstance(rows, slice) and len(self) <= TILE:
            self._tiled()[0, : len(self)][rows] = values
        elif isinstance(rows, slice) and rows == slice(None):
            tiled = self._tiled()
            padded = np.zeros((len(tiled) * TILE, *self._kind.shape), self._kind.dtype)
            padded[: len(self)] = values
            tiled[:] = padded.reshape(tiled.shape)
        else:
            self._tiled()[self._split(rows)] = values

    def _split(self, rows: Any) -> tuple[Array, Array]:
        assert not isinstance(rows, tuple), "pick lanes first, and then their cells"
        if isinstance(rows, slice) or (rows := np.asarray(rows)).dtype.kind != "i" or (rows < 0).any():
            rows = np.arange(len(self))[rows]
        return np.divmod(rows, TILE)

    def _tiled(self) -> Array:
        (storage, offset, _), kind = self._place, self._kind
        strides = (storage.strides[0], *kind.strides)
        return np.ndarray((len(storage), TILE, *kind.shape), kind.dtype, storage, offset, strides)


class Lane:
    """Its annotations declare one lane's fields, which begin as 0. A field may be another `Lane`.

    In Python, and as an argument of a kernel, an instance is a whole batch. In Python each field is a `Column`, and
    assigning to it fills it. A kernel takes a lane as `batch[tile, i]` or `batch[row]`, and a part as `batch.name`.
    """

    __slots__ = ("__dict__", "__weakref__", "_place")  # a kernel finds the last right after the object's head

    _place: Place
    row: int  # of a lane in its batch, in compiled code

    def __init__(self, count: int) -> None:
        shape = max(-(-count // TILE), 1), max(layout(type(self)).tile_bytes, TILE)
        self._lay_out(Place(zeroed_lines(prod(shape)).reshape(shape), 0, count))

    def _lay_out(self, place: Place) -> None:
        self._place = place
        for name, (offset, kind) in layout(type(self)).fields.items():
            inner = Place(place.storage, place.offset + offset, place.lanes)
            if isinstance(kind, Cells):
                vars(self)[name] = Column(inner, kind)
            else:
                vars(self)[name] = part = object.__new__(kind)
                part._lay_out(inner)

    def __setattr__(self, name: str, value: Any) -> None:
        if name in layout(type(self)).fields:
            getattr(self, name)[:] = value
        else:
            super().__setattr__(name, value)

    def __len__(self) -> int:
        return self._place.lanes

    def __bool__(self) -> bool:
        return True

    def __getitem__(self, at: int | tuple[int, int]) -> Self:
        raise TypeError("only compiled code can take one lane of a batch")


def tiles(batch: Lane) -> int:
    return -(-len(batch) // TILE)


def width(batch: Lane, tile: int) -> int:
    """The lanes in this tile."""
    return min(len(batch) - tile * TILE, TILE)
