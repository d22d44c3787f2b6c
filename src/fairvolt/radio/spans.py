"""Many ranges of indexes, written out at once."""

import numpy as np

from fairvolt.array_types import IndexTable
from fairvolt.compiled import Indices, kernel
from fairvolt.units import Array


def spans(first: Array, count: Array) -> tuple[Array, Array]:
    """Range i has `count[i]` indexes from `first[i]` on. Returns i and the index, for each index of each range."""
    which = np.arange(len(first)).repeat(count)
    return which, np.arange(len(which)) + (first + count - count.cumsum())[which]


def take_spans(table: Array, first: Array, count: Array) -> Array:
    """Those ranges of the columns of a table of indexes."""
    _take(table, first, count, taken := np.empty((len(table), count.sum()), np.intp))
    return taken


@kernel
def _take(table: IndexTable, first: Indices, count: Indices, taken: IndexTable) -> None:
    for row in range(len(table)):
        filled = 0
        for span in range(len(first)):
            source, target = table[row, first[span] :], taken[row, filled:]
            for at in range(count[span]):
                target[at] = source[at]
            filled += count[span]
