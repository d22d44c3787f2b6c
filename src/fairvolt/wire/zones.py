"""zones.json in a cluster's folder: what an operator must know to address a zone."""

import json
from pathlib import Path
from typing import TYPE_CHECKING, NamedTuple

from fairvolt.errors import InputError

if TYPE_CHECKING:
    from fairvolt.scenario.model import Scenario

FILE_NAME = "zones.json"


class Zone(NamedTuple):
    number: int
    ids: dict[str, int]  # of the devices that the tables put in it, by name
    hosts: list[int]  # that run those


def zones_of(scenario: "Scenario", hosts: dict[int, int]) -> dict[str, Zone]:
    """`hosts` has the host of each row of the devices that has one."""
    zones, devices = [Zone(number, {}, []) for number in range(len(scenario.zones))], scenario.devices
    for row, host in hosts.items():
        zones[devices.zone[row]].ids[devices.name[row]] = int(devices.id[row])
        zones[devices.zone[row]].hosts.append(host)
    return {name: zone._replace(hosts=sorted({*zone.hosts})) for name, zone in zip(scenario.zones, zones, strict=True)}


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
