"""What every grid process reads of the whole fleet. Those of one launcher inherit a single copy."""

from typing import NamedTuple

import numpy as np

from fairvolt.scenario.load import load_scenario
from fairvolt.scenario.model import Scenario
from fairvolt.scenario.regions import Regions
from fairvolt.units import Array
from fairvolt.wire.folder import ClusterFolder


class WholeFleet(NamedTuple):
    regions: Regions
    placement: dict[str, int]
    host: Array


class _BuiltRegions(Regions):
    """Builds each region once, so that a grid process and its recorder share it."""

    def __init__(self, scenario: Scenario) -> None:
        super().__init__(scenario)
        self._built = list(map(super().__getitem__, range(len(self))))

    def __getitem__(self, number: int) -> Scenario:
        return self._built[number]


_inherited: dict[bytes, WholeFleet] = {}  # by the folder's plan


def read_ahead(folder: ClusterFolder) -> None:
    fleet = whole_fleet(folder)
    _inherited[folder.plan_path.read_bytes()] = fleet._replace(regions=_BuiltRegions(fleet.regions.scenario))


def inherited(folder: ClusterFolder) -> WholeFleet | None:
    return _inherited.get(folder.plan_path.read_bytes())


def whole_fleet(folder: ClusterFolder, regions: Regions | None = None) -> WholeFleet:
    """`regions` are those of its edition, if they have been read before."""
    if found := inherited(folder):
        return found
    regions = regions or Regions(load_scenario(folder.scenario_path, any_units=True))  # as its hosts have it
    placement = {name.strip(): host for name, host in folder.placement().items()}  # 0a5b6a60 may have left blanks
    host = np.array([placement[name] for name in regions.scenario.devices.name.tolist()])
    return WholeFleet(regions, placement, host)
