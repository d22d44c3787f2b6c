"""Which hosts may hold the copies that a change was acknowledged on."""

from fairvolt.cluster.grid_process.part import Part
from fairvolt.control.registry.placement import Placement
from fairvolt.scenario.graphs import pieces, rows_of_each
from fairvolt.store.quorums import OTHER_COPIES

Holders = dict[int, set[int]]  # for each host of a grid process


def holders_of(part: Part, ring: Placement, is_rewired: bool = False) -> Holders:
    """A host's holders are its backup hosts, and all hosts in its radio meshes.

    An installation adds no holder, since a new device links only within its zone.
    """
    holders = {host: set(ring.backup_hosts(host)) for host in part.host_rows}
    if is_rewired:  # an earlier edition's meshes may have joined any of them
        return {host: backups | (holders.keys() - {host}) for host, backups in holders.items()}
    for region in part.regions.values():
        zone, hosts = region.devices.zone.astype(int), part.hosts_of(region)
        for rows in rows_of_each(pieces(zone[region.links], len(region.zones))[zone]):
            mesh = set(hosts[rows].tolist())
            for host in mesh:
                holders[host] |= mesh - {host}
    return holders


def next_holders(holders: Holders) -> dict[int, list[int]]:
    """Each host's first backup hosts."""
    return {host: sorted(own, key=lambda other: (other < host, other))[:OTHER_COPIES] for host, own in holders.items()}


def keepers_of(holders: Holders) -> list[int]:
    """The holders that host no device of this grid process."""
    return sorted(set[int]().union(*holders.values()).difference(holders))
