"""What-ifs that are no dearer than the question needs. An imported feeder's five corners cost as much as 50 ticks."""

from dataclasses import dataclass
from enum import IntEnum

import numpy as np

from fairvolt.audit.physics.plant import Plant
from fairvolt.audit.physics.whatif import WhatIf
from fairvolt.audit.stream.stretch import Stretch
from fairvolt.audit.voltage.held_buses import KEPT_TICKS, HeldBuses
from fairvolt.units import TICKS_PER_S, Array

Band = tuple[float, float]

_KEPT_TICKS = 30 * TICKS_PER_S
_LINEAR_ERROR = 0.3  # of what other devices have done since
_WEATHER_ERROR = 0.5  # of what the weather and the steppers have done; curtailed sun does not follow it


class Precision(IntEnum):
    STRETCH = 0  # the last solution, moved on once for all of a stretch's ticks
    TICK = 1  # moved on to this tick
    SOLVED = 2


@dataclass(frozen=True)
class _Solved:
    tick: int
    corners_pu: Array
    bare_pu: Array
    outputs: Array
    sun_kw: Array


class Prospects:
    """An estimate finds a conflict only if it would stand whatever the estimate's error."""

    def __init__(self, plant: Plant) -> None:
        self._plant, self.held = plant, HeldBuses(plant)
        self.precisions = [Precision.SOLVED] if plant.scenario.circuit is None else list(Precision)
        self._solved: dict[bytes, _Solved] = {}
        self._stretch: Stretch | None = None
        self._rough: dict[tuple[bytes, bytes, Band], WhatIf] = {}

    def conflict(self, stretch: Stretch, at: int, rows: Array, buses: Array, band_pu: Band | None = None) -> bool:
        """Among the buses that are not held upstream. `band_pu` stands in for the scenario's."""

        def among(buses: Array, precision: Precision) -> bool:
            return self.what_if(stretch, at, rows, buses, precision, band_pu).conflict

        if not any(among(buses, precision) for precision in self.precisions):
            return False
        for precision in self.precisions:
            held = self.held.of(stretch, at, rows, 0 if precision == Precision.SOLVED else KEPT_TICKS)
            if held is None or among(buses[held.side[buses] == 0], precision):
                return True
        return False

    def what_if(
        self, stretch: Stretch, at: int, rows: Array, buses: Array, precision: Precision, band_pu: Band | None = None
    ) -> WhatIf:
        what_if, key, tick = WhatIf(stretch, at, rows, buses), rows.tobytes(), stretch.first_tick + at
        what_if.band_pu = band_pu = band_pu or what_if.band_pu
        if len(self.precisions) == 1:
            return what_if
        if stretch is not self._stretch:
            self._stretch, self._rough = stretch, {}
            self._solved = {key: old for key, old in self._solved.items() if tick - old.tick < _KEPT_TICKS}
        if precision == Precision.STRETCH and (rough := self._rough.get((key, buses.tobytes(), band_pu))):
            what_if.corners_pu, what_if.conflict = rough.corners_pu, rough.conflict
            return what_if
        outputs = np.array([stretch.block.p_kw[at] - stretch.block.job_kw[at], stretch.block.q_kvar[at]])
        bare_pu = stretch.voltages.bare_pu[at]
        old = self._solved.get(key)
        if old is None or (precision == Precision.SOLVED and old.tick != tick):
            everywhere = WhatIf(stretch, at, rows, np.arange(len(bare_pu))).corners_pu
            old = self._solved[key] = _Solved(tick, everywhere, bare_pu.copy(), outputs, stretch.block.sun_kw[at])
        by_weather_pu, moved = (bare_pu - old.bare_pu)[buses], outputs - old.outputs
        moved[0] -= self._plant.is_solar * (stretch.block.sun_kw[at] - old.sun_kw)
        moved[:, rows] = 0
        by_others_pu = self._plant.network.response(*moved)[buses] if moved.any() else 0 * by_weather_pu
        what_if.corners_pu = old.corners_pu[:, buses] + by_weather_pu + by_others_pu
        what_if.error_pu = _LINEAR_ERROR * abs(by_others_pu) + _WEATHER_ERROR * abs(by_weather_pu)
        if precision == Precision.STRETCH:
            what_if.error_pu += stretch.spread_pu[buses]
            self._rough[key, buses.tobytes(), band_pu] = what_if
        return what_if
