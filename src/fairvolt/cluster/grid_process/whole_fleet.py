"""The whole fleet's tables, which a grid process reads only at need. Those of one launcher inherit a single copy."""

from contextlib import suppress
from typing import NamedTuple

import numpy as np

from fairvolt.errors import CutShort, InputError
from fairvolt.record.write import Copies
from fairvolt.scenario.load import load_scenario
from fairvolt.scenario.regions import Regions
from fairvolt.units import Array
from fairvolt.wire.folder import ClusterFolder


class WholeFleet(NamedTuple):
    regions: Regions
    host: Array


_inherited: dict[bytes, WholeFleet] = {}  # by the folder's plan


def read_ahead(folder: ClusterFolder) -> None:
    _inherited[folder.plan_path.read_bytes()] = read_fleet(folder)


def whole_fleet(folder: ClusterFolder) -> WholeFleet:
    if found := _inherited.get(folder.plan_path.read_bytes()):
        return found
    if edit := folder.scenario_edit():
        if ClusterFolder(folder.path).plan()["edition"] != folder.plan()["edition"]:
            raise CutShort(f"{folder.path}: was replaced during this start; start it again")
        raise InputError(edit)
    return read_fleet(folder)


def read_regions(folder: ClusterFolder) -> Regions:
    return Regions(load_scenario(folder.scenario_path, any_units=True))  # as its hosts have it


def read_fleet(folder: ClusterFolder) -> WholeFleet:
    regions = read_regions(folder)
    placement = {name.strip(): host for name, host in folder.placement().items()}  # 0a5b6a60 may have left blanks
    return WholeFleet(regions, np.array([placement[name] for name in regions.scenario.devices.name.tolist()]))


def copies_for_a_record(folder: ClusterFolder, devices: int) -> Copies | None:
    """Only of files that are just as `prepare` wrote them. Copying is far quicker than reading and printing."""
    with suppress(OSError):
        written = {
            name: (folder.scenario_path / name).read_bytes() for name in folder.plan().get("scenario_digests", ())
        }
        if (hosts := folder.placement_as_written()) and not folder.scenario_edit():
            return Copies(written, hosts, devices)
    return None
