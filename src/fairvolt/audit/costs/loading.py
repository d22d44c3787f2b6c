"""An imported feeder's losses, its vars at the substation, and how hard its lines and transformers were loaded."""

from dataclasses import dataclass
from typing import Any

import numpy as np

from fairvolt.audit.harm.overloads import by_control
from fairvolt.audit.physics.plant import Plant
from fairvolt.audit.stream.stretch import Stretch
from fairvolt.units import TICK_S, TICKS_PER_S, Array

_MOST_LISTED = 20


@dataclass(frozen=True)
class Loads:
    """Arrays have a value for each line and transformer. A loading of 1 is the normal rating."""

    losses_kwh: float | None  # None, with no elements, if the import has no ratings
    substation_kvarh: float  # these two are positive where the feeder draws vars
    substation_peak_kvar: float
    name: Array
    peak: Array
    peak_tick: Array
    overloaded_ticks: Array
    by_control_ticks: Array  # of those


class Loading:
    def __init__(self, plant: Plant) -> None:
        self._imported, self._names = plant.scenario.circuit is not None, plant.elements
        self._has_ratings = plant.equipment is not None
        self._losses_kwh = self._kvarh = self._peak_kvar = 0.0
        self._peak = np.zeros(len(self._names))
        self._peak_tick, self._overloaded_ticks, self._by_control_ticks = np.zeros((3, len(self._names)), np.int64)

    def feed(self, stretch: Stretch) -> None:
        if not (stress := stretch.stress):
            return
        self._losses_kwh += stress.losses_kw * len(stretch) * TICK_S / 3600
        self._kvarh += stress.source_kvar * len(stretch) * TICK_S / 3600
        self._peak_kvar = max(self._peak_kvar, stress.source_kvar, key=abs)
        self._peak_tick[stress.loading > self._peak] = stretch.ticks[-1]
        self._peak = np.maximum(self._peak, stress.loading)
        self._overloaded_ticks += len(stretch) * (stress.loading > 1)
        if stretch.unaided and stretch.unaided.stress:
            self._by_control_ticks += len(stretch) * by_control(stress.loading, stretch.unaided.stress.loading)

    def loads(self) -> Loads | None:
        if not self._imported:
            return None
        totals = self._losses_kwh if self._has_ratings else None, self._kvarh, self._peak_kvar
        ticks = self._peak_tick.copy(), self._overloaded_ticks.copy(), self._by_control_ticks.copy()
        return Loads(*totals, self._names, self._peak, *ticks)


def summarize_loads(loads: Loads | None) -> dict[str, Any]:
    """The summary's keys; none but for an imported feeder."""
    if loads is None:
        return {}
    if loads.losses_kwh is None:
        return dict.fromkeys(
            ("losses_kwh", "substation_kvarh", "substation_peak_kvar", "overloaded_by_control", "loading")
        )
    worst_first, is_line = np.argsort(-loads.peak, kind="stable"), np.char.startswith(loads.name, "line.")

    def described(row: int) -> dict[str, Any]:
        return {
            "element": str(loads.name[row]),
            "peak": round(float(loads.peak[row]), 3),
            "t_s": int(loads.peak_tick[row]) / TICKS_PER_S,
            "overloaded_s": int(loads.overloaded_ticks[row]) / TICKS_PER_S,
            "by_control_s": int(loads.by_control_ticks[row]) / TICKS_PER_S,
        }

    loading = {}
    for kind, among in (("lines", is_line), ("transformers", ~is_line)):
        rows = worst_first[among[worst_first]]
        overloaded = int((loads.peak[rows] > 1).sum())
        worst = [described(row) for row in rows[: np.clip(overloaded, 1, _MOST_LISTED)]]
        caused = rows[loads.by_control_ticks[rows] > 0]
        loading[kind] = {"count": len(rows), "overloaded": overloaded, "worst": worst}
        loading[kind] |= {"by_control": len(caused), "worst_by_control": [*map(described, caused[:_MOST_LISTED])]}
    return {
        "losses_kwh": round(loads.losses_kwh, 6),
        "substation_kvarh": round(loads.substation_kvarh, 6),
        "substation_peak_kvar": round(loads.substation_peak_kvar, 3),
        "overloaded_by_control": int(np.count_nonzero(loads.by_control_ticks)),
        "loading": loading,
    }
