"""An inverter's lag as its vars show it, which no sun and no job touch. The installer's figure may be wrong."""

import numpy as np

from fairvolt.compiled import F32, Flag, inlined, kernel, tiles, width
from fairvolt.control.batch.rows import LaneState
from fairvolt.control.inverter.exact_lag import SAME_LAG, Asked, ExactLag
from fairvolt.control.inverter.model import faded_kvar, least_sun_kw
from fairvolt.control.sensing.measured import U32, Measurements
from fairvolt.signals import ON_STANDBY
from fairvolt.units import Array


class LagOfVars(LaneState):
    lag_s: F32  # the recorded one, unless it has seen another
    is_news: Flag
    _learning: Flag
    _exact: ExactLag
    _least_sun_kw: F32
    _tick: U32

    def start(self, settings: Array, matters: Array | bool = True) -> None:
        self.lag_s, self._learning = settings["lag_s"], matters
        self._least_sun_kw = least_sun_kw(settings)
        self._exact.start(settings)

    def step(self, measured: Array) -> None:
        self._step(measured, self._exact.asked)

    @kernel
    def _step(self, measured: Measurements, asked: Asked) -> None:
        for tile in range(tiles(self)):
            for i in range(width(self, tile)):
                lane = self[tile, i]
                seen = measured[lane.row]
                # A curve's vars wait for no poll, so they would show too short a lag.
                if lane._learning and seen.tick != lane._tick and seen.position < ON_STANDBY:
                    # Vars that a low sun will stop short of their command would show too long a one.
                    may_fade = abs(seen.q_kvar) <= faded_kvar(seen.sun_kw) < abs(seen.cmd_kvar)
                    if not (may_fade and seen.sun_kw <= lane._least_sun_kw):
                        lane._learn(asked, seen.tick, seen.cmd_kvar, seen.q_kvar)

    @inlined
    def _learn(self, asked: Asked, tick: int, asked_kvar: float, kvar: float) -> None:
        self._exact.step(asked, tick, asked_kvar, kvar)
        seen_s = self._exact.lag_s
        self._tick, self._learning = tick, np.isnan(seen_s)
        if seen_s > 0 and abs(seen_s - self.lag_s) > 2 * SAME_LAG * seen_s:
            self.lag_s, self.is_news = seen_s, True
