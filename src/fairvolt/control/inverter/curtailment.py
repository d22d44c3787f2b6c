"""How much of a roof's shortfall from its sun is a command's doing, for a controller that has just started."""

from typing import Annotated, Any

import numpy as np

from fairvolt.compiled import F32, F64, Flag, cells, compiled, inlined, maximum, minimum, where
from fairvolt.control.batch.rows import LaneState
from fairvolt.control.command.guards import MOST_LAG_ERROR
from fairvolt.control.registry.records import MOST_SCALE
from fairvolt.control.sensing.measured import Measured
from fairvolt.signals import DISCONNECTED
from fairvolt.units import SOLAR, TICK_S, TICKS_PER_S, Array

_USUAL_LAG_ERROR = 2  # the lag is as the installer recorded it
_AT_RATING = 1e-5
_ROUNDING = 4e-6  # of the sun


class _Fading(LaneState):
    """Whatever the lag, a curtailment loses the same share in each second. A return to service gains the same kW."""

    _period_ticks: F32
    _most_share_left: F32
    _tick: F64
    _shortfalls_kw: Annotated[Any, cells(np.float64, 3)]  # a period apart

    def start(self, poll_s: Array, longest_lag_s: Array) -> None:
        poll_ticks = np.maximum(np.rint(poll_s * TICKS_PER_S), 1)
        self._period_ticks = period_ticks = poll_ticks * np.ceil(TICKS_PER_S / poll_ticks)
        self._most_share_left = np.exp(-period_ticks * TICK_S / longest_lag_s)
        self._tick, self._shortfalls_kw = -np.inf, np.nan

    @inlined
    def is_ruled_out(self, seen: Measured, would_show: bool) -> bool:
        ticks, kw = seen.tick - self._tick, self._shortfalls_kw
        if not would_show or ticks < 0 or ticks > self._period_ticks:
            kw[0] = kw[1] = kw[2] = np.nan
        if would_show and (ticks == self._period_ticks or np.isnan(kw[2])):
            kw[0], kw[1], kw[2], self._tick = kw[1], kw[2], seen.sun_kw - seen.p_kw, seen.tick
        rounding_kw = _ROUNDING * seen.sun_kw
        uneven = abs(kw[0] * kw[2] - kw[1] ** 2) > rounding_kw * kw[0]
        return uneven or kw[2] > kw[1] * self._most_share_left + rounding_kw


class Curtailment(LaneState):
    """A curtailment still shows in the output after its set-point has gone, for as long as the inverter lags.

    An inverter also holds itself back: at its rating, off the grid, or after a trip. Taking that for curtailment only
    delays the first command, while the opposite mistake passes the ramp. So a shortfall is curtailment until it is
    more than any earlier command could have left: at the longest lag if it may be fading, and else at a usual one.
    No output at all does not tell a trip from a deep curtailment.
    """

    _is_solar: Flag
    _has_own_curve: Flag  # which may have curtailed before the first epoch
    _kva: F32
    _deepest_kw: F32
    _delay_s: F32  # to take a set-point, and to show the outcome
    _lag_s: F32
    _uncurtailed_tick: F64  # when the set-point was first seen so
    _fading: _Fading

    def start(self, settings: Array) -> None:
        self._is_solar, self._kva = settings["kind"] == SOLAR, settings["kva"]
        self._has_own_curve = settings["has_own_curve"]
        self._deepest_kw = settings["kw"] * np.float32(MOST_SCALE)
        self._delay_s, self._uncurtailed_tick = 2 * settings["poll_s"] + settings["dead_s"], np.inf
        self._lag_s = lag_s = np.maximum(settings["lag_s"], np.float32(1e-4))
        self._fading.start(settings["poll_s"], MOST_LAG_ERROR * lag_s)

    @inlined
    def watch(self, seen: Measured) -> None:
        uncurtailed = (seen.cmd_kw >= 0) & (seen.epoch > 0)
        self._uncurtailed_tick = where(uncurtailed, minimum(self._uncurtailed_tick, np.float64(seen.tick)), np.inf)

    @compiled
    def output_kw(self, seen: Measured, scale: float) -> float:
        """As a command would put it. `scale` is the inverter's: 0 if retired, or NaN."""
        retired = scale == 0 or seen.position == DISCONNECTED  # the inverter's word outlasts a lost record
        # Off the grid, nothing lingers. A roof that has not been measured yet looks the same, but has no tick.
        if retired and seen.p_kw == 0 and seen.tick > 0:
            self._uncurtailed_tick = -np.inf
        fading_s, kva = maximum((seen.tick - self._uncurtailed_tick) * TICK_S - self._delay_s, 0), self._kva * scale
        at_rating = abs(np.hypot(seen.p_kw, seen.q_kvar) - kva) <= _AT_RATING * kva
        unlike_fading = self._fading.is_ruled_out(seen, (fading_s > 0) & (seen.p_kw > 0) & ~at_rating)
        lag_s = np.float64(self._lag_s) * (_USUAL_LAG_ERROR if unlike_fading else MOST_LAG_ERROR)
        most_left_kw = self._deepest_kw * np.exp(-fading_s / lag_s) * (seen.epoch > 1 or self._has_own_curve)
        shortfall_kw = seen.sun_kw - seen.p_kw
        curtailed = seen.cmd_kw < 0 or (shortfall_kw <= most_left_kw and not at_rating)
        return -shortfall_kw * curtailed if self._is_solar else seen.p_kw
