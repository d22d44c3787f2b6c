"""A radio's part of the air that it shares with all in its range.

That part follows from their number, so no loss can make it larger.
"""

import numpy as np

from fairvolt import chance
from fairvolt.control.rows import RowState
from fairvolt.control.selection import which
from fairvolt.units import TICK_S, Array

CROWDED_S = 0.05  # of `round_s`: from here on, not all can afford to pass news on
_DOUBLING_FLIGHTS = 1.5
_LEAST_ROUND_S = 0.01  # for links that share no air. A tighter budget there cost promises: journal/lean-protocol.md
_SAVED_FRAMES = 10


def is_crowded(settings: Array) -> Array:
    return settings["round_s"] > CROWDED_S


def voice_dice(settings: Array, purpose: str) -> Array:
    return chance.keys(0, purpose, settings["id"].astype(np.uint64) << np.uint64(16) | settings["zone"])


class Budget(RowState):
    """A token bucket. What would overflow goes on heartbeats, so whatever else is paid from it takes their place."""

    def __init__(self, settings: Array) -> None:
        self._rounds_per_tick = (TICK_S / np.maximum(settings["round_s"], _LEAST_ROUND_S)).astype(np.float32)
        self._frames = (_SAVED_FRAMES - chance.uniform(voice_dice(settings, "budget"), 0)).astype(np.float32)

    @property
    def full(self) -> Array:
        return self._frames >= _SAVED_FRAMES

    @property
    def solvent(self) -> Array:
        return self._frames >= 1

    def earn(self, load: Array | float) -> None:
        """For one tick. If all in range spent what they earn, they would put this load on the air."""
        self._frames = np.minimum(self._frames + self._rounds_per_tick * load, _SAVED_FRAMES, dtype=np.float32)

    def spend(self, at: Array) -> None:
        self._frames[at] = np.maximum(self._frames[at] - 1, 0)


class Turns(RowState):
    """When a whole crowd has something to say, a few speak first, and the rest may find it said. The odds double."""

    def __init__(self, settings: Array, purpose: str) -> None:
        self._dice = voice_dice(settings, purpose)
        self._doublings_per_tick = TICK_S / np.maximum(_DOUBLING_FLIGHTS * settings["hop_s"], TICK_S)
        alone = self._doublings_per_tick / np.maximum(settings["peers"], 1)
        affordable = 0.1 * TICK_S / np.maximum(settings["round_s"], CROWDED_S)
        self._first_odds = np.where(is_crowded(settings), np.maximum(alone, affordable), 1)
        self._waited_ticks = np.zeros(len(settings), np.int32)

    def step(self, waiting: Array) -> Array:
        """Whose turn it is, of those that are waiting for one."""
        turn = waiting.copy()
        if len(at := which(waiting & (self._first_odds < 1))):
            odds = self._first_odds[at] * np.exp2(self._waited_ticks[at] * self._doublings_per_tick[at])
            self._dice[at] = chance.bits(self._dice[at], 1)
            turn[at] = chance.uniform(self._dice[at], 0) < odds
        self._waited_ticks = (self._waited_ticks + 1) * (waiting & ~turn)
        return turn
