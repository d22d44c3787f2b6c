"""Shocks: the voltage that a bus would have without control moves by more than 0.01 pu within 10 s."""

import numpy as np

from fairvolt.audit.groups import DEADLINE_TICKS
from fairvolt.audit.plant import ROUNDING_PU, Plant
from fairvolt.audit.roster import NEVER
from fairvolt.audit.stretch import Stretch
from fairvolt.units import TICKS_PER_S, Array

SHOCK_PU = 0.01
SETTLE_TICKS = 30 * TICKS_PER_S  # after a shock, until fairness is due and short spells add up

_KEPT_TICKS = DEADLINE_TICKS + TICKS_PER_S
_KEPT_S = DEADLINE_TICKS // TICKS_PER_S


class Shocks:
    """A shock is dated when its move is complete: a step is one shock at one tick, not one for the next 10 s."""

    def __init__(self, plant: Plant) -> None:
        buses = len(plant.scenario.buses)
        self.of_bus = np.full(buses, -NEVER)  # the tick of its last shock
        self._from = np.full(buses, -1)  # the tick from which that shock was measured
        self._history = np.empty((_KEPT_TICKS, buses), np.float32)
        # The least and most of each second that the history touches.
        self._least_pu, self._most_pu = np.empty((2, _KEPT_S + 1, buses), np.float32)
        self._latest = np.full(len(plant.scenario.zones) + 1, -NEVER)
        self._next_tick = -1
        self.note_wires(plant, self._latest)

    def note_wires(self, plant: Plant, switched_at: Array) -> None:
        """A switching is a shock to its zones, however little it moves their voltage."""
        devices, has_zone = plant.scenario.devices, np.flatnonzero(plant.zone_of_bus >= 0)
        self._bus, self._zone = np.r_[has_zone, devices.bus], np.r_[plant.zone_of_bus[has_zone], devices.zone]
        self._latest = np.maximum(self._latest, switched_at)
        np.maximum(self.of_bus, switched_at[plant.zone_of_bus], out=self.of_bus)

    def feed(self, stretch: Stretch, bare: Array) -> Array:
        """(ticks, zones): the tick of each zone's latest shock in `bare`. A last column is for buses of no zone."""
        if stretch.first_tick != self._next_tick:
            self._history[:] = self._least_pu[:] = self._most_pu[:] = bare[0]
        self._next_tick = stretch.first_tick + len(stretch)
        self._history[stretch.ticks % _KEPT_TICKS] = bare
        least, most, second = bare.min(axis=0), bare.max(axis=0), stretch.first_tick // TICKS_PER_S % (_KEPT_S + 1)
        if stretch.first_tick % TICKS_PER_S:
            least, most = np.minimum(least, self._least_pu[second]), np.maximum(most, self._most_pu[second])
        self._least_pu[second], self._most_pu[second] = least, most
        buses = np.flatnonzero(
            np.maximum(most - self._least_pu.min(axis=0), self._most_pu.max(axis=0) - least) > SHOCK_PU
        )
        latest = np.tile(self._latest, (len(stretch), 1))
        if not len(buses):
            return latest
        from fairvolt.audit.shock_search import find_shocks

        span = stretch.first_tick, len(stretch), DEADLINE_TICKS
        at_bus = find_shocks(self._history, buses, *span, SHOCK_PU + ROUNDING_PU, self._from)
        for at in np.flatnonzero(at_bus.any(axis=1)):
            self.of_bus[buses[at_bus[at]]] = tick = stretch.ticks[at]
            latest[at:, self._zone[self.of_bus[self._bus] == tick]] = tick
        self._latest = latest[-1]
        return latest
