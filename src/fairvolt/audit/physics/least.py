"""The least common ratio that holds the band, for a controller that knows everything and needs no radio."""

from functools import cached_property

import numpy as np

from fairvolt.audit.fairness.ratio_table import Commands
from fairvolt.audit.fairness.ratios import nearest_zero
from fairvolt.audit.groups.grouping import Partition
from fairvolt.audit.physics.plant import Plant
from fairvolt.audit.physics.whatif import CORNERS
from fairvolt.grid.network import Network
from fairvolt.scenario.model import Scenario
from fairvolt.units import Array

_MAX_ROUNDS = 40
_CLOSE_RATIO = 2e-4
_LINEAR_RATIO = 0.1
_MAX_PROBES = 16
_LEAST_SWING_PU = 1e-7


class LeastRatio:
    """Solves all zones together, each from its last answer. A zone whose buses conflict gets the ratio between."""

    def __init__(self, scenario: Scenario, network: Network | None = None, margin_pu: float = 0.0) -> None:
        self._plant = plant = Plant(scenario, network)
        self._low_pu, self._high_pu = scenario.band_pu[0] + margin_pu, scenario.band_pu[1] - margin_pu
        self._buses = np.flatnonzero(scenario.buses.watched & (plant.zone_of_bus >= 0))
        self._zone = plant.zone_of_bus[self._buses]
        self._zones, number = np.unique(self._zone, return_inverse=True)
        self._by_zone = Partition(number)
        self._ratio = np.zeros(len(scenario.zones), np.float32)

    def solve(
        self,
        reach: Commands,
        sun_kw: Array,
        load: Array,
        source_pu: Array,
        scale: Array | float = 1.0,
        heeded: Array | None = None,
        job_kw: Array | float = 0.0,
    ) -> Array:
        """A ratio for each of the scenario's zones. `scale` is each device's rating, 0 if it is not enrolled.

        With `heeded`, only those buses ask for anything.
        """
        plant, network, ratio = self._plant, self._plant.network, self._ratio.copy()

        heeded = np.ones(len(self._buses), bool) if heeded is None else heeded[self._buses]

        def output() -> tuple[Array, Array]:
            kw, kvar = reach.power(ratio[plant.scenario.devices.zone])
            return plant.output(kw, kvar, sun_kw, scale, job_kw)

        # The full solution is dear on an unbalanced feeder, so small steps from it use the linear response.
        solved_at = ratio
        for turn in range(_MAX_ROUNDS):
            kw, kvar = output()
            if turn == 0 or abs(ratio - solved_at).max() > _LINEAR_RATIO:
                solved_at, solved_kw, solved_kvar = ratio.copy(), kw, kvar
                v_pu = solved_pu = network.voltages(kw, kvar, load, source_pu)[self._buses]
            else:
                v_pu = solved_pu + network.response(kw - solved_kw, kvar - solved_kvar)[self._buses]
            if not ratio.any() and ((v_pu >= self._low_pu) & (v_pu <= self._high_pu))[heeded].all():
                break
            best = self._step(ratio, v_pu.astype(np.float32), heeded)
            moved = abs(best - ratio[self._zones]).max(initial=0)
            ratio[self._zones] = best
            if moved < _CLOSE_RATIO:
                break
        self._ratio = ratio
        return ratio.copy()

    def _step(self, ratio: Array, v_pu: Array, heeded: Array) -> Array:
        below, swing = self._swings
        here = (np.clip(ratio[self._zone] - CORNERS[:-1, None], 0, 1) * swing).sum(axis=0) - v_pu
        at_least, at_most = (
            np.clip((here + np.float32(edge_pu) - below) / swing, 0, 1).sum(axis=0) - 2
            for edge_pu in (self._low_pu, self._high_pu)
        )
        at_least[~heeded], at_most[~heeded] = -2, 2
        return nearest_zero(self._by_zone.reduce(np.maximum, at_least), self._by_zone.reduce(np.minimum, at_most))

    @cached_property
    def _swings(self) -> tuple[Array, Array]:
        """For each of the table's four segments and each bus: its rise before the segment, and within it.

        Zones are probed apart and their effects added as magnitudes. Steps by such a slope never overshoot, even
        where one phase pushes another the opposite way.
        """
        plant, devices = self._plant, self._plant.scenario.devices
        full = plant.table(np.ones_like(plant.kw), (plant.soc_min + plant.soc_max) / 2, plant.kw)
        kw, kvar = (np.diff(power, axis=0) for power in full.power(CORNERS[:, None]))
        probe = np.unique(devices.zone, return_inverse=True)[1] % _MAX_PROBES
        swing = np.full((len(kw), len(self._buses)), _LEAST_SWING_PU, np.float32)
        for number in np.unique(probe):
            swing += abs(plant.network.response(kw * (probe == number), kvar * (probe == number))[:, self._buses])
        return np.cumsum(swing, axis=0) - swing, swing
