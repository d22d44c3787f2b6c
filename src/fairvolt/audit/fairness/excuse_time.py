"""How long an excuse lasts: 3 s, the inverter's lag and delay, and what its ramp needs for the way that it goes."""

import numpy as np

from fairvolt.audit.groups.roster import Standing
from fairvolt.audit.physics.plant import EXCUSE_TICKS, LAGS_TO_SETTLE, SILENT_TICKS, Pace, Plant, is_able
from fairvolt.audit.stream.columns import Counts, Reals, Truths
from fairvolt.compiled import Flags, Floats, Indices, kernel, maximum, minimum, where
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
        caused = standing.faulty
        if standing is not old:
            caused = caused | (standing.back_at != old.back_at) | (standing.asked_at > old.asked_at)
        shown = is_able(block.service[-1:]), block.silent_ticks, block.scale, earlier.scale
        _add_causes(*shown, self._silence_excuses, caused := caused.copy())
        _widen(block.cmd_kw, earlier.cmd_kw, caused, self._least[0], self._most[0])
        _widen(block.cmd_kvar, earlier.cmd_kvar, caused, self._least[1], self._most[1])

    def ticks(self, block: Block) -> Array:
        _count_ticks(
            self._plant.pace, block.scale, self._least, self._most, ticks := np.empty(len(self._plant.kind), int)
        )
        return ticks


@kernel
def _add_causes(
    able: Truths, silent_ticks: Counts, scale: Reals, earlier_scale: Reals, by_silence: bool, caused: Flags
) -> None:
    for d in range(len(caused)):
        caused[d] |= ~able[-1, d] | (scale[-1, d] != earlier_scale[-1, d])
        caused[d] |= by_silence & (silent_ticks[-1, d] >= SILENT_TICKS)


@kernel
def _count_ticks(pace: Pace, scale: Reals, least: Reals, most: Reals, ticks: Indices) -> None:
    for d in range(len(ticks)):
        way_kw = (most[0, d] - least[0, d]) + (most[1, d] - least[1, d])
        settle_s = pace.settle_s(d, maximum(scale[-1, d], 1), way_kw, LAGS_TO_SETTLE)
        ticks[d] = EXCUSE_TICKS + int(np.ceil(settle_s * TICKS_PER_S - 1e-3))


@kernel
def _widen(commands: Reals, earlier: Reals, caused: Flags, least: Floats, most: Floats) -> None:
    before = earlier[-1]
    for d in range(len(caused)):
        least[d], most[d] = where(caused[d], before[d], least[d]), where(caused[d], before[d], most[d])
    for at in range(len(commands)):
        for d in range(len(caused)):
            least[d], most[d] = minimum(least[d], commands[at, d]), maximum(most[d], commands[at, d])
