"""Moves all the state of some lanes at once. A NumPy call for each of their hundreds of fields would take a tick."""

from collections.abc import Iterator
from functools import cache
from math import prod
from typing import Any, NamedTuple

import numpy as np

from fairvolt.compiled import TILE, Lane
from fairvolt.compiled.lanes import Cells, Place, bytes_in_tile, layout
from fairvolt.compiled.storage import zeroed_lines
from fairvolt.units import Array

_SPARE_SHARE = 0.25  # of a batch that has had to grow. Memory that is never written costs nothing


class Group(NamedTuple):
    """A lane's cells of one size. Places count such cells."""

    first: Array  # where the first lane of a tile has each
    step: Array  # from lane to lane
    voided_by: dict[str, Array]  # for each setting, whether a change of it voids each cell


def _fields(
    state: type, only_state: bool = True, at: int = 0, voided_by: tuple[str, ...] = ()
) -> Iterator[tuple[int, Cells, tuple[str, ...]]]:
    """Each with its offset. A part that is a plain `Lane` holds no state."""
    voided_by += getattr(state, "voided_by", ())
    for offset, kind in layout(state).fields.values():
        if isinstance(kind, Cells):
            yield at + offset, kind, voided_by
        elif hasattr(kind, "voided_by") or not only_state:
            yield from _fields(kind, only_state, at + offset, voided_by)


def cell_groups(batch: Any, only_state: bool = True) -> dict[int, Group]:
    """By size."""
    return _cell_groups(batch.__class__, only_state)


@cache
def _cell_groups(state: type, only_state: bool) -> dict[int, Group]:
    found: dict[int, list[tuple[int, int, tuple[str, ...]]]] = {}
    for offset, kind, voided_by in _fields(state, only_state):
        size, count = kind.dtype.itemsize, prod(kind.shape)
        step, gap = (count, 1) if kind.together else (1, TILE)
        found.setdefault(size, []).extend((offset // size + cell * gap, step, voided_by) for cell in range(count))
    return {size: _group(*zip(*cells, strict=True)) for size, cells in found.items()}


def _group(first: tuple[int, ...], step: tuple[int, ...], voided_by: tuple[tuple[str, ...], ...]) -> Group:
    settings = {setting for each in voided_by for setting in each}
    voids = {setting: np.array([setting in each for each in voided_by]) for setting in settings}
    return Group(np.array(first), np.array(step), voids)


def gathered(batch: Lane, rows: Array) -> dict[int, Array]:
    """By size: (rows, cells)."""
    return {size: flat.take(index) for size, flat, index in _places(batch, rows)}


def scatter(batch: Lane, rows: Array, cells: dict[int, Array]) -> None:
    for size, flat, index in _places(batch, rows):
        flat[index] = cells[size]


def replace_lanes(batch: Lane, rows: Array, source: Lane, source_rows: Array) -> None:
    """Also in the parts that hold no state. The source may be the same batch."""
    places = _places(batch, rows, only_state=False), _places(source, source_rows, only_state=False)
    for (_, ours, index), (_, theirs, their_index) in zip(*places, strict=True):
        ours[index] = theirs.take(their_index)


def set_length(batch: Lane, count: int) -> None:
    """It keeps its first lanes, and any new ones are yet to be filled."""
    storage = batch._place.storage
    if count > len(storage) * TILE:
        shape = int(count * (1 + _SPARE_SHARE)) // TILE + 1, storage.shape[1]
        storage, old = zeroed_lines(prod(shape)).reshape(shape), storage
        storage[: len(old)] = old
    _move(batch, storage, count)


def _move(part: Any, storage: Array, count: int) -> None:
    """Its parts stay the same objects, since others refer to them."""
    part._place = Place(storage, part._place.offset, count)
    for name in layout(type(part)).fields if isinstance(part, Lane) else ():
        _move(vars(part)[name], storage, count)


def copy_lanes(source: Any, source_rows: Array, batch: Any, rows: Array) -> None:
    """Most keep their places, so all is copied as it lies, and the others are put right afterwards."""
    others, moved = np.delete(np.arange(len(batch)), rows), rows != source_rows
    as_they_were = gathered(batch, others)
    (theirs, their_offset, _), (ours, offset, _) = source._place, batch._place
    shared = min(len(theirs), len(ours))
    for start, stop in _spans(batch.__class__):
        ours[:shared, offset + start : offset + stop] = theirs[:shared, their_offset + start : their_offset + stop]
    scatter(batch, others, as_they_were)
    scatter(batch, rows[moved], gathered(source, source_rows[moved]))


@cache
def _spans(state: type) -> list[tuple[int, int]]:
    """The bytes of a tile that hold state."""
    spans: list[tuple[int, int]] = []
    for offset, kind, _ in _fields(state):
        start = spans.pop()[0] if spans and spans[-1][1] == offset else offset
        spans.append((start, offset + bytes_in_tile(kind)))
    return spans


def _places(batch: Lane, rows: Array, only_state: bool = True) -> Iterator[tuple[int, Array, Array]]:
    storage, offset, count = batch._place
    tile, lane = np.divmod(np.arange(count)[rows][:, None], TILE)
    start = tile * storage.shape[1] + offset
    for size, group in cell_groups(batch, only_state).items():
        yield size, storage.reshape(-1).view(f"u{size}"), start // size + group.first + lane * group.step
