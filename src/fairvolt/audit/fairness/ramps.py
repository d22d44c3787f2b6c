"""The credit that fairness gives a device at full ramp. It is for catching up, so the same ground earns it once."""

from typing import Annotated

import numpy as np

from fairvolt.array_types import FloatTable, IndexTable
from fairvolt.audit.fairness.ratio_table import TOLERANCE
from fairvolt.audit.fairness.ratios import Span
from fairvolt.audit.groups.roster import NEVER
from fairvolt.audit.physics.plant import Plant
from fairvolt.audit.physics.shocks import SETTLE_TICKS
from fairvolt.audit.stream.columns import Reals, Truths
from fairvolt.audit.stream.stretch import Stretch
from fairvolt.compiled import Floats, array_of, kernel, single, where
from fairvolt.units import Array

_WIDTH = 2 * TOLERANCE
_Ways = Annotated[Array, array_of(bool, 3)]  # (ticks, up and down, devices)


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
        again = np.empty(needed.shape, bool)
        _note_needs(
            self._reached,
            self._needed_at,
            self._rounding_kw,
            stretch.first_tick,
            unfair,
            place,
            last_place,
            needed,
            again,
        )
        return Span(np.where(again[:, 1], settled.low, moving.low), np.where(again[:, 0], settled.high, moving.high))


@kernel
def _note_needs(
    reached: FloatTable,
    needed_at: IndexTable,
    rounding_kw: Floats,
    first_tick: int,
    unfair: Truths,
    place: Reals,
    last_place: Reals,
    needed: _Ways,
    again: _Ways,
) -> None:
    for at, side in np.ndindex(needed.shape[:2]):
        tick, way = first_tick + at, single(1 - 2 * side)
        for d in range(len(rounding_kw)):
            last_tick, needs = where(unfair[at, d], needed_at[side, d], -NEVER), needed[at, side, d]
            is_old_ground = way * last_place[at, d] < reached[side, d] - rounding_kw[d]
            again[at, side, d] = needs & (tick - last_tick < SETTLE_TICKS) & is_old_ground
            reached[side, d] = where(needs & ~again[at, side, d], way * place[at, d], reached[side, d])
            needed_at[side, d] = where(needs, tick, last_tick)
