"""The export limit that a roof holds for its controller. As on a real inverter, it ends unless it is renewed."""

from typing import NamedTuple

import numpy as np

from fairvolt.compiled import Floats, Indices
from fairvolt.grid import hardware
from fairvolt.grid.motion import Motion
from fairvolt.grid.polling import Beats, DeadTime
from fairvolt.scenario.model import Scenario
from fairvolt.units import COMMAND_LIFE_TICKS, SOLAR, TICK_S, Array

_SETTLED = 1e-4  # a depth that is left to decay would never quite arrive


class AskedLimits(NamedTuple):
    """By the last command of each controller."""

    depth: Floats
    cited_tick: Indices


class PowerLimits:
    """Each goes to the depth that is asked at its ramp limit, behind its poll, its dead time and its lag.

    Every array has a device on its last axis.
    """

    def __init__(self, scenario: Scenario, beats: Beats) -> None:
        devices = scenario.devices
        self._is_roof = (devices.kind == SOLAR) & (devices.kw > 0)
        self._step = (devices.ramp_kw_s * TICK_S / np.where(self._is_roof, devices.kw, 1)).astype(np.float32)
        self._decay = np.exp(-TICK_S / np.maximum(hardware.lag_s(scenario), 1e-9)).astype(np.float32)
        self._dead_time, self._is_at_work = DeadTime(beats, axes=1), True
        self._ramped, self.depth = np.zeros((2, len(devices)), np.float32)

    @property
    def motion(self) -> Motion:
        delayed = {f"limit_{name}": values for name, values in self._dead_time.motion.items()}
        return delayed | {"limit_ramped": self._ramped, "limit_depth": self.depth}

    def step(self, asked: AskedLimits, tick: int, enrolled: Array) -> Array:
        """Returns each one's depth."""
        if not (self._is_at_work or asked.depth.any()):
            return self.depth
        asked.depth[(tick - asked.cited_tick > COMMAND_LIFE_TICKS) | ~(enrolled & self._is_roof)] = 0
        self._ramped[:] = asked.depth.clip(self._ramped - self._step, self._ramped + self._step)
        (followed,) = self._dead_time.followed(tick, self._ramped[None], np.zeros_like(enrolled))
        gap = (self.depth - followed) * self._decay
        self.depth[:] = followed + gap * (abs(gap) > _SETTLED)
        self._is_at_work = any(values.any() for values in self.motion.values())
        return self.depth
