"""When a silent lane begins to let go of its group's ratio."""

import numpy as np

from fairvolt.control.command.droop import SILENCE_S
from fairvolt.control.rules.corridor.thresholds import LAPSE_S
from fairvolt.units import Array


def lets_go_from_s(settings: Array) -> Array:
    """Among paced beacons, two empty openings are routine. To let go after those would make its zone unfair."""
    return np.where(settings["beacon_gap_s"] > 0, LAPSE_S, SILENCE_S)
