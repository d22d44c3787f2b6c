"""zones.json in a cluster's folder: what an operator must know to address a zone."""

import json
from collections import Counter
from collections.abc import Sequence
from pathlib import Path
from typing import TYPE_CHECKING, NamedTuple

from fairvolt.errors import InputError

if TYPE_CHECKING:
    from fairvolt.scenario.model import Scenario

FILE_NAME = "zones.json"
BETWEEN_PHASES = ("AB", "AC", "BC", "ABC")  # an import's "feeders" that are no wires of their own


class Zone(NamedTuple):
    number: int
    ids: dict[str, int]  # of the devices that the tables put in it, by name
    hosts: list[int]  # that run those
    supply: int = 0  # the same for zones that move each other's voltage
    feeders: Sequence[str] = ()  # or phases, that its devices are on by the records
    supply_feeders: int = 0  # how many its supply has, with or without devices


def zones_of(scenario: "Scenario", hosts: dict[int, int]) -> dict[str, Zone]:
    """`hosts` has the host of each row of the devices that has one."""
    import numpy as np

    from fairvolt.scenario.supplies import supplies
    from fairvolt.units import STEPPER

    buses, devices = scenario.buses, scenario.devices
    bus = np.where(devices.recorded_bus < 0, devices.bus, devices.recorded_bus)
    # An import's supplies are told apart by their resistance, and vars still pass between them.
    supply = supplies(buses, devices, None) if scenario.circuit is None else np.zeros(len(buses), int)
    homes = np.union1d(np.flatnonzero((buses.load_kw != 0) & (buses.feeder != "")), bus[devices.kind != STEPPER])
    homes = homes[~np.isin(buses.feeder[homes], BETWEEN_PHASES)]
    feeders = Counter(head for head, _ in {*zip(supply[homes].tolist(), buses.feeder[homes].tolist(), strict=True)})
    rows: list[list[int]] = [[] for _ in scenario.zones]
    for row in hosts:
        rows[devices.zone[row]].append(row)
    return {
        name: Zone(
            number,
            dict(zip(devices.name[own].tolist(), devices.id[own].tolist(), strict=True)),
            sorted({hosts[row] for row in own}),
            head := int(supply[bus[own]].max(initial=0)),
            sorted({*buses.feeder[bus[own]].tolist()}),
            feeders[head],
        )
        for number, (name, own) in enumerate(zip(scenario.zones, rows, strict=True))
    }


def write_zones(folder: Path, zones: dict[str, Zone]) -> None:
    (folder / FILE_NAME).write_text(json.dumps({name: zone._asdict() for name, zone in zones.items()}), "utf-8")


def read_zones(folder: Path) -> dict[str, Zone]:
    try:
        return {name: Zone(**zone) for name, zone in json.loads((folder / FILE_NAME).read_bytes()).items()}
    except (OSError, ValueError, TypeError, AttributeError) as error:
        raise InputError(
            f"{folder / FILE_NAME}: cannot be read ({error}). "
            "If an earlier release prepared this cluster, see `fairvolt allow-orders --help`"
        ) from error
