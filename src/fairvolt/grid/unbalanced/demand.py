"""What loads and inverters draw from the wires, and what the sources feed in."""

from typing import NamedTuple

import numpy as np

from fairvolt.array_types import Complexes, GivenDoubles
from fairvolt.compiled import Indices, kernel
from fairvolt.grid.unbalanced.rows import RealRows
from fairvolt.units import Array


class Demand(NamedTuple):
    """The branches are the loads, and after them the places that inverters feed."""

    load_bus: Indices
    moving_kva: Complexes
    fixed_kva: Complexes
    drawn_per_given: RealRows  # (places, devices)

    def kva(self, kw: Array, kvar: Array, load: Array) -> Array:
        kva = np.empty(len(self.load_bus) + len(self.drawn_per_given.start) - 1, complex)
        _draw(
            self,
            np.ascontiguousarray(kw, float),
            np.ascontiguousarray(kvar, float),
            np.ascontiguousarray(load, float),
            kva,
        )
        return kva


class Sources:
    def __init__(self, bus: Array, node: Array, current_per_pu: Array, fixed_current: Array) -> None:
        self._bus, self._node, self._current_per_pu, self._fixed_current = bus, node, current_per_pu, fixed_current
        self._known_pu: list[float] | None = None

    def current(self, source_pu: Array) -> Array:
        """Into each node. It stays the same array until a source moves."""
        if (own_pu := source_pu[self._bus]).tolist() != self._known_pu:
            self._known_pu, self._current = own_pu.tolist(), self._added_to(self._fixed_current.copy(), own_pu)
        return self._current

    def current_per_pu(self) -> Array:
        return self._added_to(np.zeros_like(self._fixed_current), 1.0)

    def _added_to(self, current: Array, own_pu: Array | float) -> Array:
        np.add.at(current, self._node, self._current_per_pu * own_pu)
        return current


@kernel
def _draw(demand: Demand, kw: GivenDoubles, kvar: GivenDoubles, load: GivenDoubles, kva: Complexes) -> None:
    loads, (start, device, share) = len(demand.load_bus), demand.drawn_per_given
    for branch in range(loads):
        kva[branch] = demand.moving_kva[branch] * load[demand.load_bus[branch]] + demand.fixed_kva[branch]
    for place in range(len(kva) - loads):
        total = 0j
        for entry in range(start[place], start[place + 1]):
            total += complex(share[entry] * kw[device[entry]], share[entry] * kvar[device[entry]])
        kva[loads + place] = total
