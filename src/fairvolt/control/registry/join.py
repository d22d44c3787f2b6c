"""Making room in a batch of controllers for a device that was in no table."""

from dataclasses import replace
from typing import Any, Protocol

import numpy as np

from fairvolt.control.registry.placement import Placement
from fairvolt.control.settings import NOBODY, SETTINGS, Fleet, blank_settings

# The other controllers keep the districts and the survey of the mesh that they were given, so a newcomer shares those.
_SURVEYED = ("hops", "hop_s", "thinness", "peers", "round_s", "beacons_round_s")
_LENT = ("zone", "mapped_as", "district", "sway", "outswayed", *_SURVEYED)
# Duties were dealt among the table's devices. A second guardian would take a ward that it cannot hear for a dead one.
_DUTIES = ("ward", "ward_margin_pu", "ward_sun_pu", "ward_lacks_curve", "housemate_help_pu", "beacon", "sole_link")
OWN_SETTINGS = tuple(name for name in SETTINGS.names or () if name not in (*_LENT, *_DUTIES))


class NewDevice(Protocol):
    """The device as its installer describes it."""

    @property
    def id(self) -> int: ...
    @property
    def host(self) -> int: ...
    @property
    def settings(self) -> dict[str, Any]: ...  # its OWN_SETTINGS
    @property
    def shares_section(self) -> bool: ...
    @property
    def neighbors(self) -> list[int]: ...  # the first is the nearest
    @property
    def neighbor_hosts(self) -> list[int]: ...


def joined(fleet: Fleet, placement: Placement, join: NewDevice) -> tuple[Fleet, Placement, list[int]] | None:
    """The batch with the new row and links, and the ids whose links changed. None if it has all that concerns it."""
    ids = fleet.settings["id"]
    linking = np.flatnonzero(np.isin(ids, join.neighbors))
    linking = linking[(fleet.neighbors[linking] != join.id).all(axis=1)]
    hosting = join.neighbors[0] in ids and join.id not in ids
    if not hosting and not len(linking):
        return None
    links = {int(ids[row]): [*_links(fleet, placement, row), (join.id, join.host)] for row in linking}
    rows = np.arange(len(fleet))
    if hosting:
        links[join.id] = list(zip(join.neighbors, join.neighbor_hosts, strict=True))
        new = int(ids.searchsorted(join.id))
        rows = np.insert(rows, new, ids.searchsorted(join.neighbors[0]))
    fleet, placement = fleet.take(rows), placement.take(rows)
    if hosting:
        _set_up(fleet, new, join)

    padding = (0, 0), (0, max(0, max(map(len, links.values())) - fleet.neighbors.shape[1]))
    neighbors = np.pad(fleet.neighbors, padding, constant_values=NOBODY)
    hosts = np.pad(placement.neighbor_hosts.astype(np.int32), padding, constant_values=-1)
    for device, ends in links.items():
        row = fleet.settings["id"].searchsorted(device)
        neighbors[row], hosts[row] = NOBODY, -1
        neighbors[row, : len(ends)], hosts[row, : len(ends)] = zip(*sorted(ends), strict=True)
    return replace(fleet, neighbors=neighbors), replace(placement, neighbor_hosts=hosts), [*links]


def _set_up(fleet: Fleet, row: int, join: NewDevice) -> None:
    """The row begins as a copy of the nearest device's."""
    blank = blank_settings(1)[0]
    for name in (*OWN_SETTINGS, *_DUTIES):
        fleet.settings[name][row] = join.settings.get(name, blank[name])
    fleet.relays[row] = NOBODY
    if fleet.regulating is not None and not join.shares_section:
        fleet.regulating["lanes"]["inside"][row] = False


def _links(fleet: Fleet, placement: Placement, row: int) -> list[tuple[int, int]]:
    ends = zip(fleet.neighbors[row].tolist(), placement.neighbor_hosts[row].tolist(), strict=True)
    return [(device, host) for device, host in ends if device != NOBODY]
