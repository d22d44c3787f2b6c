"""How far apart the homes on the two sides of a closed switch may read. Controllers run this too."""

import numpy as np

from fairvolt.commissioning.wires import study_swings
from fairvolt.control.settings import blank_settings
from fairvolt.control.switch_check import gap_pu
from fairvolt.grid.balanced import BalancedNetwork
from fairvolt.scenario.model import Scenario
from fairvolt.units import Array

_METER_PU = 0.008
_SPARE = 1.5
# The load, the sun, and the share of each of the table's four segments that is used.
_HARD_DAYS = np.array(
    [[0, 1, 0, 0, 0, 0], [0, 1, 0, -1, 0, 0], [0, 1, -1, -1, 0, 0], [3, 0, 0, 0, 0, 0], [1, 0, 0, 0, 1, 1]]
)


def hard_days_pu(scenario: Scenario) -> Array:
    """(days, buses): the rise above the source."""
    found = study_swings(scenario, BalancedNetwork(scenario), blank_settings(len(scenario.devices)))
    return _HARD_DAYS @ np.array([found.loaded_pu - found.unloaded_pu, found.sun_pu, *found.segments_pu])


def most_gap_pu(days_pu: Array, one: Array, other: Array, is_rewired: bool = False) -> float:
    """Between the witnesses at these buses.

    A transfer joins places whose load and sun may differ. So then no witness's drop is counted on to offset another's.
    """
    if is_rewired:
        return _METER_PU + _SPARE * np.ptp(days_pu[:, np.r_[one, other]], axis=1).max()
    sides = (days_pu[:, buses, None].repeat(2, axis=2) for buses in (one, other))
    return _METER_PU + _SPARE * max(0, *map(gap_pu, *sides))
