"""Vars displace the sun of a roof whose kW fill its kVA."""

from typing import Any

import numpy as np

from fairvolt.compiled import F32, clip, fmax, inlined, maximum, minimum, single
from fairvolt.control.batch.rows import LaneState
from fairvolt.units import KVAR_SHARE, SOLAR, Array

KEPT_SUN = 0.953  # to give up 5% for no bus would be harm


def filled_share(settings: Array) -> Array:
    """Of its kVA, by its full sun."""
    return np.minimum(settings["kw"] / np.maximum(settings["kva"], 1e-6), 1) * (settings["kind"] == SOLAR)


@inlined
def displaced_share(filled: Any, push: Any) -> Any:
    """Of a sun that fills so much of the kVA, what the vars of this push take."""
    kvar = KVAR_SHARE * clip(push, 0, 1)
    return maximum(1 - np.sqrt(1 - kvar * kvar) / maximum(filled, 1e-6), 0)


class Displacement(LaneState):
    _filled: F32

    def start(self, settings: Array) -> None:
        self._filled = filled_share(settings)

    @inlined
    def share(self, sun: float, push: float) -> float:
        return displaced_share(self._filled_by(sun), push)

    @inlined
    def free_push(self, sun: float) -> float:
        """The most that takes no sun to speak of."""
        kept = single(KEPT_SUN) * self._filled_by(sun)
        return minimum(np.sqrt(1 - kept * kept) / single(KVAR_SHARE), 1)

    @inlined
    def _filled_by(self, sun: float) -> float:
        return minimum(self._filled * fmax(sun, 0), 1)
