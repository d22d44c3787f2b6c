"""What a lane needs of its zone, and whether it should be believed."""

from dataclasses import dataclass

import numpy as np

from fairvolt.control.reading import BAND_PU, DIRECTION
from fairvolt.control.rows import RowState
from fairvolt.control.rule import Lanes
from fairvolt.control.rules.schedule.bounds import Bounds
from fairvolt.control.rules.schedule.corroboration import Corroboration
from fairvolt.control.rules.schedule.horizon import Horizon
from fairvolt.control.rules.schedule.trend import Trend
from fairvolt.control.rules.schedule.tuning import Tuning
from fairvolt.control.sending import Sending
from fairvolt.control.steep_droop import Droop
from fairvolt.units import RATIO_LIMIT, Array

TIGHT_PU = 0.0492  # the strain aimed for when there is no room for a guard

_LONGEST_FORECAST_S = 30.0


class Aims(RowState):
    """The strains that a lane aims for, and where it stands in its zone's bidding."""

    def __init__(self, lanes: Lanes, tuning: Tuning, horizon: Horizon) -> None:
        settings, count = lanes.settings, len(lanes.settings)
        guard_pu = tuning.guard_pu + tuning.guard_pu_per_s * np.minimum(horizon.crossing_s, _LONGEST_FORECAST_S)
        # A regulator would undo a wide guard tap by tap, until the zone had nothing left.
        guard_pu = np.where(settings["regulated"], np.float32(tuning.regulated_guard_pu), guard_pu)
        self.hard_pu = BAND_PU - np.maximum(tuning.reserve_guard_pu, 5 * settings["noise_pu"])
        # Where the zone hardly moves the voltage, a full guard would cost all its headroom.
        guard_pu = np.minimum(guard_pu, np.maximum(0.3 * settings["swing_pu"][:, 2], 0.004))
        self.soft_pu = np.minimum(BAND_PU - guard_pu, self.hard_pu)
        self.bid = np.zeros((count, 2), np.uint8, order="F")  # the level that it last needed or claimed
        self.leading = np.zeros((count, 2), bool, order="F")
        self.lonely = np.zeros(count, bool)  # at its limit, with no neighbor near theirs
        self.doubted = np.zeros(count, bool)


@dataclass(frozen=True)
class Needs:
    """One tick's reading of a batch. Needs are pushes: ratios counted in the direction that relieves the side."""

    tuning: Tuning
    aims: Aims
    droop: Droop
    trend: Trend
    corroboration: Corroboration
    sending: Sending
    bounds: Bounds
    horizon: Horizon
    able: Array  # it has a reading, and the voltage that it reads is not its own fallback's doing
    common: Array  # the group's ratio at the last tick
    phase: Array  # how much of the slot has passed, 0 to 1
    tick: Array  # zone time

    def push(self, at: Array, side: int, target_pu: Array | float, ahead_s: Array | float, base: Array) -> Array:
        """The push that would put the strain at `target_pu` in `ahead_s`, if the zone's push now is `base`."""
        reading, direction = self.droop.reading, DIRECTION[side]
        drift_pu = self.trend.trend_pu_s[at, side] * np.minimum(ahead_s, _LONGEST_FORECAST_S)
        excess_pu = reading.strain_pu[at, side] + self.tuning.trend_share * drift_pu - target_pu
        return direction * reading.swing.ratio(
            reading.swing.voltage_pu(direction * base, at) + direction * excess_pu, at
        )

    def bases(self, at: Array, side: int) -> tuple[Array, Array]:
        """The least and the most that the zone's push may be by now. They differ while a change spreads."""
        direction = DIRECTION[side]
        settled, common = direction * self.trend.settled[at], direction * self.common[at]
        return np.minimum(settled, common), np.maximum(settled, common)

    def opposed(self, at: Array, side: int) -> Array:
        """How far the zone means to push the other way, as a negative push; 0 if it does not."""
        return np.minimum(np.minimum(-self.bounds.most[at, 1 - side], DIRECTION[side] * self.bounds.rest[at]), 0)

    def contested(self, at: Array, side: int) -> Array:
        """Whether the other side has a bound, which may stand in the way."""
        return (self.bounds.most[at, 1 - side] >= -RATIO_LIMIT) | (DIRECTION[side] * self.bounds.rest[at] < 0)

    def trusted(self, at: Array, side: int) -> Array:
        """The others may make soft claims only, which cannot take the zone to its limit or another bus out of band."""
        return ~(self.corroboration.is_suspect(at, side) & self.tuning.corroborate)

    def credible(self, at: Array, side: int) -> Array:
        """Which of these lanes may claim. The others ask their neighbors for fresh voltages."""
        if not self.tuning.corroborate:
            return np.ones(len(at), bool)
        unchallenged = self.corroboration.is_absent(at) & self.sending.has_given_up(at) & self.trusted(at, side)
        credible = self.corroboration.bears_out(self.droop.reading, at, side)
        self.aims.doubted[at] = ~credible
        self.corroboration.suspect(self.droop.reading, at[~credible], side)
        # What one device can hold in band by itself asks little of the zone, and sharing it is only fair.
        credible |= ~self.trusted(at, side) & (abs(self.droop.reading.smooth_pu[at] - 1) < BAND_PU)
        return credible | unchallenged
