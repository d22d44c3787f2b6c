"""Commissions installed devices, each as if it were a row of devices.csv that had been absent so far."""

from collections.abc import Sequence
from dataclasses import replace

import numpy as np

from fairvolt.commissioning.commission import commission
from fairvolt.control.registry.join import OWN_SETTINGS
from fairvolt.control.settings import Fleet
from fairvolt.scenario.join import Join
from fairvolt.scenario.model import Scenario
from fairvolt.scenario.regions import split


def commissioned(scenario: Scenario, joins: Sequence[Join]) -> list[Join]:
    """With their settings. The scenario has these devices."""
    found: dict[int, Join] = {}
    for region in split(scenario):
        if here := [join for join in joins if join.id in region.devices.id]:
            fleet = commission(region)
            found |= {join.id: _with_settings(join, fleet) for join in here}
    return [found[join.id] for join in joins]


def _with_settings(join: Join, fleet: Fleet) -> Join:
    row, nearest = fleet.settings["id"].searchsorted([join.id, join.neighbors[0]])
    settings = {name: fleet.settings[name][row].tolist() for name in OWN_SETTINGS}
    if fleet.regulating is None:
        return replace(join, settings=settings)
    sections = [lanes["section"][lanes["inside"]] for lanes in fleet.regulating["lanes"][[row, nearest]]]
    return replace(join, settings=settings, shares_section=np.array_equal(*sections))
