"""Polled inverters: each renews its readings and takes its set-point on its own beat, then waits to move."""

import numpy as np

from fairvolt import chance
from fairvolt.grid import hardware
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

    def age_ticks(self, tick: int | Array) -> Array:
        """How long ago each device was last polled; 0 on its beat."""
        return (tick - self.offset_ticks) % self.period_ticks


class Held:
    """Values that are renewed on each device's beat, and at once for a device that has none yet."""

    def __init__(self, beats: Beats, quantities: int) -> None:
        self._beats = beats
        self._values = np.zeros((quantities, len(beats.period_ticks)), np.float32)
        self._unread = np.ones(len(beats.period_ticks), bool)

    def at(self, tick: int, *present: Array) -> tuple[Array, ...]:
        if self._beats.every_tick:
            return present
        self._values = np.where((self._beats.age_ticks(tick) == 0) | self._unread, present, self._values)
        self._unread[:] = False
        return tuple(self._values)


class DeadTime:
    """The way from the set-point in force to the one that the power stage follows."""

    def __init__(self, beats: Beats) -> None:
        self._beats = beats
        self._taken = np.zeros((2, len(beats.period_ticks)), np.float32)
        self._waiting = np.zeros((beats.longest_dead_ticks + 1, *self._taken.shape), np.float32)

    def followed(self, tick: int, set_point: Array, unpolled: Array) -> Array:
        """The kvar of `unpolled` devices is their own curve's, which waits for no poll."""
        beats, depth, kvar = self._beats, len(self._waiting), set_point[1]
        if not beats.every_tick:
            set_point = self._taken = np.where(beats.age_ticks(tick) == 0, set_point, self._taken)
            np.copyto(set_point[1], kvar, where=unpolled)
        if depth == 1:
            return set_point
        self._waiting[tick % depth] = set_point
        return np.take_along_axis(self._waiting, ((tick - beats.dead_ticks) % depth)[None, None], axis=0)[0]


def _ticks(seconds: Array) -> Array:
    return np.round(seconds * TICKS_PER_S).astype(np.int64)
