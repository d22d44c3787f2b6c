"""The linear model of a radial, balanced network.

Sums run in fixed point. Integers add exactly, so a bus's voltage is the same to the last bit whichever other sources
are solved with it.
"""

from math import prod
from typing import NamedTuple

import numpy as np

from fairvolt.array_types import DoubleTable, GivenDoubleTable, IndexTable, Uint32s
from fairvolt.compiled import Doubles, Indices, inlined, kernel
from fairvolt.grid.network import Rest
from fairvolt.grid.tree import Tree
from fairvolt.scenario.model import Buses, Scenario
from fairvolt.units import Array

_STEPS_PER_KW = 2.0**30  # up to 8e9 kW in a branch
_STEPS_PER_PU = 2.0**48  # up to 32,768 pu


def branch_pu(buses: Buses) -> tuple[Array, Array]:
    """The rise over each bus's branch for a kW, and for a kvar, injected at or below it."""
    base = (buses.parent >= 0) / (1000 * buses.kv**2)
    return buses.r_ohm * base, buses.x_ohm * base


class _Wires(NamedTuple):
    parent: Uint32s  # a source is its own
    downward: Uint32s  # the buses that have others below them, each after its parent
    leaves: Uint32s  # most buses are homes, with nothing below them
    pu_per_kw_step: Doubles
    pu_per_kvar_step: Doubles


class BalancedNetwork:
    """Implements `network.Network` for finite inputs. Each bus follows the `source_pu` of its source's row."""

    def __init__(self, scenario: Scenario, dead: Array | None = None) -> None:
        """A `dead` bus has no parent, and is at 0 pu."""
        self._dead = np.empty(0, int) if dead is None else np.flatnonzero(dead)
        self.steppers = np.empty(0, np.int16)
        self._buses = buses = scenario.buses
        self._tree = tree = Tree(buses.parent)
        self._source = tree.bus[tree.root][tree.place]
        self._device_bus, self._every_bus = scenario.devices.bus.astype(np.intp), np.arange(len(buses))
        parent = np.where(buses.parent < 0, self._every_bus, buses.parent).astype(np.uint32)
        in_trunk = np.isin(self._every_bus, parent)
        order = tree.bus[in_trunk[tree.bus]].astype(np.uint32), np.flatnonzero(~in_trunk).astype(np.uint32)
        self._wires = _Wires(parent, *order, *(rise / _STEPS_PER_KW for rise in branch_pu(buses)))
        self._unpowered: tuple[Array, Array, Array] | None = None

    def voltages(self, kw: Array, kvar: Array, load: Array, source_pu: Array) -> Array:
        return self._without_devices(load, source_pu) + self.response(kw, kvar)

    def at_rest(self, kw: Array, kvar: Array, load: Array, source_pu: Array, start: Array | None = None) -> Rest:
        return Rest(self.voltages(kw, kvar, load, source_pu), self.steppers)

    def response(self, kw: Array, kvar: Array) -> Array:
        return self._rise(self._device_bus, kw, kvar)

    def held_response(self, kw: Array, kvar: Array) -> Array:
        return self.response(kw, kvar)

    def held_band_pu(self) -> Array:
        return np.zeros(len(self._buses))

    def sensitivity(self, bus: int) -> tuple[Array, Array]:
        place = self._tree.place
        on_path = (place <= place[bus]) & (self._tree.end[place] > place[bus])
        per_mw = np.stack([self._wires.pu_per_kw_step, self._wires.pu_per_kvar_step]) * (1000 * _STEPS_PER_KW * on_path)
        _sum_from_source(self._wires, per_mw, np.empty(len(place), np.intp))
        per_kw, per_kvar = self.at_devices(per_mw) / 1000
        return per_kw, per_kvar

    def at_devices(self, v_pu: Array) -> Array:
        return v_pu.take(self._device_bus, axis=-1)

    def advance(self, leased: Array | None = None, by: Array | None = None) -> None:
        """A balanced network has no steppers."""

    def _rise(self, bus: Array, kw: Array, kvar: Array) -> Array:
        """For things that each sit on one `bus`."""
        if kw.shape != kvar.shape:
            kw, kvar = np.broadcast_arrays(kw, kvar)
        batch, cases, buses = kw.shape[:-1], prod(kw.shape[:-1]), len(self._every_bus)
        kw, kvar = (np.ascontiguousarray(power, float).reshape(cases, len(bus)) for power in (kw, kvar))
        rise = np.empty((cases, buses))
        _rise_over_branches(self._wires, bus, kw, kvar, np.empty((buses, 2), np.intp), rise)
        _sum_from_source(self._wires, rise, np.empty(buses, np.intp))
        return rise.reshape(*batch, buses)

    def _without_devices(self, load: Array, source_pu: Array) -> Array:
        # Weather hands out the same read-only arrays for as long as nothing moves.
        if self._unpowered is not None and self._unpowered[0] is load and self._unpowered[1] is source_pu:
            return self._unpowered[2]
        fall = self._rise(self._every_bus, load * self._buses.load_kw, load * self._buses.load_kvar)
        v_pu = source_pu.take(self._source, axis=-1) - fall
        v_pu[..., self._dead] = 0
        if all(given.flags.owndata and not given.flags.writeable for given in (load, source_pu)):
            self._unpowered = load, source_pu, v_pu
        return v_pu


@kernel
def _rise_over_branches(
    wires: _Wires, bus_of: Indices, kw: GivenDoubleTable, kvar: GivenDoubleTable, flow: IndexTable, rise_pu: DoubleTable
) -> None:
    """Tables have a row for each case. `flow` is room for what is injected at and below each bus."""
    for case in range(len(kw)):
        for bus in range(len(flow)):
            flow[bus, 0] = flow[bus, 1] = 0
        for at in range(len(bus_of)):
            flow[bus_of[at], 0] += int(kw[case, at] * _STEPS_PER_KW)
            flow[bus_of[at], 1] += int(kvar[case, at] * _STEPS_PER_KW)
        for at in range(len(wires.leaves)):
            rise_pu[case, wires.leaves[at]] = _passed_up(wires, flow, wires.leaves[at])
        for at in range(len(wires.downward) - 1, -1, -1):
            rise_pu[case, wires.downward[at]] = _passed_up(wires, flow, wires.downward[at])


@inlined
def _passed_up(wires: _Wires, flow: Array, bus: int) -> float:
    kw_steps, kvar_steps = flow[bus, 0], flow[bus, 1]
    flow[wires.parent[bus], 0] += kw_steps
    flow[wires.parent[bus], 1] += kvar_steps
    return wires.pu_per_kw_step[bus] * kw_steps + wires.pu_per_kvar_step[bus] * kvar_steps


@kernel
def _sum_from_source(wires: _Wires, rise_pu: DoubleTable, steps: Indices) -> None:
    """The rise over each bus's own branch becomes that over its whole path."""
    for case in range(len(rise_pu)):
        for at in range(len(wires.downward)):
            bus = wires.downward[at]
            above = steps[wires.parent[bus]] if wires.parent[bus] != bus else 0
            steps[bus] = above + int(rise_pu[case, bus] * _STEPS_PER_PU)
            rise_pu[case, bus] += above * (1 / _STEPS_PER_PU)
        for at in range(len(wires.leaves)):
            bus = wires.leaves[at]
            rise_pu[case, bus] += steps[wires.parent[bus]] * (1 / _STEPS_PER_PU)
