"""Shocks: the voltage that a bus would have without control moves by more than 0.01 pu within 10 s."""

import numpy as np

from fairvolt.audit.groups import DEADLINE_TICKS
from fairvolt.audit.plant import ROUNDING_PU, Plant
from fairvolt.audit.roster import NEVER
from fairvolt.audit.stretch import Stretch
from fairvolt.units import TICKS_PER_S, Array

SHOCK_PU = 0.01

_KEPT_TICKS = DEADLINE_TICKS + TICKS_PER_S


class Shocks:
    """A shock is dated when its move is complete: a step is one shock at one tick, not one for the next 10 s."""

    def __init__(self, plant: Plant) -> None:
        self._plant = plant
        buses = len(plant.scenario.buses)
        self.of_bus = np.full(buses, -NEVER)  # the tick of its last shock
        self._from = np.full(buses, -1)  # the tick from which that shock was measured
        self._history = np.empty((_KEPT_TICKS, buses), np.float32)
        self._moves_pu = np.zeros(_KEPT_TICKS)
        devices, has_zone = plant.scenario.devices, np.flatnonzero(plant.zone_of_bus >= 0)
        self._bus, self._zone = np.r_[has_zone, devices.bus], np.r_[plant.zone_of_bus[has_zone], devices.zone]

    def feed(self, stretch: Stretch, bare: Array) -> Array:
        """(ticks, zones): whether the zone has a shock in these voltages without control."""
        slots = stretch.ticks % _KEPT_TICKS
        if stretch.first_tick == 0:
            self._history[:] = bare[0]
        moves = abs(np.diff(bare, axis=0, prepend=self._history[None, slots[0] - 1]))
        self._history[slots], self._moves_pu[slots] = bare, moves.max(axis=1, initial=0)
        shocked = np.zeros((len(stretch), len(self._plant.scenario.zones)), bool)
        if self._moves_pu.sum() <= SHOCK_PU or not self._moves_pu[slots].any():
            return shocked
        wide = np.ptp(self._history, axis=0) > SHOCK_PU
        for at, tick in enumerate(stretch.ticks):
            buses = np.flatnonzero(wide & (moves[at] > 0))
            if len(buses):
                self._look_back(buses, bare[at, buses], tick)
                shocked[at, self._zone[self.of_bus[self._bus] == tick]] = True
        return shocked

    def _look_back(self, buses: Array, v_pu: Array, tick: int) -> None:
        past = np.arange(tick - 1, max(tick - DEADLINE_TICKS - 1, self._from[buses].min()), -1)
        if len(past):
            far = abs(self._history[past % _KEPT_TICKS].take(buses, axis=1) - v_pu) > SHOCK_PU + ROUNDING_PU
            latest = past[far.argmax(axis=0)]
            new = far.any(axis=0) & (latest > self._from[buses])
            self._from[buses[new]], self.of_bus[buses[new]] = latest[new], tick
