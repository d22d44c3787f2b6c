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
_TINY = np.float32(1e-9)
_ABOVE_ANY_SUN = -1.0


class AskedLimits(NamedTuple):
    """By the last command of each controller."""

    depth: Floats
    cited_tick: Indices


class PowerLimits:
    """Each goes to the depth that is asked, behind its poll, its dead time and its lag.

    A limit and the set-point share one ramp: the limit takes what the set-point leaves of each step.
    A depth of 0 is no limit. In a sun of over 1, a limit comes and goes through depths below 0.
    Every array has a device on its last axis.
    """

    def __init__(self, scenario: Scenario, beats: Beats) -> None:
        devices = scenario.devices
        self._is_roof = (devices.kind == SOLAR) & (devices.kw > 0)
        self._kw = np.where(self._is_roof, devices.kw, 1)
        self._most_sun = np.where(self._is_roof, devices.kw_max / self._kw, 0)
        self._step = (devices.ramp_kw_s * TICK_S / self._kw).astype(np.float32)
        self._decay = np.exp(-TICK_S / np.maximum(hardware.lag_s(scenario), 1e-9)).astype(np.float32)
        self._dead_time, self._is_at_work = DeadTime(beats, axes=1), True
        self._ramped, self.depth, self._set_kw = np.zeros((3, len(devices)), np.float32)
        self._scale = np.full(len(devices), np.inf, np.float32)

    @property
    def motion(self) -> Motion:
        return {**self._depths, "limit_beside_kw": self._set_kw}

    @property
    def _depths(self) -> Motion:
        delayed = {f"limit_{name}": values for name, values in self._dead_time.motion.items()}
        return delayed | {"limit_ramped": self._ramped, "limit_depth": self.depth}

    def step(self, asked: AskedLimits, tick: int, enrolled: Array, scale: Array, sun: Array, set_kw: Array) -> Array:
        """Once the set-points have moved. Returns each one's depth."""
        if self._is_at_work or asked.depth.any():
            asked.depth[(tick - asked.cited_tick > COMMAND_LIFE_TICKS) | ~(enrolled & self._is_roof)] = 0
            self._follow_scale(np.maximum(scale, _TINY))
            self._ramp(aim := self._aim(asked.depth, sun), set_kw - self._set_kw)
            self._lag(tick, aim)
            self._is_at_work = any(values.any() for values in self._depths.values())
        self._set_kw[:] = set_kw
        return self.depth

    def _follow_scale(self, scale: Array) -> None:
        """A higher rating must not speed up a move that is under way."""
        if len(rows := np.flatnonzero(scale > self._scale)):
            depth, share = self.depth[rows], self._scale[rows] / scale[rows]
            for values in self._depths.values():
                values[..., rows] = depth + (values[..., rows] - depth) * share
        self._scale = scale

    def _aim(self, asked: Array, sun: Array) -> Array:
        """A limit begins and ends where it takes nothing off."""
        free = np.minimum(1 - np.minimum(sun, self._most_sun), 0).astype(np.float32)
        is_asked, is_bright = asked > 0, free < 0
        begins, ends = is_asked & is_bright & (self.depth == 0), ~is_asked & (self.depth < 0) & (self.depth <= free)
        if len(rows := np.flatnonzero(begins | ends)):
            for values in self._depths.values():
                values[..., rows] = np.where(begins, free, 0)[rows]
        return np.where(~is_asked & is_bright & (self.depth != 0), np.float32(_ABOVE_ANY_SUN), asked)

    def _ramp(self, aim: Array, raised_kw: Array) -> None:
        step = self._step / self._scale
        raised = np.nan_to_num(raised_kw / (self._kw * self._scale)).clip(-step, step).astype(np.float32)
        least, most = self._ramped - step + raised.clip(min=0), self._ramped + step + raised.clip(max=0)
        self._ramped[:] = aim.clip(least, most)

    def _lag(self, tick: int, aim: Array) -> None:
        (followed,) = self._dead_time.followed(tick, self._ramped[None], np.zeros_like(self._is_roof))
        gap = (self.depth - followed) * self._decay
        depth = followed + gap * (abs(gap) > _SETTLED)
        self.depth[:] = np.where((depth == 0) & (aim != 0) & (self.depth != 0), _TINY, depth)  # 0 would free it
