"""How long an excuse lasts: 3 s, the inverter's lag and delay, and what its ramp needs for the way that it goes."""

import numpy as np

from fairvolt.audit.plant import EXCUSE_TICKS, SILENT_TICKS, Plant
from fairvolt.audit.roster import Standing
from fairvolt.grid.block import Block
from fairvolt.units import TICKS_PER_S, Array


class ExcuseTime:
    def __init__(self, plant: Plant, silence_excuses: bool = True) -> None:
        self._plant, self._silence_excuses = plant, silence_excuses
        # (kW and kvar, devices): its commands since the latest cause for an excuse.
        self._least, self._most = np.zeros((2, 2, len(plant.kind)), np.float32)
        self._standing: Standing | None = None

    def feed(self, block: Block, earlier: Block, standing: Standing) -> Array:
        """For each device, in ticks from the end of its cause. One that stays where it is needs no time to ramp."""
        old, self._standing = self._standing or standing, standing
        caused = (block.silent_ticks[-1] >= SILENT_TICKS) & self._silence_excuses
        caused |= (block.service[-1] != 0) | standing.faulty
        caused |= (block.scale[-1] != earlier.scale[-1]) | (standing.back_at != old.back_at)
        caused |= standing.asked_at > old.asked_at
        for axis, name in enumerate(("cmd_kw", "cmd_kvar")):
            commands, before = getattr(block, name), getattr(earlier, name)[-1]
            self._least[axis] = np.minimum(np.where(caused, before, self._least[axis]), commands.min(axis=0))
            self._most[axis] = np.maximum(np.where(caused, before, self._most[axis]), commands.max(axis=0))
        settle_s = self._plant.settle_s(np.maximum(block.scale[-1], 1), (self._most - self._least).sum(axis=0))
        return EXCUSE_TICKS + np.ceil(settle_s * TICKS_PER_S - 1e-3).astype(np.int64)
