"""A roof's sun, as a share of its rating. A reading is of the rating that its inverter held when that was taken."""

from math import nan

import numpy as np

from fairvolt.compiled import F32, inlined, maximum, where
from fairvolt.control.batch.rows import LaneState
from fairvolt.units import SOLAR, TICK_S, Array


class Sunshine(LaneState):
    _first_kw: F32  # or NaN without panels
    _reading_age_s: F32  # at most
    _scale: F32  # the last that its inverter was known to hold, or NaN
    _outdated_s: F32  # for how much longer a reading may be of the one before
    _share: F32

    def start(self, settings: Array) -> None:
        self._first_kw = np.where((settings["kind"] == SOLAR) & (settings["kw"] > 0), settings["kw"], nan)
        self._reading_age_s = settings["poll_s"] + settings["dead_s"] + 2 * TICK_S
        self._scale = self._share = nan

    @inlined
    def share(self, sun_kw: float, inverter_scale: float, usable_scale: float) -> float:
        """NaN without panels, or with a rating of 0, which shows no sun. The scales are as in `Standing`."""
        rerated = (abs(inverter_scale - self._scale) > 0) & (self._scale > 0)
        self._outdated_s = where(rerated, self._reading_age_s, maximum(self._outdated_s - TICK_S, 0))
        self._scale = where(np.isnan(inverter_scale), self._scale, inverter_scale)
        is_guessed = ~(self._scale > 0)
        scale = where(is_guessed, usable_scale, self._scale)
        share = where(scale > 0, sun_kw / (self._first_kw * maximum(scale, 1e-9)), nan)
        share = where(is_guessed & (share > 1), 1.0, share)  # a cut may be pending
        self._share = where(self._outdated_s > 0, self._share, share)
        return self._share
