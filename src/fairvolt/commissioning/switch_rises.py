"""How far above a closed switch the homes beside it may read. Controllers run this too."""

import numpy as np

from fairvolt.commissioning.wires import study_swings
from fairvolt.control.settings import blank_settings
from fairvolt.grid.balanced import BalancedNetwork
from fairvolt.scenario.model import Scenario
from fairvolt.units import Array


def rises_pu(scenario: Scenario) -> Array:
    """(causes, buses): above the source, by the load, the sun, and each of the table's four segments."""
    found = study_swings(scenario, BalancedNetwork(scenario), blank_settings(len(scenario.devices)))
    return np.array([found.loaded_pu - found.unloaded_pu, found.sun_pu, *found.segments_pu])
