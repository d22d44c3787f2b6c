"""Copies of a scenario's world that cannot affect each other, as one scenario. A tick costs little more for all."""

from collections.abc import Mapping
from dataclasses import fields, replace

import numpy as np

from fairvolt.scenario.model import NO_LINE_SWITCHES, Buses, Devices, Scenario
from fairvolt.units import Array

_APART_M = 1e6  # beyond the reach of any radio

# The arrays of a circuit that are not simply repeated.
_SHARED = ("format", "master", "curves", "as_solar", "ties")
_NAMES = ("node_name", "row_name", "switch_name", "control_name", "source_name", "equipment_name")
_OF_NODES = ("y_nodes", "source_node", "row_nodes", "switch_nodes", "probe_nodes", "equipment_source_entries")
_OF_ROWS = ("source_row", "wires", "rows_of_one_load")
_WITH_FIELDS = ("loads", "regulators", "capacitors")
_LEFT_OUT = ("line_switch_", "resized_load_", "day_", "year_")


def copies(scenario: Scenario, count: int) -> Scenario:
    """With no events, and with line switches that stay as they are. Each copy's rows follow those of the last."""
    buses, devices, each = scenario.buses, scenario.devices, range(count)
    width_m = np.ptp(buses.x_m) + _APART_M
    many_buses = [
        replace(
            buses,
            name=_named(buses.name, copy),
            parent=_moved(buses.parent, copy * len(buses)),
            x_m=buses.x_m + copy * width_m,
        )
        for copy in each
    ]
    many_devices = [
        replace(
            devices,
            id=devices.id + np.uint32(copy * (int(devices.id.max(initial=0)) + 1)),
            name=_named(devices.name, copy),
            bus=_moved(devices.bus, copy * len(buses)),
            recorded_bus=_moved(devices.recorded_bus, copy * len(buses)),
            meters=np.where(devices.meters == "", "", _named(devices.meters, copy)),
            zone=_moved(devices.zone, copy * len(scenario.zones)),
        )
        for copy in each
    ]
    return replace(
        scenario,
        buses=Buses(**_joined(many_buses)),
        devices=Devices(**_joined(many_devices)),
        zones=tuple(name for copy in each for name in _named(np.array(scenario.zones, object), copy)),
        links=np.concatenate([_moved(scenario.links, copy * len(devices)) for copy in each]),
        events=(),
        line_switches=NO_LINE_SWITCHES,
        circuit=scenario.circuit and _circuits(scenario.circuit, count),
        as_loaded=None,
    )


def _circuits(circuit: Mapping[str, Array], count: int) -> dict[str, Array]:
    many = {name: circuit[name] for name in _SHARED if name in circuit}
    for name in circuit:
        if name not in many and not name.startswith(_LEFT_OUT):
            many[name] = np.concatenate([_copied(circuit, name, copy) for copy in range(count)])
    return many


def _copied(circuit: Mapping[str, Array], name: str, copy: int) -> Array:
    values = circuit[name]
    nodes, rows, steppers = (copy * len(circuit[f"{kind}_name"]) for kind in ("node", "row", "switch"))
    if name in _NAMES:
        return _named(values, copy)
    if name in _OF_NODES or name in _OF_ROWS:
        return _moved(values, nodes if name in _OF_NODES else rows)
    if name in _WITH_FIELDS:
        values = values.copy()
        for field in values.dtype.names or ():
            if by := nodes if field.endswith("nodes") else {"row": rows, "switch": steppers}.get(field):
                values[field] = _moved(values[field], by)
        return values
    gauges = copy * circuit.get("equipment_first_gauge", np.zeros(1, int))[-1]
    if name == "equipment_first_gauge":
        return values[copy > 0 :] + gauges  # it ends with the number of gauges
    by_column = {"equipment_gauge_entries": [gauges, nodes], "equipment_switched_gauges": [gauges, steppers, 0]}
    return values + by_column[name] if name in by_column else values


def _joined(tables: list[Buses] | list[Devices]) -> dict[str, Array]:
    return {field.name: np.concatenate([getattr(each, field.name) for each in tables]) for field in fields(tables[0])}


def _named(names: Array, copy: int) -> Array:
    return np.array([f"{copy}:{name}" for name in names.tolist()], object if names.dtype == object else str)


def _moved(rows: Array, by: int) -> Array:
    """A negative row stands for none."""
    return np.where(rows < 0, rows, rows + by).astype(rows.dtype)
