"""Promise 1 in an outage: an inverter that is off the grid is not commanded."""

import numpy as np

from fairvolt.audit.physics.plant import EXCUSE_TICKS, Plant
from fairvolt.audit.results.tally import Tally
from fairvolt.audit.stream.stretch import Stretch
from fairvolt.units import TICKS_PER_S


class Outages:
    def __init__(self, plant: Plant, safety: Tally) -> None:
        self._plant, self._safety = plant, safety
        self._off_ticks = np.zeros(len(plant.kind), int)
        self.dead_bus_ticks = 0

    def feed(self, stretch: Stretch) -> None:
        plant, block = self._plant, stretch.block
        self.dead_bus_ticks += int(np.count_nonzero(plant.dead)) * len(block)
        if not np.count_nonzero(plant.off_grid):
            self._off_ticks[:] = 0
            return
        off_ticks = (self._off_ticks + np.arange(1, len(block) + 1)[:, None]) * plant.off_grid
        self._off_ticks = off_ticks[-1]
        excuse_ticks = EXCUSE_TICKS + plant.settle_s(stretch.scale) * TICKS_PER_S
        commanded = np.maximum(abs(block.cmd_kw), abs(block.cmd_kvar)) > plant.rounding_kw

        def detail(at: int, row: int) -> str:
            command = f"{block.cmd_kw[at, row]:.3f} kW, {block.cmd_kvar[at, row]:.3f} kvar"
            return f"command of {command} on a bus that has been dead for {off_ticks[at, row] / TICKS_PER_S} s"

        wrong = commanded & ~stretch.on_own_settings & (off_ticks > excuse_ticks)
        wrong &= ~(stretch.is_falling("cmd_kw") & stretch.is_falling("cmd_kvar"))
        self._safety.flag("commanded off the grid", wrong, plant.scenario, block.first_tick, detail)
