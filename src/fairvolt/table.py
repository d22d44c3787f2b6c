"""The ratio table: the kW and kvar that a ratio stands for."""

from dataclasses import dataclass, replace

import numpy as np

from fairvolt.units import BATTERY, HEADROOM_HOURS, KVAR_SHARE, KW_SHARE, SOLAR, Array


@dataclass(frozen=True)
class Reach:
    """Each device's output at the table's corners, as magnitudes. Arrays broadcast against each other."""

    kvar: Array  # at ±1 and beyond
    inject_kw: Array  # at +1
    inject_limit_kw: Array  # at +2
    absorb_kw: Array  # at -1
    absorb_limit_kw: Array  # at -2; for solar, all that the sun gives

    def power(self, u: Array | float) -> tuple[Array, Array]:
        """The command for ratio `u` in -2..2: kW (for solar, minus what is curtailed) and kvar."""
        head = np.clip(u, -1, 1)
        reserve = u - head
        kw = head.clip(0, 1) * self.inject_kw + head.clip(-1, 0) * self.absorb_kw
        kw += reserve.clip(0, np.inf) * (self.inject_limit_kw - self.inject_kw)
        kw += reserve.clip(-np.inf, 0) * (self.absorb_limit_kw - self.absorb_kw)
        return kw, head * self.kvar

    def with_vars_first(self, batteries: Array) -> "Reach":
        """All the kW of these lie in the reserve."""
        return replace(self, inject_kw=self.inject_kw * ~batteries, absorb_kw=self.absorb_kw * ~batteries)


def reach(
    kind: Array,
    kva: Array,
    kw: Array,
    above_floor_kwh: Array,
    below_ceiling_kwh: Array,
    sun_kw: Array,
    job_kw: Array | None = None,
) -> Reach:
    """The table for devices with these ratings, charge, sun and jobs. A battery at its floor or ceiling stops."""
    out_limit = in_limit = limit = np.minimum(kw, kva * KW_SHARE) * (kind == BATTERY)
    if job_kw is not None:
        out_limit, in_limit = limit - job_kw.clip(0, limit), limit + job_kw.clip(-limit, 0)
    return Reach(
        kvar=KVAR_SHARE * kva,
        inject_kw=np.minimum(out_limit, above_floor_kwh.clip(0, np.inf) / HEADROOM_HOURS),
        inject_limit_kw=out_limit * (above_floor_kwh > 0),
        absorb_kw=np.minimum(in_limit, below_ceiling_kwh.clip(0, np.inf) / HEADROOM_HOURS),
        absorb_limit_kw=in_limit * (below_ceiling_kwh > 0) + sun_kw * (kind == SOLAR),
    )
