"""The state that a zone agrees on: bounds on the ratio at a few shared instants, merged by max.

Each side has three, of rising rank. A soft bound keeps a guard inside the limit with headroom alone. A hard one may
spend the reserve. A dire one comes from a bus that is at its limit now, against a plan that pushes the other way; only
dire bounds that cross split the group. A bound is stored as the push that it needs in its own direction, so every
merge is a max.
"""

from functools import reduce

import numpy as np

from fairvolt.control.reading import HIGH, LOW, clip
from fairvolt.control.rows import RowState
from fairvolt.units import RATIO_LIMIT, Array

KNOTS = 8
KNOT = np.arange(KNOTS)
SOFT, HARD, DIRE = 0, 2, 4  # rows of a lane's levels; add LOW or HIGH
REST = 6
SLOW = 7  # the ticks that a hop takes where the radio is slower than surveyed
SHAPE = (8, KNOTS)
ZERO = 128
LEVELS_PER_RATIO = 60
VALUE = ((np.arange(256) - ZERO) / LEVELS_PER_RATIO).astype(np.float32)  # level 0, below -2, is no bound
NEVER = 0

# The REST row holds the largest surplus and deficit of charge, each at four instants that are far apart.
REST_KNOTS = 4
REST_SLOTS = 16
DRIFT_PER_LEVEL = 0.004
REST_DEADBAND = 0.02
_DEAD_LEVELS = round(REST_DEADBAND / DRIFT_PER_LEVEL)
_REST_PER_LEVEL = 0.1
_MOST_REST = 0.5


def _decayed() -> Array:
    """What a bound becomes one instant later if nobody renews it. Monotone, so it commutes with the merge."""
    push = np.arange(256) - ZERO
    after = np.where(push > 0, np.floor(push * 0.72) - 1, push - 12)
    # It rests for a slot at the end of the reserve, so that lagging kW and kvar turn that corner together.
    after = np.where(push > LEVELS_PER_RATIO, np.maximum(after, np.minimum(push - 1, LEVELS_PER_RATIO + 1)), after)
    lapsed = (after < -2 * LEVELS_PER_RATIO) | ((push > 0) & (after <= 0))
    return np.maximum.accumulate(np.where(lapsed, 0, after + ZERO)).astype(np.uint8)


DECAYED = _decayed()


def level(push: Array) -> Array:
    return (np.ceil(clip(push, -RATIO_LIMIT, RATIO_LIMIT) * LEVELS_PER_RATIO - 0.01) + ZERO).astype(np.uint8)


def _any_in_row(levels: Array) -> Array:
    """For rows of bytes. NumPy reduces short rows slowly, so this takes eight bytes at a time, by column."""
    return reduce(np.bitwise_or, levels.view(np.uint64).T) != 0


def roll(levels: Array, slot: Array, to_slot: Array) -> None:
    """Moves levels on, in place, from the slot in which they were written."""
    for passed in range(1, int((to_slot - slot).max(initial=0)) + 1):
        at = (slot + passed <= to_slot).nonzero()[0]
        rows = levels.take(at, axis=0)
        rest, last = rows[:, REST].copy(), DECAYED.take(rows[:, :, -1])
        rows.reshape(-1)[:-1] = rows.reshape(-1)[1:]
        rows[:, :, -1], rows[:, SLOW, -1] = last, 0
        rows[:, REST, REST_KNOTS - 1 :: REST_KNOTS] = 0
        keeps_rest = (slot[at] + passed) % REST_SLOTS != 0
        rows[keeps_rest, REST] = rest[keeps_rest]
        levels[at] = rows


