"""A device that joins a running cluster is, to the grid and the audit, a last row that was absent until then."""

from dataclasses import fields, replace

import numpy as np

from fairvolt.control.registry.join import Join
from fairvolt.scenario.model import Devices, Event, Scenario

_RADIO_KINDS = ("radio", "partition", "silence", "heal")


def with_device(scenario: Scenario, join: Join) -> Scenario:
    devices, row = scenario.devices, len(scenario.devices)
    bus = int(np.flatnonzero(scenario.buses.name == join.bus)[0])
    neighbors = devices.id.searchsorted(join.neighbors)
    new = {**join.ratings, "id": join.id, "name": join.name, "bus": bus, "kind": join.kind}
    new["zone"] = devices.zone[neighbors[0]]
    columns = {field.name: getattr(devices, field.name) for field in fields(Devices)}

    def extended(event: Event) -> Event:
        """It shares its bus's sun. Hosts know radio events by id, so only those that hit everyone can hit it."""
        everyone = len(event.devices) == row and event.kind in _RADIO_KINDS
        hit = everyone or (event.kind == "solar" and bus in event.buses)
        return replace(event, devices=np.append(event.devices, row)) if hit else event

    return replace(
        scenario,
        devices=Devices(**{name: np.append(old, np.array([new[name]], old.dtype)) for name, old in columns.items()}),
        links=np.r_[scenario.links, np.column_stack([neighbors, np.full(len(neighbors), row)])],
        events=(Event(0.0, "enroll", np.array([bus]), np.array([row])), *map(extended, scenario.events)),
    )
