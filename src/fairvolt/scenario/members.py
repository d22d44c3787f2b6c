"""With `[regulators] control = "member"`, each regulator and switched capacitor is also a row of the devices.

Such a row is named after its element and reads the voltage on the element's source side. It has no power, shares no
work, and is in a zone that holds only its like.
"""

from collections.abc import Mapping
from dataclasses import fields, replace

import numpy as np

from fairvolt.errors import InputError
from fairvolt.scenario.links import each_once
from fairvolt.scenario.model import DEVICE_DEFAULTS, REGULATOR_CONTROLS, Buses, Devices, Event, Scenario
from fairvolt.scenario.tables import rows_by_name
from fairvolt.scenario.tree import tops
from fairvolt.units import STEPPER, Array

STEPPER_ZONE = "regulators and capacitors"
_MOST_POSITION = 127  # what a command can carry
_LEAST_LINKS = 2
_AROUND = 3  # the zones of this many times `neighbors` devices count as being at a stepper's site


def with_regulators(scenario: Scenario, control: str) -> Scenario:
    """The scenario with its regulators left to their `own` controls, or each a `member`."""
    if control not in REGULATOR_CONTROLS:
        raise InputError(f"regulators: must be {' or '.join(REGULATOR_CONTROLS)}, not {control!r}")
    scenario = replace(scenario, regulators=replace(scenario.regulators, control=control))
    if control == "own":
        return _without_stepper_rows(scenario)
    known = len(scenario.devices)
    devices, zones = with_stepper_rows(scenario.buses, scenario.devices, scenario.zones, scenario.circuit)

    def extended(event: Event) -> Event:
        """An event that hits a whole bus hits a stepper there too; one that names its devices does not."""
        added = np.arange(known, len(devices))
        named = np.isin(event.buses, devices.bus[event.devices]).all() and len(event.buses) < len(scenario.buses)
        hit = np.isin(devices.bus[added], event.buses) & (not named)
        return replace(event, devices=np.append(event.devices, added[hit])) if hit.any() else event

    scenario = replace(scenario, devices=devices, zones=zones, events=tuple(map(extended, scenario.events)))
    return _with_stepper_links(scenario)


def with_stepper_rows(
    buses: Buses, devices: Devices, zones: tuple[str, ...], circuit: Mapping[str, Array] | None
) -> tuple[Devices, tuple[str, ...]]:
    """The devices and zones, with a row for each of the circuit's steppers that has none yet."""
    names = [] if circuit is None else circuit["switch_name"].tolist()
    for name, kind in zip(devices.name, devices.kind, strict=True):
        if (kind == STEPPER) != (name in names):
            truth = "is not" if kind == STEPPER else "is"
            raise InputError(f"devices.csv: {name!r} {truth} a regulator or switched capacitor of the imported feeder")
    if circuit is None or not names:
        return devices, zones
    if abs(circuit["switch_range"]).max() > _MOST_POSITION:
        raise InputError(f"regulators: a member may have at most {_MOST_POSITION} taps either side of neutral")
    missing = np.flatnonzero(~np.isin(names, devices.name[devices.kind == STEPPER].astype(str)))
    zones = tuple(dict.fromkeys([*zones, STEPPER_ZONE]))
    new = {
        **DEVICE_DEFAULTS,
        "id": int(devices.id[-1]) + 1 + np.arange(len(missing)) if len(devices) else np.arange(len(missing)),
        "name": np.array(names, object)[missing],
        "bus": source_side_buses(buses, circuit)[missing],
        "kind": STEPPER,
        "efficiency": 1,
    }
    columns = {}
    for field in fields(Devices):
        old = getattr(devices, field.name)
        columns[field.name] = np.append(old, np.full(len(missing), new.get(field.name, 0), old.dtype))
    columns["zone"][columns["kind"] == STEPPER] = zones.index(STEPPER_ZONE)
    return Devices(**columns), zones


def stepper_rows(scenario: Scenario) -> Array:
    """The row of the devices for each of the circuit's steppers; none unless they are members."""
    if scenario.circuit is None or not (scenario.devices.kind == STEPPER).any():
        return np.empty(0, np.intp)
    rows = rows_by_name(scenario.devices.name)
    return np.array([rows[name] for name in scenario.circuit["switch_name"].tolist()], np.intp)


def source_side_buses(buses: Buses, circuit: Mapping[str, Array]) -> Array:
    """For each stepper, its first bus that is not fed through it."""
    return (_buses_on_steppers(buses, circuit) & ~load_side_buses(buses, circuit)).argmax(axis=1)