class Bounds(RowState):
    def __init__(self, count: int) -> None:
        self.levels = np.zeros((count, *SHAPE), np.uint8)
        self.slot = np.full(count, -(2**50))  # knot 0 is this slot's start
        self.reset_tick = np.zeros((count, 2), np.int64)  # a side's latest reset outranks all its earlier bounds
        self.changed = np.zeros(count, bool)  # since the last `settle`, other than by rolling
        self.plan = np.zeros((count, KNOTS), np.float32, order="F")
        self.split = np.zeros((count, 2), np.float32, order="F")  # half the overlap of the dire bounds, knots 0 and 1
        self.most = np.full((count, 2), VALUE[0], order="F")  # each side's largest push at any knot
        self.rest = np.zeros(count, np.float32)  # at the last knot
        self.active = np.zeros(count, bool)

    def advance(self, slot: Array) -> Array:
        """Rolls on to `slot`, and returns the lanes that did."""
        rolled = np.flatnonzero(slot > self.slot)
        if len(rolled):
            at = rolled[_any_in_row(self.levels.reshape(len(slot), -1).take(rolled, axis=0))]
            levels = self.levels.take(at, axis=0)
            roll(levels, self.slot[at], slot[at])
            self.levels[at], self.slot[rolled] = levels, slot[rolled]
            self.settle(at)
        return rolled

    def merge_resets(self, lane: Array, levels: Array, reset_tick: Array) -> Array:
        """Drops the bounds, ours or the frames', that a reset outranks. Returns which sides of ours, by delivery."""
        newer = reset_tick > self.reset_tick[lane]
        for side in (LOW, HIGH):
            outranked = lane[newer[:, side]]
            np.maximum.at(self.reset_tick[:, side], outranked, reset_tick[newer[:, side], side])
            self.levels[outranked, side:REST:2] = 0
            self.changed[outranked], self.most[outranked, side] = True, VALUE[0]
            levels[reset_tick[:, side] < self.reset_tick[lane, side], side:REST:2] = 0
        return newer

    def merge(self, lane: Array, levels: Array) -> Array:
        """Takes the max with frames rolled to their lane's slot. Returns the deliveries whose sender is behind."""
        theirs, ours = levels.reshape(-1, SHAPE[0] * KNOTS), self.levels.reshape(len(self.levels), -1)
        mine = ours.take(lane, axis=0)
        differing = _any_in_row(theirs ^ mine).nonzero()[0]
        if not len(differing):
            return differing
        lane, theirs, mine = lane[differing], theirs.take(differing, axis=0), mine.take(differing, axis=0)
        delivery, column = np.divmod(np.flatnonzero(theirs > mine), ours.shape[1])
        np.maximum.at(ours.reshape(-1), lane[delivery] * ours.shape[1] + column, theirs[delivery, column])
        self.changed[lane[delivery]] = True
        return differing[_any_in_row(theirs < mine)]

    def claim(self, at: Array, row: int, wanted: Array) -> Array:
        """Raises a row to `wanted`, a level for each lane and knot. Returns where that changed anything."""
        held = self.levels[at, row]
        raised = _any_in_row(wanted > held)
        if raised.any():
            held = np.maximum(held[raised], wanted[raised])
            for knot in range(1, KNOTS if row < REST else 0):
                held[:, knot] = np.maximum(held[:, knot], DECAYED[held[:, knot - 1]])
            self.levels[at[raised], row] = held
            self.changed[at[raised]] = True
        return raised

    def reset(self, at: Array, side: int, tick: Array) -> None:
        self.levels[at, side:REST:2] = 0
        self.reset_tick[at, side] = tick
        self.most[at, side] = VALUE[0]
        self.changed[at] = True

    def settle(self, at: Array) -> None:
        """Chooses the ratio at each knot: the nearest to rest that the bounds allow, or midway where they cross."""
        if not len(at):
            return
        # Lanes go last here, because NumPy is quick only along a long axis.
        levels = np.ascontiguousarray(self.levels.take(at, axis=0).transpose(1, 2, 0))
        plan = rest = self._rest(levels[REST].T, self.slot[at]).T
        overlap = np.zeros_like(plan)
        for rank in (SOFT, HARD, DIRE):
            if levels[rank : rank + 2].any():
                low, high = VALUE.take(levels[rank + LOW]), -VALUE.take(levels[rank + HIGH])
                plan = np.where(low <= high, clip(plan, low, high), (low + high) / 2)
                overlap = np.maximum(low - high, 0) if rank == DIRE else overlap
        self.plan.T[:, at], self.rest[at] = clip(plan, -RATIO_LIMIT, RATIO_LIMIT), rest[-1]
        self.most.T[:, at] = VALUE.take(levels[:REST].reshape(-1, 2, KNOTS, len(at)).max(axis=(0, 2)))
        self.split.T[:, at] = overlap[:2] / 2
        self.active[at] = ((plan != 0) | (overlap > 0)).any(axis=0)

    @staticmethod
    def _rest(drift_levels: Array, slot: Array) -> Array:
        """The ratio that brings the batteries back toward their starting charge."""
        if not drift_levels.any():
            return np.zeros((len(slot), KNOTS), np.float32, order="F")
        drift = drift_levels[:, :REST_KNOTS].astype(np.float32) - drift_levels[:, REST_KNOTS:]
        ratio = clip((drift - clip(drift, -_DEAD_LEVELS, _DEAD_LEVELS)) * _REST_PER_LEVEL, -_MOST_REST, _MOST_REST)
        place = (((slot % REST_SLOTS)[:, None] + KNOT) / REST_SLOTS).astype(np.float32)
        first, second, third = ratio[:, :1], ratio[:, 1:2], ratio[:, 2:3]
        return first + (second - first) * np.minimum(place, 1) + (third - second) * np.maximum(place - 1, 0)
