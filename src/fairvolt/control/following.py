"""Each controller's zone and settings follow from what it was commissioned with, its map, and its facts."""

from collections import defaultdict
from collections.abc import Iterable, Mapping
from dataclasses import replace

import numpy as np

from fairvolt.control.facts.fact import Fact, Key
from fairvolt.control.frames import Delivery
from fairvolt.control.rows import copied, differing
from fairvolt.control.settings import NOBODY, Fleet, WireMap
from fairvolt.units import Array


class Following:
    def __init__(self, commissioned: Fleet) -> None:
        self.commissioned = commissioned
        self._ids = np.ascontiguousarray(commissioned.settings["id"])
        self._maps = {zone: each for each in commissioned.maps for zone in each.zones.tolist()}
        self._moved: dict[int, frozenset[str]] = {}

    def map_of(self, device: int) -> WireMap | None:
        return self._maps.get(int(self.commissioned.settings["zone"][self._ids.searchsorted(np.uint32(device))]))

    def moved(self, device: int) -> frozenset[str]:
        """The switches that its present settings take to be out of their normal state."""
        return self._moved.get(device, frozenset())

    def refitted(self, present: Fleet, facts: Mapping[int, Mapping[Key, Fact]]) -> Fleet | None:
        """Given all the facts of some devices. None if the `present` settings still hold."""
        moved = {device: wires.moved(held) for device, held in facts.items() if (wires := self.map_of(device))}
        if not (news := {device: own for device, own in moved.items() if own != self.moved(device)}):
            return None
        self._moved |= news
        fleet = self._refit(present, news)
        same = not differing(fleet.settings, present.settings).any() and np.array_equal(fleet.relays, present.relays)
        if fleet.regulating is not None and present.regulating is not None:
            same &= not differing(fleet.regulating, present.regulating).any()
        return None if same else fleet

    def without_strays(self, heard: Delivery, differing: Array) -> Delivery:
        """One that missed the news, as in an outage, would move the zone that it has been switched away from."""
        alike, kept = defaultdict(list), np.ones(len(heard.rows), bool)
        for at, device in zip(differing.tolist(), self._ids[heard.rows[differing]].tolist(), strict=True):
            alike[device].append(at)
        for device, own in alike.items():
            if (moved := self.moved(device)) and (wires := self.map_of(device)):
                frames = heard.sent[heard.index[own]]
                kept[own] = ~wires.have_left(moved, frames["sender"], frames["zone"])
        return heard._replace(rows=heard.rows[kept], index=heard.index[kept])

    def grow(self, commissioned: Fleet) -> Fleet:
        """Go on with more rows or links. Returns their present settings."""
        self.commissioned, self._ids = commissioned, np.ascontiguousarray(commissioned.settings["id"])
        return self._refit(commissioned, self._moved) if self._moved else commissioned

    def _refit(self, fleet: Fleet, devices: Iterable[int]) -> Fleet:
        alike, settings, relays = defaultdict(list), copied(fleet.settings), fleet.relays.copy()
        regulating = None if fleet.regulating is None else copied(fleet.regulating)
        for device in sorted(devices):
            alike[self.map_of(device), self._moved[device]].append(device)
        for (wires, moved), ids in alike.items():
            own = self.commissioned.take(rows := self._ids.searchsorted(ids))
            own = wires.refitted(own, moved) if wires and moved else own
            if (lacking := own.relays.shape[1] - relays.shape[1]) > 0:
                relays = np.pad(relays, ((0, 0), (0, lacking)), constant_values=NOBODY)
            settings[rows], relays[rows] = own.settings, NOBODY
            relays[rows, : own.relays.shape[1]] = own.relays
            if regulating is not None:
                regulating[rows] = own.regulating
        return replace(fleet, settings=settings, relays=relays, regulating=regulating)
