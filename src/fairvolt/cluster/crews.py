"""On one machine, hosts and grid processes work in crews that share no device, and that take turns within a tick.

So a host hears all its grid processes at once, and only one crew at a time wants cores and memory.
"""

from functools import partial
from typing import NamedTuple

import numpy as np

from fairvolt.commissioning.placement import WIDE_TEAM, place, scattered
from fairvolt.scenario.model import Scenario
from fairvolt.scenario.regions import Regions, subset
from fairvolt.units import TICK_S, Array

_LAST_TURN_S = 0.08
_MOST_OVERLOAD = 1.1


class Crew(NamedTuple):
    grids: Array
    hosts: Array  # in the order in which they fill its patches
    bus_rows: Array
    device_rows: Array

    def place(self, scenario: Scenario) -> Array:
        """The host of each of its devices."""
        own = scenario if len(self.bus_rows) == len(scenario.buses) else subset(scenario, self.bus_rows)
        return self.hosts[scattered(len(self.hosts)).argsort()[place(own, len(self.hosts))]]


def crews_of(regions: Regions, hosts: int, grids: int) -> list[Crew]:
    """As many as leave each a wide team of hosts, and all hosts about the same load."""
    sizes = np.bincount(regions.of_device)
    region_grids = np.array(deal(sizes, grids))
    for count in range(max(min(grids, hosts // WIDE_TEAM), 1), 0, -1):
        of_grid = np.array(deal(np.bincount(region_grids, sizes), count))
        loads = np.bincount(of_grid[region_grids], sizes)
        counts = np.full(count, min(WIDE_TEAM, hosts))
        for _ in range(hosts - counts.sum()):
            counts[(loads / counts).argmax()] += 1
        if (loads >= counts).all() and (loads / counts).max() <= _MOST_OVERLOAD * sizes.sum() / hosts:
            break

    def crew(number: int, its_hosts: Array) -> Crew:
        its_regions = np.flatnonzero(of_grid[region_grids] == number)
        rows = map(partial(_merged, its_regions), (regions.bus_rows, regions.device_rows))
        return Crew(np.flatnonzero(of_grid == number), its_hosts, *rows)

    return [crew(*each) for each in enumerate(np.split(scattered(hosts), counts.cumsum()[:-1]))]


def turns_s(crews: list[Crew]) -> list[float]:
    """How long after the common beat each grid process steps."""
    gap_s = min(TICK_S / len(crews), _LAST_TURN_S / max(len(crews) - 1, 1))
    return [number * gap_s for number, crew in enumerate(crews) for _ in crew.grids]


def deal(sizes: Array, hands: int) -> list[int]:
    """Who gets each: runs with about the same sum. Placement goes in the same order, so most hosts need one run."""
    ideal = ((sizes.cumsum() - sizes / 2) * hands // sizes.sum()).astype(int).tolist()
    dealt = [0]
    for at in range(1, len(sizes)):
        needed = hands - (len(sizes) - at)  # so that none of the later ones is left without
        dealt.append(min(max(ideal[at], dealt[-1], needed), dealt[-1] + 1))
    return dealt


def _merged(chosen: Array, rows: list[Array]) -> Array:
    return np.sort(np.concatenate([rows[number] for number in chosen]))
