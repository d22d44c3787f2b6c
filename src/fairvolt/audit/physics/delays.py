"""What polling and dead time keep from an inverter, and from its controller."""

from dataclasses import dataclass

import numpy as np

from fairvolt.array_types import FloatTable
from fairvolt.audit.physics.plant import Plant
from fairvolt.audit.stream.columns import Reals
from fairvolt.compiled import Indices, kernel
from fairvolt.grid.block import Block
from fairvolt.units import Array

_COLUMNS = ("cmd_kw", "cmd_kvar", "sun_kw")


@dataclass(frozen=True)
class Delayed:
    """(ticks, devices)."""

    coming_kw: Array  # how far its command has moved within its delay, and may not have reached it
    coming_kvar: Array
    sun_kw: Array  # before that delay


class Delays:
    def __init__(self, plant: Plant) -> None:
        self._plant = plant
        self._depth = int(plant.delay_ticks.max(initial=0)) + 1
        self._past = np.zeros((len(_COLUMNS), self._depth, len(plant.kind)), np.float32)

    def feed(self, block: Block) -> Delayed | None:
        """None if every inverter answers at once."""
        if self._depth == 1:
            return None
        history = np.empty((len(_COLUMNS), self._depth + len(block), self._past.shape[2]), np.float32)
        for whole, past, name in zip(history, self._past, _COLUMNS, strict=True):
            whole[: self._depth], whole[self._depth :] = past, getattr(block, name)
        self._past = history[:, -self._depth :]
        kw, kvar, sun_kw = delayed = np.empty((3, *block.cmd_kw.shape), np.float32)
        for whole, then in zip(history, delayed, strict=True):
            _look_back(whole, self._plant.delay_ticks, then)
        return Delayed(block.cmd_kw - kw, block.cmd_kvar - kvar, sun_kw)


@kernel
def _look_back(history: Reals, delay_ticks: Indices, then: FloatTable) -> None:
    for at in range(len(then)):
        for d in range(len(delay_ticks)):
            then[at, d] = history[np.uint64(len(history) - len(then) + at - delay_ticks[d]), d]
