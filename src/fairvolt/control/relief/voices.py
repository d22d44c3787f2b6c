"""When a duty sends its bars: at most three times for each piece of news, and less where it hears them from others."""

import numpy as np

from fairvolt import chance
from fairvolt.control.batch.rows import RowState
from fairvolt.units import Array

# For each try: the echoes of its news that make it needless, for a radio that need not pass it on and one that must.
_ENOUGH_ECHOES = np.array([(2, 1, 1), (np.inf, np.inf, 3)])
_TRIES = _ENOUGH_ECHOES.shape[1]
_FIRST_TICKS, _AGAIN_TICKS = 4, 10  # the longest wait, and the shortest


class Voices(RowState):
    """A row for each duty."""

    def __init__(self, dice: Array) -> None:
        self._dice, self._due_tick = dice, np.full(len(dice), np.inf)
        self._tries, self._echoes = np.zeros((2, len(dice)), int)

    def note_news(self, duties: Array, tick: int) -> None:
        self._tries[duties] = self._echoes[duties] = 0
        due_tick = tick + _FIRST_TICKS * chance.uniform(self._dice[duties], tick)
        self._due_tick[duties] = np.minimum(self._due_tick[duties], due_tick)

    def note_echo(self, duty: int) -> None:
        self._echoes[duty] += 1

    def drop_news(self, duties: Array) -> None:
        self._due_tick[duties] = np.inf

    def speakers(self, tick: int, passes_on: Array) -> Array:
        if not len(duties := np.flatnonzero(self._due_tick <= tick)):
            return duties
        speaks = self._echoes[duties] < _ENOUGH_ECHOES[passes_on[duties], self._tries[duties]]
        self._tries[duties] += 1
        due_tick = tick + _AGAIN_TICKS * (1 + chance.uniform(self._dice[duties], tick) / 2)
        self._due_tick[duties] = np.where(self._tries[duties] < _TRIES, due_tick, np.inf)
        return duties[speaks]
