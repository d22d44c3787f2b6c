"""A controller that has just started, or has been switched into a zone, may lack orders until it has caught up."""

from collections import ChainMap
from collections.abc import Collection, Iterable, Mapping
from enum import Enum, auto
from typing import Protocol

import numpy as np

from fairvolt.control.facts.gossip import Facts
from fairvolt.control.frames import Delivery
from fairvolt.control.orders.marks import SOME_PAUSE, is_accounted_for, zone_named
from fairvolt.control.registry.placement import Placement
from fairvolt.control.settings import Fleet
from fairvolt.control.switching.following import Following
from fairvolt.units import STEPPER


class Grounds(Enum):
    """To think that a controller lacks an order."""

    NONE = auto()  # its inverter shows nothing, but its disk was not empty
    UNKNOWN = auto()  # nothing of its own could show one
    MARK = auto()  # it has had one


class Peers(Protocol):
    """Whom a machine asks for facts: a host the other hosts, and a box its neighbors."""

    share_a_clock: bool

    def ask(self, host: int, device: int, zones: Iterable[int]) -> None: ...

    def has_caught_up(self, host: int, device: int, zone: int, grounds: Grounds) -> bool:
        """It asks, if it has not yet. On weaker grounds, fewer answers may do."""

    def warn(self, lost_marks: Mapping[tuple[int, int], list[int]]) -> None:
        """By host and zone: for each device, an idle mark that its disk does not bear out, or 0."""

    def forget(self, devices: Collection[int]) -> None:
        """What they have been told no longer shows that they have caught up."""

    def clock_leads_s(self) -> list[float] | None:
        """How far their clocks are ahead of this machine's ticks. None until enough have said so."""


class Doubts:
    """All by device."""

    def __init__(self, following: Following, peers: Peers) -> None:
        self._following, self._peers = following, peers
        self.starts: dict[int, int] = {}  # the mark that its disk does not bear out
        self.moves: dict[int, int] = {}  # the zone that it has left, to whose orders it keeps
        self.groundless: set[int] = set()  # their inverters show nothing, but their disks were not empty
        self.upgraded: set[int] = set()  # an order of 0.2.0, whose hosts never answer, may have taken their curves
        self.named: dict[int, int] = {}  # the order that it has had, by `marks.name_of_latest`
        self.devices: Mapping[int, int] = ChainMap(self.starts, self.moves)

    def note_move(self, device: int, left_zone: int) -> None:
        self.moves[device] = left_zone
        self._peers.forget([device])

    def forget(self, device: int) -> None:
        self.starts.pop(device, None)
        self.moves.pop(device, None)
        self.upgraded.discard(device)

    def step(self, heard: Delivery, facts: Facts, fleet: Fleet, placement: Placement, unreviewed: set[int]) -> set[int]:
        """Returns those of whom a doubt has ended."""
        devices, ended = sorted(self.devices.keys() - facts.changed - unreviewed), set()
        rows = fleet.settings["id"].searchsorted(np.array(devices, np.uint32))
        own, homes = fleet.settings[["zone", "kind"]][rows].tolist(), self._following.commissioned.settings["zone"]
        # A box's neighbors may all be as new to the zone as it is.
        welcomed = None if placement.backups else self._welcomed(heard, facts, fleet)
        borne_out = self._borne_out(heard, facts, fleet, placement) if self.upgraded else set()
        for device, row, (zone, kind) in zip(devices, rows.tolist(), own, strict=True):
            zones = facts.zones_of(device) if kind == STEPPER else {zone, int(homes[row])}
            if (name := self.named.get(device)) and zone_named(name) not in zones:  # only its record tells a box
                facts.former_homes = {**facts.former_homes, device: zone_named(name)}
            if self.lost_mark(device) and device in facts.former_homes:
                zones.add(facts.former_homes[device])
            host, grounds = int(placement.hosts[row]), self._grounds(device)
            awaited = [each for each in zones if not self._peers.has_caught_up(host, device, each, grounds)]
            is_missing = name and not is_accounted_for(name, facts.held_by(device))
            has_arrived = not awaited if welcomed is None else device in welcomed
            is_sure = not (awaited or is_missing) or (device in borne_out and awaited == [zone])
            for doubts, is_over in ((self.starts, is_sure), (self.moves, has_arrived)):
                if is_over and doubts.pop(device, None) is not None:
                    ended.add(device)
        self.upgraded.intersection_update(self.starts)
        return ended

    def lost_mark(self, device: int) -> int:
        """That of orders which it has surely had, and which its disk does not bear out. Or else 0."""
        return mark if (mark := self.starts.get(device, 0)) != SOME_PAUSE else 0

    def warn_peers(self, fleet: Fleet, placement: Placement) -> None:
        lost = {device: mark for device, mark in self.starts.items() if mark > SOME_PAUSE}
        ids, zones, hosts = fleet.settings["id"], fleet.settings["zone"], placement.hosts
        rows = ids.searchsorted(np.array([*lost], np.uint32))
        places = set(zip(hosts[rows].tolist(), zones[rows].tolist(), strict=True))
        members = {(host, zone): ids[(hosts == host) & (zones == zone)].tolist() for host, zone in places}
        self._peers.warn({place: [lost.get(device, 0) for device in own] for place, own in members.items()})

    def _grounds(self, device: int) -> Grounds:
        if self.starts.get(device, SOME_PAUSE) != SOME_PAUSE:
            return Grounds.MARK
        return Grounds.NONE if device in self.groundless or device not in self.starts else Grounds.UNKNOWN

    def _borne_out(self, heard: Delivery, facts: Facts, fleet: Fleet, placement: Placement) -> set[int]:
        """Those of the upgraded with no mark whose facts a controller on another disk shares, and has no doubt of."""
        hosts = dict(zip(fleet.settings["id"].tolist(), placement.hosts.tolist(), strict=True))
        told = {hearer for hearer, _, sender in _agreeing(heard, facts, fleet) if hosts.get(sender) != hosts[hearer]}
        return {device for device in told & self.upgraded if self._grounds(device) == Grounds.NONE}

    def _welcomed(self, heard: Delivery, facts: Facts, fleet: Fleet) -> set[int]:
        """Those whose facts a member of their new zone bears out, that has no doubt itself."""
        return {hearer for hearer, zone, sender in _agreeing(heard, facts, fleet) if self._is_of(zone, sender, hearer)}

    def _is_of(self, zone: int, sender: int, hearer: int) -> bool:
        """A radio that only relays for that zone may be just as new to it."""
        wires = self._following.map_of(hearer)
        return bool(wires and wires.zone_of(self._following.assumed(hearer).moved, sender) == zone)


def _agreeing(heard: Delivery, facts: Facts, fleet: Fleet) -> Iterable[tuple[int, int, int]]:
    """Hearer, zone and sender of each frame of the hearer's zone that bears out its facts, from one with no doubt."""
    agrees, _, is_unsure = facts.compare(heard)
    hearers, frames = fleet.settings[heard.rows], heard.frames
    sure = agrees & ~is_unsure & (frames["zone"] == hearers["zone"])
    return zip(*(each[sure].tolist() for each in (hearers["id"], frames["zone"], frames["sender"])), strict=True)
