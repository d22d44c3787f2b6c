"""The hosts of a cluster that is prepared again, and which devices each gets."""

from collections import Counter
from collections.abc import Collection, Mapping, Sequence

import numpy as np

from fairvolt.cluster.cell_layout import parts_of
from fairvolt.commissioning.placement import STRIPE, place
from fairvolt.commissioning.rebalancing import rebalanced
from fairvolt.errors import InputError
from fairvolt.scenario.links import graph
from fairvolt.scenario.model import Scenario
from fairvolt.scenario.regions import Regions
from fairvolt.units import Array
from fairvolt.wire.addresses import LOOPBACK, MOST_HOSTS, Address, Addresses, loopback_addresses
from fairvolt.wire.cells import Cells


def next_addresses(
    earlier: Addresses, listed: Addresses | None, count: int | None, added: Sequence[Address], drained: Collection[int]
) -> Addresses:
    """A host keeps its number for good. Of the `listed` ones, each is known by its address."""
    if listed and listed.grids != earlier.grids:
        raise InputError("a cluster keeps its grid processes; for one that has moved, edit the folder's addresses.txt")
    for host in set(drained).difference(earlier.serving):
        raise InputError(f"--drain: there is no host {host}; see the folder's addresses.txt")
    wanted = [*(listed or earlier).serving.values(), *added]
    wanted = [each for each in dict.fromkeys(wanted) if each not in [earlier.hosts[host] for host in drained]]
    if count not in (None, len(wanted)):
        assert count is not None
        if not 1 <= count <= MOST_HOSTS:
            raise InputError(f"hosts: must be from 1 to {MOST_HOSTS:,}, not {count}")
        if listed or any(name != LOOPBACK for name, _ in wanted):
            raise InputError(f"--hosts is {count}, but {len(wanted)} are listed; name them with --add-host or --drain")
        wanted = wanted[:count] if count < len(wanted) else wanted + loopback_addresses(count - len(wanted), 0).hosts
    hosts = list(dict.fromkeys([*earlier.hosts, *wanted]))
    return Addresses(hosts, earlier.grids, frozenset(at for at, each in enumerate(hosts) if each not in wanted))


def hosts_for_new_devices(scenario: Scenario, placed: Mapping[str, int], grid: Array) -> Array:
    """The others stay where they are. A new one goes to a neighbor's host, and never to another grid process's."""
    host = np.array([placed.get(name, -1) for name in scenario.devices.name.tolist()])
    load, mesh = Counter(host.tolist()), graph(scenario.links, len(host))
    hosts_of_grid = {index: np.setdiff1d(host[grid == index], -1).tolist() for index in np.unique(grid).tolist()}
    for row in np.flatnonzero(host < 0):
        near = set(host[mesh.indices[mesh.indptr[row] : mesh.indptr[row + 1]]].tolist()) - {-1}
        others = sorted(set(hosts_of_grid[grid[row]]) - near, key=load.__getitem__)
        host[row] = min([*sorted(near), *others[: max(STRIPE - len(near), 0)]], key=load.__getitem__)
        load[int(host[row])] += 1
    return host


def placed_again(
    regions: Regions, region_grids: Sequence[int], cells: Cells, before: Array, serving: Collection[int]
) -> Array:
    """No device moves in a cell that keeps its hosts."""
    after, parts = before.copy(), parts_of(regions, region_grids, cells)
    for cell, rows, part in zip(cells, parts.device_rows, parts, strict=True):
        numbers, earlier = {*cell.hosts}.intersection(serving), set(before[rows].tolist())
        if 2 * min(len(numbers), len(earlier)) <= max(len(numbers), len(earlier)):  # half of the devices move anyway
            after[rows] = placed_anew(part, before[rows], sorted(numbers))
        else:
            after[rows] = rebalanced(part, before[rows], sorted(numbers - earlier), sorted(earlier - numbers))
    return after


def placed_anew(scenario: Scenario, before: Array, numbers: Sequence[int]) -> Array:
    """As for a new cluster, which keeps stand-ins apart. Each place goes to the host that has most of it already."""
    places, number_of, free = place(scenario, len(numbers)), dict[int, int](), set(numbers)
    for (at, host), _ in Counter(zip(places.tolist(), before.tolist(), strict=True)).most_common():
        if at not in number_of and host in free:
            number_of[at] = host
            free.remove(host)
    return np.array([number_of[at] if at in number_of else free.pop() for at in range(len(numbers))])[places]
