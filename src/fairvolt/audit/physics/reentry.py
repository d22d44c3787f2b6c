"""The cap on the kW of an inverter that returns to service. Its vars are back at once, so it answers like any other."""

import numpy as np

from fairvolt.audit.physics.plant import Plant
from fairvolt.grid.block import Block
from fairvolt.grid.trips import Service
from fairvolt.units import TICK_S, Array

_NEARLY_BACK = np.nextafter(np.float32(1), np.float32(0))


class Reentry:
    """A ramp whose start was not seen is taken to have come only as far as the output shows."""

    lasting = ("_share",)

    def __init__(self, plant: Plant) -> None:
        self._rated_kw, self._share = np.minimum(plant.kw, plant.kva), np.ones(len(plant.kw), np.float32)
        self._rise = np.float32(TICK_S / max(plant.scenario.inverters.reenter_ramp_s, TICK_S))

    def feed(self, block: Block) -> Array | None:
        """(ticks, devices), either way, and infinite for any other inverter. None if all are in service."""
        if not np.count_nonzero(block.service):
            self._share[:] = 1
            return None
        cap_kw = np.full(block.p_kw.shape, np.inf, np.float32)
        for at, service in enumerate(block.service):
            rated_kw, returns = self._rated_kw * block.scale[at], service == Service.REENTERING
            risen = np.minimum(self._share * (self._share < 1) + self._rise, _NEARLY_BACK)
            shown = np.minimum(abs(block.p_kw[at]) / np.maximum(rated_kw, 1e-9), _NEARLY_BACK)
            has_ceased = service == Service.CEASED  # which does not stop the ramp
            ramps = returns | has_ceased & (self._share < 1)
            self._share[:] = np.where(ramps, np.maximum(risen, shown), has_ceased | (service == Service.IN_SERVICE))
            cap_kw[at, returns] = (self._share * rated_kw)[returns]
        return cap_kw
