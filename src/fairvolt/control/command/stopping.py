"""The most that a battery may give and take, if this command is its last."""

import math

import numpy as np

from fairvolt.compiled import F32, F64, inlined, maximum, minimum, where
from fairvolt.control.batch.rows import LaneState
from fairvolt.control.command import guards
from fairvolt.control.inverter.exact_lag import SAME_LAG, Asked, ExactLag
from fairvolt.control.inverter.model import delay_s
from fairvolt.control.inverter.seen_lag import SeenLag
from fairvolt.control.inverter.uncapped_flow import GIVING, TAKING, UncappedFlow, log_decay, toward
from fairvolt.control.sensing.measured import Measured, Pair
from fairvolt.units import TICK_S, Array

_LAPSE_S = 1.5  # without a command, after which a battery near its edge can still be given another
_MOST_SPARE = np.float32(0.0005)  # of its capacity, kept in hand for such a lapse
_SEEN_LAG_MARGIN = 1.5
_HIDDEN_LAG_S = 8.0  # a job hides its battery's lag, which may be this much longer than recorded
_UNFADING = math.exp(2 / 8)


class Stopping(LaneState):
    """It aims a little inside: right on the limit, one missed tick would leave no safe command within a ramp's step.

    A tick is `watch`, perhaps `allow_for_job`, `follow` and `bounded`.
    """

    exact_lag: ExactLag
    _seen_lag: SeenLag
    _uncapped: UncappedFlow
    _efficiency: F64
    _spare_kwh: F64
    _ramp_kw_s: F32
    _lag_s: F32
    _delay_s: F32
    _slower_s: F32  # the lag and delay to allow for, if it may be slower than recorded; else 0
    _recent_kw: Pair  # for each way

    def start(self, settings: Array) -> None:
        self._efficiency, self._spare_kwh = settings["efficiency"], settings["kwh"] * _MOST_SPARE
        self._ramp_kw_s, self._lag_s, self._delay_s = settings["ramp_kw_s"], settings["lag_s"], delay_s(settings)
        self.exact_lag.start(settings)
        self._seen_lag.start(delay_s(settings), settings["kw"])
        self._uncapped.start(settings)

    @inlined
    def watch(self, seen: Measured, asked: Asked) -> None:
        exact_s = self.exact_lag.lag_s
        seen_s, slower = exact_s + self._delay_s, exact_s > self._lag_s * (1 + 2 * SAME_LAG)
        if np.isnan(exact_s):
            self.exact_lag.step(asked, seen.tick, seen.cmd_kw, seen.p_kw)
            seen_s = self._seen_lag.step(seen)
            slower = seen_s > self._lag_s + self._delay_s + TICK_S
        self._slower_s = minimum(_SEEN_LAG_MARGIN * seen_s, guards.MOST_LAG_ERROR * self._lag_s) * slower

    @inlined
    def allow_for_job(self, job_lag_s: float) -> None:
        self._slower_s = maximum(self._lag_s + _HIDDEN_LAG_S, _SEEN_LAG_MARGIN * job_lag_s) + self._delay_s

    @inlined
    def slowest_log_decay(self) -> float:
        return log_decay(maximum(self._slower_s, self._lag_s))

    @inlined
    def follow(self, seen: Measured, falling: float) -> None:
        """`falling` is `expm1(slowest_log_decay())`."""
        self._uncapped.step(seen, falling)
        # The commands of the last two delays may not show in the reading yet. This bounds them all.
        fade = 1 - TICK_S / (8 * self._delay_s + TICK_S)
        for way in range(2):
            self._recent_kw[way] = maximum(self._recent_kw[way] * fade, toward(way, seen.cmd_kw))

    @inlined
    def bounded(self, kw: float, above_kwh: float, below_kwh: float) -> tuple[float, float, float]:
        """What it should aim for in place of `kw`; and the least and the most that it may be asked."""
        most_in_kw, aim_in_kw = self._limits_kw(TAKING, below_kwh / self._efficiency)
        most_out_kw, aim_out_kw = self._limits_kw(GIVING, above_kwh * self._efficiency)
        return minimum(maximum(kw, -aim_in_kw), aim_out_kw), -most_in_kw, most_out_kw

    @inlined
    def _limits_kw(self, way: int, room_kwh: float) -> tuple[float, float]:
        flowing_kw = self._uncapped.flow_kw[way]
        unshown_kw = where(self._delay_s > 0, _UNFADING * self._recent_kw[way], flowing_kw)
        return self._fitting_kw(room_kwh, flowing_kw, maximum(flowing_kw, unshown_kw))

    @inlined
    def _fitting_kw(self, room_kwh: float, uncapped_kw: float, flowing_kw: float) -> tuple[float, float]:
        lag_s, held_s, ramp_kw_s = self._lag_s + self._delay_s, self._delay_s, self._ramp_kw_s
        # One that is slower than recorded has more under way, which counts as a greater flow.
        under_way_kws = self._slower_s * uncapped_kw + (held_s + TICK_S) * flowing_kw
        flow_kw = maximum(flowing_kw, under_way_kws / (lag_s + TICK_S))
        after_lapse_kw = guards.stoppable_kw(room_kwh, flow_kw, ramp_kw_s, lag_s, held_s + _LAPSE_S)
        less_spare_kw = guards.stoppable_kw(room_kwh - self._spare_kwh, flow_kw, ramp_kw_s, lag_s, held_s)
        return guards.stoppable_kw(room_kwh, flow_kw, ramp_kw_s, lag_s, held_s), maximum(after_lapse_kw, less_spare_kw)
