"""Short spells add up: from 30 s after its zone's last shock, a bus is out of band for at most 10 s in any minute."""

from typing import Annotated

import numpy as np

from fairvolt.array_types import GivenIndices
from fairvolt.audit.groups.grouping import DEADLINE_TICKS
from fairvolt.audit.groups.roster import NEVER
from fairvolt.audit.physics.shocks import SETTLE_TICKS
from fairvolt.compiled import Indices, array_of, kernel
from fairvolt.units import TICKS_PER_S, Array

MINUTE_TICKS = 60 * TICKS_PER_S
_GROWTH_TICKS = 20  # most buses never need more of their ring


class ShortSpells:
    def __init__(self, zone_of_bus: Array) -> None:
        self.zone_of_bus = zone_of_bus
        self.over_since = np.full(len(zone_of_bus), -NEVER)  # for one that is out too long: when that sum began
        self._ticks_out = np.zeros(len(zone_of_bus), np.int64)
        self._out_at = np.zeros((len(zone_of_bus), 0), np.uint32)  # for each bus, a ring of its latest ticks out

    def add(self, tick: int, out: Array, paused_until: Array, last_shock: Array) -> None:
        if (width := self._out_at.shape[1]) < DEADLINE_TICKS and self._ticks_out[out].max(initial=0) >= width:
            self._out_at = np.pad(self._out_at, ((0, 0), (0, min(_GROWTH_TICKS, DEADLINE_TICKS - width))))
        zone_of_bus, last_shock = np.asarray(self.zone_of_bus, np.intp), np.ascontiguousarray(last_shock, np.intp)
        _add(tick, out, paused_until, zone_of_bus, last_shock, self._ticks_out, self._out_at, self.over_since)


@kernel
def _add(
    tick: int,
    out: Indices,
    paused_until: Indices,
    zone_of_bus: GivenIndices,
    last_shock: GivenIndices,
    ticks_out: Indices,
    out_at: Annotated[Array, array_of(np.uint32, 2)],
    over_since: Indices,
) -> None:
    for bus in out:
        if paused_until[bus] > tick:
            continue
        place = ticks_out[bus] % DEADLINE_TICKS
        first = np.int64(out_at[bus, place]) if ticks_out[bus] >= DEADLINE_TICKS else -NEVER
        in_a_calm_minute = first > tick - MINUTE_TICKS and first >= last_shock[zone_of_bus[bus]] + SETTLE_TICKS
        over_since[bus] = first if in_a_calm_minute else -NEVER
        out_at[bus, place] = tick
        ticks_out[bus] += 1
