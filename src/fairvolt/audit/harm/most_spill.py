"""A roof gives up no more of its sun than its owner's `most_spill`."""

import numpy as np

from fairvolt.audit.fairness.ratio_table import TOLERANCE
from fairvolt.audit.physics.plant import Plant
from fairvolt.audit.results.tally import Tally
from fairvolt.audit.stream.stretch import Stretch


class MostSpill:
    """A cloud makes any command a larger share of the sun, so it has the time of one excuse to come back."""

    def __init__(self, plant: Plant, tally: Tally) -> None:
        self._plant, self._tally = plant, tally
        self._past_ticks = np.zeros(len(plant.kind), np.int64)

    def feed(self, stretch: Stretch) -> None:
        plant, block = self._plant, stretch.block
        if not plant.limits_spills:
            return
        is_past = -block.cmd_kw > (plant.most_spill + TOLERANCE) * block.sun_kw + 10 * plant.rounding_kw
        is_past &= (plant.most_spill < 1) & (block.sun_kw > 0) & stretch.able & ~stretch.on_own_settings
        self._past_ticks = (self._past_ticks + len(stretch)) * is_past.all(axis=0)

        def detail(at: int, row: int) -> str:
            share = min(-block.cmd_kw[at, row] / block.sun_kw[at, row], 1)
            return f"it is told to curtail {share:.0%} of its power, and its owner allows {plant.most_spill[row]:.0%}"

        wrong = is_past & (self._past_ticks > stretch.excuse_ticks + len(stretch))
        self._tally.flag("curtailed past its limit", wrong, plant.scenario, stretch.first_tick, detail)
