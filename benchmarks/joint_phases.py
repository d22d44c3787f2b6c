"""What solving the three phases' ratios jointly could gain at most: with perfect knowledge and no radio."""
from functools import cached_property
from multiprocessing import Pool
from tempfile import TemporaryDirectory

import numpy as np

from fairvolt.audit import least
from fairvolt.launch.campaign.draw import draw_case
from fairvolt.launch.compare import central
from fairvolt.simulation.simulate import simulate


class Joint(least.LeastRatio):
    """Solves anew every 2 s, the shortest slot of a plan."""

    slot, solved = 0, -1

    def solve(self, *present):
        if self.solved != Joint.slot:
            self.solved = Joint.slot
            super().solve(*present)
        return self._ratio.copy()


class Apart(Joint):
    """One step from the ratios in force, each zone by its own swing alone."""

    def solve(self, *present):
        if self.solved != Joint.slot:
            self._ratio = Joint.in_force.copy()
        return super().solve(*present)

    @cached_property
    def _swings(self):
        plant, zone = self._plant, self._plant.scenario.devices.zone
        full = plant.table(np.ones_like(plant.kw), (plant.soc_min + plant.soc_max) / 2, plant.kw)
        kw, kvar = (np.diff(power, axis=0) for power in full.power(least.CORNERS[:, None]))
        swing = np.full((len(kw), len(self._buses)), 1e-7, np.float32)
        for each in np.unique(zone):
            swing += abs(plant.network.response(kw * (zone == each), kvar * (zone == each))[:, self._buses]) * (self._zone == each)
        return np.cumsum(swing, axis=0) - swing, swing


class Paced(central.CentralControl):
    def step(self, tick, measurements):
        Joint.slot, Joint.in_force = (tick + 15) // 20, self._ratio
        return super().step(tick, measurements)


def run(task):
    seed, central.LeastRatio = task
    with TemporaryDirectory() as out:
        solve = Apart.solve

        def one_round(self, *present):
            least._MAX_ROUNDS = 1
            ratio, least._MAX_ROUNDS = solve(self, *present), 40
            return ratio

        Apart.solve = one_round
        summary = simulate(draw_case(seed, "feeders", "own").scenario, out, "central", jobs=1, record="light", node_factory=Paced)
        Apart.solve = solve
    return [name for name, each in summary["promises"].items() if not each["kept"]], summary["out_of_band_bus_s"]


for kind in (Joint, Apart):
    found = Pool(3).map(run, [(seed, kind) for seed in range(912000, 912060)], 1)
    print(kind.__name__, sum(bool(b) for b, _ in found), {n: sum(n in b for b, _ in found) for n in ("voltage", "fairness", "harm")}, sum(s for _, s in found), flush=True)
