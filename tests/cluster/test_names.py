"""What a grid process makes of another's silence about a name."""

from types import SimpleNamespace

import pytest

from fairvolt.cluster.grid_process.names import Finding, Names, OtherCells, Verdict


class Pair:
    """Process 0 asks process 1, which it never takes for missing."""

    def __init__(self, is_of_another_cell):
        self.is_heard, self.verdict = False, Verdict.FREE
        outside = OtherCells(grids=[1] * is_of_another_cell)
        self._asker = Names([1], lambda _: Verdict.FREE, self._send, lambda: self._asker.tend(0), outside)
        self._other = Names([0], lambda _: self.verdict, self._send, lambda: None, OtherCells())

    def finding(self):
        with self._asker.holding(["barn"], 0) as (finding,):
            return finding

    def _send(self, to, kind, tick, rows):
        if self.is_heard:
            (self._asker, self._other)[to].hear(SimpleNamespace(sender=1 - to, rows=rows.tobytes()))


@pytest.mark.parametrize("verdict, finding", [(Verdict.FREE, Finding.FREE), (Verdict.TAKEN, Finding.TAKEN)])
def test_another_cell_that_hears_no_question_holds_up_only_a_few_tries(verdict, finding):
    pair = Pair(is_of_another_cell=True)
    for _ in range(2):
        pair.is_heard = False
        assert [pair.finding() for _ in range(5)] == [Finding.UNSURE] * 3 + [Finding.FREE_IN_THIS_CELL] * 2
        pair.is_heard, pair.verdict = True, verdict
        assert pair.finding() == finding


def test_a_process_of_the_same_cell_is_always_awaited():
    pair = Pair(is_of_another_cell=False)
    assert {pair.finding() for _ in range(10)} == {Finding.UNSURE}
