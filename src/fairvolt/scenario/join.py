"""A device that joins a running cluster is, to the grid and the audit, a last row that was absent until then."""

import json
from collections.abc import Container, Sequence
from dataclasses import dataclass, field, fields, replace
from typing import Any

import numpy as np

from fairvolt.errors import InputError, require_format
from fairvolt.scenario.model import DEVICE_DEFAULTS, RADIO_KINDS, Devices, Event, Scenario
from fairvolt.units import Array

JOIN_FORMAT = 1
ABSENCE = -1  # the number of the event that marks joined devices as absent. It is no request, and has no place

_START = b'{"format":'


@dataclass(frozen=True)
class Join:
    """The device as its installer describes it to the grid and to the controllers around it."""

    id: int
    name: str
    bus: str
    kind: int
    ratings: dict[str, float]  # the numbers of a row of devices.csv
    neighbors: list[int]  # the first is the nearest, and lends its zone, its host and its place in the mesh
    neighbor_hosts: list[int]
    settings: dict[str, Any] = field(default_factory=dict, compare=False)
    shares_section: bool = True  # it has the same regulators as the nearest

    @property
    def host(self) -> int:
        return self.neighbor_hosts[0]

    def encode(self) -> bytes:
        """For a ledger."""
        return _line({"format": JOIN_FORMAT, **vars(self)})

    def for_record(self) -> bytes:
        """Without what only its controller needs."""
        physics = {name: value for name, value in vars(self).items() if name not in ("settings", "shares_section")}
        return _line({"format": JOIN_FORMAT, **physics})

    @classmethod
    def decode(cls, data: bytes) -> "Join":
        try:
            fields = json.loads(data)
            require_format("it", fields.pop("format"), JOIN_FORMAT)
            return cls(**fields)
        except (ValueError, TypeError, KeyError, AttributeError) as error:
            raise InputError(f"cannot read the description of a joined device: {error}") from error


def _line(content: dict[str, Any]) -> bytes:
    return json.dumps(content, ensure_ascii=False, separators=(",", ":")).encode()


def read_joins(content: bytes) -> list[Join]:
    """The whole lines of a record's list, by id.

    Earlier versions went on after a failed append, on the same line and with the same id. The later one holds.
    """
    lines = (line[max(line.rfind(_START), 0) :] for line in content.split(b"\n")[:-1] if line.strip())
    by_id = {join.id: join for join in map(Join.decode, lines)}
    return [by_id[id_] for id_ in sorted(by_id)]


def with_device(scenario: Scenario, *joins: Join, selective: Container[int] = ()) -> Scenario:
    """With each of them, in ascending order of id. A later one may have an earlier one for its neighbor.

    In a part of a fleet, the events with the `selective` numbers may hit all that it has, but do not hit everyone.
    """
    if not joins:
        return scenario
    devices, first = scenario.devices, len(scenario.devices)
    rows, buses = first + np.arange(len(joins)), bus_rows(scenario, [join.bus for join in joins])
    ids = np.r_[devices.id, [join.id for join in joins]]
    counts = np.array([len(join.neighbors) for join in joins])
    neighbors = ids.searchsorted([neighbor for join in joins for neighbor in join.neighbors])
    added: list[dict[str, Any]] = []
    for join, bus, nearest in zip(joins, buses, neighbors[counts.cumsum() - counts].tolist(), strict=True):
        zone = devices.zone[nearest] if nearest < first else added[nearest - first]["zone"]
        place = {"id": join.id, "name": join.name, "bus": bus, "kind": join.kind, "zone": zone}
        added.append({**DEVICE_DEFAULTS, **join.ratings, **place})
    columns = {column.name: getattr(devices, column.name) for column in fields(Devices)}
    columns = {name: np.append(old, np.array([new[name] for new in added], old.dtype)) for name, old in columns.items()}

    def extended(event: Event) -> Event:
        """It shares its bus's sun. Hosts know radio events by id, so only those that hit everyone can hit it."""
        if len(event.devices) == first and event.kind in RADIO_KINDS and event.number not in selective:
            return replace(event, devices=np.append(event.devices, rows))
        if event.kind == "solar":
            return replace(event, devices=np.append(event.devices, rows[np.isin(buses, event.buses)]))
        return event

    absent, events = Event(0.0, "enroll", buses, rows, number=ABSENCE), scenario.events
    if events and events[0].kind == "enroll" and not scenario.in_table[events[0].devices].all():
        absent = replace(absent, buses=np.append(events[0].buses, buses), devices=np.append(events[0].devices, rows))
        events = events[1:]
    return replace(
        scenario,
        devices=Devices(**columns),
        links=np.r_[scenario.links, np.column_stack([neighbors, rows.repeat(counts)])],
        events=(absent, *map(extended, events)),
        installed_ids=(*scenario.installed_ids, *(join.id for join in joins)),
    )


def bus_rows(scenario: Scenario, names: Sequence[str]) -> Array:
    row_of = dict(zip(scenario.buses.name.tolist(), range(len(scenario.buses)), strict=True))
    return np.array([row_of[name] for name in names], np.intp)
