"""A guard against high voltage is mostly for the sun that may still come. In full sun a calm zone can do with less."""

from math import inf

from fairvolt.compiled import F32, clip, fmin, inlined, single, where
from fairvolt.control.batch.rows import LaneState
from fairvolt.control.sensing.reading import BAND_PU
from fairvolt.units import Array

_CALM_S = 60.0  # a zone that aims near the limit is slower to end a spell


class SunnyGuard(LaneState):
    _least_pu: F32
    _by_full_sun_pu: F32

    def start(self, settings: Array, least_pu: float) -> None:
        self._least_pu, self._by_full_sun_pu = least_pu, settings["swing_pu"][:, 0]

    @inlined
    def aim_pu(self, sun: float, calm_s: float) -> float:
        """The high strain that is good enough, or -inf. A battery sees no sun, and leaves that guard to the roofs."""
        to_come = 1 - clip(fmin(sun, single(1)), 0, 1)
        return where(calm_s > _CALM_S, BAND_PU - self._least_pu - to_come * self._by_full_sun_pu, -inf)
