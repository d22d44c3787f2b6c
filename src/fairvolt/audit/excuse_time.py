"""How long an excuse lasts: 3 s, the inverter's lag and delay, and what its ramp needs for the way that it goes."""

import numpy as np

from fairvolt.audit.columns import Reals
from fairvolt.audit.plant import EXCUSE_TICKS, SILENT_TICKS, Plant
from fairvolt.audit.roster import Standing
from fairvolt.compiled import Flags, Floats, kernel, maximum, minimum, where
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
        self.follow(block, earlier, standing)
        return self.ticks(block)

    def follow(self, block: Block, earlier: Block, standing: Standing) -> None:
        old, self._standing = self._standing or standing, standing
        caused = (block.service[-1] != 0) | standing.faulty | (block.scale[-1] != earlier.scale[-1])
        if self._silence_excuses:
            caused |= block.silent_ticks[-1] >= SILENT_TICKS
        if standing is not old:
            caused |= (standing.back_at != old.back_at) | (standing.asked_at > old.asked_at)
        _widen(block.cmd_kw, earlier.cmd_kw, caused, self._least[0], self._most[0])
        _widen(block.cmd_kvar, earlier.cmd_kvar, caused, self._least[1], self._most[1])

    def ticks(self, block: Block) -> Array:
        settle_s = self._plant.settle_s(np.maximum(block.scale[-1], 1), np.add(*(self._most - self._least)))
        return EXCUSE_TICKS + np.ceil(settle_s * TICKS_PER_S - 1e-3).astype(np.int64)


@kernel
def _widen(commands: Reals, earlier: Reals, caused: Flags, least: Floats, most: Floats) -> None:
    before = earlier[-1]
    for d in range(len(caused)):
        least[d], most[d] = where(caused[d], before[d], least[d]), where(caused[d], before[d], most[d])
    for at in range(len(commands)):
        for d in range(len(caused)):
            least[d], most[d] = minimum(least[d], commands[at, d]), maximum(most[d], commands[at, d])
