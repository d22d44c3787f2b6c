"""How much of a roof's shortfall from its sun is a command's doing, for a controller that has just started."""

import numpy as np

from fairvolt.control.registry.records import MOST_SCALE
from fairvolt.control.rows import RowState
from fairvolt.units import SOLAR, Array

_LAG_MARGIN = 2  # the lag is as the installer recorded it
_AT_RATING = 1e-5


class Curtailment(RowState):
    """A curtailment still shows in the output after its set-point has gone, for as long as the inverter lags.

    An inverter also holds itself back: at its rating, off the grid, or after a trip. Taking that for curtailment only
    delays the first command, while the opposite mistake passes the ramp. So a shortfall is curtailment until it is
    more than any earlier command could have left.
    """

    def __init__(self, settings: Array) -> None:
        self._is_solar, self._kva = settings["kind"] == SOLAR, settings["kva"].copy()
        self._deepest_kw = settings["kw"] * np.float32(MOST_SCALE)
        self._delay_s = 2 * settings["poll_s"] + settings["dead_s"]  # to take a set-point, and to show the outcome
        self._lag_s = np.maximum(_LAG_MARGIN * settings["lag_s"], np.float32(1e-3))
        self._uncurtailed_s = np.full(len(settings), -np.inf, np.float32)  # since the set-point was first seen so

    def watch(self, measured: Array, passed_s: Array) -> None:
        uncurtailed = (measured["cmd_kw"] >= 0) & (measured["epoch"] > 0)
        self._uncurtailed_s = np.where(uncurtailed, np.maximum(self._uncurtailed_s + passed_s, 0), -np.inf)

    def output_kw(self, measured: Array, scale: Array, at: Array) -> Array:
        """The output of the rows `at`, as a command would put it. `scale` is the inverter's, or NaN."""
        own = measured[at]
        fading_s = np.maximum(self._uncurtailed_s[at] - self._delay_s[at], 0)
        most_left_kw = self._deepest_kw[at] * np.exp(-fading_s / self._lag_s[at]) * (own["epoch"] > 1)
        kva = self._kva[at] * scale[at]
        at_rating = abs(np.hypot(own["p_kw"], own["q_kvar"]) - kva) <= _AT_RATING * kva
        shortfall_kw = own["sun_kw"] - own["p_kw"]
        curtailed = (own["cmd_kw"] < 0) | ((shortfall_kw <= most_left_kw) & ~at_rating)
        return np.where(self._is_solar[at], -shortfall_kw * curtailed, own["p_kw"])
