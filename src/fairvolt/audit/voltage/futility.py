"""Behind own regulators, a spill that does no better than no control is no capacity: its buses are held upstream."""

import numpy as np

from fairvolt.audit.physics.plant import Plant
from fairvolt.audit.physics.whatif import CORNERS, WhatIf
from fairvolt.audit.stream.stretch import Stretch
from fairvolt.audit.voltage.overdue import HELD, Overdue, Verdict
from fairvolt.audit.voltage.upstream import HELD_PU
from fairvolt.units import TICKS_PER_S, Array

TRIAL_TICKS = 60 * TICKS_PER_S

_HEADROOM = CORNERS.tolist().index(-1)


def behind_own_regulators(stretch: Stretch, at: int) -> Array:
    """For each bus, whether a regulator that no controller commands lies above it."""
    return stretch.plant.territory.holders.below(~stretch.commanded_steppers[at])


def customers_of(plant: Plant, zone: int) -> Array:
    return np.flatnonzero((plant.zone_of_bus == zone) & plant.scenario.buses.watched)


def does_no_better(plant: Plant, zone: int, v_pu: Array, unaided_pu: Array) -> bool:
    """No fewer of its buses are out than with no control, and the worst is under 0.005 pu better.

    That must hold for the band that a spill may rightly aim for, too.
    """
    buses = customers_of(plant, zone)
    both_pu = np.array([v_pu[buses], unaided_pu[buses]])
    for high_pu in (plant.high_pu, plant.spill_from_pu[buses]):
        excess_pu = np.maximum(both_pu - high_pu, plant.low_pu - both_pu).clip(min=0)
        (count, count_anyway), (worst_pu, worst_anyway_pu) = np.count_nonzero(excess_pu, axis=1), excess_pu.max(axis=1)
        if count < count_anyway or worst_pu <= worst_anyway_pu - HELD_PU:
            return False
    return True


def futility_verdict(case: Overdue, what_if: WhatIf) -> Verdict | None:
    """A group that has tried its spill in vain need not go on. Promise 6 judges the sun that is spent.

    Headroom is still owed to a bus that it would bring in.
    """
    stretch, plant = case.stretch, case.stretch.plant
    if case.side > 0 or not plant.spill_is_futile[case.zone]:
        return None
    at_headroom_pu = what_if.corners_pu[_HEADROOM, np.searchsorted(what_if.buses, case.buses)]
    if not (case.is_out(at_headroom_pu + HELD_PU) & behind_own_regulators(stretch, case.at)[case.buses]).all():
        return None
    holders = plant.territory.holders
    return Verdict(HELD, True, holder=holders.name(holders.terminals(stretch.block.steppers[case.at])[case.buses[0]]))
