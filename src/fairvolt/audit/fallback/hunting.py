"""Promise 5 for standby curves: once all else has been still for 20 s, none goes there and back by 0.05 of ratio.

A curve rightly answers the weather, the taps and the controllers that still run, so a move one way is no hunting.
"""

import numpy as np

from fairvolt.audit.fairness.ratio_table import VAR_SHARE
from fairvolt.audit.fallback.forced_moves import STEADY_PU
from fairvolt.audit.physics.plant import Plant
from fairvolt.audit.results.tally import Tally
from fairvolt.audit.stream.stretch import Stretch
from fairvolt.units import TICKS_PER_S, Array

_SETTLE_TICKS = 20 * TICKS_PER_S
_SWING = 0.05
_WAYS = np.array([[1], [-1]], np.float32)


class Hunting:
    lasting = ("_still_ticks", "_furthest_pu", "_turned_at", "_moved")

    def __init__(self, plant: Plant, tally: Tally) -> None:
        self._plant, self._tally = plant, tally
        self._still_ticks = np.zeros(len(plant.kind), np.int64)
        # (up and down, devices), since it was last disturbed.
        self._furthest_pu, self._turned_at, self._moved = np.zeros((3, 2, len(plant.kind)))

    def feed(self, stretch: Stretch) -> None:
        plant, block = self._plant, stretch.block
        if (
            not (stretch.any_on_standby and (alone := np.all(stretch.on_standby, axis=0)).any())
            or stretch.grid_restarts.any()
        ):
            self._still_ticks[:] = 0
            return
        furthest_pu = (_WAYS * self._by_all_else_pu(stretch, alone)[:, None]).max(axis=0)
        self._furthest_pu = np.where(self._still_ticks > 0, np.maximum(self._furthest_pu, furthest_pu), furthest_pu)
        still = alone & (self._furthest_pu.sum(axis=0) < STEADY_PU) & ~_is_upset(stretch)
        watched = still & (self._still_ticks >= _SETTLE_TICKS + plant.delay_ticks)
        self._still_ticks = (self._still_ticks + len(stretch)) * still
        if not watched.any():
            self._turned_at[:], self._moved[:] = np.inf, 0
            return

        ways = _WAYS * (block.q_kvar / np.maximum(VAR_SHARE * plant.kva * stretch.scale, 1e-6))[:, None]
        turned_at = np.minimum(self._turned_at, np.minimum.accumulate(ways))
        rise, fall = moved = np.maximum(self._moved, (ways - turned_at).max(axis=0))
        wrong = watched & (moved.min(axis=0) >= _SWING)
        self._turned_at, self._moved = np.where(watched & ~wrong, turned_at[-1], np.inf), moved * (watched & ~wrong)
        self._tally.flag(
            "oscillates",
            wrong[None],
            plant.scenario,
            stretch.ticks[-1],
            lambda _, d: f"on its standby curve, its ratio rose by {rise[d]:.3f} and fell by {fall[d]:.3f}",
        )

    def _by_all_else_pu(self, stretch: Stretch, alone: Array) -> Array:
        """(ticks, devices): its voltage if the inverters that are left to their curves were neutral."""
        network, others = self._plant.network, ~alone | _is_upset(stretch)
        kw = stretch.block.p_kw - self._plant.neutral_kw(stretch.block.sun_kw, stretch.scale) - stretch.block.job_kw
        kw = kw * (others | self._plant.is_battery | stretch.block.cmd_kw.any(axis=0)) * stretch.block.enrolled
        return network.at_devices(stretch.voltages.bare_pu + network.response(kw, stretch.block.q_kvar * others))


def _is_upset(stretch: Stretch) -> Array:
    return stretch.misled | stretch.changed("service") | stretch.changed("scale")
