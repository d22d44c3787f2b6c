"""The losses in an imported feeder, and the loading of its lines and transformers."""

from collections.abc import Mapping
from dataclasses import dataclass, fields
from typing import NamedTuple

import numpy as np
from scipy import sparse

from fairvolt.grid.unbalanced.circuit import Circuit
from fairvolt.grid.unbalanced.rows import Rows
from fairvolt.units import Array

_PREFIX = "equipment_"


@dataclass(frozen=True)
class Ratings:
    """Optional arrays of circuit.npz. A gauge is one phase of an element's first terminal; 1 is its normal current."""

    name: Array  # of each line and transformer that has a rating
    first_gauge: Array  # of each of them, and then the number of gauges
    gauge_entries: Array  # (entries, 2): a gauge and a node
    gauge_y: Array  # what a per unit at that node adds to the gauge
    switched_gauges: Array  # (gauges, 3), for regulators: the gauge, the stepper and its conductor
    switched_scale: Array  # from the conductor's current to the gauge
    source_entries: Array  # (entries, 2) of the sources' own admittance, whose losses are not the feeder's
    source_y: Array

    def arrays(self) -> dict[str, Array]:
        return {_PREFIX + name: array for name, array in vars(self).items()}

    @classmethod
    def from_arrays(cls, arrays: Mapping[str, Array]) -> "Ratings | None":
        """None for an import by an earlier version."""
        names = [_PREFIX + field.name for field in fields(cls)]
        return cls(*(arrays[name] for name in names)) if all(name in arrays for name in names) else None


class Stress(NamedTuple):
    losses_kw: float
    source_kvar: float  # that the feeder draws
    loading: Array  # for each element, its highest phase current as a multiple of its normal rating


class Equipment:
    def __init__(self, ratings: Ratings, circuit: Circuit, place: Array, expand: sparse.csr_array) -> None:
        """`expand` gives every node's voltage from a solution, in which each node that is kept has its `place`."""
        self.name, self._ratings, self._circuit = ratings.name, ratings, circuit
        self._gauge, self._stepper, self._conductor = ratings.switched_gauges.T
        self._stepper_nodes = place[circuit.switch_nodes[self._stepper]]
        self._source_nodes = np.unique(place[circuit.source_node])
        count, nodes = ratings.first_gauge[-1], expand.shape[0]
        gauges = sparse.csr_array((ratings.gauge_y, tuple(ratings.gauge_entries.T)), shape=(count, nodes))
        self.gauges = sparse.csr_array(gauges @ expand)  # from a solution to complex currents; 0 for a regulator
        self.first_gauge, self._gauges = ratings.first_gauge, Rows.of(self.gauges)
        sources = sparse.csr_array((ratings.source_y, tuple(ratings.source_entries.T)), shape=(nodes, nodes))
        self._sources = Rows.of(expand.T @ sources @ expand)

    def stress(self, y: Rows, v: Array, positions: Array, current: Array) -> Stress:
        """`current` goes into each node. Some of a source's flows back through its own admittance."""
        back_current, fed = self._sources.times(v), self._source_nodes
        losses_kw = np.vdot(v, y.times(v) - back_current).real
        source_kvar = np.vdot(current[fed] - back_current[fed], v[fed]).imag
        gauges = np.empty(len(self._gauges.start) - 1)
        self._gauges.magnitudes(v, gauges)
        rows = self._circuit.blocks(positions)[self._stepper, self._conductor]
        gauges[self._gauge] = (
            abs((rows * np.append(v, 0)[self._stepper_nodes]).sum(axis=1)) * self._ratings.switched_scale
        )
        return Stress(float(losses_kw), float(source_kvar), np.maximum.reduceat(gauges, self._ratings.first_gauge[:-1]))
