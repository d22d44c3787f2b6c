"""What polling and dead time keep from an inverter, and from its controller."""

from dataclasses import dataclass

import numpy as np

from fairvolt.audit.plant import Plant
from fairvolt.grid.block import Block
from fairvolt.units import Array

_COLUMNS = ("cmd_kw", "cmd_kvar", "sun_kw", "p_kw", "q_kvar")


@dataclass(frozen=True)
class Delayed:
    """(ticks, devices)."""

    coming_kw: Array  # how far its command has moved within its delay, and may not have reached it
    coming_kvar: Array
    sun_kw: Array  # before that delay
    polled_sun_kw: Array  # these three as its controller saw them a tick ago
    polled_kw: Array
    polled_kvar: Array


class Delays:
    def __init__(self, plant: Plant) -> None:
        self._plant = plant
        self._depth = int(plant.delay_ticks.max(initial=0)) + 1
        self._past = np.zeros((len(_COLUMNS), self._depth, len(plant.kind)), np.float32)

    def feed(self, block: Block) -> Delayed | None:
        """None if every inverter answers at once."""
        if self._depth == 1:
            return None
        columns = np.concatenate([self._past, [getattr(block, name) for name in _COLUMNS]], axis=1)
        self._past = columns[:, -self._depth :]
        at = np.arange(len(block))[:, None]

        def ago(ticks: Array, which: slice) -> Array:
            return np.take_along_axis(columns[which], (self._depth + at - ticks)[None], axis=1)

        kw, kvar, sun_kw = ago(self._plant.delay_ticks, slice(3))
        polled_sun_kw, polled_kw, polled_kvar = ago(
            1 + self._plant.beats.age_ticks(block.first_tick + at - 1), slice(2, 5)
        )
        return Delayed(block.cmd_kw - kw, block.cmd_kvar - kvar, sun_kw, polled_sun_kw, polled_kw, polled_kvar)
