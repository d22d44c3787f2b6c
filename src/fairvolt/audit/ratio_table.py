"""The ratio table, written from the promises and apart from the controllers' own, so that no mistake is in both."""

import math
from dataclasses import dataclass
from typing import Protocol

import numpy as np

from fairvolt.units import Array

VAR_SHARE = 0.44  # of kva
_WATT_SHARE = math.sqrt(1 - VAR_SHARE * VAR_SHARE)
_HOURS_OF_HEADROOM = 2


class Commands(Protocol):
    def power(self, u: Array | float) -> tuple[Array, Array]:
        """The kW (for solar, minus what is curtailed) and the kvar that a ratio stands for."""


@dataclass(frozen=True)
class Table:
    """Magnitudes, which broadcast against each other."""

    kvar: Array  # from a ratio of ±1 on
    inject_kw: Array  # at +1
    inject_limit_kw: Array  # at +2
    absorb_kw: Array  # at -1
    absorb_limit_kw: Array  # at -2

    @classmethod
    def of(
        cls,
        kva: Array,
        battery_kw: Array,
        above_floor_kwh: Array,
        below_ceiling_kwh: Array,
        sun_kw: Array,
        job_kw: Array | None = None,
    ) -> "Table":
        """`battery_kw` is 0 for solar, and `sun_kw` for a battery."""
        limit_kw = np.minimum(battery_kw, _WATT_SHARE * kva)
        out_kw, in_kw = limit_kw * (above_floor_kwh > 0), limit_kw * (below_ceiling_kwh > 0)
        if job_kw is not None:
            out_kw, in_kw = np.clip(out_kw - job_kw, 0, out_kw), np.clip(in_kw + job_kw, 0, in_kw)
        return cls(
            VAR_SHARE * kva,
            np.minimum(out_kw, abs(above_floor_kwh) / _HOURS_OF_HEADROOM),
            out_kw,
            np.minimum(in_kw, abs(below_ceiling_kwh) / _HOURS_OF_HEADROOM),
            in_kw + sun_kw,
        )

    def power(self, u: Array | float) -> tuple[Array, Array]:
        size, injects = np.abs(u), np.greater(u, 0)
        headroom_kw = np.where(injects, self.inject_kw, -self.absorb_kw)
        limit_kw = np.where(injects, self.inject_limit_kw, -self.absorb_limit_kw)
        within = np.minimum(size, 1)
        return within * headroom_kw + (size - within) * (limit_kw - headroom_kw), np.sign(u) * within * self.kvar
