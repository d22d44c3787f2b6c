"""An export limit with no end is also held in a roof's `WMax`, which outlasts its box and lifts no other limit.

journal/decisions/a-limit-outlives-its-box.md
"""

import math

from fairvolt.agent.inverter import is_same_cap
from fairvolt.agent.registers import Values
from fairvolt.agent.set_points import Allowed
from fairvolt.agent.unit import Unit
from fairvolt.control.registry.rating import METER_SHARE

# Of the spare writes. The rest are kept for derates and pauses.
LIMITS_WRITES = 12
RISING_WRITES = 18  # where no command can hold a limit, so that its cap must not be given up

_ROUNDING = 1.01


class LimitCap:
    def __init__(self) -> None:
        self.output_kw = math.inf  # as last read
        self.forget()

    def forget(self) -> None:
        self.held_kw = math.inf  # its `WMax`, from such a limit on, until that has risen again
        self.due_kw = math.inf  # a lower one, to which a command must first ramp the output

    def holds(self, kw: float) -> bool:
        """Or is about to."""
        return min(self.held_kw, self.due_kw) <= kw * _ROUNDING

    def applied_to(self, caps: Values, unit: Unit, allowed: Allowed, spent_writes: int, is_ready: bool) -> Values:
        """Those `caps` hold its rating. A `WMax` goes back to theirs only if a command can hold the limit.

        No ramp begins unless the write `is_ready` to follow, since its command could lift the home's own limit.
        """
        point, rated_kw = unit.caps.points[-1], unit.ratings.listed.kw * allowed.scale
        shown, may_write = unit.inverter.stated[point], spent_writes < LIMITS_WRITES
        if allowed.cap_share >= 1:
            if shown > caps[point] or is_same_cap(shown, caps[point]):
                self.held_kw = math.inf
            self.due_kw = math.inf
            return caps
        wanted = min(unit.caps.rounded(point, 1000 * allowed.cap_share * rated_kw), caps[point])
        kw, is_same = wanted / 1000, is_same_cap(wanted, shown)
        self.held_kw = shown / 1000
        self.due_kw = kw if wanted < shown and not is_same and may_write and is_ready else math.inf
        if is_same or (wanted > shown and may_write):
            return caps | {point: wanted}
        if wanted > shown and unit.inverter.has_no_export_limit:
            return caps
        if wanted > shown:
            return caps | {point: wanted if spent_writes < RISING_WRITES else shown}
        is_there = self.output_kw <= kw + METER_SHARE * rated_kw or unit.controls.limits_to(kw * _ROUNDING)
        return caps | {point: wanted if may_write and is_there else min(shown, caps[point])}
