"""A controller that has just started, or has been switched into a zone, may lack orders until others bear it out.

On hosts that takes a quorum of the zone's hosts. Boxes have only the radio, and go by their neighbors' digests.
"""

from collections import ChainMap
from collections.abc import Iterable, Mapping
from dataclasses import dataclass, field
from typing import Any

import numpy as np

from fairvolt.control.droop import SILENCE_S
from fairvolt.control.facts.catching_up import CatchingUp
from fairvolt.control.facts.gossip import Facts
from fairvolt.control.following import Following
from fairvolt.control.frames import Delivery
from fairvolt.control.registry.placement import OTHER_COPIES, Placement
from fairvolt.control.settings import NOBODY, Fleet
from fairvolt.units import TICKS_PER_S, Array

_UNCONTESTED_TICKS = 25 * TICKS_PER_S  # two heartbeats of an idle zone
_SHARED_TICKS = 5 * TICKS_PER_S  # for news to reach those that have only each other's word
_BRIEF_TICKS = round(SILENCE_S * TICKS_PER_S)


@dataclass
class _Start:
    """Its disk may be old."""

    has_grounds: bool
    idles: bool  # or else it only keeps its charge
    reserve_soc: float  # that it is known to have had
    shows_order: bool  # its inverter or its record does; other grounds are only digests that differ
    ticks: int = 0  # since the first word from another disk; without grounds, since it started
    has_outside_word: bool = False
    agreeing_hosts: set[int] = field(default_factory=set)
    sure_hosts: set[int] = field(default_factory=set)  # those of them that have no doubt themselves

    def ends(self, other_hosts: frozenset[int], host_count: int, is_hearing: bool) -> bool:
        """Call it each tick."""
        self.ticks += bool(
            self.ticks or self.has_outside_word or not self.has_grounds or (is_hearing and not other_hosts)
        )
        needed = min(OTHER_COPIES if self.has_grounds else 1, len(other_hosts))
        if self.has_grounds and self.ticks < _SHARED_TICKS:
            needed = max(needed, host_count - OTHER_COPIES)  # any fewer may all have missed an acknowledged order
        witnesses = self.agreeing_hosts if self.ticks >= _SHARED_TICKS else self.sure_hosts
        is_borne_out = bool(witnesses) and len(witnesses & other_hosts) >= needed
        return is_borne_out or self.ticks >= (_UNCONTESTED_TICKS if self.has_grounds else _BRIEF_TICKS)


@dataclass
class _Move:
    """It keeps to the orders of the zone that it has left, since the new one may well have the same."""

    left_zone: int
    ticks: int = 0  # since one of its new zone first agreed
    is_borne_out: bool = False

    def ends(self) -> bool:
        """Call it each tick."""
        self.ticks += bool(self.ticks)
        return self.is_borne_out or self.ticks >= _UNCONTESTED_TICKS


