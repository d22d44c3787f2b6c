"""A controller that starts cannot tell an old disk. If it may have been paused, it idles until others bear it out."""

from collections.abc import Iterable
from dataclasses import dataclass, field

import numpy as np

from fairvolt.control.droop import SILENCE_S
from fairvolt.control.facts.gossip import Facts
from fairvolt.control.frames import Delivery
from fairvolt.control.registry.placement import OTHER_COPIES, Placement
from fairvolt.control.settings import NOBODY, Fleet
from fairvolt.units import TICKS_PER_S

_UNCONTESTED_TICKS = 25 * TICKS_PER_S  # two heartbeats of an idle zone
_SHARED_TICKS = 5 * TICKS_PER_S  # for news to reach those that have only each other's word
_BRIEF_TICKS = round(SILENCE_S * TICKS_PER_S)


@dataclass
class _Doubt:
    has_grounds: bool
    ticks: int = 0  # since it heard its first neighbor; without grounds, since it started
    agreeing_hosts: set[int] = field(default_factory=set)
    sure_hosts: set[int] = field(default_factory=set)  # those of them that have no doubt themselves


class Doubts:
    def __init__(self) -> None:
        self.of: dict[int, _Doubt] = {}  # by device

    def begin(self, device: int, has_grounds: bool) -> None:
        """Without grounds, nothing outside its disk could have shown a pause. It then waits only until its fallback."""
        self.of[device] = _Doubt(has_grounds)

    def note_news(self, devices: Iterable[int]) -> None:
        """Their facts have changed, and perhaps their zone."""
        for device in self.of.keys() & devices:
            self.begin(device, self.of[device].has_grounds)

    def step(self, heard: Delivery, facts: Facts, fleet: Fleet, placement: Placement) -> None:
        rows = fleet.settings["id"].searchsorted(np.array([*self.of], np.uint32))
        devices = dict(zip(rows.tolist(), self.of, strict=True))
        own = np.isin(heard.rows, rows)
        heard = heard._replace(rows=heard.rows[own], index=heard.index[own])
        hearers, frames = heard.rows, heard.frames
        agrees, differs, is_unsure = facts.compare(heard)
        agrees &= frames["zone"] == fleet.settings["zone"][hearers]
        for row, sender, unsure in zip(hearers[agrees], frames["sender"][agrees], is_unsure[agrees], strict=True):
            hosts = placement.neighbor_hosts[row, fleet.neighbors[row] == sender].tolist()
            self.of[devices[row]].agreeing_hosts.update(hosts)
            self.of[devices[row]].sure_hosts.update(() if unsure else hosts)
        for row in hearers[differs].tolist():
            self.begin(devices[row], has_grounds=True)
        for row, device in devices.items():
            doubt, others = self.of[device], placement.other_neighbor_hosts(row)
            doubt.ticks += bool(doubt.ticks or heard.hearing[row] or not doubt.has_grounds)
            needed = min(OTHER_COPIES if doubt.has_grounds else 1, len(others))
            witnesses = doubt.agreeing_hosts if doubt.ticks >= _SHARED_TICKS else doubt.sure_hosts
            is_borne_out = bool(witnesses) and len(witnesses & others) >= needed
            is_uncontested = doubt.ticks >= (_UNCONTESTED_TICKS if doubt.has_grounds else _BRIEF_TICKS)
            has_nobody = not np.count_nonzero(fleet.neighbors[row] != NOBODY)
            if (is_borne_out or is_uncontested or has_nobody) and device not in facts.changed:
                del self.of[device]
