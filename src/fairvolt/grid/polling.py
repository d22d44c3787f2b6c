"""Polled inverters: each renews its readings and takes its set-point on its own beat, then waits to move."""

from typing import Annotated

import numpy as np

from fairvolt import chance
from fairvolt.array_types import FloatTable
from fairvolt.compiled import Flags, Floats, Indices, array_of, kernel, where
from fairvolt.grid import hardware
from fairvolt.grid.motion import Motion
from fairvolt.scenario.model import Scenario
from fairvolt.units import TICKS_PER_S, Array


class Beats:
    """When each device is polled: at the ticks where `tick % period_ticks == offset_ticks`."""

    def __init__(self, scenario: Scenario) -> None:
        devices = scenario.devices
        self.period_ticks = np.maximum(_ticks(hardware.poll_s(scenario)), 1)
        self.dead_ticks = _ticks(hardware.dead_s(scenario))
        # Counting the common value keeps this the same when a device joins.
        self.longest_dead_ticks = int(self.dead_ticks.max(initial=round(scenario.inverters.dead_s * TICKS_PER_S)))
        share = chance.uniform(chance.keys(scenario.seed, "poll beat", devices.id), 0)
        self.offset_ticks = (share * self.period_ticks).astype(np.int64)
        self.every_tick = bool((self.period_ticks == 1).all())
        self._polled = 0, self.offset_ticks == 0

    def age_ticks(self, tick: int | Array) -> Array:
        """How long ago each device was last polled; 0 on its beat."""
        return (tick - self.offset_ticks) % self.period_ticks

    def polled(self, tick: int) -> Array:
        if tick != self._polled[0]:
            self._polled = tick, np.empty(len(self.period_ticks), bool)
            _on_beat(self.offset_ticks, self.period_ticks, *self._polled)
        return self._polled[1]


class Held:
    """Values that are renewed on each device's beat, and at once for a device that has none yet.

    What it returns is valid until the next call.
    """

    def __init__(self, beats: Beats, quantities: int) -> None:
        self._beats = beats
        self._values = np.zeros((quantities, len(beats.period_ticks)), np.float32)
        self._unread = np.ones(len(beats.period_ticks), bool)

    def at(self, tick: int, *present: Array) -> tuple[Array, ...]:
        if self._beats.every_tick:
            return present
        renewed = self._beats.polled(tick) | self._unread
        for values, new in zip(self._values, present, strict=True):
            _renew(values, np.asarray(new, np.float32), renewed)
        self._unread[:] = False
        return tuple(self._values)


class DeadTime:
    """The way from the set-point in force to the one that the power stage follows."""

    def __init__(self, beats: Beats, axes: int = 2) -> None:
        self._beats = beats
        self._taken = np.zeros((axes, len(beats.period_ticks)), np.float32)
        self._waiting = np.zeros((beats.longest_dead_ticks + 1, *self._taken.shape), np.float32)

    @property
    def motion(self) -> Motion:
        return {"taken": self._taken, "waiting": self._waiting}

    def followed(self, tick: int, set_point: Array, *of_curves: Array) -> Array:
        """For each axis, `of_curves` flags the set-points that are a curve's, which waits for no poll."""
        beats, depth = self._beats, len(self._waiting)
        if not beats.every_tick:
            for taken, asked, of_curve in zip(self._taken, set_point, of_curves, strict=True):
                _renew(taken, asked, beats.polled(tick) | of_curve)
            set_point = self._taken
        if depth == 1:
            return set_point
        self._waiting[tick % depth] = set_point
        _from_the_ring(self._waiting, tick % depth, beats.dead_ticks, followed := np.empty_like(set_point))
        return followed


@kernel
def _on_beat(offset_ticks: Indices, period_ticks: Indices, tick: int, polled: Flags) -> None:
    for row in range(len(polled)):  # doubles are exact here, and only their division is vectorized
        periods = (tick - offset_ticks[row]) / period_ticks[row]
        polled[row] = periods == np.floor(periods)


@kernel
def _renew(values: Floats, new: Floats, renewed: Flags) -> None:
    for row in range(len(values)):
        values[row] = where(renewed[row], new[row], values[row])


@kernel
def _from_the_ring(
    ring: Annotated[Array, array_of(np.float32, 3)], newest: int, age_ticks: Indices, followed: FloatTable
) -> None:
    for row in range(len(age_ticks)):
        slot = newest - age_ticks[row]  # a negative one counts from the end
        for axis in range(len(followed)):
            followed[axis, row] = ring[slot, axis, row]


def _ticks(seconds: Array) -> Array:
    return np.round(seconds * TICKS_PER_S).astype(np.int64)
