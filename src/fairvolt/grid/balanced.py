"""The linear model of a radial, balanced network.

Sums run in fixed point. Integers add exactly, so a bus's voltage is the same to the last bit whichever other sources
are solved with it; and a running sum of integers is three times as fast as one of floats.
"""

import numpy as np

from fairvolt.grid.network import Rest
from fairvolt.grid.tree import Tree, prefix_sums
from fairvolt.scenario.model import Buses, Scenario
from fairvolt.units import Array

_STEPS_PER_KW = 2.0**30  # up to 8e9 kW in a branch
_STEPS_PER_PU = 2.0**48  # up to 32,768 pu


def branch_pu(buses: Buses) -> tuple[Array, Array]:
    """The rise over each bus's branch for a kW, and for a kvar, injected at or below it."""
    base = (buses.parent >= 0) / (1000 * buses.kv**2)
    return buses.r_ohm * base, buses.x_ohm * base


class _Flows:
    """For each bus, the sum of what is injected at and below it by things that each sit on one bus."""

    def __init__(self, tree: Tree, bus: Array) -> None:
        place = tree.place[bus]
        self._order = np.argsort(place, kind="stable")
        self._first, self._end = np.searchsorted(place[self._order], [tree.place, tree.end[tree.place]])

    def steps(self, power: Array) -> Array:
        totals = prefix_sums(power.take(self._order, axis=-1) * _STEPS_PER_KW, np.int64)
        flow = totals.take(self._end, axis=-1)
        flow -= totals.take(self._first, axis=-1)
        return flow


class BalancedNetwork:
    """Implements `network.Network` for finite inputs. Each bus follows the `source_pu` of its source's row."""

    def __init__(self, scenario: Scenario, dead: Array | None = None) -> None:
        """A `dead` bus has no parent, and is at 0 pu."""
        self._dead = np.empty(0, int) if dead is None else np.flatnonzero(dead)
        self.steppers = np.empty(0, np.int16)
        self._buses = buses = scenario.buses
        self._tree = tree = Tree(buses.parent)
        self._source = tree.bus[tree.root][tree.place]
        self._per_kw_step, self._per_kvar_step = (rise / _STEPS_PER_KW for rise in branch_pu(buses))
        self._device_bus = scenario.devices.bus.astype(np.intp)
        self._of_devices, self._of_loads = _Flows(tree, self._device_bus), _Flows(tree, np.arange(len(buses)))
        # Most buses are homes, with nothing below them. Paths are summed over the rest, the trunk.
        in_trunk = np.isin(np.arange(len(buses)), buses.parent) | (buses.parent < 0)
        trunk_row = np.r_[np.cumsum(in_trunk) - 1, -1]
        self._trunk = Tree(trunk_row[buses.parent[in_trunk]])
        self._trunk_bus = np.flatnonzero(in_trunk)[self._trunk.bus]
        self._hung_from = self._trunk.place[trunk_row[np.where(buses.parent < 0, np.arange(len(buses)), buses.parent)]]
        self._unpowered: tuple[Array, Array, Array] | None = None

    def voltages(self, kw: Array, kvar: Array, load: Array, source_pu: Array) -> Array:
        return self._without_devices(load, source_pu) + self.response(kw, kvar)

    def at_rest(self, kw: Array, kvar: Array, load: Array, source_pu: Array, start: Array | None = None) -> Rest:
        return Rest(self.voltages(kw, kvar, load, source_pu), self.steppers)

    def response(self, kw: Array, kvar: Array) -> Array:
        return self._rise(self._of_devices, kw, kvar)

    def held_response(self, kw: Array, kvar: Array) -> Array:
        return self.response(kw, kvar)

    def held_band_pu(self) -> Array:
        return np.zeros(len(self._buses))

    def sensitivity(self, bus: int) -> tuple[Array, Array]:
        place = self._tree.place
        on_path = (place <= place[bus]) & (self._tree.end[place] > place[bus])
        per_mw = np.stack([self._per_kw_step, self._per_kvar_step]) * (1000 * _STEPS_PER_KW * on_path)
        per_kw, per_kvar = self.at_devices(self._from_source(per_mw)) / 1000
        return per_kw, per_kvar

    def at_devices(self, v_pu: Array) -> Array:
        return v_pu.take(self._device_bus, axis=-1)

    def advance(self, leased: Array | None = None, by: Array | None = None) -> None:
        """A balanced network has no steppers."""

    def _rise(self, flows: _Flows, kw: Array, kvar: Array) -> Array:
        return self._from_source(self._per_kw_step * flows.steps(kw) + self._per_kvar_step * flows.steps(kvar))

    def _from_source(self, over_branch_pu: Array) -> Array:
        steps = (over_branch_pu.take(self._trunk_bus, axis=-1) * _STEPS_PER_PU).astype(np.int64)
        rise = (self._trunk.above(steps) * (1 / _STEPS_PER_PU)).take(self._hung_from, axis=-1)
        rise += over_branch_pu
        return rise

    def _without_devices(self, load: Array, source_pu: Array) -> Array:
        # Weather hands out the same read-only arrays for as long as nothing moves.
        if self._unpowered is not None and self._unpowered[0] is load and self._unpowered[1] is source_pu:
            return self._unpowered[2]
        fall = self._rise(self._of_loads, load * self._buses.load_kw, load * self._buses.load_kvar)
        v_pu = source_pu.take(self._source, axis=-1) - fall
        v_pu[..., self._dead] = 0
        if all(given.flags.owndata and not given.flags.writeable for given in (load, source_pu)):
            self._unpowered = load, source_pu, v_pu
        return v_pu
