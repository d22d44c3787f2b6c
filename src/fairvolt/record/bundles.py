"""Small regions put together. A tick costs about as much for a few devices as for a thousand."""

import numpy as np

from fairvolt.scenario.model import Scenario
from fairvolt.scenario.regions import Regions, split


def bundled_regions(scenario: Scenario, most_devices: int) -> list[Scenario]:
    """The scenario's regions, with consecutive ones merged for as long as they have `most_devices` or fewer in all."""
    bundles: list[list[Scenario]] = []
    room = -1
    for region in split(scenario):
        if len(region.devices) > room:
            bundles.append([])
            room = most_devices
        bundles[-1].append(region)
        room -= len(region.devices)
    return merged(scenario, bundles)


def merged(scenario: Scenario, bundles: list[list[Scenario]]) -> list[Scenario]:
    """Each bundle of the scenario's regions as one scenario."""
    if all(len(bundle) == 1 for bundle in bundles):
        return [bundle[0] for bundle in bundles]
    row = {name: row for row, name in enumerate(scenario.buses.name)}
    rows = [np.sort([row[name] for region in bundle for name in region.buses.name]) for bundle in bundles]
    return list(Regions(scenario, rows))
