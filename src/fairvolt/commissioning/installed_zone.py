"""The zone of a device that was installed after the map was drawn, by the last switch on its way from the source."""

from dataclasses import replace
from functools import lru_cache
from typing import TYPE_CHECKING

import numpy as np

from fairvolt.units import Array

if TYPE_CHECKING:
    from fairvolt.commissioning.area_map import AreaMap

BEHIND = "behind"  # among its settings: that switch, or "" if there is none


def zone_behind(switch: str, wires: "AreaMap", moved: frozenset[str], like: int) -> int:
    """That the device `like` would have there."""
    return int(_zones_behind(switch, wires, moved)[wires.scenario.devices.id.searchsorted(like)])


@lru_cache(maxsize=256)
def _zones_behind(switch: str, wires: "AreaMap", moved: frozenset[str]) -> Array:
    tables = wires.scenario
    if switch not in wires.switches:
        return tables.devices.zone
    bus = tables.line_switches.branches(tables.buses.parent)[wires.switches.index(switch)]
    there = replace(tables, devices=replace(tables.devices, bus=np.full_like(tables.devices.bus, bus)))
    return replace(wires, scenario=there).wires(moved).scenario.devices.zone
