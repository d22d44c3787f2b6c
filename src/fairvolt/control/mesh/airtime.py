"""A radio's part of the air that it shares with all in its range.

That part follows from their number, so no loss can make it larger.
"""

from typing import Annotated, Any

import numpy as np

from fairvolt import chance
from fairvolt.compiled import F32, I32, cells, compiled, inlined, maximum, minimum, where
from fairvolt.control.batch.rows import LaneState
from fairvolt.units import TICK_S, Array

CROWDED_S = 0.05  # of `round_s`: from here on, not all can afford to pass news on
_DOUBLING_FLIGHTS = 1.5
# for links that share no air. A tighter budget there cost promises: journal/decisions/lean-protocol.md
_LEAST_ROUND_S = 0.01
_SAVED_FRAMES, _AMPLE_FRAMES, _KEPT_FRAMES = 10, 9, 7

U64 = Annotated[Any, cells(np.uint64)]


def is_crowded(settings: Array) -> Array:
    return settings["round_s"] > CROWDED_S


def all_speak(settings: Array) -> Array:
    """Whether its neighbors all pass news on. Beside a crowd they do not."""
    return ~is_crowded(settings) & (settings["beacons_round_s"] == 0)


def voice_dice(settings: Array, purpose: str) -> Array:
    return chance.keys(0, purpose, settings["id"].astype(np.uint64) << np.uint64(16) | settings["zone"])


class Budget(LaneState):
    """A token bucket. What would overflow goes on heartbeats, so whatever else is paid from it takes their place."""

    _rounds_per_tick: F32
    _frames: F32

    def start(self, settings: Array) -> None:
        self._rounds_per_tick = TICK_S / np.maximum(settings["round_s"], _LEAST_ROUND_S)
        self._frames = _SAVED_FRAMES - chance.uniform(voice_dice(settings, "budget"), 0)

    @inlined
    def full(self) -> bool:
        return self._frames >= _SAVED_FRAMES

    @inlined
    def ample(self) -> bool:
        return self._frames >= _AMPLE_FRAMES

    @inlined
    def has_spare(self) -> bool:
        return self._frames >= _KEPT_FRAMES

    @inlined
    def solvent(self) -> bool:
        return self._frames >= 1

    @inlined
    def earn(self, load: float) -> None:
        """For one tick. If all in range spent what they earn, they would put this load on the air."""
        self._frames = minimum(self._frames + self._rounds_per_tick * load, _SAVED_FRAMES)

    @inlined
    def spend(self) -> None:
        self._frames = maximum(self._frames - 1, 0)


class Turns(LaneState):
    """When a whole crowd has something to say, a few speak first, and the rest may find it said. The odds double."""

    _dice: U64
    _doublings_per_tick: F32
    _first_odds: F32
    _waited_ticks: I32

    def start(self, settings: Array, purpose: str) -> None:
        self._dice = voice_dice(settings, purpose)
        self._doublings_per_tick = per_tick = TICK_S / np.maximum(_DOUBLING_FLIGHTS * settings["hop_s"], TICK_S)
        alone = per_tick / np.maximum(settings["peers"], 1)
        affordable = 0.1 * TICK_S / np.maximum(settings["round_s"], CROWDED_S)
        self._first_odds = np.where(is_crowded(settings), np.maximum(alone, affordable), 1)

    @inlined
    def note(self, waiting: bool) -> None:
        """Every tick, and then `draw` if it is `waiting` for a turn."""
        self._waited_ticks = where(waiting, self._waited_ticks, 0)

    @compiled
    def draw(self) -> bool:
        """Whether its turn has come."""
        turn = True
        if self._first_odds < 1:
            odds = self._first_odds * np.exp2(self._waited_ticks * self._doublings_per_tick)
            self._dice = chance.bits_of(self._dice, 1)
            turn = chance.uniform_of(self._dice, 0) < odds
        self._waited_ticks = 0 if turn else self._waited_ticks + 1
        return turn
