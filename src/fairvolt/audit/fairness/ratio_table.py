"""The ratio table, written from the promises and apart from the controllers' own, so that no mistake is in both."""

import math
from dataclasses import dataclass
from functools import cached_property
from typing import Any, NamedTuple, Protocol

import numpy as np

from fairvolt.array_types import FloatTable
from fairvolt.audit.stream.columns import Reals, reals
from fairvolt.compiled import Floats, clip, inlined, kernel, maximum, minimum, where
from fairvolt.units import Array

VAR_SHARE = 0.44  # of kva
TOLERANCE = 0.02
TINY = np.float32(1e-9)
_WATT_SHARE = math.sqrt(1 - VAR_SHARE * VAR_SHARE)
HOURS_OF_HEADROOM = 2


class Commands(Protocol):
    def power(self, u: Array | float) -> tuple[Array, Array]:
        """The kW (for solar, minus what is curtailed) and the kvar that a ratio stands for."""


class Charge(NamedTuple):
    """For each device."""

    floor: Floats
    ceiling: Floats
    kwh: Floats


class Corners(NamedTuple):
    """A table's kW, for compiled code."""

    inject_kw: Reals
    inject_limit_kw: Reals
    absorb_kw: Reals
    absorb_limit_kw: Reals

    @inlined
    def kw(self, at: int, d: int, u: float) -> float:
        return _kw(
            self.inject_kw[at, d], self.inject_limit_kw[at, d], self.absorb_kw[at, d], self.absorb_limit_kw[at, d], u
        )

    @inlined
    def on_side_of(self, at: int, d: int, kw: float) -> tuple[float, float]:
        """At a ratio of ±1 and ±2."""
        limit_kw = where(kw > 0, self.inject_limit_kw[at, d], self.absorb_limit_kw[at, d])
        return where(kw > 0, self.inject_kw[at, d], self.absorb_kw[at, d]), limit_kw

    @inlined
    def ratio(self, at: int, d: int, kw: float) -> float:
        headroom_kw, limit_kw = self.on_side_of(at, d, kw)
        headroom_kw = maximum(headroom_kw, TINY)
        reserve_kw = maximum(limit_kw - headroom_kw, TINY)
        within_kw = minimum(abs(kw), headroom_kw)
        size = within_kw / headroom_kw + (abs(kw) - within_kw) / reserve_kw
        return where(kw > 0, size, -size)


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
        cls, kva: Array, battery_kw: Array, charge: Charge, soc: Array, sun_kw: Array, job_kw: Array | None = None
    ) -> "Table":
        """`battery_kw` is 0 for solar, and `sun_kw` for a battery."""
        given = np.minimum(battery_kw, _WATT_SHARE * kva), soc, sun_kw, 0 * charge.kwh if job_kw is None else job_kw
        if soc.ndim == 2 and np.result_type(*given) == np.float32:
            corners = np.empty((4, *soc.shape), np.float32)
            _fill_corners(charge, *(np.ascontiguousarray(np.atleast_2d(each)) for each in given), *corners)
            return cls(VAR_SHARE * kva, *corners)
        return cls(VAR_SHARE * kva, *_corners(*charge, *given))

    def power(self, u: Array | float) -> tuple[Array, Array]:
        kw = _kw(self.inject_kw, self.inject_limit_kw, self.absorb_kw, self.absorb_limit_kw, u)
        return kw, np.sign(u) * np.minimum(np.abs(u), 1) * self.kvar

    @cached_property
    def corners(self) -> Corners:
        return Corners._make(reals(self.inject_kw, self.inject_limit_kw, self.absorb_kw, self.absorb_limit_kw))


@inlined
def _kw(inject_kw: Any, inject_limit_kw: Any, absorb_kw: Any, absorb_limit_kw: Any, u: Any) -> Any:
    headroom_kw, limit_kw = where(u > 0, inject_kw, -absorb_kw), where(u > 0, inject_limit_kw, -absorb_limit_kw)
    within = minimum(np.abs(u), 1)
    return within * headroom_kw + (np.abs(u) - within) * (limit_kw - headroom_kw)


@inlined
def _corners(floor: Any, ceiling: Any, kwh: Any, limit_kw: Any, soc: Any, sun_kw: Any, job_kw: Any) -> tuple[Any, ...]:
    above_kwh, below_kwh = (soc - floor) * kwh, (ceiling - soc) * kwh
    out_kw, in_kw = limit_kw * (above_kwh > 0), limit_kw * (below_kwh > 0)
    out_kw, in_kw = clip(out_kw - job_kw, 0, out_kw), clip(in_kw + job_kw, 0, in_kw)
    inject_kw = minimum(out_kw, abs(above_kwh) / HOURS_OF_HEADROOM)
    return inject_kw, out_kw, minimum(in_kw, abs(below_kwh) / HOURS_OF_HEADROOM), in_kw + sun_kw


@kernel
def _fill_corners(
    charge: Charge,
    limit_kw: Reals,
    soc: Reals,
    sun_kw: Reals,
    job_kw: Reals,
    inject_kw: FloatTable,
    inject_limit_kw: FloatTable,
    absorb_kw: FloatTable,
    absorb_limit_kw: FloatTable,
) -> None:
    for at in range(len(soc)):
        # A term that is the same at every tick has one row.
        limit, sun = limit_kw[min(at, len(limit_kw) - 1)], sun_kw[min(at, len(sun_kw) - 1)]
        job = job_kw[min(at, len(job_kw) - 1)]
        for d in range(len(charge.kwh)):
            corners = _corners(charge.floor[d], charge.ceiling[d], charge.kwh[d], limit[d], soc[at, d], sun[d], job[d])
            inject_kw[at, d], inject_limit_kw[at, d], absorb_kw[at, d], absorb_limit_kw[at, d] = corners
