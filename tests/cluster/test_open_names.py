"""What an installation still needs of other grid processes."""

from contextlib import suppress

import pytest
from known_faults import StillBroken, assert_mended, still_broken

from fairvolt.cluster.grid_process.names import Finding, Names, OtherCells, Verdict
from fairvolt.host.directory import Directory, NotKnownYet
from fairvolt.wire.cell_names import CellNames
from fairvolt.wire.cells import Cells

DEAD = 1


@pytest.mark.parametrize(
    "shares_the_cell", [False, pytest.param(True, marks=still_broken("only another cell's names can be told apart"))]
)
def test_a_device_gets_a_name_while_another_grid_process_is_dead(shares_the_cell):
    outside = OtherCells(CellNames(1 if shares_the_cell else 2), [DEAD] * (not shares_the_cell), lambda: [DEAD])
    names, findings = Names([DEAD], lambda _: Verdict.FREE, print, lambda: None, outside), set()
    for _ in range(10):
        with names.holding(["barn"], 0) as found:
            findings.update(found)
    assert findings <= {Finding.UNSURE, Finding.FREE_IN_THIS_CELL}
    assert_mended(Finding.FREE_IN_THIS_CELL in findings, 1)


@pytest.mark.parametrize(
    "installed_it", [True, pytest.param(False, marks=still_broken("only its own cell knows of the later one"))]
)
def test_a_name_that_two_cells_have_means_neither_device_while_the_later_ones_cell_is_down(installed_it):
    def look_up(grid, path):
        return (200, {"device": "barn", "host": 0}) if grid == first else (0, {"reason": "no answer"})

    first, second = ("127.0.0.1", 1), ("127.0.0.1", 2)  # never called
    directory = Directory(dict, [first, second], look_up, Cells((0, 1), (0, 1)))
    directory.note_tagged(["barn@cell1"] * installed_it)
    with suppress(NotKnownYet):
        assert directory.find("barn") == ("barn", 0)
        raise StillBroken
