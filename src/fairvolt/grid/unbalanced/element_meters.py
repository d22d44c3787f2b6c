"""Which devices load an imported feeder's lines and transformers, and what the meters on those show."""

from typing import Protocol

import numpy as np

from fairvolt.grid.unbalanced.equipment import Equipment
from fairvolt.grid.unbalanced.rows import Rows
from fairvolt.scenario.elements import buses_behind, fed_by_elements, meterable
from fairvolt.scenario.model import Scenario
from fairvolt.units import SENSOR, Array

_LOADS_IT = 0.25  # of the largest current that a kW of any device behind its element sends through a gauge


class Gauged(Protocol):
    """What the meters need of the network that holds them."""

    @property
    def equipment(self) -> Equipment | None: ...

    def gauge_sensitivity(self, gauge: int) -> Array: ...

    def turned_phasors(self, rows: Array) -> Rows: ...


class Loaders:
    def __init__(self, scenario: Scenario, network: Gauged) -> None:
        assert scenario.circuit is not None
        self._scenario, self._network = scenario, network
        self._fed = fed_by_elements(scenario.buses, scenario.circuit)

    def per_kw(self, element: int) -> tuple[Array, Array]:
        """Its gauges, and (gauges, devices): what a kW adds to each. 0 for one elsewhere, or on another phase."""
        assert self._network.equipment is not None
        gauges = np.arange(*self._network.equipment.first_gauge[element : element + 2])
        is_behind = buses_behind(self._scenario.buses, self._fed, element)[self._scenario.devices.bus]
        per_kw = np.zeros((len(gauges), len(is_behind)), complex)
        if is_behind.any():
            per_kw[:] = [self._network.gauge_sensitivity(gauge) * is_behind for gauge in gauges.tolist()]
        return gauges, per_kw * (abs(per_kw) > _LOADS_IT * abs(per_kw).max())


class ElementMeters:
    """Each reads the fullest of the gauges that its zone loads, as the power that would be with that current."""

    def __init__(self, scenario: Scenario, network: Gauged) -> None:
        assert network.equipment is not None
        devices, loaders, numbers = scenario.devices, Loaders(scenario, network), meterable(scenario.circuit)
        self.rows = np.flatnonzero(devices.meters != "")
        self.element = np.array([numbers[name] for name in devices.meters[self.rows]], int)
        self.rated_kva = np.zeros(len(self.rows))  # at 1.0 pu; 0 if a switching has left none of its zone behind it
        width = np.diff(network.equipment.first_gauge)[self.element].max()
        gauges = np.zeros((len(self.rows), width), int)
        self._to_feeding = np.zeros(gauges.shape, complex)
        for meter, (row, element) in enumerate(zip(self.rows.tolist(), self.element.tolist(), strict=True)):
            own, per_kw = loaders.per_kw(element)
            per_kw = per_kw[:, (devices.zone == devices.zone[row]) & (devices.kind < SENSOR)]
            gauges[meter, : len(own)], self._to_feeding[meter, : len(own)] = own, to_feeding(per_kw)
            if per_kw.any():
                self.rated_kva[meter] = 1 / np.median(abs(per_kw).max(axis=0)[per_kw.any(axis=0)])
        self._currents = Rows.of(network.equipment.gauges[gauges.ravel()])
        self._phasors = network.turned_phasors(self.rows)

    def kva(self, v: Array) -> Array:
        """Toward the source, with the kvar as the imaginary part."""
        currents = self._currents.times(v).reshape(self._to_feeding.shape) * self._to_feeding
        fullest = currents[np.arange(len(currents)), abs(currents).argmax(axis=1)]
        return self._phasors.times(v) * fullest.conj() * self.rated_kva


def to_feeding(per_kw: Array) -> Array:
    """For each gauge, the turn that makes the current of those devices' kW real and positive. 0 if they send none."""
    return np.exp(-1j * np.angle(per_kw.sum(axis=-1))) * per_kw.any(axis=-1)
