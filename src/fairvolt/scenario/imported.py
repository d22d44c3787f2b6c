"""What a scenario takes from an imported feeder's circuit.npz, beside the network."""

from collections.abc import Mapping
from dataclasses import replace

import numpy as np

from fairvolt.scenario.model import Buses, Devices
from fairvolt.scenario.tables import rows_by_name
from fairvolt.units import BATTERY, SOLAR, Array

Arrays = Mapping[str, Array]


def with_inverters_watched(buses: Buses, devices: Devices, circuit: Arrays) -> Buses:
    """The band applies at every inverter, also at one that was put into devices.csv where there is no customer."""
    bus_of_row = _bus_of_row(buses, circuit)
    on, carrier = bus_of_row[circuit["wires"]].T
    has_inverter = np.isin(on, devices.bus[np.isin(devices.kind, (SOLAR, BATTERY))]) & (carrier >= 0)
    unseen = has_inverter & ~np.isin(on, on[buses.watched[carrier]])
    return replace(buses, watched=buses.watched | np.isin(np.arange(len(buses)), carrier[unseen]))


def with_shaped_loads(buses: Buses, circuit: Arrays) -> tuple[Buses, dict[str, Array]]:
    """The loads at the sizes of which the feeder's load shapes are multiples."""
    arrays = dict(circuit)
    shipped, loads = arrays["loads"], arrays.pop("day_loads")
    for column in ("name", "kva"):
        arrays[f"resized_load_{column}"] = arrays.pop(f"day_load_{column}")
    more_kva = np.zeros(len(buses), complex)
    np.add.at(more_kva, _bus_of_row(buses, circuit)[loads["row"]], loads["kva"] - shipped["kva"])
    load_kw, load_kvar = (buses.load_kw + more_kva.real).round(4), (buses.load_kvar + more_kva.imag).round(4)
    return replace(buses, load_kw=load_kw, load_kvar=load_kvar), arrays | {"loads": loads}


def _bus_of_row(buses: Buses, circuit: Arrays) -> Array:
    """-1 for one that was taken out of buses.csv, which the network refuses."""
    bus_of = rows_by_name(buses.name)
    return np.array([bus_of.get(name, -1) for name in circuit["row_name"].tolist()], int)
