"""An imported feeder's losses, and how hard its lines and transformers were loaded. No promise depends on them."""

from dataclasses import dataclass
from typing import TYPE_CHECKING, Any, cast

import numpy as np

from fairvolt.audit.physics.plant import Plant
from fairvolt.audit.stream.stretch import Stretch
from fairvolt.units import TICK_S, TICKS_PER_S, Array

if TYPE_CHECKING:
    from fairvolt.grid.unbalanced.network import UnbalancedNetwork

_MOST_LISTED = 20


@dataclass(frozen=True)
class Loads:
    """Arrays have a value for each line and transformer. A loading of 1 is the normal rating."""

    losses_kwh: float | None  # None, with no elements, if the import has no ratings
    name: Array
    peak: Array
    peak_tick: Array
    overloaded_ticks: Array


class Loading:
    """Looks at the last tick of each second, since what a rating guards against is heat."""

    def __init__(self, plant: Plant) -> None:
        self._imported = plant.scenario.circuit is not None
        self._equipment = cast("UnbalancedNetwork", plant.network).equipment if self._imported else None
        count = len(self._equipment.name) if self._equipment else 0
        self._losses_kwh, self._peak = 0.0, np.zeros(count)
        self._peak_tick, self._overloaded_ticks = np.zeros((2, count), np.int64)

    def feed(self, stretch: Stretch) -> None:
        if not self._equipment:
            return
        block, network = stretch.block, cast("UnbalancedNetwork", stretch.plant.network)
        network.steppers = block.steppers[-1].copy()
        losses_kw, loading = network.stress(block.p_kw[-1], block.q_kvar[-1], *stretch.skies[-1][1:])
        self._losses_kwh += losses_kw * len(block) * TICK_S / 3600
        self._peak_tick[loading > self._peak] = block.first_tick + len(block) - 1
        self._peak = np.maximum(self._peak, loading)
        self._overloaded_ticks += len(block) * (loading > 1)

    def loads(self) -> Loads | None:
        if not self._imported:
            return None
        losses_kwh, name = (self._losses_kwh, self._equipment.name) if self._equipment else (None, np.empty(0, str))
        return Loads(losses_kwh, name, self._peak, self._peak_tick.copy(), self._overloaded_ticks.copy())


def summarize_loads(loads: Loads | None) -> dict[str, Any]:
    """The summary's keys; none but for an imported feeder."""
    if loads is None:
        return {}
    if loads.losses_kwh is None:
        return {"losses_kwh": None, "loading": None}
    worst_first, is_line = np.argsort(-loads.peak, kind="stable"), np.char.startswith(loads.name, "line.")

    def described(row: int) -> dict[str, Any]:
        return {
            "element": str(loads.name[row]),
            "peak": round(float(loads.peak[row]), 3),
            "t_s": int(loads.peak_tick[row]) / TICKS_PER_S,
            "overloaded_s": int(loads.overloaded_ticks[row]) / TICKS_PER_S,
        }

    loading = {}
    for kind, among in (("lines", is_line), ("transformers", ~is_line)):
        rows = worst_first[among[worst_first]]
        overloaded = int((loads.peak[rows] > 1).sum())
        worst = [described(row) for row in rows[: np.clip(overloaded, 1, _MOST_LISTED)]]
        loading[kind] = {"count": len(rows), "overloaded": overloaded, "worst": worst}
    return {"losses_kwh": round(loads.losses_kwh, 6), "loading": loading}
