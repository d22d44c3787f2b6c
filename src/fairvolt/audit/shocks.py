"""Shocks: the voltage that a bus would have without control moves by more than 0.01 pu within 10 s."""

import numpy as np

from fairvolt.array_types import FlagTable, FloatTable
from fairvolt.audit.columns import Reals
from fairvolt.audit.groups import DEADLINE_TICKS
from fairvolt.audit.plant import ROUNDING_PU, Plant
from fairvolt.audit.roster import NEVER
from fairvolt.audit.stretch import Stretch
from fairvolt.compiled import Flags, Floats, Indices, kernel, maximum, minimum, where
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
        may_have = np.empty(bare.shape[1], bool)
        _note(bare, stretch.first_tick, self._history, self._least_pu, self._most_pu, may_have)
        latest = self._latest[None].repeat(len(stretch), axis=0)
        if not len(buses := np.flatnonzero(may_have)):
            return latest
        at_bus = np.zeros((len(stretch), len(buses)), bool)
        _search(self._history, buses, stretch.first_tick, self._from, np.empty(_KEPT_TICKS, np.float32), at_bus)
        for at in np.flatnonzero(at_bus.any(axis=1)):
            self.of_bus[buses[at_bus[at]]] = tick = stretch.ticks[at]
            latest[at:, self._zone[self.of_bus[self._bus] == tick]] = tick
        self._latest = latest[-1]
        return latest


@kernel
def _note(
    bare_pu: Reals, first_tick: int, history_pu: FloatTable, least_pu: FloatTable, most_pu: FloatTable, may_have: Flags
) -> None:
    """Keeps the rings up. Only a bus that has moved, and is far from an extreme that is kept, may have a shock."""
    second, buses = first_tick // TICKS_PER_S % len(least_pu), len(may_have)
    least, most = least_pu[second], most_pu[second]
    for bus in range(buses):
        may_have[bus] = False
    for at in range(len(bare_pu)):
        tick, begins = first_tick + at, (first_tick + at) % TICKS_PER_S == 0
        was, now = history_pu[(tick - 1) % _KEPT_TICKS], history_pu[tick % _KEPT_TICKS]
        for bus in range(buses):
            now[bus] = v_pu = bare_pu[at, bus]
            may_have[bus] |= v_pu != was[bus]
            least[bus], most[bus] = (
                where(begins, v_pu, minimum(least[bus], v_pu)),
                where(begins, v_pu, maximum(most[bus], v_pu)),
            )
    for bus in range(buses):
        furthest_pu = 0.0
        for kept in range(_KEPT_S + 1):
            furthest_pu = maximum(
                furthest_pu, maximum(most[bus] - least_pu[kept, bus], most_pu[kept, bus] - least[bus])
            )
        may_have[bus] &= furthest_pu > SHOCK_PU


@kernel
def _search(
    history_pu: Reals, buses: Indices, first_tick: int, measured_from: Indices, series: Floats, shocked: FlagTable
) -> None:
    """Each bus's last 10 s, at each tick. `measured_from` is kept up."""
    window, shock_pu = DEADLINE_TICKS, np.float64(SHOCK_PU + ROUNDING_PU)
    oldest = first_tick - window
    for column, bus in enumerate(buses):
        start = max(measured_from[bus] + 1 - oldest, 0)
        slot, least, most = (oldest + start) % _KEPT_TICKS, np.float64(np.inf), np.float64(-np.inf)
        for now in range(start, window + len(shocked)):
            series[now] = v_pu = history_pu[slot, bus]
            slot = slot + 1 if slot + 1 < _KEPT_TICKS else 0
            # The extremes may lie too far back, so they only say when a search is needless.
            if now >= window and max(v_pu - least, most - v_pu) > shock_pu and v_pu != series[now - 1]:
                least, most = np.float64(np.inf), np.float64(-np.inf)
                for then in range(now - 1, max(now - window, start) - 1, -1):
                    if abs(series[then] - v_pu) > shock_pu:
                        shocked[now - window, column], measured_from[bus], start = True, oldest + then, then + 1
                        break
                    least, most = min(least, series[then]), max(most, series[then])
            least, most = min(least, v_pu), max(most, v_pu)
