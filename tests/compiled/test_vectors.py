from typing import Annotated, Any

import numpy as np
import pytest

from fairvolt.compiled import Lane, cells, cells_above, copy_cells, kernel, raise_cells
from fairvolt.control.batch.few import NONE, lane_if, next_of


class Rows(Lane):
    unsigned: Annotated[Any, cells(np.uint8, 4, 12, together=True)]
    signed: Annotated[Any, cells(np.int64, 10, together=True)]

    @kernel
    def mix(self) -> tuple[int, int]:
        a, b, c = self[0], self[1], self[2]
        above = cells_above(a.unsigned, b.unsigned), cells_above(a.signed, b.signed)
        copy_cells(c.unsigned, a.unsigned)
        copy_cells(c.signed, a.signed)
        raise_cells(a.unsigned, b.unsigned)
        raise_cells(a.signed, b.signed)
        return above


def test_all_cells_at_once_give_what_each_would_and_touch_no_other_lane():
    rows, rng = Rows(4), np.random.default_rng(0)
    rows.unsigned, rows.signed = before = rng.integers(256, size=(4, 4, 12)), rng.integers(-(2**62), 2**62, (4, 10))
    for bits, (a, b, _, d), after in zip(rows.mix(), before, (rows.unsigned, rows.signed), strict=True):
        assert bits == sum(1 << int(cell) for cell in np.flatnonzero(a > b))
        assert np.array_equal(after, [np.maximum(a, b), b, a, d])


@kernel
def visit(flags, visited):
    few, count = NONE, 0
    for i, flag in enumerate(flags):
        few |= lane_if(flag, i)
    while few:
        visited[count], few = next_of(few)
        count += 1
    return count


@pytest.mark.parametrize("lanes", [[], [0], [63], [0, 1, 31, 32, 62, 63], list(range(64))])
def test_the_few_of_a_tile_are_each_visited_once(lanes):
    visited = np.zeros(64, int)
    assert visited[: visit(np.isin(np.arange(64), lanes), visited)].tolist() == lanes
