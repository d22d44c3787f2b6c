"""Which row a message is for. Ids ascend, and messages for other devices are left out."""

from collections.abc import Callable, Iterator
from typing import Any

import numpy as np

from fairvolt.array_types import GivenIndices
from fairvolt.compiled import Indices, inlined, kernel
from fairvolt.units import Array

UNKNOWN = -1
unsigned: Callable[[int], Any] = np.uint64  # such an index is never checked for counting from the end


@inlined
def row_of(ids: Array, device: int, last_row: int) -> int:
    """Or UNKNOWN. Messages mostly come in the order of the rows, and ids mostly have no gaps."""
    if last_row + 1 < len(ids) and ids[unsigned(last_row + 1)] == device:
        return last_row + 1
    guess: Any = last_row + np.int64(device) - np.int64(ids[last_row]) if last_row != UNKNOWN else UNKNOWN
    if 0 <= guess < len(ids) and ids[guess] == device:
        return guess
    row = count_below(ids, device)
    return row if row < len(ids) and ids[row] == device else UNKNOWN


@inlined
def count_below(ascending: Array, value: Any) -> int:
    below, left = 0, len(ascending)
    while left:
        half = left >> 1
        below, left = below + (left - half) * (ascending[unsigned(below + half)] < value), half
    return below


def rows_of(ids: Array, wanted: Array) -> Array:
    """`row_of` for each."""
    _look_up(np.ascontiguousarray(ids, np.intp), rows := wanted.astype(np.intp))
    return rows


@kernel
def _look_up(ids: GivenIndices, wanted: Indices) -> None:
    row = UNKNOWN
    for at in range(len(wanted)):
        wanted[at] = row = row_of(ids, wanted[at], row)


def addressed(ids: Array, messages: Array) -> Iterator[tuple[Array, Array]]:
    """The messages in their order of arrival, as turns of (rows, messages) in which no row comes twice."""
    known = (rows := rows_of(ids, messages["device"])) != UNKNOWN
    if not known.all():
        rows, messages = rows[known], messages[known]
    while len(rows):
        if (rows[1:] > rows[:-1]).all():
            yield rows, messages
            return
        turn, first = np.unique(rows, return_index=True)
        yield turn, messages[first]
        rows, messages = np.delete(rows, first), np.delete(messages, first)
