"""The ratio table: the kW and kvar that a ratio stands for. Each formula serves arrays and compiled lanes alike."""

from dataclasses import dataclass, replace
from typing import Any

import numpy as np

from fairvolt.compiled import F32, Lane, clip, inlined, maximum, minimum
from fairvolt.units import BATTERY, HEADROOM_HOURS, KVAR_SHARE, KW_SHARE, SOLAR, Array


@inlined
def _power(reach: Any, u: Any) -> tuple[Any, Any]:
    """The command for ratio `u` in -2..2: kW (for solar, minus what is curtailed) and kvar."""
    head = clip(u, -1, 1)
    reserve = u - head
    kw = maximum(head, 0) * reach.inject_kw + minimum(head, 0) * reach.absorb_kw
    kw += maximum(reserve, 0) * (reach.inject_limit_kw - reach.inject_kw)
    kw += minimum(reserve, 0) * (reach.absorb_limit_kw - reach.absorb_kw)
    return kw, head * reach.kvar


@dataclass(frozen=True)
class Reach:
    """Each device's output at the table's corners, as magnitudes. Arrays broadcast against each other."""

    kvar: Array  # at ±1 and beyond
    inject_kw: Array  # at +1
    inject_limit_kw: Array  # at +2
    absorb_kw: Array  # at -1
    absorb_limit_kw: Array  # at -2; for solar, all that the sun gives

    power = _power

    def with_vars_first(self, batteries: Array) -> "Reach":
        """All the kW of these lie in the reserve."""
        return replace(self, inject_kw=self.inject_kw * ~batteries, absorb_kw=self.absorb_kw * ~batteries)


class LaneReach(Lane):
    kvar: F32
    inject_kw: F32
    inject_limit_kw: F32
    absorb_kw: F32
    absorb_limit_kw: F32

    power = _power


def reach(
    kind: Array,
    kva: Array,
    kw: Array,
    above_floor_kwh: Array,
    below_ceiling_kwh: Array,
    sun_kw: Array,
    job_kw: Array | None = None,
) -> Reach:
    """The table for devices with these ratings, charge, sun and jobs."""
    job = np.float32(0) if job_kw is None else job_kw
    return Reach(*corners(kind, kva, kw, above_floor_kwh, below_ceiling_kwh, sun_kw, job))


@inlined
def corners(
    kind: Any, kva: Any, kw: Any, above_floor_kwh: Any, below_ceiling_kwh: Any, sun_kw: Any, job_kw: Any
) -> tuple[Any, Any, Any, Any, Any]:
    """In the order of `Reach`. A battery at its floor or ceiling stops."""
    limit = minimum(kw, kva * KW_SHARE) * (kind == BATTERY)
    out_limit, in_limit = limit - clip(job_kw, 0, limit), limit + clip(job_kw, -limit, 0)
    return (
        KVAR_SHARE * kva,
        minimum(out_limit, maximum(above_floor_kwh, 0) / HEADROOM_HOURS),
        out_limit * (above_floor_kwh > 0),
        minimum(in_limit, maximum(below_ceiling_kwh, 0) / HEADROOM_HOURS),
        in_limit * (below_ceiling_kwh > 0) + sun_kw * (kind == SOLAR),
    )
