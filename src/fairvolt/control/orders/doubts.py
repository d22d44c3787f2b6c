"""A controller that has just started, or has been switched into a zone, may lack orders until it has caught up."""

from collections import ChainMap
from collections.abc import Collection, Iterable, Mapping
from typing import Protocol

import numpy as np

from fairvolt.control.facts.gossip import Facts
from fairvolt.control.following import Following
from fairvolt.control.frames import Delivery
from fairvolt.control.registry.placement import Placement
from fairvolt.control.settings import Fleet
from fairvolt.units import STEPPER


class Peers(Protocol):
    """Whom a machine asks for facts: a host the other hosts, and a box its neighbors."""

    share_a_clock: bool

    def ask(self, host: int, device: int, zones: Iterable[int]) -> None: ...

    def has_caught_up(self, host: int, device: int, zone: int, has_grounds: bool) -> bool:
        """It asks, if it has not yet. Without grounds to think that it lacks an order, fewer answers may do."""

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
        self.devices: Mapping[int, int] = ChainMap(self.starts, self.moves)

    def note_move(self, device: int, left_zone: int) -> None:
        self.moves[device] = left_zone
        self._peers.forget([device])

    def forget(self, device: int) -> None:
        self.starts.pop(device, None)
        self.moves.pop(device, None)

    def step(self, heard: Delivery, facts: Facts, fleet: Fleet, placement: Placement) -> set[int]:
        """Returns those of whom a doubt has ended."""
        devices, ended = sorted(self.devices.keys() - facts.changed), set()
        rows = fleet.settings["id"].searchsorted(np.array(devices, np.uint32))
        own, homes = fleet.settings[["zone", "kind"]][rows].tolist(), self._following.commissioned.settings["zone"]
        # A box's neighbors may all be as new to the zone as it is.
        welcomed = None if placement.backups else self._welcomed(heard, facts, fleet)
        for device, row, (zone, kind) in zip(devices, rows.tolist(), own, strict=True):
            zones = facts.zones_of(device) if kind == STEPPER else {zone, int(homes[row])}
            host, has_grounds = int(placement.hosts[row]), device in self.moves or device not in self.groundless
            awaited = [each for each in zones if not self._peers.has_caught_up(host, device, each, has_grounds)]
            has_arrived = not awaited if welcomed is None else device in welcomed
            for doubts, is_over in ((self.starts, not awaited), (self.moves, has_arrived)):
                if is_over and doubts.pop(device, None) is not None:
                    ended.add(device)
        return ended

    def _welcomed(self, heard: Delivery, facts: Facts, fleet: Fleet) -> set[int]:
        """Those whose facts a member of their new zone bears out, that has no doubt itself."""
        agrees, _, is_unsure = facts.compare(heard)
        hearers, frames = fleet.settings[heard.rows], heard.frames
        sure = agrees & ~is_unsure & (frames["zone"] == hearers["zone"])
        words = zip(hearers["id"][sure].tolist(), frames[["zone", "sender"]][sure].tolist(), strict=True)
        return {hearer for hearer, (zone, sender) in words if self._is_of(zone, sender, hearer)}

    def _is_of(self, zone: int, sender: int, hearer: int) -> bool:
        """A radio that only relays for that zone may be just as new to it."""
        wires = self._following.map_of(hearer)
        return bool(wires and wires.zone_of(self._following.assumed(hearer).moved, sender) == zone)
