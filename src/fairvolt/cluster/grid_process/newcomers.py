"""Commissions installed devices, each as if it were a row of devices.csv that had been absent so far."""

from collections.abc import Sequence
from dataclasses import replace

import numpy as np

from fairvolt.cluster.grid_process.description import Description
from fairvolt.cluster.grid_process.siting import Siting
from fairvolt.commissioning.commission import commission
from fairvolt.commissioning.installed_zone import BEHIND
from fairvolt.control.registry.join import OWN_SETTINGS
from fairvolt.control.settings import Fleet, blank_settings
from fairvolt.errors import InputError
from fairvolt.scenario.join import Join, bus_rows, with_device
from fairvolt.scenario.line_switches import last_switches
from fairvolt.scenario.model import Scenario
from fairvolt.scenario.regions import split
from fairvolt.units import Array

Planned = tuple[list[bytes], dict[str, str]]  # lines for the ledger, and by name why each other device is refused


def plan(
    table: Scenario, hosts: Array, earlier: Sequence[Join], ids: range, described: Sequence[Description]
) -> Planned:
    """Each region is commissioned once, however many it gains."""
    scenario, refusals = with_device(table, *earlier), {}
    siting = Siting(scenario, np.r_[hosts, np.array([join.host for join in earlier], int)], described)
    for each in described:
        try:
            siting.add(ids[len(siting.joins)], each)
        except InputError as error:
            refusals[each.name] = str(error)
    return [join.encode() for join in commissioned(with_device(scenario, *siting.joins), siting.joins)], refusals


def commissioned(scenario: Scenario, joins: Sequence[Join]) -> list[Join]:
    """These joins with their settings. The scenario already has their devices."""
    found: dict[int, Join] = {}
    for region in split(scenario):
        ids = set(region.devices.id.tolist())
        if here := [join for join in joins if join.id in ids]:
            fleet = commission(region)
            behind = last_switches(region, bus_rows(region, [join.bus for join in here]))
            found |= {join.id: _with_settings(join, fleet, switch) for join, switch in zip(here, behind, strict=True)}
    return [found[join.id] for join in joins]


def _with_settings(join: Join, fleet: Fleet, behind: str) -> Join:
    """Blank settings are left out."""
    row, nearest = fleet.settings["id"].searchsorted([join.id, join.neighbors[0]])
    own, blank = fleet.settings[row], blank_settings(1)[0]
    settings = {name: own[name].tolist() for name in OWN_SETTINGS if own[name].tobytes() != blank[name].tobytes()}
    settings |= {BEHIND: behind} if fleet.maps else {}
    if fleet.regulating is None:
        return replace(join, settings=settings)
    sections = [lanes["section"][lanes["inside"]] for lanes in fleet.regulating["lanes"][[row, nearest]]]
    return replace(join, settings=settings, shares_section=np.array_equal(*sections))
