"""The figures of the audit's run with no control, to be read beside those of the record."""

from dataclasses import dataclass, replace
from typing import Any

import numpy as np

from fairvolt.audit.physics.no_control import Unaided
from fairvolt.audit.physics.plant import Plant
from fairvolt.units import TICK_S, TICKS_PER_S


@dataclass(frozen=True)
class Baseline:
    ticks: int = 0
    out_of_band_bus_ticks: int = 0
    lowest_pu: float = np.inf
    highest_pu: float = -np.inf
    tap_operations: int = 0
    losses_kwh: float = 0.0
    substation_kvarh: float = 0.0

    def after(self, unaided: Unaided, plant: Plant) -> "Baseline":
        v_pu, hours = unaided.v_pu[:, plant.scenario.buses.watched], len(unaided.v_pu) * TICK_S / 3600
        return Baseline(
            self.ticks + len(v_pu),
            self.out_of_band_bus_ticks + int(np.count_nonzero(plant.side_of(v_pu))),
            float(v_pu.min(initial=self.lowest_pu)),
            float(v_pu.max(initial=self.highest_pu)),
            self.tap_operations + unaided.tap_operations,
            self.losses_kwh + (unaided.stress.losses_kw * hours if unaided.stress else 0),
            self.substation_kvarh + (unaided.stress.source_kvar * hours if unaided.stress else 0),
        )

    def without_extremes(self) -> "Baseline":
        return replace(self, lowest_pu=np.inf, highest_pu=-np.inf)


def summarize_baselines(regions: list[Baseline], has_ratings: bool) -> dict[str, Any]:
    """None unless the audit made such a run of every region."""
    if not all(region.ticks for region in regions):
        return {"no_control": None}
    lowest_pu, highest_pu = min(each.lowest_pu for each in regions), max(each.highest_pu for each in regions)
    figures = {
        "audited_s": min(each.ticks for each in regions) / TICKS_PER_S,
        "out_of_band_bus_s": sum(each.out_of_band_bus_ticks for each in regions) / TICKS_PER_S,
        "v_min_pu": round(lowest_pu, 5) if np.isfinite(lowest_pu) else None,
        "v_max_pu": round(highest_pu, 5) if np.isfinite(highest_pu) else None,
        "tap_operations": sum(each.tap_operations for each in regions),
    }
    for name in ("losses_kwh", "substation_kvarh"):
        figures[name] = round(sum(getattr(each, name) for each in regions), 6) if has_ratings else None
    return {"no_control": figures}
