"""A `Lane` as compiled code sees it: a batch, and each lane of it. Both read and write the batch's own storage."""

from functools import cached_property
from typing import Any

import numpy as np

from fairvolt.compiled import lanes
from fairvolt.compiled.lanes import TILE, Place, layout
from fairvolt.compiled.uncompiled.memory import Cells
from fairvolt.compiled.uncompiled.numbers import fitting, kind_of, once_per_type


class Storage(dict[str, Any]):
    """All tiles as one row of cells, for each type's code."""

    def __init__(self, place: Place) -> None:
        self.bytes, self.tile_bytes, self.lanes = place.storage.reshape(-1), place.storage.strides[0], place.lanes

    def __missing__(self, code: str) -> Any:
        cells = self.bytes.view(code)
        self[code] = cells if cells.dtype.kind == "f" else cells.data  # which gives Python's own integers, sooner
        return self[code]


class BatchView:
    """Its own names, and a lane's, are of a form that no field has."""

    lane_view: type["LaneView"]

    def __init__(self, storage: Storage, offset: int) -> None:
        self.__storage__, self.__offset__, self.__lanes__ = storage, offset, dict[Any, LaneView]()

    def __len__(self) -> int:
        return self.__storage__.lanes

    def __getitem__(self, at: Any) -> "LaneView":
        if (lane := self.__lanes__.get(at)) is None:
            row = int(at[0]) * TILE + int(at[1]) if type(at) is tuple else int(at)
            tile_offset = self.__offset__ + row // TILE * self.__storage__.tile_bytes
            lane = self.__lanes__[at] = self.lane_view(self.__storage__, tile_offset, row)
        return lane


class LaneView:
    def __init__(self, storage: Storage, offset: int, row: int) -> None:
        self.row, self.__storage__, self.__offset__ = np.int64(row), storage, offset
        self.__first__ = {size: offset // size + row % TILE for size in (1, 2, 4, 8)}
        self.__singles__ = storage["f"][self.__first__[4] :]


@once_per_type
def views_of(state: Any, methods_of: Any) -> type[BatchView]:
    """The class of its batches. `methods_of` gives a class's compiled methods, ready to run."""
    of_batch, of_lane = dict(methods_of(state)), dict(methods_of(state))
    for name, (offset, kind) in layout(state).fields.items():
        if isinstance(kind, lanes.Cells):
            of_lane[name] = _several(offset, kind) if kind.shape else _single(offset, kind.dtype)
        else:
            of_batch[name], of_lane[name] = _part(offset, views_of(kind, methods_of))
    return type(state.__name__, (BatchView,), of_batch | {"lane_view": type(state.__name__, (LaneView,), of_lane)})


def _single(offset: int, dtype: np.dtype) -> property:
    code, size, at, kind, fit = dtype.char, dtype.itemsize, offset // dtype.itemsize, kind_of(dtype), fitting(dtype)

    def read_single(lane: LaneView) -> Any:
        return lane.__singles__[at]

    def write_single(lane: LaneView, value: Any) -> None:
        lane.__singles__[at] = value

    def read_as_it_is(lane: LaneView) -> Any:
        return lane.__storage__[code][lane.__first__[size] + at]

    def read(lane: LaneView) -> Any:
        return kind(lane.__storage__[code][lane.__first__[size] + at])

    def write_as_it_is(lane: LaneView, value: Any) -> None:
        lane.__storage__[code][lane.__first__[size] + at] = value

    def write(lane: LaneView, value: Any) -> None:
        lane.__storage__[code][lane.__first__[size] + at] = fit(value)

    if dtype == np.float32:  # most of a tick's accesses
        return property(read_single, write_single)
    return property(read_as_it_is, write_as_it_is) if dtype.kind in "bf" else property(read, write)


def _several(offset: int, kind: lanes.Cells) -> Any:
    def cells(lane: LaneView) -> Cells:
        first = lane.__offset__ + offset + int(lane.row) % TILE * kind.strides[0]
        return Cells(np.ndarray(kind.shape, kind.dtype, lane.__storage__.bytes, first, kind.strides[1:]))

    return cached_property(cells)


def _part(offset: int, view: type[BatchView]) -> tuple[Any, Any]:
    return (
        cached_property(lambda batch: view(batch.__storage__, batch.__offset__ + offset)),
        cached_property(lambda lane: view.lane_view(lane.__storage__, lane.__offset__ + offset, int(lane.row))),
    )
