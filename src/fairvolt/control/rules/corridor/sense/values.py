"""What sensing hands on."""

from dataclasses import dataclass
from typing import NamedTuple

import numpy as np

from fairvolt.control.reading import DIRECTIONS, Reading, Swing
from fairvolt.control.rules.corridor.thresholds import LAPSE_S
from fairvolt.control.selection import Selection, columns
from fairvolt.units import Array

STRAIN, BEYOND_OWN = 0, 1  # what is kept of a report: its strain, and that less the lane's own at that moment


@dataclass(frozen=True)
class Voltage:
    """A *strain* is how far a bus is below (LOW) or above (HIGH) 1.0 pu. Strains are (lanes, side)."""

    strain_pu: Array  # of the worst bus in its care
    limit_strain_pu: Array  # of its unmetered buses, with the margin that they would need at its limit
    own_strain_pu: Array  # of its own bus alone
    shift_pu: Array  # which all strains include, so that any band's limit is at `BAND_PU`
    smooth_pu: Array  # its own voltage
    step_pu: Array  # and how far that has moved since the last tick
    seeing: Array
    stuck: Array
    fresh: Array  # this tick's reading is a new one
    poll_s: Array
    resolution_pu: Array
    swing: Swing

    @classmethod
    def of(cls, reading: Reading, strain_pu: Array) -> "Voltage":
        return cls(
            strain_pu=strain_pu,
            limit_strain_pu=reading.limit_strain_pu,
            own_strain_pu=reading.own_strain_pu,
            shift_pu=reading.shift_pu,
            smooth_pu=reading.smooth_pu,
            step_pu=reading.step_pu,
            seeing=reading.seeing,
            stuck=reading.stuck,
            fresh=reading.meter.fresh,
            poll_s=reading.meter.poll_s,
            resolution_pu=reading.meter.step_pu,
            swing=reading.swing,
        )

    def spilled_pu(self, at: Array, push: Array) -> Array:
        """By how much the reserve lowers each lane's bus at this push."""
        return self.swing.voltage_pu(-np.ones_like(push), at) - self.swing.voltage_pu(-push, at)


class Doubt(NamedTuple):
    """Parts of a lane's strain that its neighbors do not bear out. Each includes those before it."""

    impossible_pu: Array  # more than the wires allow: it counts for nothing
    suspect_pu: Array  # a jump that nobody shares: it counts for the guard only
    unusual_pu: Array  # more than on a hard day: it does not count for the reserve


@dataclass(frozen=True)
class Testimony:
    """A lane's own voltage beside what its neighbors have reported."""

    own_pu: Array
    resolution_pu: Array
    jump_pu: Array  # what is left of jumps that no neighbor shared
    recent_pu: Array  # (lanes, STRAIN or BEYOND_OWN, side): the most that any has reported lately,
    earlier_pu: Array  # and in the spell before
    usual_pu: Array  # (lanes, side): its lead over them on a hard day,
    possible_pu: Array  # and the most that the wires allow

    def doubt_pu(self, at: Selection, side: int | slice, relief_pu: Array | float = 0) -> Doubt:
        """`relief_pu` is how much of a lane's lead over its neighbors its own droop hides."""
        most_pu = np.maximum(columns(self.recent_pu, side, at), columns(self.earlier_pu, side, at))
        reported_pu, beyond_pu = most_pu[..., STRAIN, :], most_pu[..., BEYOND_OWN, :]
        # The first shows a jump at once. The second is not fooled by reports left over from a real shock.
        lead_pu = np.maximum(DIRECTIONS[side] * (1 - self.own_pu[at]) - reported_pu, -beyond_pu)
        lead_pu += relief_pu - self.resolution_pu[at]
        impossible_pu = lead_pu * (lead_pu > columns(self.possible_pu, side, at))
        suspect_pu = np.maximum(impossible_pu, -DIRECTIONS[side] * self.jump_pu[at])
        return Doubt(impossible_pu, suspect_pu, np.maximum(suspect_pu, lead_pu - columns(self.usual_pu, side, at)))


@dataclass(frozen=True)
class Sensed:
    measured: Voltage  # the stages after the regulators go by `Limits.heeded`
    testimony: Testimony
    doubted: Array  # it is near a limit, and its neighbors do not bear that out
    age_ticks: Array
    seen_ticks: Array  # for how long it has been a measuring member
    since_shock_s: Array  # that it saw itself
    since_told_s: Array  # of a neighbor's shock
    called: Array  # the silent ward that it calls, or NOBODY
    asks_around: Array  # that ward has left so many calls unanswered that others should try
    checking: Array  # some of those calls are unanswered, but too few to go by
    alarmed: Array  # and a bus would be out of band if that ward were dead
    covering: Array  # for a ward that seems dead
    since_return_s: Array  # of a high ward that had seemed dead
    rating_permille: Array  # of its first rating
    rerated: Array  # so lately that its guardians may not know
    own_sun: Array  # what it could feed in, as a share of its first rating; NaN without panels
    roofs_sun: Array | None  # see `Decision.sun`
    asks_for_sun: Array

    def in_shock(self) -> Array:
        """It has just seen one, and so has a neighbor. Nobody need be fair for a while."""
        return np.maximum(self.since_shock_s, self.since_told_s) < LAPSE_S

    def knows_no_shock(self) -> Array:
        """It has neither seen one nor been told of one since it started."""
        return np.isinf(np.minimum(self.since_shock_s, self.since_told_s))
