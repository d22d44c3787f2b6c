"""Short spells add up: from 30 s after its zone's last shock, a bus is out of band for at most 10 s in any minute."""

import numpy as np

from fairvolt.audit.groups import DEADLINE_TICKS
from fairvolt.audit.roster import NEVER
from fairvolt.audit.shocks import SETTLE_TICKS
from fairvolt.units import TICKS_PER_S, Array

MINUTE_TICKS = 60 * TICKS_PER_S


class ShortSpells:
    def __init__(self, zone_of_bus: Array) -> None:
        self.zone_of_bus = zone_of_bus
        self.over_since = np.full(len(zone_of_bus), -NEVER)  # for one that is out too long: when that sum began
        self._ticks_out = np.zeros(len(zone_of_bus), np.int64)
        self._out_at = np.zeros((len(zone_of_bus), DEADLINE_TICKS), np.uint32)  # a ring of its latest ticks out

    def add(self, tick: int, out: Array, last_shock: Array) -> None:
        count = self._ticks_out[out]
        cell = out, count % DEADLINE_TICKS
        first = np.where(count >= DEADLINE_TICKS, self._out_at[cell].astype(np.int64), -NEVER)
        in_a_calm_minute = (first > tick - MINUTE_TICKS) & (first >= last_shock[self.zone_of_bus[out]] + SETTLE_TICKS)
        self.over_since[out] = np.where(in_a_calm_minute, first, -NEVER)
        self._out_at[cell], self._ticks_out[out] = tick, count + 1
