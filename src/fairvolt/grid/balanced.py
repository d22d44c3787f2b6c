"""The linear model of a radial, balanced network.

Sums run in fixed point. Integers add exactly, so a bus's voltage is the same to the last bit whichever other sources
are solved with it.
"""

from math import prod
from typing import Annotated, NamedTuple

import numpy as np

from fairvolt.array_types import DoubleTable, GivenDoubleTable, Uint32s
from fairvolt.compiled import Indices, array_of, kernel
from fairvolt.grid.solution import Rest
from fairvolt.grid.tree import Tree, prefix_sums
from fairvolt.grid.weather import is_frozen
from fairvolt.scenario.model import Buses, Scenario
from fairvolt.units import Array

_STEPS_PER_KW = 2.0**30  # up to 8e9 kW in a branch
_STEPS_PER_PU = 2.0**48  # up to 32,768 pu


def branch_pu(buses: Buses) -> tuple[Array, Array]:
    """The rise over each bus's branch for a kW, and for a kvar, injected at or below it."""
    base = (buses.parent >= 0) / (1000 * buses.kv**2)
    return buses.r_ohm * base, buses.x_ohm * base


# Each bus comes after its parent. A source's parent is one past the last bus.
_BRANCH = np.dtype(
    [("bus", "u4"), ("parent", "u4"), ("first", "u4"), ("stop", "u4"), ("pu_per_step", "f8", 2)], align=True
)


class _Sites(NamedTuple):
    """Things that each sit on one bus. Those below a branch are `order[first:stop]`."""

    order: Uint32s
    branches: Annotated[Array, array_of(_BRANCH)]

    @classmethod
    def on(cls, bus: Array, buses: Buses, tree: Tree) -> "_Sites":
        order, branches = tree.place[bus].argsort(kind="stable"), np.empty(len(buses), _BRANCH)
        before = prefix_sums(np.bincount(tree.place[bus], minlength=len(buses)), np.intp)
        branches["bus"], branches["parent"] = tree.bus, buses.parent[tree.bus] % (len(buses) + 1)
        branches["first"], branches["stop"] = before[:-1], before[tree.end]
        branches["pu_per_step"] = np.column_stack(branch_pu(buses))[tree.bus] / _STEPS_PER_KW
        return cls(order.astype(np.uint32), branches)

    def rise_pu(self, kw: Array, kvar: Array) -> Array:
        if kw.shape != kvar.shape:
            kw, kvar = np.broadcast_arrays(kw, kvar)
        batch, cases, sites, buses = kw.shape[:-1], prod(kw.shape[:-1]), len(self.order), len(self.branches)
        kw, kvar = (np.ascontiguousarray(power, float).reshape(cases, sites) for power in (kw, kvar))
        rise_pu = np.empty((cases, buses))
        self._sum(kw, kvar, np.empty(2 * sites + 2, np.intp), np.empty(buses + 1, np.intp), rise_pu)
        return rise_pu.reshape(*batch, buses)

    @kernel
    def _sum(
        self, kw: GivenDoubleTable, kvar: GivenDoubleTable, sums: Indices, path: Indices, rise_pu: DoubleTable
    ) -> None:
        """Tables have a row for each case. `sums` is room for prefix sums, and `path` for the rise at each bus."""
        kw_before, kvar_before = sums[: len(sums) // 2], sums[len(sums) // 2 :]
        kw_before[0] = kvar_before[0] = path[-1] = 0
        for case in range(len(kw)):
            kw_steps = kvar_steps = 0
            for at in range(len(self.order)):
                kw_steps += int(kw[case, self.order[at]] * _STEPS_PER_KW)
                kvar_steps += int(kvar[case, self.order[at]] * _STEPS_PER_KW)
                kw_before[at + 1], kvar_before[at + 1] = kw_steps, kvar_steps
            for at in range(len(self.branches)):
                branch = self.branches[at]
                bus, first, stop, above = branch["bus"], branch["first"], branch["stop"], path[branch["parent"]]
                own_pu = branch["pu_per_step"][0] * (kw_before[stop] - kw_before[first])
                own_pu += branch["pu_per_step"][1] * (kvar_before[stop] - kvar_before[first])
                path[bus] = above + int(own_pu * _STEPS_PER_PU)
                rise_pu[case, bus] = own_pu + above * (1 / _STEPS_PER_PU)


class BalancedNetwork:
    """Implements `network.Network` for finite inputs. Each bus follows the `source_pu` of its source's row."""

    def __init__(self, scenario: Scenario, dead: Array | None = None) -> None:
        """A `dead` bus has no parent, and is at 0 pu."""
        self._dead = np.empty(0, int) if dead is None else np.flatnonzero(dead)
        self.steppers = np.empty(0, np.int16)
        self._buses = buses = scenario.buses
        tree = Tree(buses.parent)
        self._source = tree.bus[tree.root][tree.place]
        self._device_bus = scenario.devices.bus.astype(np.intp)
        self._devices, self._loads = (_Sites.on(bus, buses, tree) for bus in (self._device_bus, np.arange(len(buses))))
        self._unpowered: tuple[Array, Array, Array] | None = None

    def voltages(self, kw: Array, kvar: Array, load: Array, source_pu: Array) -> Array:
        return self._without_devices(load, source_pu) + self.response(kw, kvar)

    def at_rest(self, kw: Array, kvar: Array, load: Array, source_pu: Array, start: Array | None = None) -> Rest:
        return Rest(self.voltages(kw, kvar, load, source_pu), self.steppers)

    def response(self, kw: Array, kvar: Array) -> Array:
        return self._devices.rise_pu(kw, kvar)

    def held_response(self, kw: Array, kvar: Array) -> Array:
        return self.response(kw, kvar)

    def held_band_pu(self) -> Array:
        return np.zeros(len(self._buses))

    def sensitivity(self, bus: int) -> tuple[Array, Array]:
        kw, kvar = np.zeros((2, 2, len(self._buses)))
        kw[0, bus] = kvar[1, bus] = 1000
        per_kw, per_kvar = self.at_devices(self._loads.rise_pu(kw, kvar)) / 1000
        return per_kw, per_kvar

    def at_devices(self, v_pu: Array) -> Array:
        return v_pu.take(self._device_bus, axis=-1)

    def with_metered(self, kw: Array, kvar: Array) -> tuple[Array, Array]:
        return kw, kvar

    def advance(self, leased: Array | None = None, by: Array | None = None) -> None:
        """A balanced network has no steppers."""

    def _without_devices(self, load: Array, source_pu: Array) -> Array:
        if self._unpowered is not None and self._unpowered[0] is load and self._unpowered[1] is source_pu:
            return self._unpowered[2]
        fall = self._loads.rise_pu(load * self._buses.load_kw, load * self._buses.load_kvar)
        v_pu = source_pu.take(self._source, axis=-1) - fall
        v_pu[..., self._dead] = 0
        if is_frozen(load) and is_frozen(source_pu):
            self._unpowered = load, source_pu, v_pu
        return v_pu
