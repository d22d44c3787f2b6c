"""What a scenario takes from an imported feeder's circuit.npz, beside the network."""

from collections.abc import Mapping
from dataclasses import replace

import numpy as np

from fairvolt.scenario.model import Buses, Devices
from fairvolt.scenario.tables import rows_by_name
from fairvolt.units import BATTERY, SOLAR, Array

Arrays = Mapping[str, Array]

# The arrays that tell what joins what, and how stiffly.
WIRING = {"node_name", "node_pu", "y_nodes", "y_kva", "switch_nodes", "row_name"}
WIRING |= {"source_node", "source_row", "source_current"}
_OPEN_KVA = 1.0  # some feeders write an open switch as a huge impedance


def with_inverters_watched(buses: Buses, devices: Devices, circuit: Arrays) -> Buses:
    """The band applies at every inverter, also at one that was put into devices.csv where there is no customer."""
    bus = bus_of_row(buses, circuit)
    on, carrier = bus[circuit["wires"]].T
    has_inverter = np.isin(on, devices.bus[np.isin(devices.kind, (SOLAR, BATTERY))]) & (carrier >= 0)
    unseen = has_inverter & ~np.isin(on, on[buses.watched[carrier]])
    return replace(buses, watched=buses.watched | np.isin(np.arange(len(buses)), carrier[unseen]))


def services(buses: Buses) -> Array:
    """A number that the phases of one OpenDSS bus share."""
    return np.unique([name.partition(".")[0] for name in buses.name.tolist()], return_inverse=True)[1]


def joined_buses(buses: Buses, circuit: Arrays, weak_kva: Array) -> Array:
    """(pairs, 2): the buses that a regulator joins, or an admittance that is over the `weak_kva` of either."""
    bus_of = rows_by_name(buses.name)
    bus_of_node = np.array([*(bus_of.get(name, -1) for name in circuit["node_name"].tolist()), -1])
    fixed = bus_of_node[circuit["y_nodes"]]
    fixed = fixed[np.abs(circuit["y_kva"]) > weak_kva[fixed].min(axis=1).clip(min=_OPEN_KVA)]
    ends = bus_of_node[circuit["switch_nodes"]]
    switched = np.stack(np.broadcast_arrays(ends[:, :, None], ends[:, None, :]), axis=-1).reshape(-1, 2)
    pairs = np.concatenate([fixed, switched])
    return pairs[(pairs >= 0).all(axis=1)]


def source_r_ohm(buses: Buses, circuit: Arrays) -> Array:
    """At each source's buses, its own resistance with its phases in parallel. buses.csv leaves that out."""
    bus = bus_of_row(buses, circuit)[circuit["source_row"]]
    live = (circuit["source_current"] != 0) & (bus >= 0)
    rows, place = bus[live], services(buses)
    r_pu = (circuit["node_pu"][circuit["source_node"][live]] / circuit["source_current"][live]).real.clip(min=0)
    r_pu /= np.bincount(place[rows])[place[rows]]
    return np.bincount(rows, r_pu, len(buses)) * 1000 * buses.kv**2


def with_shaped_loads(buses: Buses, circuit: Arrays) -> tuple[Buses, dict[str, Array]]:
    """The loads at the sizes of which the feeder's load shapes are multiples."""
    arrays = dict(circuit)
    shipped, loads = arrays["loads"], arrays.pop("day_loads")
    for name in [name for name in arrays if name.startswith("day_load_")]:
        arrays[name.replace("day_", "resized_")] = arrays.pop(name)
    if "day_kvar_row" in arrays:
        buses, arrays = _with_rows_beside(buses, arrays, arrays.pop("day_kvar_row"), arrays.pop("day_kvar_row_name"))
    more_kva, bus = np.zeros(len(buses), complex), bus_of_row(buses, arrays)
    np.add.at(more_kva, bus[loads["row"]], loads["kva"])
    np.subtract.at(more_kva, bus[shipped["row"]], shipped["kva"])
    load_kw, load_kvar = (buses.load_kw + more_kva.real).round(4), (buses.load_kvar + more_kva.imag).round(4)
    return replace(buses, load_kw=load_kw, load_kvar=load_kvar), arrays | {"loads": loads}


def _with_rows_beside(buses: Buses, circuit: Arrays, rows: Array, names: Array) -> tuple[Buses, dict[str, Array]]:
    """New buses on the very nodes of these rows, with no load and no customer."""
    beside, new_rows = bus_of_row(buses, circuit)[rows], len(circuit["row_name"]) + np.arange(len(rows))
    new = {column: values[beside] for column, values in vars(buses).items()} | {"name": names, "parent": beside}
    new |= {column: np.zeros_like(new[column]) for column in ("r_ohm", "x_ohm", "load_kw", "load_kvar", "watched")}
    more = {name: circuit[name][rows] for name in ("row_nodes", "row_scale")}
    more |= {"row_name": names, "wires": np.column_stack([new_rows, new_rows])}
    return (
        Buses(**{column: np.concatenate([values, new[column]]) for column, values in vars(buses).items()}),
        {**circuit, **{name: np.concatenate([circuit[name], values]) for name, values in more.items()}},
    )


def bus_of_row(buses: Buses, circuit: Arrays) -> Array:
    """-1 for one that was taken out of buses.csv, which the network refuses."""
    bus_of = rows_by_name(buses.name)
    return np.array([bus_of.get(name, -1) for name in circuit["row_name"].tolist()], int)
