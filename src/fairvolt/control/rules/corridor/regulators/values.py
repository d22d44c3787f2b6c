"""What the regulators' stage hands on. With no regulator and no bus that a source holds, none of it binds."""

from math import inf
from typing import Annotated, Any, NamedTuple

import numpy as np

from fairvolt.compiled import F32, Flag, Lane, cells, double, inlined, maximum, minimum, single, where
from fairvolt.control.rules.corridor.sense.values import Voltage
from fairvolt.control.sensing.reading import LOW, BySide, FlagBySide


class Pushes(NamedTuple):
    """A side's need of each rank."""

    guard: float
    limit: float

    @inlined
    def at_most(self, most: float) -> "Pushes":
        return Pushes(minimum(self.guard, most), minimum(self.limit, most))


class Leeway(Lane):
    """How a lane behind members may leave the common ratio until its taps have stepped."""

    brace: BySide  # its own push against a shock
    room: BySide  # the further ratio that it can be dragged toward that side
    in_full: FlagBySide  # it follows such a push whatever its room
    in_band: FlagBySide  # and its section too
    least_per_s: BySide  # the ratio that its taps make room for in a second

    @inlined
    def allow(self, side: int, brace: float, room: float, in_full: bool, in_band: bool, least_per_s: float) -> None:
        self.brace[side], self.room[side], self.least_per_s[side] = brace, room, least_per_s
        self.in_full[side], self.in_band[side] = in_full, in_band


class Limits(Lane):
    heeded: Voltage  # the measured one, as far as the zone should answer it
    # For needs.
    aim_pu: BySide  # the strain that it spends headroom for
    spill_aim_pu: F32  # the least high strain that it spends the reserve for
    unspilled_pu: F32  # the part of its high strain that no sun is spilled for
    spill_swings: F32  # how many times its commissioned swing a spill may be doing
    doubts_ward: Flag  # one that it has long covered for may only be cut off
    most: Annotated[Any, cells(np.float32, 2, 2)]  # by side and rank: the push that it may ask for
    may_wait: Flag  # for the plan, while its bus is out
    least_pressed_pu: F32  # up to this strain it must
    since_waiting_s: F32
    # For claims.
    counts_on_taps: Flag  # to take over within seconds
    ratio_per_s: F32  # the fastest that a plan may rise
    sudden_guard: BySide  # the most ratio that a claim on the present spends on a guard
    braced: FlagBySide  # its brace and its taps are answering a shock
    unbraced: FlagBySide  # it could have braced, and saw no cause to
    least_spill_release: F32  # of its slack on the high side
    keeps_spill: Flag  # it may not try doing without, which takes a reset
    giving_up: Flag  # it tells its zone to give up its common ratio
    # For acting.
    given_up: Flag  # it follows a curve of its own voltage although it hears
    spills_first: Flag  # and absorbs last
    most_absorbed: F32
    has_leeway: Flag
    leeway: Leeway

    @inlined
    def gain(self, gain: float) -> float:
        """Member taps take half of a shortfall."""
        return single(where(self.counts_on_taps, 0.5, gain))

    @inlined
    def planned(self, pushes: Pushes, side: int, before: float, period_s: float) -> Pushes:
        """From the knot `before`, a plan moves the zone's far end no faster than the taps can follow."""
        return pushes.at_most(as_fine_as(side, maximum(before, 0) + self.ratio_per_s * period_s))

    @inlined
    def sudden(self, pushes: Pushes, side: int, helped: float) -> Pushes:
        """No taps can follow a claim on the present. So a bus above them leaves most of its guard to the plan."""
        guard = minimum(pushes.guard, as_fine_as(side, pushes.limit + self.sudden_guard[side]))
        # A jump that calls for no brace may be taps in series, and then fairness is still due.
        waiting = self.braced[side] | (self.unbraced[side] & (pushes.limit < helped))
        most = where(waiting, maximum(helped, 0), inf)
        return Pushes(minimum(guard, most), minimum(pushes.limit, most))


@inlined
def as_fine_as(side: int, push: float) -> float:
    """A double, which for the low side is rounded to a single as its `Needs.pushes` are."""
    return where(side == LOW, double(single(push)), double(push))
