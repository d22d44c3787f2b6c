"""Where an imported feeder's lines and transformers lie in its tree of buses, and the meters on them."""

from collections.abc import Mapping, Sequence
from dataclasses import fields, replace
from fnmatch import fnmatchcase

import numpy as np
from scipy.sparse import csr_array

from fairvolt.errors import InputError
from fairvolt.scenario.model import DEVICE_DEFAULTS, Buses, Devices, Scenario
from fairvolt.scenario.problems import Problems, quoted
from fairvolt.scenario.tree import sums_along
from fairvolt.units import SENSOR, Array


def fed_by_elements(buses: Buses, circuit: Mapping[str, Array]) -> csr_array:
    """(elements with a rating, buses): 1 where a bus and its parent are both on that element's terminals."""
    stepper_gauge, stepper, _ = circuit["equipment_switched_gauges"].T
    stepper_nodes, entries = circuit["switch_nodes"][stepper], circuit["equipment_gauge_entries"]
    gauge = np.r_[entries[:, 0], stepper_gauge.repeat(stepper_nodes.shape[1])]
    node = np.r_[entries[:, 1], stepper_nodes.ravel()]
    element, is_node = np.digitize(gauge, circuit["equipment_first_gauge"]) - 1, node >= 0
    # The last column stays empty, and stands for the ground and for a source's parent.
    shape = len(circuit["equipment_name"]), len(circuit["node_name"]) + 1
    touches = csr_array((np.ones(is_node.sum()), (element[is_node], node[is_node])), shape=shape).sign()
    node_of = dict(zip(circuit["row_name"].tolist(), circuit["row_nodes"][:, 0].tolist(), strict=True))
    node_of_bus = np.array([*(node_of.get(name, -1) for name in buses.name), -1]) % shape[1]
    return csr_array(touches[:, node_of_bus[:-1]].multiply(touches[:, node_of_bus[buses.parent]]))


def buses_behind(buses: Buses, fed: csr_array, element: int) -> Array:
    """Whether each is fed through it. `fed` is as `fed_by_elements` gives it."""
    return sums_along(buses.parent, fed[[element]].toarray()[0]) > 0


def meterable(circuit: Mapping[str, Array] | None) -> dict[str, int]:
    """The number of each line and transformer that has a rating and is no regulator."""
    if circuit is None or "equipment_name" not in circuit:
        return {}
    steppers = set(circuit["switch_name"].tolist())
    return {name: number for number, name in enumerate(circuit["equipment_name"].tolist()) if name not in steppers}


def check_meters(scenario: Scenario, source: str, problems: Problems) -> None:
    buses, devices = scenario.buses, scenario.devices
    if not len(rows := np.flatnonzero(devices.meters != "")):
        return
    if scenario.circuit is None or not (numbers := meterable(scenario.circuit)):
        raise InputError(f"{source}: `meters` needs the ratings of a feeder that this version has imported")
    fed, wrong = fed_by_elements(buses, scenario.circuit), {}
    first: dict[tuple[str, int], int] = {}
    for row, name in zip(rows.tolist(), devices.meters[rows], strict=True):
        if name not in numbers:
            wrong[row] = (
                "which is a regulator, or no rated element of the feeder; write `transformer.NAME` or `line.NAME`"
            )
        elif not buses_behind(buses, fed, numbers[name])[devices.bus[row]]:
            wrong[row] = f"which does not feed its bus {quoted(buses.name[devices.bus[row]])}"
        elif (other := first.setdefault((name, devices.zone[row]), row)) != row:
            wrong[row] = f"and so does {quoted(devices.name[other])} in the same zone"
    problems.add_each(
        source,
        list(wrong),
        lambda row: f"{source}: {quoted(devices.name[row])} meters {quoted(devices.meters[row])}, {wrong[row]}",
    )


def with_meters(scenario: Scenario, patterns: Sequence[str]) -> Scenario:
    """On each element that a pattern names, one for each zone that has boxes behind it. The links stay as they are."""
    buses, devices, numbers = scenario.buses, scenario.devices, meterable(scenario.circuit)
    named = {pattern: [name for name in numbers if fnmatchcase(name, pattern.lower())] for pattern in patterns}
    if unknown := [pattern for pattern, names in named.items() if not names]:
        raise InputError(
            f"--meters: {quoted(unknown[0])} matches no rated line or transformer, regulators aside; "
            "write names such as transformer.t5, or 'transformer.*'"
        )
    assert scenario.circuit is not None
    fed, has_box = fed_by_elements(buses, scenario.circuit), devices.takes_part & (devices.kind < SENSOR)
    added: list[dict[str, object]] = []
    for name in dict.fromkeys(name for names in named.values() for name in names):
        rows = np.flatnonzero(buses_behind(buses, fed, numbers[name])[devices.bus] & has_box)
        is_first, (zones, first) = fed[[numbers[name]]].toarray()[0] > 0, np.unique(devices.zone[rows], True)
        for zone, bus in zip(zones, devices.bus[rows[first]], strict=True):
            while not is_first[bus]:
                bus = buses.parent[bus]
            title = f"meter.{name}" + f".{scenario.zones[zone]}" * (len(zones) > 1)
            place = {"id": len(devices) + len(added), "name": title, "bus": bus, "zone": zone}
            added.append({**DEVICE_DEFAULTS, **place, "kind": SENSOR, "efficiency": 1, "meters": name})
    columns = {column.name: getattr(devices, column.name) for column in fields(Devices)}
    columns = {
        name: np.append(old, np.array([new.get(name, 0) for new in added], old.dtype)) for name, old in columns.items()
    }
    return replace(scenario, devices=Devices(**columns))
