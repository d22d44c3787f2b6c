"""A limit that lapses with its controller is no weather, so neither that nor its return is a shock."""

import numpy as np

from fairvolt.audit.physics.plant import Plant
from fairvolt.audit.stream.stretch import Stretch
from fairvolt.units import COMMAND_LIFE_TICKS, Array

_BACK = 1e-3  # of a roof's kw, from the depth that it had


class Lapses:
    lasting = ("_kept_depth", "_has_lapsed")

    def __init__(self, plant: Plant) -> None:
        self._plant = plant
        self._kept_depth = np.zeros(len(plant.kind), np.float32)  # that each would have, had its commands gone on
        self._has_lapsed = np.zeros(len(plant.kind), bool)

    def feed(self, stretch: Stretch, ordered_depth: Array) -> Array | None:
        """(ticks, buses): what lapsed limits add to the voltage. Each device is surely under `ordered_depth`."""
        plant, block = self._plant, stretch.block
        if not (np.count_nonzero(self._kept_depth) or np.count_nonzero(block.limit_depth)):
            return None
        kept_depth = np.minimum(self._kept_depth, ordered_depth)
        is_uncommanded = ~stretch.running | (block.command_age_ticks > COMMAND_LIFE_TICKS).any(axis=0)
        is_short = block.limit_depth < kept_depth - _BACK
        is_short &= self._has_lapsed | is_uncommanded | stretch.changed("epoch")
        self._has_lapsed = is_short[-1] | is_uncommanded & (kept_depth > 0)
        self._kept_depth = np.where(is_short[-1], kept_depth, block.limit_depth[-1]).astype(np.float32)
        if not is_short.any():
            return None
        scale = block.scale * (plant.connected(block.enrolled) & (block.service == 0))
        kw = np.minimum(block.sun_kw, plant.kva * scale)
        kept_kw = np.where(is_short, np.minimum(kw, (1 - kept_depth) * plant.kw * scale), kw)
        plant.network.steppers = block.steppers[-1].copy()
        lapsed_pu, kept_pu = (plant.network.voltages(each, 0 * kw, *stretch.skies[-1][1:]) for each in (kw, kept_kw))
        return (lapsed_pu - kept_pu).astype(np.float32)
