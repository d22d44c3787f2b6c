"""Shocks: the voltage that a bus would have without control moves by more than 0.01 pu within 10 s."""

import numpy as np

from fairvolt.array_types import FlagTable, FloatTable
from fairvolt.audit.groups.grouping import DEADLINE_TICKS
from fairvolt.audit.groups.roster import NEVER
from fairvolt.audit.physics.plant import ROUNDING_PU, Plant
from fairvolt.audit.stream.columns import Reals, differs
from fairvolt.audit.stream.stretch import Stretch
from fairvolt.compiled import Flags, Floats, Indices, double, kernel, maximum, minimum, where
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
        self._next_tick, self._still_ticks = -1, 0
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
        latest = self._latest[None].repeat(len(stretch), axis=0)
        moves = _moves(bare, self._history[(stretch.first_tick - 1) % _KEPT_TICKS])
        self._still_ticks = 0 if moves else self._still_ticks + len(stretch)
        if self._still_ticks > _KEPT_TICKS + 3 * TICKS_PER_S:  # the rings hold nothing else by now
            return latest
        may_have = np.empty(bare.shape[1], bool)
        _note(bare, stretch.first_tick, self._history, self._least_pu, self._most_pu, may_have)
        if not len(buses := np.flatnonzero(may_have)):
            return latest
        at_bus = np.zeros((len(stretch), len(buses)), bool)
        least_pu, most_pu = (np.full(len(may_have), none, np.float32) for none in (np.inf, -np.inf))
        _search(self._history, buses, stretch.first_tick, self._from, least_pu, most_pu, at_bus)
        for at in np.flatnonzero(at_bus.any(axis=1)):
            self.of_bus[buses[at_bus[at]]] = tick = stretch.ticks[at]
            latest[at, self._zone[self.of_bus.take(self._bus) == tick]] = tick
            latest[at:] = latest[at]
        self._latest = latest[-1]
        return latest


@kernel
def _moves(bare_pu: Reals, was_pu: Floats) -> bool:
    return differs(bare_pu, was_pu)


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
    history_pu: Reals,
    buses: Indices,
    first_tick: int,
    measured_from: Indices,
    least_pu: Floats,
    most_pu: Floats,
    shocked: FlagTable,
) -> None:
    """Each bus's last 10 s, at each tick. `measured_from` is kept up, and the extremes come as those of nothing."""
    shock_pu = double(SHOCK_PU + ROUNDING_PU)
    for tick in range(first_tick - DEADLINE_TICKS, first_tick):
        then_pu = history_pu[tick % _KEPT_TICKS]
        for bus in range(len(least_pu)):
            counts, v_pu = tick > measured_from[bus], then_pu[bus]
            least_pu[bus] = where(counts & (v_pu < least_pu[bus]), v_pu, least_pu[bus])
            most_pu[bus] = where(counts & (v_pu > most_pu[bus]), v_pu, most_pu[bus])
    for column, bus in enumerate(buses):
        least, most = double(least_pu[bus]), double(most_pu[bus])
        for tick in range(max(first_tick, measured_from[bus] + 1), first_tick + len(shocked)):
            slot = tick % _KEPT_TICKS  # a negative one counts from the end
            v_pu = history_pu[slot, bus]
            # The extremes may lie too far back, so they only say when a search is needless.
            if max(v_pu - least, most - v_pu) > shock_pu and v_pu != history_pu[slot - 1, bus]:
                least, most = double(np.inf), double(-np.inf)
                for back in range(1, min(DEADLINE_TICKS + 1, tick - measured_from[bus])):
                    if abs(history_pu[slot - back, bus] - v_pu) > shock_pu:
                        shocked[tick - first_tick, column], measured_from[bus] = True, tick - back
                        break
                    least, most = min(least, history_pu[slot - back, bus]), max(most, history_pu[slot - back, bus])
            least, most = min(least, v_pu), max(most, v_pu)
