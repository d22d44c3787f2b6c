"""The credit that fairness gives a device at full ramp. It is for catching up, so the same ground earns it once."""

import numpy as np

from fairvolt.audit.plant import Plant
from fairvolt.audit.ratio_table import TOLERANCE
from fairvolt.audit.ratios import Span
from fairvolt.audit.roster import NEVER
from fairvolt.audit.shocks import SETTLE_TICKS
from fairvolt.audit.stretch import Stretch
from fairvolt.units import Array

_WIDTH = 2 * TOLERANCE
_WAYS = np.array([[1], [-1]], np.float32)


class Ramps:
    def __init__(self, plant: Plant) -> None:
        self._rounding_kw = 10 * plant.rounding_kw
        # (up and down, devices): where and when each last needed the credit, since its group was last fair without.
        self._reached = np.zeros((2, len(plant.kind)), np.float32)
        self._needed_at = np.full((2, len(plant.kind)), -NEVER)
        self._next_tick = 0

    def credited(self, stretch: Stretch, bound: Array) -> Span:
        """`bound` is (ticks, devices): fairness is due, and nothing excuses it. Ticks that are left out were fair."""
        groups, block, settled, moving = stretch.groups, stretch.block, stretch.outputs.settled, stretch.outputs.moving
        if stretch.first_tick != self._next_tick:
            self._needed_at[:] = -NEVER
        if not bound.any():
            return moving
        self._next_tick = stretch.first_tick + len(stretch)
        plain = settled.without(~bound)
        highest, lowest = groups.reduce(np.maximum, plain.low), groups.reduce(np.minimum, plain.high)
        behind = groups.spread(highest, -2) - plain.high > _WIDTH, plain.low - groups.spread(lowest, 2) > _WIDTH
        needed = np.stack([behind[0] & (moving.high > settled.high), behind[1] & (moving.low < settled.low)], axis=1)
        unfair = groups.spread(highest - lowest > _WIDTH, False) & bound
        # A higher ratio never asks for less of either, so the sum of kW and kvar tells where a command is.
        place, last_place = block.cmd_kw + block.cmd_kvar, stretch.before("cmd_kw") + stretch.before("cmd_kvar")
        again = np.zeros_like(needed)
        for at, tick in enumerate(stretch.ticks.tolist()):
            self._needed_at[:, ~unfair[at]] = -NEVER
            lately = tick - self._needed_at < SETTLE_TICKS
            again[at] = needed[at] & lately & (_WAYS * last_place[at] < self._reached - self._rounding_kw)
            self._reached = np.where(needed[at] & ~again[at], _WAYS * place[at], self._reached)
            self._needed_at[needed[at]] = tick
        return Span(np.where(again[:, 1], settled.low, moving.low), np.where(again[:, 0], settled.high, moving.high))
