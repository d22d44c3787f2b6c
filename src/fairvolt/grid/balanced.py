"""The linear model of a radial, balanced network."""

import numpy as np

from fairvolt.grid.tree import Tree, paired_prefix_sums
from fairvolt.scenario.model import Buses, Scenario
from fairvolt.units import Array


def branch_pu(buses: Buses) -> tuple[Array, Array]:
    """The rise over each bus's branch for a kW, and for a kvar, injected at or below it."""
    base = (buses.parent >= 0) / (1000 * buses.kv**2)
    return buses.r_ohm * base, buses.x_ohm * base


class BalancedNetwork:
    """Implements `network.Network` in double precision. Each bus follows the `source_pu` of its source's row."""

    def __init__(self, scenario: Scenario) -> None:
        buses = scenario.buses
        self.switches = np.empty(0, np.int16)
        self._tree = tree = Tree(buses.parent)
        self._source = tree.bus[tree.root][tree.place]
        self._per_kw, self._per_kvar = (rise[tree.bus] for rise in branch_pu(buses))
        self._load = (buses.load_kw + 1j * buses.load_kvar)[tree.bus]
        self._device_bus = scenario.devices.bus.astype(np.intp)
        place = tree.place[self._device_bus]
        self._devices = np.argsort(place, kind="stable")
        self._first_device = np.searchsorted(place[self._devices], np.arange(len(buses)))
        self._end_device = np.searchsorted(place[self._devices], tree.end)
        self._unpowered: tuple[Array, Array, Array] | None = None

    def voltages(self, kw: Array, kvar: Array, load: Array, source_pu: Array) -> Array:
        return self._without_devices(load, source_pu) + self.response(kw, kvar)

    def response(self, kw: Array, kvar: Array) -> Array:
        totals = paired_prefix_sums(kw.take(self._devices, axis=-1), kvar.take(self._devices, axis=-1))
        flow = totals.take(self._end_device, axis=-1)
        flow -= totals.take(self._first_device, axis=-1)
        return self._rise(flow)

    def sensitivity(self, bus: int) -> tuple[Array, Array]:
        tree = self._tree
        on_path = (np.arange(len(tree.end)) <= tree.place[bus]) & (tree.end > tree.place[bus])
        shared = tree.above(np.stack([self._per_kw, self._per_kvar]) * on_path)[:, tree.place[self._device_bus]]
        return shared[0], shared[1]

    def at_devices(self, v_pu: Array) -> Array:
        return v_pu.take(self._device_bus, axis=-1)

    def advance(self) -> None:
        """Nothing switches in a balanced network."""

    def _rise(self, flow: Array) -> Array:
        """Each bus's rise over its source, from the kW + j kvar injected at and below each place."""
        over_branch = self._per_kw * flow.real
        over_branch += self._per_kvar * flow.imag
        return self._tree.above(over_branch).take(self._tree.place, axis=-1)

    def _without_devices(self, load: Array, source_pu: Array) -> Array:
        # Weather hands out the same read-only arrays for as long as nothing moves.
        if self._unpowered is not None and self._unpowered[0] is load and self._unpowered[1] is source_pu:
            return self._unpowered[2]
        drawn = self._tree.below(load.take(self._tree.bus, axis=-1) * self._load)
        v_pu = source_pu.take(self._source, axis=-1) - self._rise(drawn)
        if all(given.flags.owndata and not given.flags.writeable for given in (load, source_pu)):
            self._unpowered = load, source_pu, v_pu
        return v_pu
