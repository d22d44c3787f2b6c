"""A device that joins a running cluster is, to the grid and the audit, a last row that was absent until then."""

import json
from dataclasses import asdict, dataclass, field, fields, replace
from typing import Any

import numpy as np

from fairvolt.errors import InputError, require_format
from fairvolt.scenario.model import DEVICE_DEFAULTS, RADIO_KINDS, Devices, Event, Scenario

JOIN_FORMAT = 1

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
        return _line({"format": JOIN_FORMAT, **asdict(self)})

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


def with_device(scenario: Scenario, join: Join) -> Scenario:
    devices, row = scenario.devices, len(scenario.devices)
    bus = int(np.flatnonzero(scenario.buses.name == join.bus)[0])
    neighbors = devices.id.searchsorted(join.neighbors)
    new = {**DEVICE_DEFAULTS, **join.ratings, "id": join.id, "name": join.name, "bus": bus, "kind": join.kind}
    new["zone"] = devices.zone[neighbors[0]]
    columns = {column.name: getattr(devices, column.name) for column in fields(Devices)}

    def extended(event: Event) -> Event:
        """It shares its bus's sun. Hosts know radio events by id, so only those that hit everyone can hit it."""
        everyone = len(event.devices) == row and event.kind in RADIO_KINDS
        hit = everyone or (event.kind == "solar" and bus in event.buses)
        return replace(event, devices=np.append(event.devices, row)) if hit else event

    return replace(
        scenario,
        devices=Devices(**{name: np.append(old, np.array([new[name]], old.dtype)) for name, old in columns.items()}),
        links=np.r_[scenario.links, np.column_stack([neighbors, np.full(len(neighbors), row)])],
        events=(Event(0.0, "enroll", np.array([bus]), np.array([row])), *map(extended, scenario.events)),
        installed_ids=(*scenario.installed_ids, join.id),
    )
