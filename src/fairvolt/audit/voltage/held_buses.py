"""Which buses are held upstream as a group sees them, solved again only when that may have changed."""

import numpy as np

from fairvolt.audit.physics.plant import Plant
from fairvolt.audit.stream.stretch import Stretch
from fairvolt.audit.voltage.upstream import HELD_PU, Held, Upstream
from fairvolt.units import TICKS_PER_S, Array

KEPT_TICKS = 10 * TICKS_PER_S
NONE_HELD_TICKS = 30 * TICKS_PER_S


class HeldBuses:
    def __init__(self, plant: Plant) -> None:
        self.upstream = Upstream(plant)
        self._known: dict[bytes, tuple[int, Array, Held]] = {}  # with the tick, and the voltage without control then
        self._stretch: Stretch | None = None

    def of(self, stretch: Stretch, at: int, rows: Array, oldest_ticks: int) -> Held | None:
        """None if no bus is held."""
        if stretch.plant.scenario.circuit is None:  # nothing to solve, so nothing to keep
            held = self.upstream.held(stretch, at, rows, stretch.point(at))
            return held if np.count_nonzero(held.side) else None
        tick = stretch.first_tick + at
        if stretch is not self._stretch:
            self._forget_the_outdated(stretch)
        key = rows.tobytes() + stretch.commanded_steppers[at].tobytes()
        if key not in self._known or abs(tick - self._known[key][0]) > oldest_ticks:
            held = self.upstream.held(stretch, at, rows, stretch.point(at), stretch.commanded_steppers[at])
            self._known[key] = tick, stretch.voltages.bare_pu[at].copy(), held
        held = self._known[key][2]
        return held if np.count_nonzero(held.side) else None

    def _forget_the_outdated(self, stretch: Stretch) -> None:
        if self._stretch and self._stretch.plant is not stretch.plant:  # a switch has moved
            self._known = {}
        self._stretch = stretch
        self._known = {
            key: (tick, bare_pu, held)
            for key, (tick, bare_pu, held) in self._known.items()
            if stretch.first_tick - tick < (KEPT_TICKS if np.count_nonzero(held.side) else NONE_HELD_TICKS)
            and (abs(stretch.voltages.bare_pu[-1] - bare_pu)[held.side != 0] < HELD_PU / 2).all()
        }
