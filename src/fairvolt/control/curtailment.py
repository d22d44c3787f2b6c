"""How much of a roof's shortfall from its sun is a command's doing, for a controller that has just started."""

import numpy as np

from fairvolt.control.guards import MOST_LAG_ERROR
from fairvolt.control.registry.records import MOST_SCALE
from fairvolt.control.rows import RowState
from fairvolt.signals import DISCONNECTED
from fairvolt.units import SOLAR, TICK_S, TICKS_PER_S, Array

_USUAL_LAG_ERROR = 2  # the lag is as the installer recorded it
_AT_RATING = 1e-5
_ROUNDING = 4e-6  # of the sun


class Curtailment(RowState):
    """A curtailment still shows in the output after its set-point has gone, for as long as the inverter lags.

    An inverter also holds itself back: at its rating, off the grid, or after a trip. Taking that for curtailment only
    delays the first command, while the opposite mistake passes the ramp. So a shortfall is curtailment until it is
    more than any earlier command could have left: at the longest lag if it may be fading, and else at a usual one.
    No output at all does not tell a trip from a deep curtailment.
    """

    def __init__(self, settings: Array) -> None:
        self._is_solar, self._kva = settings["kind"] == SOLAR, settings["kva"].copy()
        self._deepest_kw = settings["kw"] * np.float32(MOST_SCALE)
        self._delay_s = 2 * settings["poll_s"] + settings["dead_s"]  # to take a set-point, and to show the outcome
        self._lag_s = np.maximum(settings["lag_s"], np.float32(1e-4))
        self._uncurtailed_tick = np.full(len(settings), np.inf)  # when the set-point was first seen so
        self._fading = _Fading(settings["poll_s"], MOST_LAG_ERROR * self._lag_s)

    def watch(self, measured: Array) -> None:
        uncurtailed = (measured["cmd_kw"] >= 0) & (measured["epoch"] > 0)
        self._uncurtailed_tick = np.where(uncurtailed, np.minimum(self._uncurtailed_tick, measured["tick"]), np.inf)

    def output_kw(self, measured: Array, scale: Array, at: Array) -> Array:
        """The output of the rows `at`, as a command would put it. `scale` is the inverter's: 0 if retired, or NaN."""
        own = measured[at]
        retired = (scale[at] == 0) | (own["position"] == DISCONNECTED)  # the inverter's word outlasts a lost record
        self._uncurtailed_tick[at[retired & (own["p_kw"] == 0)]] = -np.inf  # off the grid, nothing lingers
        fading_s = np.maximum((own["tick"] - self._uncurtailed_tick[at]) * TICK_S - self._delay_s[at], 0)
        kva = self._kva[at] * scale[at]
        at_rating = abs(np.hypot(own["p_kw"], own["q_kvar"]) - kva) <= _AT_RATING * kva
        unlike_fading = self._fading.is_ruled_out(own, at, (fading_s > 0) & (own["p_kw"] > 0) & ~at_rating)
        lag_s = self._lag_s[at] * np.where(unlike_fading, _USUAL_LAG_ERROR, MOST_LAG_ERROR)
        most_left_kw = self._deepest_kw[at] * np.exp(-fading_s / lag_s) * (own["epoch"] > 1)
        shortfall_kw = own["sun_kw"] - own["p_kw"]
        curtailed = (own["cmd_kw"] < 0) | ((shortfall_kw <= most_left_kw) & ~at_rating)
        return np.where(self._is_solar[at], -shortfall_kw * curtailed, own["p_kw"])


class _Fading(RowState):
    """Whatever the lag, a curtailment loses the same share in each second. A return to service gains the same kW."""

    def __init__(self, poll_s: Array, longest_lag_s: Array) -> None:
        poll_ticks = np.maximum(np.rint(poll_s * TICKS_PER_S), 1)
        self._period_ticks = poll_ticks * np.ceil(TICKS_PER_S / poll_ticks)
        self._most_share_left = np.exp(-self._period_ticks * TICK_S / longest_lag_s)
        self._tick = np.full(len(poll_s), -np.inf)
        self._shortfalls_kw = np.full((len(poll_s), 3), np.nan)  # a period apart

    def is_ruled_out(self, own: Array, at: Array, would_show: Array) -> Array:
        """`own` has the measurements of the rows `at`."""
        ticks, period_ticks, shortfalls_kw = (
            own["tick"] - self._tick[at],
            self._period_ticks[at],
            self._shortfalls_kw[at],
        )
        shortfalls_kw[~would_show | (ticks < 0) | (ticks > period_ticks)] = np.nan
        due = would_show & ((ticks == period_ticks) | np.isnan(shortfalls_kw[:, -1]))
        shortfalls_kw[due] = np.c_[shortfalls_kw[:, 1:], own["sun_kw"] - own["p_kw"]][due]
        self._shortfalls_kw[at], self._tick[at[due]] = shortfalls_kw, own["tick"][due]
        (first_kw, second_kw, third_kw), rounding_kw = shortfalls_kw.T, _ROUNDING * own["sun_kw"]
        uneven = abs(first_kw * third_kw - second_kw**2) > rounding_kw * first_kw
        return uneven | (third_kw > second_kw * self._most_share_left[at] + rounding_kw)