class Doubts:
    """All by device."""

    def __init__(self, following: Following, catching_up: CatchingUp) -> None:
        self._following, self._catching_up = following, catching_up
        self.starts: dict[int, _Start] = {}
        self.moves: dict[int, _Move] = {}
        self.devices: Mapping[int, Any] = ChainMap[int, Any](self.starts, self.moves)
        self._vouched_for: set[int] = set()  # by another disk, so they can pass that on to their own host's

    def begin(self, device: int, has_grounds: bool, idles: bool = True, reserve_soc: float = 0.0) -> None:
        """Without grounds, nothing outside its disk could have shown a pause. It then waits only until its fallback."""
        self.starts[device] = _Start(has_grounds, idles, reserve_soc, shows_order=has_grounds)
        self._vouched_for.discard(device)

    def begin_like(self, device: int, start: _Start, has_grounds: bool = False) -> None:
        self.begin(device, has_grounds or start.has_grounds, start.idles, start.reserve_soc)
        self.starts[device].shows_order = start.shows_order

    def note_move(self, device: int, left_zone: int) -> None:
        self.moves[device] = _Move(left_zone)
        self._catching_up.forget([device])

    def forget(self, device: int) -> None:
        self.starts.pop(device, None)
        self.moves.pop(device, None)

    def note_news(self, devices: Iterable[int]) -> None:
        """Their facts have changed, and perhaps their zone."""
        for device in self.starts.keys() & devices:
            self.begin_like(device, self.starts[device])
        for device in self.moves.keys() & devices:
            self.moves[device] = _Move(self.moves[device].left_zone)

    def step(self, heard: Delivery, facts: Facts, fleet: Fleet, placement: Placement) -> set[int]:
        """Returns those of whom a doubt has ended."""
        rows = fleet.settings["id"].searchsorted(np.array([*self.devices], np.uint32))
        devices, ended = dict(zip(rows.tolist(), self.devices, strict=True)), set()
        own = np.isin(heard.rows, rows)
        self._listen(heard._replace(rows=heard.rows[own], index=heard.index[own]), devices, facts, fleet, placement)
        for row, device in devices.items():
            start, move, is_settled = self.starts.get(device), self.moves.get(device), device not in facts.changed
            is_current = bool(placement.backups) and self._has_caught_up(row, device, fleet, placement)
            is_over = is_current
            if start and not (placement.backups and start.shows_order):
                has_nobody = not (placement.backups or np.count_nonzero(fleet.neighbors[row] != NOBODY))
                other_hosts = placement.other_neighbor_hosts(row)
                is_over |= start.ends(other_hosts, placement.count, heard.hearing[row]) or has_nobody
            if start and is_over and is_settled:
                del self.starts[device]
                ended.add(device)
            if move and (is_current if placement.backups else move.ends()) and is_settled:
                del self.moves[device]
                ended.add(device)
            if start and start.has_outside_word and device not in self.starts:
                self._vouched_for.add(device)
        return ended

    def _has_caught_up(self, row: int, device: int, fleet: Fleet, placement: Placement) -> bool:
        zones = {int(each.settings["zone"][row]) for each in (fleet, self._following.commissioned)}
        return all(self._catching_up.has_caught_up(int(placement.hosts[row]), device, zone) for zone in zones)

    def _listen(
        self, heard: Delivery, devices: Mapping[int, int], facts: Facts, fleet: Fleet, placement: Placement
    ) -> None:
        agrees, differs, is_unsure = facts.compare(heard)
        in_zone = heard.frames["zone"] == (zones := fleet.settings["zone"])[heard.rows]
        rows, senders, is_unsure = (each[agrees & in_zone] for each in (heard.rows, heard.frames["sender"], is_unsure))
        on_own_disk = _share_a_host(rows, senders, fleet, placement)
        for row, sender, unsure, is_own in zip(rows.tolist(), senders.tolist(), is_unsure, on_own_disk, strict=True):
            if start := self.starts.get(devices[row]):
                hosts = placement.neighbor_hosts[row, fleet.neighbors[row] == sender].tolist()
                start.agreeing_hosts.update(hosts)
                start.sure_hosts.update(() if unsure else hosts)
                start.has_outside_word |= not is_own or sender in self._vouched_for
            if move := self.moves.get(devices[row]):
                move.ticks = max(move.ticks, 1)
                move.is_borne_out = move.is_borne_out or (not unsure and self._is_of(zones[row], sender, devices[row]))
        for row, is_of_its_zone in zip(heard.rows[differs].tolist(), in_zone[differs], strict=True):
            if start := self.starts.get(devices[row]):
                self.begin_like(devices[row], start, has_grounds=True)
            if is_of_its_zone and (move := self.moves.get(devices[row])):
                self.moves[devices[row]] = _Move(move.left_zone)

    def _is_of(self, zone: int, sender: int, hearer: int) -> bool:
        """A radio that only relays for that zone may be just as new to it."""
        wires = self._following.map_of(hearer)
        return bool(wires and wires.zone_of(self._following.assumed(hearer).moved, sender) == zone)


def _share_a_host(rows: Array, senders: Array, fleet: Fleet, placement: Placement) -> Array:
    ids = fleet.settings["id"]
    theirs = np.minimum(ids.searchsorted(senders), len(ids) - 1)
    return (ids[theirs] == senders) & (placement.hosts[theirs] == placement.hosts[rows])