def load_side_buses(buses: Buses, circuit: Mapping[str, Array]) -> Array:
    """(steppers, buses): those whose branch is that regulator."""
    on_stepper = _buses_on_steppers(buses, circuit)
    place = np.array([name.partition(".")[0] for name in buses.name])  # without its phases
    return on_stepper & on_stepper[:, buses.parent] & (buses.parent >= 0) & (place != place[buses.parent])


def fed_from_behind(tables: Buses, live: Buses, circuit: Mapping[str, Array]) -> Array:
    """For each stepper, whether switching has turned it round."""
    return load_side_buses(tables, circuit) @ (live.parent[tables.parent] == np.arange(len(tables)))


def senses_its_load_side(buses: Buses, circuit: Mapping[str, Array]) -> Array:
    """For each regulator. One on a standby supply does not, while the feeder energizes it from behind."""
    regulators, conductor = circuit["regulators"], np.arange(circuit["switch_nodes"].shape[1])
    is_sensed = (regulators["terminal"][:, :1] <= conductor) & (conductor < regulators["terminal"][:, 1:])
    sensed = _buses_on(np.where(is_sensed, circuit["switch_nodes"][regulators["switch"]], -1), buses, circuit)
    return (sensed & load_side_buses(buses, circuit)[regulators["switch"]]).any(axis=1)


def _buses_on_steppers(buses: Buses, circuit: Mapping[str, Array]) -> Array:
    return _buses_on(circuit["switch_nodes"], buses, circuit)


def _buses_on(elements: Array, buses: Buses, circuit: Mapping[str, Array]) -> Array:
    """(elements, buses), from each element's nodes."""
    node_of = dict(zip(circuit["row_name"].tolist(), circuit["row_nodes"][:, 0].tolist(), strict=True))
    node = np.array([node_of.get(name, -1) for name in buses.name])
    return np.array([np.isin(node, nodes[nodes >= 0]) for nodes in elements], bool).reshape(-1, len(buses))


def _with_stepper_links(scenario: Scenario) -> Scenario:
    """A stepper with no link gets them to the nearest devices of each zone that is at its site or that it feeds.

    Where the radios' range is known, none is longer, and a quarter are spread over that range to save hops.
    """
    buses, devices = scenario.buses, scenario.devices
    rows, others = stepper_rows(scenario), np.flatnonzero(devices.kind != STEPPER)
    if scenario.circuit is None or not len(rows) or not len(others):
        return scenario
    fed = load_side_buses(buses, scenario.circuit)
    head = tops(np.where(fed.any(axis=0), -1, buses.parent))[devices.bus[others]]
    place, range_m = (buses.x_m + 1j * buses.y_m)[devices.bus], scenario.radio.range_m
    count, links = max(scenario.radio.neighbors, _LEAST_LINKS), [np.empty((0, 2), int)]
    for stepper in np.flatnonzero(~np.isin(rows, scenario.links)):
        apart_m = abs(place - place[rows[stepper]])
        nearest = others[np.argsort(apart_m[others], kind="stable")]
        for zone in np.union1d(devices.zone[nearest[: _AROUND * count]], devices.zone[others[fed[stepper, head]]]):
            ends = nearest[(devices.zone[nearest] == zone) & (apart_m[nearest] <= (range_m or np.inf))]
            far = count // 4 if range_m and len(ends) > count else 0
            ends = np.r_[ends[: count - far], ends[np.linspace(len(ends) - 1, 0, far, endpoint=False, dtype=int)]]
            links.append(np.column_stack([ends, np.full(len(ends), rows[stepper])]))
    return replace(scenario, links=np.concatenate([scenario.links, each_once(np.concatenate(links))]))


def _without_stepper_rows(scenario: Scenario) -> Scenario:
    devices = scenario.devices
    kept = devices.kind != STEPPER
    if kept.all():
        return scenario
    new_row = np.cumsum(kept) - 1
    events = []
    for event in scenario.events:
        hit = event.devices[kept[event.devices]]
        if len(hit) or not len(event.devices) or event.kind in ("load", "source"):
            events.append(replace(event, devices=new_row[hit]))
    last_is_unused = scenario.zones[-1] == STEPPER_ZONE and (devices.zone[kept] < len(scenario.zones) - 1).all()
    return replace(
        scenario,
        devices=Devices(**{field.name: getattr(devices, field.name)[kept] for field in fields(Devices)}),
        zones=scenario.zones[:-1] if last_is_unused else scenario.zones,
        links=new_row[scenario.links[kept[scenario.links].all(axis=1)]],
        events=tuple(events),
    )
