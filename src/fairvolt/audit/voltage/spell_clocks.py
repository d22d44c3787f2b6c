"""When each bus's spell out of band began, and when it falls due."""

from typing import NamedTuple

from fairvolt.array_types import Int8s
from fairvolt.audit.groups.grouping import DEADLINE_TICKS
from fairvolt.compiled import Flags, Indices, kernel
from fairvolt.units import TICKS_PER_S

STAY_TICKS = 2 * TICKS_PER_S  # in band, which ends a spell


class SpellClocks(NamedTuple):
    """A value for each bus, as `Voltage` keeps them."""

    is_open: Flags
    side: Int8s
    answered: Flags
    start: Indices
    due_from: Indices
    last_out: Indices
    first_until: Indices
    limit_at: Indices
    shocked_at: Indices
    over_since: Indices  # as in `ShortSpells`

    @kernel
    def advance(
        self, tick: int, audit_began_at: int, buses: Indices, sides: Int8s, low: Indices, high: Indices, inside: Indices
    ) -> tuple[int, int, int, bool]:
        """Sorts those that are in a spell into the last three. Returns their counts, and whether a deadline begins."""
        lows, highs, insides, falls_due = 0, 0, 0, False
        for column, bus in enumerate(buses):
            side = sides[column]
            low[lows] = high[highs] = inside[insides] = bus
            lows, highs, insides = lows + (side > 0), highs + (side < 0), insides + (self.is_open[bus] & (side == 0))
            if not side:
                continue
            # A shock that throws a bus across the band starts a new deadline, if no group could have ended its spell.
            shocked = self.shocked_at[bus] > max(self.due_from[bus], tick - STAY_TICKS)
            if not self.is_open[bus] or (shocked and self.side[bus] != side and self.answered[bus]):
                self.start[bus] = self.start[bus] if self.is_open[bus] else tick
                self.due_from[bus], falls_due = tick, True
            self.is_open[bus], self.side[bus], self.last_out[bus] = True, side, tick
            if self.start[bus] < audit_began_at + STAY_TICKS:
                self.first_until[bus] = tick
        return lows, highs, insides, falls_due

    @kernel
    def find_overdue(
        self, tick: int, out: Indices, group_of: Indices, at_limit: Flags, on_its_way: Flags, overdue: Indices
    ) -> int:
        """Also notes what each one's group has done for it. Returns their number."""
        count = 0
        for bus in out:
            self.answered[bus] = on_its_way[group_of[bus]]
            if at_limit[group_of[bus]] and self.limit_at[bus] < 0:
                self.limit_at[bus] = tick
            if self.due_from[bus] <= tick - DEADLINE_TICKS or self.over_since[bus] >= 0:
                overdue[count], count = bus, count + 1
        return count


@kernel
def history_of(buses: Indices, due_from: Indices, shocked_at: Indices, short: Flags) -> tuple[int, int, bool]:
    """When their earliest deadline began, their latest shock or else 0, and whether all have been short."""
    since, latest, all_short = due_from[buses[0]], 0, True
    for bus in buses:
        since, latest, all_short = min(since, due_from[bus]), max(latest, shocked_at[bus]), all_short & short[bus]
    return since, latest, all_short
