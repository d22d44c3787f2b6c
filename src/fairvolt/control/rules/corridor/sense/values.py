"""What sensing hands on."""

from math import inf
from typing import Any, NamedTuple

import numpy as np

from fairvolt.compiled import F32, I64, Flag, Lane, clip, inlined, maximum, minimum
from fairvolt.control.batch.rows import LaneState
from fairvolt.control.rules.corridor.frame import Id
from fairvolt.control.rules.corridor.thresholds import LAPSE_S
from fairvolt.control.sensing.reading import HIGH, LOW, BySide, Reading, Swing, direction_of


class Voltage(Lane):
    """A *strain* is how far a bus is below (LOW) or above (HIGH) 1.0 pu."""

    strain_pu: BySide  # of the worst bus in its care
    own_strain_pu: BySide  # of its own bus alone
    shift_pu: BySide  # which all strains include, so that any band's limit is at `BAND_PU`
    smooth_pu: F32  # its own voltage
    step_pu: F32  # and how far that has moved since the last tick
    seeing: Flag
    stuck: Flag
    fresh: Flag  # this tick's reading is a new one
    poll_s: F32
    resolution_pu: F32
    swing: Swing
    swing_multiple: F32  # of its commissioned swings, that this is
    rerated: F32  # the part of that which raised ratings explain

    @inlined
    def take(self, source: Reading) -> None:
        for side in range(2):
            self.strain_pu[side] = source.strain_pu[side]
            self.own_strain_pu[side], self.shift_pu[side] = source.own_strain_pu[side], source.shift_pu[side]
        self.smooth_pu, self.step_pu = source.smooth_pu, source.step_pu
        self.seeing, self.stuck, self.fresh = source.seeing, source.stuck, source.fresh
        self.poll_s, self.resolution_pu, self.rerated = source.poll_s, source.resolution_pu, source.rerated
        self.swing_multiple = source.swing_multiple
        self.swing.take(source.swing)

    @inlined
    def worst_pu(self) -> float:
        return maximum(self.strain_pu[LOW], self.strain_pu[HIGH])

    @inlined
    def spilled_pu(self, push: float) -> float:
        """By how much the reserve lowers its bus at this push."""
        return -self.swing.absorb - self.swing.voltage_pu(clip(push - 1, 0, self.swing.displaced) - push)


class Doubt(NamedTuple):
    """Parts of a lane's strain that its neighbors do not bear out. Each includes those before it."""

    impossible_pu: float  # more than the wires allow: it counts for nothing
    suspect_pu: float  # a jump that nobody shares: it counts for the guard only
    unusual_pu: float  # more than on a hard day: it does not count for the reserve


class Testimony(Lane):
    """A lane's own voltage beside what its neighbors have reported."""

    lead_pu: BySide  # over the most that any has lately reported,
    usual_pu: BySide  # that lead on a hard day,
    possible_pu: BySide  # and the most that the wires allow
    resolution_pu: F32
    jump_pu: F32  # what is left of jumps that no neighbor shared
    raised_pu: F32  # the same with all of an old bias, for which no sun is spilled

    @inlined
    def take(self, reports: Any, reading: Reading, jump_pu: float, bias_pu: float) -> None:
        """An old bias may have ended unseen in a shock, so it counts only as far as the lane leads."""
        for side in range(2):
            self.lead_pu[side] = reports.lead_pu(side, reading.smooth_pu)
        self.raised_pu = jump_pu + bias_pu
        bias_pu = clip(bias_pu, -maximum(self.lead_pu[LOW], 0), maximum(self.lead_pu[HIGH], 0))
        self.resolution_pu, self.jump_pu = reading.resolution_pu, jump_pu + bias_pu

    @inlined
    def doubt_pu(self, side: int, relief_pu: float = 0.0) -> Doubt:
        """`relief_pu` is how much of a lane's lead over its neighbors its own droop hides."""
        lead_pu = self.lead_pu[side] + (np.float32(relief_pu) - self.resolution_pu)
        impossible_pu = lead_pu * (lead_pu > self.possible_pu[side])
        suspect_pu = maximum(impossible_pu, -direction_of(side) * self.jump_pu)
        unusual_pu = maximum(lead_pu - self.usual_pu[side], self.raised_pu * (side == HIGH))
        return Doubt(impossible_pu, suspect_pu, maximum(suspect_pu, unusual_pu))


class Sensed(LaneState):
    measured: Reading  # with the buses of dead wards. The stages after the regulators go by `Limits.heeded`
    testimony: Testimony
    doubted: Flag  # it is near a limit, and its neighbors do not bear that out
    age_ticks: I64
    seen_ticks: I64  # for how long it has been a measuring member
    since_shock_s: F32  # that it saw itself
    since_told_s: F32  # of a neighbor's shock
    called: Id  # the silent ward that it calls, or NOBODY
    asks_around: Flag  # that ward has left so many calls unanswered that others should try
    checking: Flag  # some of those calls are unanswered, but too few to go by
    alarmed: Flag  # and a bus would be out of band if that ward were dead
    covering: Flag  # for a ward that seems dead,
    covering_bare: Flag  # and holds no standby curve
    ward_is_highest: Flag  # of the buses in its care, and surely dead
    deserted: Flag  # it has just seen a shock, and has heard few radios since
    since_return_s: F32  # of a high ward that had seemed dead
    rating_permille: F32  # of its commissioned help if it gives less, or else of its first rating
    rerated: Flag  # so lately that its guardians may not know
    own_sun: F32  # what it could feed in, as a share of its first rating; NaN without panels
    asks_for_sun: Flag
    free_push: F32  # the most that costs its zone no sun to speak of

    @inlined
    def in_shock(self) -> bool:
        """It has just seen one, and so has a neighbor. Nobody need be fair for a while."""
        return maximum(self.since_shock_s, self.since_told_s) < LAPSE_S

    @inlined
    def knows_no_shock(self) -> bool:
        """It has neither seen one nor been told of one since it started."""
        return minimum(self.since_shock_s, self.since_told_s) == inf
