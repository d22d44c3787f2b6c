"""Which row of an imported circuit each bus of the tables is."""

import numpy as np

from fairvolt.errors import InputError
from fairvolt.grid.unbalanced.circuit import Circuit
from fairvolt.scenario.model import Buses
from fairvolt.units import Array

AGAIN = "an imported scenario takes its lines and loads from circuit.npz; change the feeder and import it again"


def circuit_rows(circuit: Circuit, buses: Buses) -> Array:
    """The circuit's row for each bus. Edits of buses.csv that would have no effect are refused."""
    rows = {name: row for row, name in enumerate(circuit.row_name.tolist())}
    for name in sorted(rows.keys() ^ set(buses.name))[:1]:
        raise InputError(f"buses.csv: bus {name!r} was {'removed' if name in rows else 'added'}, but {AGAIN}")
    row_of_bus = np.array([rows[name] for name in buses.name])
    kva = np.zeros(len(rows), complex)
    np.add.at(kva, circuit.loads["row"], circuit.loads["kva"])
    for bus in np.flatnonzero(np.abs(kva[row_of_bus] - buses.load_kw - 1j * buses.load_kvar) > 0.01)[:1]:
        raise InputError(f"buses.csv: load_kw or load_kvar of bus {buses.name[bus]!r} was changed, but {AGAIN}")
    return row_of_bus
