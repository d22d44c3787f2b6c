"""Divides a new cluster into cells, and shares hosts among those. journal/decisions/cells.md"""

import heapq
from collections.abc import Collection, Sequence

import numpy as np

from fairvolt.commissioning.placement import STRIPE, team_hosts
from fairvolt.errors import InputError
from fairvolt.scenario.regions import Regions
from fairvolt.units import Array
from fairvolt.wire.addresses import Addresses
from fairvolt.wire.cells import Cells

USUAL_HOSTS = range(10, 17)  # of a cell
_LEAST_HOSTS = 5  # so that any two may be dead
_SHORTFALL = 0.75  # of a team, which a cell may have where regions are uneven


def in_runs(sizes: Sequence[int], count: int) -> list[int]:
    """The number of each one's run. Runs are of about the same size, and none is empty."""
    each = np.array(sizes)
    ideal = ((each.cumsum() - each / 2) * count // each.sum()).astype(int).tolist()
    dealt = [0]
    for place in range(1, len(sizes)):
        needed = count - (len(sizes) - place)  # so that none of the later runs is left without
        dealt.append(min(max(ideal[place], dealt[-1], needed), dealt[-1] + 1))
    return dealt


def new_cells(grid: Array, hosts: int) -> Cells:
    """`grid` has each device's grid process. Each of those is a cell, unless its zones would span too few hosts."""
    sizes, team = np.bincount(grid).tolist(), team_hosts(len(grid) / hosts)
    for count in range(min(len(sizes), hosts // max(team, _LEAST_HOSTS)), 1, -1):
        of_grids = in_runs(sizes, count)
        shares = np.bincount(_to_the_fullest(np.bincount(of_grids, sizes).tolist(), [0] * count, hosts))
        if shares.min() >= max(_SHORTFALL * team, _LEAST_HOSTS):
            # Neighbors in the list fail together, as in a rack, so each cell's hosts are spread over all of it.
            places = np.concatenate([(np.arange(share) + 0.5) / share for share in shares])
            of_hosts = np.arange(count).repeat(shares)[places.argsort(kind="stable")]
            return Cells(tuple(of_hosts.tolist()), tuple(of_grids))
    return Cells.one(hosts, len(sizes))


def next_cells(earlier: Cells, grid: Array, addresses: Addresses, added: Collection[int]) -> Cells:
    """Each host that is `added` goes to the cell whose hosts have the most devices."""
    staying = addresses.serving.keys() - added
    devices = np.bincount(np.array(earlier.of_grids)[grid]).tolist()
    counts = [len(set(cell.hosts).intersection(staying)) for cell in earlier]
    of_hosts = dict(enumerate(earlier.of_hosts))
    of_hosts |= zip(sorted(added), _to_the_fullest(devices, counts, len(added)), strict=True)
    later = Cells(tuple(of_hosts.get(host, 0) for host in range(len(addresses.hosts))), earlier.of_grids)
    for cell in later if len(later) > 1 else ():
        if not STRIPE <= (count := len(addresses.serving.keys() & cell.hosts)) <= devices[cell.number]:
            raise InputError(
                f"cell {cell.number} would have {count} host(s), and needs from {STRIPE} to {devices[cell.number]:,}. "
                "A device cannot change its cell, so add a host for each that you drain"
            )
    return later


def parts_of(regions: Regions, region_grids: Sequence[int], cells: Cells) -> Regions:
    """Each cell's regions as one."""
    return regions.together([[n for n, grid in enumerate(region_grids) if grid in cell.grids] for cell in cells])


def _to_the_fullest(devices: Sequence[float], hosts: Sequence[int], more: int) -> list[int]:
    """The cell of each further host. A cell that is short of disks for a record's copies comes first."""

    def need(cell: int, count: int) -> tuple[int, float, int, int]:
        return min(count, STRIPE), -devices[cell] / max(count, 1), cell, count

    heapq.heapify(queue := [need(cell, count) for cell, count in enumerate(hosts)])
    chosen = []
    for _ in range(more):
        *_, cell, count = queue[0]
        heapq.heapreplace(queue, need(cell, count + 1))
        chosen.append(cell)
    return chosen
