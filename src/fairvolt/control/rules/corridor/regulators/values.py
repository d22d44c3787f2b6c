"""What the regulators' stage hands on. With no regulator and no bus that a source holds, none of it binds."""

from dataclasses import dataclass

import numpy as np

from fairvolt.control.rules.corridor.plan import GUARD, LIMIT
from fairvolt.control.rules.corridor.sense.values import Voltage
from fairvolt.units import Array


@dataclass(frozen=True)
class Leeway:
    """How lanes behind members may leave the common ratio until their taps have stepped. Arrays are (`at`, side)."""

    at: Array
    brace: Array  # its own push against a shock
    room: Array  # the further ratio that it can be dragged toward that side
    in_full: Array  # it follows such a push whatever its room
    in_band: Array  # and its section too
    least_per_s: Array  # the ratio that its taps make room for in a second


@dataclass(frozen=True)
class Limits:
    heeded: Voltage  # the measured one, as far as the zone should answer it
    # For needs.
    aim_pu: Array  # (lanes, side): the strain that it spends headroom for
    spill_aim_pu: Array  # the least high strain that it spends the reserve for
    unspilled_pu: Array  # the part of its high strain that no sun is spilled for
    spill_swings: Array  # how many times its commissioned swing a spill may be doing
    doubts_ward: Array  # one that it has long covered for may only be cut off
    most: Array  # (lanes, side, rank): the push that it may ask for
    may_wait: Array  # for the plan, while its bus is out
    least_pressed_pu: Array  # up to this strain it must
    since_waiting_s: Array
    # For claims.
    counts_on_taps: Array  # to take over within seconds
    ratio_per_s: Array  # the fastest that a plan may rise
    sudden_guard: Array  # (lanes, side): the most ratio that a claim on the present spends on a guard
    braced: Array  # (lanes, side): its brace and its taps are answering a shock
    unbraced: Array  # (lanes, side): it could have braced, and saw no cause to
    least_spill_release: Array  # of its slack on the high side
    keeps_spill: Array  # it may not try doing without, which takes a reset
    giving_up: Array  # the lanes that tell their zone to give up its common ratio
    # For acting.
    given_up: Array  # it follows a curve of its own voltage although it hears
    spills_first: Array  # and absorbs last
    light: Array  # 1 unless its roof is too dark to spill much
    most_absorbed: Array
    leeway: Leeway | None

    def gain(self, at: Array, gain: Array | float) -> Array:
        """Member taps take half of a shortfall."""
        return np.where(self.counts_on_taps[at], 0.5, gain).astype(np.float32)

    def planned(self, pushes: Array, at: Array, before: Array, period_s: Array) -> Array:
        """From the knot `before`, a plan moves the zone's far end no faster than the taps can follow."""
        most = np.maximum(before, 0) + self.ratio_per_s[at] * period_s
        return np.minimum(pushes, most[:, None]).astype(pushes.dtype)

    def sudden(self, pushes: Array, at: Array, side: int, helped: Array) -> Array:
        """No taps can follow a claim on the present. So a bus above them leaves most of its guard to the plan."""
        allowed = pushes.copy()
        allowed[:, GUARD] = np.minimum(pushes[:, GUARD], pushes[:, LIMIT] + self.sudden_guard[at, side])
        # A jump that calls for no brace may be taps in series, and then fairness is still due.
        waiting = self.braced[at, side] | (self.unbraced[at, side] & (pushes[:, LIMIT] < helped))
        allowed[waiting] = np.minimum(allowed[waiting], np.maximum(helped[waiting, None], 0))
        return allowed
