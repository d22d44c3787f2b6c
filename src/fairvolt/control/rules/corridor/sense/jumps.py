"""A jump in a lane's reading is a shock if a neighbor tells of one too. Otherwise it may be its sensor's."""

import numpy as np

from fairvolt.control.reading import Reading, clip
from fairvolt.control.rows import RowState
from fairvolt.control.rules.corridor.frame import News
from fairvolt.control.rules.corridor.thresholds import LAPSE_S, SHOCK_PU
from fairvolt.control.selection import which
from fairvolt.units import TICK_S, Array

_JUMP_PU = 0.02  # a reading that jumps this far alone is doubted
_JUMP_FADE_PU = 1e-5  # a tick, since it may be a real load


class Jumps(RowState):
    def __init__(self, count: int) -> None:
        self.unshared_pu = np.zeros(count, np.float32)
        self.since_shock_s, self.since_told_s = np.full((2, count), np.inf, np.float32)

    def step(self, news: News, reading: Reading, silent_s: Array) -> Array:
        """Returns the lanes that have just seen a shock."""
        self.since_shock_s += TICK_S
        self.since_told_s += TICK_S
        self.since_told_s[news.lane[news.shocked]] = 0
        if not len(at := which((abs(reading.step_pu) > SHOCK_PU) | (self.unshared_pu != 0))):
            return at
        step_pu = reading.step_pu[at]
        shocked = at[abs(step_pu) > SHOCK_PU + reading.meter.step_pu[at]]
        self.since_shock_s[shocked] = 0
        jump_pu = self.unshared_pu[at] + step_pu * (abs(step_pu) > _JUMP_PU)
        jump_pu -= clip(jump_pu, -_JUMP_FADE_PU, _JUMP_FADE_PU)
        self.unshared_pu[at] = jump_pu * ((self.since_told_s[at] > LAPSE_S) & (silent_s[at] < 2 * LAPSE_S))
        return shocked
