"""Every bus's voltage so far in a live run. It is kept here, since a page that is hidden or reloaded misses frames."""

import math
from collections.abc import Iterable
from typing import Any

import numpy as np

from fairvolt.grid.block import Block
from fairvolt.scenario.model import Scenario
from fairvolt.units import TICKS_PER_S, Array
from fairvolt.web.film import PER_PU, Camera, rounded
from fairvolt.web.packing import pack, pack_times, whole

_INTERVALS = 50, 1000
_MOST_CELLS = 10_000_000  # intervals times the buses of all regions
_COUNTS = np.iinfo(np.int16)


def telling_voltages(block: Block, camera: Camera, band_pu: tuple[float, float]) -> list[tuple[int, Array]]:
    """Solves the wires at the end of each second, and at the ticks that put a device furthest out of band."""
    wanted = (block.first_tick + np.arange(len(block)) + 1) % TICKS_PER_S == 0
    for beyond_pu in (band_pu[0] - block.v_pu, block.v_pu - band_pu[1]):
        furthest_pu = beyond_pu.max(axis=1, initial=0, where=block.v_pu > 0)
        wanted[furthest_pu.argmax()] |= furthest_pu.max() > 0
    return [
        (block.first_tick + row, whole(rounded(camera.bus_v_pu(block, row), band_pu), PER_PU, size=2))
        for row in np.flatnonzero(wanted).tolist()
    ]


class BusHistory:
    """Of one region: each bus's lowest and highest voltage in each interval of a second or more."""

    def __init__(self, region: Scenario, all_buses: int, ticks: int = 0) -> None:
        duration_s = ticks / TICKS_PER_S or region.duration_s
        most = np.clip(_MOST_CELLS // all_buses, *_INTERVALS)
        self._interval_s = math.ceil(duration_s / most)
        shape = math.ceil(duration_s / self._interval_s), len(region.buses)
        self._low, self._high = np.empty((2, *shape), np.int16)
        self.begin_at(0)

    def begin_at(self, tick: int) -> None:
        self._first_s, self._last_tick = tick // TICKS_PER_S, -1
        self._low[:], self._high[:] = _COUNTS.max, _COUNTS.min

    def note(self, voltages: Iterable[tuple[int, Array]]) -> None:
        for tick, counts in voltages:
            at = min((tick // TICKS_PER_S - self._first_s) // self._interval_s, len(self._low) - 1)
            np.minimum(self._low[at], counts, out=self._low[at], where=counts > _COUNTS.min)  # which a dead bus has
            np.maximum(self._high[at], counts, out=self._high[at])
            self._last_tick = tick

    def for_page(self, bus: int) -> dict[str, Any]:
        last_s = self._last_tick / TICKS_PER_S
        count = max(int((last_s - self._first_s) // self._interval_s) + 1, 0)
        low, high = self._low[:count, bus], self._high[:count, bus]
        low_pu, high_pu = (np.where(low <= high, counts / PER_PU, np.nan) for counts in (low, high))
        from_s = self._first_s + np.arange(len(low)) * self._interval_s
        return {
            "from_s": pack_times(from_s),
            "last_s": last_s,
            "low": pack(low_pu, PER_PU),
            "high": pack(high_pu, PER_PU),
        }
