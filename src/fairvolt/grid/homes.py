"""What lies behind one meter: a bus, or on an imported feeder all the legs or phases of a service."""

import numpy as np
from scipy.sparse import csr_array, eye_array

from fairvolt.grid.weather import is_frozen
from fairvolt.scenario.imported import Arrays, bus_of_row, services
from fairvolt.scenario.links import pieces
from fairvolt.scenario.model import Buses, Scenario
from fairvolt.units import Array


class Homes:
    """Only those that have a device."""

    def __init__(self, scenario: Scenario) -> None:
        own, (device, bus) = scenario.devices.bus, buses_of_devices(scenario).nonzero()
        joined = np.column_stack([own[device], bus])
        if scenario.circuit is not None:
            joined = _with_whole_services(joined, scenario.buses, scenario.circuit)
        piece = pieces(joined, len(scenario.buses))
        lived_in, self.of_device = np.unique(piece[own], return_inverse=True)
        self._buses = np.flatnonzero(np.isin(piece, lived_in))
        self._of_bus = lived_in.searchsorted(piece[self._buses])
        self._fixed_kw = _fixed_load_kw(scenario)[self._buses]
        self._moving_kw = scenario.buses.load_kw[self._buses] - self._fixed_kw
        self._latest: tuple[Array, Array] | None = None

    def load_kw(self, load: Array) -> Array:
        """For each device, its home's load at nominal voltage. `load` is each bus's multiplier."""
        if self._latest is None or load is not self._latest[0] or not is_frozen(load):
            of_homes_kw = np.bincount(self._of_bus, load.take(self._buses) * self._moving_kw + self._fixed_kw)
            self._latest = load, of_homes_kw.take(self.of_device)
        return self._latest[1]

    def total(self, values: Array) -> Array:
        """For each device, the sum over its home's devices."""
        return np.bincount(self.of_device, values)[self.of_device]


def buses_of_devices(scenario: Scenario) -> csr_array:
    """(devices, buses): not 0 at each leg or phase of its service."""
    buses, own = scenario.buses, scenario.devices.bus
    if scenario.circuit is None:
        return eye_array(len(buses), format="csr")[own]
    from fairvolt.grid.unbalanced.bus_rows import circuit_rows
    from fairvolt.grid.unbalanced.circuit import GROUND, Circuit

    circuit = Circuit.from_arrays(scenario.circuit)
    rows = circuit_rows(circuit, buses)
    wiring = circuit.wiring()[rows][:, rows]
    # A bus across both legs of a service hangs on one of them, and a leg is wired to both.
    parent, members = np.maximum(buses.parent[own], 0), np.diff(wiring.indptr)
    across_legs = (circuit.row_nodes[rows[own]] != GROUND).all(axis=1) & (members[own] == 1) & (members[parent] == 2)
    return wiring[own] + wiring[np.where(across_legs, parent, own)]


def _with_whole_services(wired: Array, buses: Buses, circuit: Arrays) -> Array:
    """Adds to the pairs of buses that devices join. One OpenDSS bus may have several homes, each a load of its own."""
    bus, place, is_loaded = bus_of_row(buses, circuit), services(buses), buses.load_kw != 0
    joined = np.r_[wired, bus[circuit.get("rows_of_one_load", np.empty((0, 2), int))]]
    piece = pieces(joined, len(buses))
    loaded_pieces, first = np.unique(piece[is_loaded], return_index=True)
    has_one_home = np.bincount(place[is_loaded][first], minlength=len(buses))[place] <= 1
    whole = np.c_[np.arange(len(buses)), np.unique(place, return_index=True)[1][place]][has_one_home]

    # A device that is wired otherwise than any load, as a wye beside a delta, belongs to those on its phases.
    nodes = circuit["row_nodes"]
    row, end = np.nonzero((nodes >= 0) & np.isin(nodes, nodes[:, 0]))
    phases = csr_array((np.ones(len(row)), (bus[row], nodes[row, end])), (len(buses), len(circuit["node_name"])))
    a, b = (phases @ phases.T).nonzero()
    is_stray = np.isin(a, wired) & ~np.isin(piece[a], loaded_pieces)
    return np.r_[joined, whole, np.c_[a, b][is_stray & is_loaded[b]]]


def _fixed_load_kw(scenario: Scenario) -> Array:
    """For each bus, the load that follows no multiplier."""
    if scenario.circuit is None:
        return np.zeros(len(scenario.buses))
    loads, names = scenario.circuit["loads"], scenario.circuit["row_name"].tolist()
    by_name = dict(
        zip(names, np.bincount(loads["row"], loads["kva"].real * ~loads["follows"], len(names)), strict=True)
    )
    return np.array([by_name[name] for name in scenario.buses.name])
