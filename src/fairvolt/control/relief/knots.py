"""Zone time is divided into rounds. As a round begins, bars are claimed for the end of the next.

Claims merge by maximum meanwhile, so all devices behind an element then ramp together, from one knot to the next.
"""

import numpy as np

from fairvolt.control.batch.rows import RowState
from fairvolt.control.relief.bars import KW, VARS
from fairvolt.control.relief.letters import KNOT_NUMBERS, Letter, rounded
from fairvolt.units import RATIO_LIMIT, Array

SHORTEST_ROUND_S = 6
_BEFORE, _BEGUN, _ENDING, _CLAIMED = range(4)  # this round runs from the second to the third
_HELD_ROUNDS, _FADE = 5, 0.1  # bars stay for so many silent rounds, and then fade by so much in each


class Knots(RowState):
    """A row for each duty."""

    def __init__(self, count: int) -> None:
        self.round = np.full(count, -np.inf)  # the number of the present round
        self.unmetered_rounds = np.zeros(count, int)  # that have passed with no word from the element's meter
        self._rounds_seen, self._unheld_rounds = np.zeros((2, count), int)
        self._unbarred_rounds = np.full(count, _HELD_ROUNDS + 1)
        self._bars = np.zeros((count, 4, 4))
        self.is_told, self._untold_rounds = np.zeros(count, bool), np.zeros(count, int)  # of the last knot
        self._is_metered, self._is_void = np.zeros((2, count), bool)  # as in `Letter`

    def roll(self, duties: Array, rounds: Array) -> None:
        bars, last = self._bars[duties], self._bars[duties, _ENDING]
        self._untold_rounds[duties] = (self._untold_rounds[duties] + 1) * ~self.is_told[duties]
        faded = (last - _FADE * (self._untold_rounds[duties, None] > _HELD_ROUNDS)).clip(0)
        faded[:, VARS] = np.where(faded[:, KW].any(axis=1, keepdims=True), last[:, VARS], faded[:, VARS])
        bars[:, _CLAIMED] = np.where(self.is_told[duties, None], bars[:, _CLAIMED], rounded(faded))
        self._bars[duties, :_CLAIMED], self._bars[duties, _CLAIMED] = bars[:, _BEGUN:], 0
        self.unmetered_rounds[duties] = (self.unmetered_rounds[duties] + 1) * ~self._is_metered[duties]
        self.round[duties] = np.floor(rounds)
        self._rounds_seen[duties] += 1
        self._unbarred_rounds[duties] = (self._unbarred_rounds[duties] + 1) * ~bars.any(axis=(1, 2))
        self._unheld_rounds[duties] += 1
        self.is_told[duties] = self._is_metered[duties] = self._is_void[duties] = False

    def last_agreed(self, duties: Array) -> Array:
        return self._bars[duties, _ENDING]

    def claimed(self, duties: Array) -> Array:
        return self._bars[duties, _CLAIMED]

    def widest_ahead(self, duties: Array) -> Array:
        return np.asarray(self._bars[duties, _ENDING:].max(axis=1))

    def have_lately_ended(self, duties: Array) -> Array:
        """Whether it has no bars, but a silence since its last ones would still have kept those."""
        return np.asarray(
            (self._unbarred_rounds[duties] <= _HELD_ROUNDS) & ~self._bars[duties, _BEGUN:].any(axis=(1, 2))
        )

    def is_caught_up(self) -> Array:
        """Whether it has seen two whole rounds, in which it would have heard of any bars and taken them up."""
        return self._rounds_seen > 3

    def hold(self, duties: Array) -> None:
        """Just after `roll`. It claims the last bars again, and tells the meter not to end them."""
        self.claim(duties, self.last_agreed(duties), by_meter=False)
        self._unheld_rounds[duties] = 0

    def is_held(self, duties: Array) -> Array:
        """Whether the bars were held in this round or the last."""
        return np.asarray(self._unheld_rounds[duties] < 2)

    def claim(self, duties: Array, bars: Array, by_meter: bool) -> None:
        self._bars[duties, _CLAIMED], self.is_told[duties] = np.maximum(self.claimed(duties), bars), True
        self._is_metered[duties] |= by_meter

    def void(self, duties: Array | int) -> None:
        """The meter has found room, so all bars end at once, with those that have been claimed in this round."""
        self._unbarred_rounds[duties] *= ~self._bars[duties].any(axis=(-2, -1))
        self._bars[duties], self._is_void[duties], self.is_told[duties], self._is_metered[duties] = 0, True, True, True

    def letter(self, duty: int, zone: int, element: int) -> Letter:
        flags = self._is_metered.item(duty), self._is_void.item(duty), not self._unheld_rounds.item(duty)
        return Letter(zone, element, self._knot(duty), *flags, self._bars[duty, _ENDING:])

    def is_current(self, duty: int, told: Letter) -> bool:
        return self.round.item(duty) > -np.inf and told.knot == self._knot(duty)

    def merge(self, duty: int, told: Letter) -> tuple[bool, bool]:
        """Says whether the letter had news, and whether it had all that was known."""
        if told.void or self._is_void[duty]:
            is_news = not self._is_void[duty]
            self.void(duty)
            return is_news, told.void
        bars, was_told = self._bars[duty], self.is_told[duty] and self._is_metered[duty] >= told.metered
        if told.held and self._unheld_rounds[duty]:
            self._unheld_rounds[duty], was_told = 0, False
        if was_told and bars[_ENDING:].tobytes() == told.bars.tobytes():
            return False, True
        is_news, is_whole = (told.bars > bars[_ENDING:]).any(), (told.bars >= bars[_ENDING:]).all()
        if not bars[:_CLAIMED].any():  # it has just started or missed a round, and the others are on their way
            bars[_BEGUN] = told.bars[0]
        bars[_ENDING:] = np.maximum(bars[_ENDING:], told.bars)
        self.is_told[duty], self._is_metered[duty] = True, self._is_metered[duty] or told.metered
        return bool(is_news or not was_told), bool(is_whole)

    def are_barred(self) -> Array:
        """Whether each has bars now, or by the end of the next round."""
        return np.asarray(self._bars[:, _BEGUN:].any(axis=(1, 2)))

    def bars_at(self, duties: Array, rounds: Array, ratio: Array) -> Array:
        """The bars at a time in this round or the last.

        Where kW and vars both move, the vars go first and return last.
        """
        place = (rounds - self.round[duties] + _BEGUN).clip(_BEFORE, _ENDING)
        knot = np.minimum(place.astype(int), _BEGUN)
        before, after, share = self._bars[duties, knot], self._bars[duties, knot + 1], (place - knot)[:, None]
        vars_step, kw_step = (after - before)[:, VARS], (after - before)[:, KW]
        takes_turns = vars_step.any(axis=1, keepdims=True) & kw_step.any(axis=1, keepdims=True)
        first, second = (np.where(takes_turns, (2 * share - turn).clip(0, 1), share) for turn in (0, 1))
        is_growing = vars_step.sum(axis=1, keepdims=True) > 0
        # The part of a bar on kW that the ratio does not use anyway takes no time, or the rest of its ramp would be a
        # step.
        least, most = np.minimum(before, after)[:, KW], np.maximum(before, after)[:, KW]
        least = np.where(most > (unused := RATIO_LIMIT + np.c_[-ratio, ratio]), np.maximum(least, unused), least)
        kw_share = np.where(is_growing, second, first)
        kw_bars = least + (most - least) * np.where(kw_step > 0, kw_share, 1 - kw_share)
        return np.c_[before[:, VARS] + vars_step * np.where(is_growing, first, second), kw_bars]

    def _knot(self, duty: int) -> int:
        return (int(self.round.item(duty)) + _CLAIMED - _BEGUN) % KNOT_NUMBERS
