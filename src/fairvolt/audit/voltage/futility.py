"""Behind own regulators, a spill that does no better than no control is no capacity: its buses are held upstream."""

import numpy as np

from fairvolt.audit.physics.no_control import Unaided
from fairvolt.audit.physics.plant import Plant
from fairvolt.audit.physics.whatif import CORNERS, WhatIf
from fairvolt.audit.stream.stretch import Stretch
from fairvolt.audit.voltage.overdue import HELD, Overdue, Verdict
from fairvolt.audit.voltage.upstream import HELD_PU, Resting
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


class Futility:
    """A group that has tried its spill in vain need not go on, and one whose spill would be futile need not try."""

    def __init__(self, plant: Plant) -> None:
        self._resting = Resting(plant)
        self._known: dict[int, tuple[int, bool]] = {}  # by zone, with the first tick of the stretch that it holds for

    def verdict(self, case: Overdue, what_if: WhatIf) -> Verdict | None:
        """Headroom is still owed to a bus that it would bring in. Promise 6 judges the sun that is spent."""
        stretch, plant = case.stretch, case.stretch.plant
        if case.side > 0 or stretch.unaided is None or not len(stretch.block.steppers[0]):
            return None
        at_headroom_pu = what_if.corners_pu[_HEADROOM, np.searchsorted(what_if.buses, case.buses)]
        if not (case.is_out(at_headroom_pu + HELD_PU) & behind_own_regulators(stretch, case.at)[case.buses]).all():
            return None
        if not (
            plant.spill_is_futile[case.zone] or self._would_be_futile(stretch, stretch.unaided, case.at, case.zone)
        ):
            return None
        holders = plant.territory.holders
        return Verdict(
            HELD, True, holder=holders.name(holders.terminals(stretch.block.steppers[case.at])[case.buses[0]])
        )

    def _would_be_futile(self, stretch: Stretch, unaided: Unaided, at: int, zone: int) -> bool:
        """Worked out once a second, since it brings the taps to rest."""
        if zone not in self._known or self._known[zone][0] != stretch.first_tick:
            self._known[zone] = stretch.first_tick, self._is_futile_at_limit(stretch, unaided, at, zone)
        return self._known[zone][1]

    def _is_futile_at_limit(self, stretch: Stretch, unaided: Unaided, at: int, zone: int) -> bool:
        """Of the whole zone, or islands that each do little would all be excused."""
        plant = stretch.plant
        rows = np.flatnonzero((plant.scenario.devices.zone == zone) & stretch.block.enrolled[at] & ~plant.is_stepper)
        if not (stretch.block.sun_kw[at, rows] > 0).any():
            return False
        at_limit = WhatIf(stretch, at, rows, rows[:0]).at_ratio(-2, stretch.point(at), rows)
        return does_no_better(plant, zone, self._resting.at(at_limit).v_pu, unaided.v_pu[at])
