"""If every device behind a trunk claimed in every round, they would fill the air. So they claim by turns."""

import numpy as np

from fairvolt import chance
from fairvolt.control.batch.rows import RowState
from fairvolt.control.relief.bars import WIDEST, are_wider
from fairvolt.units import Array

RENEWAL_ROUNDS = 3  # silence keeps the bars, for long enough that one renewal may be lost
_SPREAD = 0.25  # of a round. A claim then still has half of it to cross in
_DOUBLINGS = 8  # of the odds, over that spread: a few claim first, and most find their claim made


class Turns(RowState):
    """A row for each duty."""

    def __init__(self, dice: Array) -> None:
        self._dice = dice
        self.bars, self._last = np.zeros((2, len(dice), len(WIDEST)))  # the bars that it needs, and the last agreed
        self._due = np.full(len(dice), np.inf)  # in rounds
        self._opens = np.zeros(len(dice), bool)  # or else it only answers a claim that falls short of its own

    def wait(self, duties: Array, bars: Array, last: Array, round_: Array) -> None:
        """Call it as that round begins. Devices that would keep or widen the `last` bars go first."""
        # Bars that are much like the last stay the same. Otherwise each renewal would be a change, which some would
        # miss.
        bars = np.where((are_wider(bars, last) | are_wider(last, bars) | ~bars.any(axis=1))[:, None], bars, last)
        # A change is told twice, since a few lost letters can leave a whole branch without it.
        has_changed = are_wider(last, self._last[duties]) | are_wider(self._last[duties], last)
        renews = has_changed | (round_ % RENEWAL_ROUNDS == 0) & last.any(axis=1)
        odds = chance.uniform(self._dice[duties], round_.astype(np.int64))
        turn = np.log2(1 + odds * (2**_DOUBLINGS - 1)) / _DOUBLINGS + are_wider(last, bars)
        self.bars[duties], self._last[duties], self._due[duties] = bars, last, round_ + _SPREAD * turn
        self._opens[duties] = are_wider(bars, last) | renews

    def drop(self, duties: Array) -> None:
        self._due[duties] = np.inf

    def take(self, rounds: Array, is_told: Array) -> Array:
        """The duties whose turn has come. `is_told` where one has heard a claim in this round."""
        self.drop(duties := np.flatnonzero((self._due <= rounds) & (self._opens | is_told)))
        return duties
