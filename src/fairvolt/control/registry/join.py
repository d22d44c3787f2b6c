"""Making room in a batch of controllers for a device that was in no table."""

from dataclasses import replace
from typing import Any, Protocol

import numpy as np

from fairvolt.control.registry.placement import Placement
from fairvolt.control.settings import NOBODY, SETTINGS, Fleet, blank_settings
from fairvolt.units import Array

# The other controllers keep the districts and the survey of the mesh that they were given, so a newcomer shares those.
_SURVEYED = ("hops", "hop_s", "thinness", "peers", "round_s", "beacons_round_s", "beacon_gap_s")
_LENT = ("zone", "mapped_as", "district", "sway", "outswayed", "slowest_s", *_SURVEYED)
# Duties were dealt among the table's devices. A second guardian would take a ward that it cannot hear for a dead one.
_WARDS = ("ward", "ward_margin_pu", "ward_sun_pu", "ward_lacks_curve", "bare_wards", "bare_margin_pu")
_DUTIES = (*_WARDS, "ward_row", "row_margin_pu", "row_help_pu", "housemate_help_pu", "beacon", "sole_link")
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


def joined(fleet: Fleet, placement: Placement, *joins: NewDevice) -> tuple[Fleet, Placement, list[int]] | None:
    """The batch with the new rows and links, and the ids whose links changed. None if it has all that concerns it."""
    # A new row begins as a copy of the nearest device's.
    model_rows = dict(zip(fleet.settings["id"].tolist(), range(len(fleet)), strict=True))
    links: dict[int, dict[int, int]] = {}  # by device, the host of each neighbor
    hosted: list[NewDevice] = []
    for join in joins:
        for neighbor in filter(model_rows.__contains__, join.neighbors):
            own = links.get(neighbor) or _links(fleet, placement, model_rows[neighbor])
            if join.id not in own:
                links[neighbor] = own | {join.id: join.host}
        if join.neighbors[0] in model_rows and join.id not in model_rows:
            model_rows[join.id] = model_rows[join.neighbors[0]]
            links[join.id] = dict(zip(join.neighbors, join.neighbor_hosts, strict=True))
            hosted.append(join)
    if not links:
        return None
    ids, rows = np.array(list(model_rows)), np.array(list(model_rows.values()))
    ids, rows = np.sort(ids), rows[ids.argsort()]
    fleet, placement = fleet.take(rows), placement.take(rows)
    if hosted:
        _set_up(fleet, ids, hosted)

    width = max(fleet.neighbors.shape[1], *map(len, links.values()))
    padding = (0, 0), (0, width - fleet.neighbors.shape[1])
    neighbors = np.pad(fleet.neighbors, padding, constant_values=NOBODY)
    hosts = np.pad(placement.neighbor_hosts.astype(np.int32), padding, constant_values=-1)
    ends = np.array([sorted(own.items()) + [(int(NOBODY), -1)] * (width - len(own)) for own in links.values()])
    relinked = ids.searchsorted(list(links))
    neighbors[relinked], hosts[relinked] = ends[..., 0], ends[..., 1]
    return replace(fleet, neighbors=neighbors), replace(placement, neighbor_hosts=hosts), [*links]


def _set_up(fleet: Fleet, ids: Array, joins: list[NewDevice]) -> None:
    blank, rows = blank_settings(1)[0], ids.searchsorted([join.id for join in joins])
    for name in (*OWN_SETTINGS, *_DUTIES):
        unstated = blank[name].tolist()
        fleet.settings[name][rows] = [join.settings.get(name, unstated) for join in joins]
    fleet.relays[rows] = NOBODY
    if fleet.regulating is not None:
        inside = fleet.regulating["lanes"]["inside"]
        for row, join in zip(rows, joins, strict=True):
            inside[row] = inside[ids.searchsorted(join.neighbors[0])] & join.shares_section


def _links(fleet: Fleet, placement: Placement, row: int) -> dict[int, int]:
    links = dict(zip(fleet.neighbors[row].tolist(), placement.neighbor_hosts[row].tolist(), strict=True))
    links.pop(int(NOBODY), None)
    return links
