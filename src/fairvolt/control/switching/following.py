"""Each controller's zone and settings follow from what it was commissioned with, its map, and its facts."""

from collections import defaultdict
from collections.abc import Callable, Iterable, Mapping
from functools import cache
from typing import NamedTuple

import numpy as np

from fairvolt.control.batch.new_settings import changed_relays, with_rows
from fairvolt.control.batch.rows import differing
from fairvolt.control.facts.fact import Fact, Key
from fairvolt.control.facts.gossip import Facts
from fairvolt.control.facts.holding import Holding
from fairvolt.control.frames import Delivery
from fairvolt.control.settings import NOBODY, USUAL_WIRING, Fleet, WireMap, Wiring
from fairvolt.control.switching.unfed import Unfed, Watch, is_in_service
from fairvolt.units import TICKS_PER_S, Array

_STRAGGLING_S = 4.0  # beyond a crossing

ZoneFinder = Callable[[WireMap, frozenset[str], int], int]


class Rewiring(NamedTuple):
    rows: Array  # that have just learned of it
    zones: Array  # that it has changed
    restored: Array  # those among them to which a dead section has returned


class Refit(NamedTuple):
    rows: Array
    part: Fleet  # as those are to be


class Following:
    def __init__(self, commissioned: Fleet) -> None:
        self.commissioned = commissioned
        self._ids = np.ascontiguousarray(commissioned.settings["id"])
        self._maps = {zone: each for each in commissioned.maps for zone in each.zones.tolist()}
        self._told: dict[int, Wiring] = {}
        self.unfed = Unfed()
        self._zone_finders: dict[int, ZoneFinder] = {}  # for devices on no map
        self._misplaced: set[int] = set()  # those among them that followed a switch before they had one
        self._unvouched: set[int] = set()  # devices behind a tie that their facts take to be idle
        self._wary_until: dict[int, int] = {}  # the tick by which all know of its latest rewiring

    def map_of(self, device: int) -> WireMap | None:
        return self._maps.get(int(self.commissioned.settings["zone"][self._row(device)]))

    def moved(self, device: int) -> frozenset[str]:
        """The switches that its facts put out of their normal state."""
        return self._told.get(device, USUAL_WIRING).moved

    def assumed(self, device: int) -> Wiring:
        """By its present settings."""
        return self.unfed.overruled.get(device) or self._told.get(device, USUAL_WIRING)

    def take_zone_finder(self, device: int, find_zone: ZoneFinder) -> bool:
        """Whether that device must `follow` its switches anew."""
        if device not in self._zone_finders and self.assumed(device).moved:
            self._misplaced.add(device)
        self._zone_finders[device] = find_zone
        return device in self._misplaced

    @property
    def watches_meters(self) -> bool:
        return bool(self._unvouched or self.unfed.watched)

    def may_speak(self, running: Array) -> Array:
        """For each row. One that cannot tell which feeder it is on would wind up the wrong zone."""
        return running & ~np.isin(self._ids, muted) if (muted := self.unfed.muted()) else running

    def vouch(self, facts: Facts, measured: Array) -> None:
        """An inverter that is in service behind a tie says so. After an outage none is, and swings leave them out."""
        if not self._maps:
            return
        devices = np.array(sorted(facts.rewired | self._unvouched), np.uint32)
        rows, wiring_of = self._ids.searchsorted(devices), cache(_wiring)
        for device in devices[is_in_service(self.commissioned.settings["kind"][rows], measured[rows])].tolist():
            held, wires = facts.holding(device), self.map_of(device)
            if wires and wiring_of(wires, held).idle:
                for fact in wires.vouchers(held.unsigned, device):
                    facts.conclude(device, fact)

    def follow(
        self, present: Fleet, tick: int, measured: Array, facts: Mapping[int, Holding]
    ) -> tuple[Refit | None, list[Rewiring]]:
        """Given all the facts of those that have news. No refit if the `present` settings hold."""
        told = {device: self._told.get(device, USUAL_WIRING) for device in facts.keys() | self.unfed.watched}
        assumed = {device: self.assumed(device) for device in told}
        wiring_of = cache(_wiring)
        for device, held in facts.items():
            if (wires := self.map_of(device)) and (wiring := wiring_of(wires, held)) != told[device]:
                self._take_news(tick, device, wires, held.unsigned, wiring)
        self.unfed.step(self._ids, self.commissioned.settings["kind"], measured)
        changed = {device: old for device, old in assumed.items() if old != self.assumed(device)}
        # What only its meter had shown it was not in its digest, so it has been listening to the uninformed.
        borne_out = {device: old for device, old in told.items() if old != self._told.get(device, USUAL_WIRING)}
        rewirings = self._rewirings(tick, borne_out | changed)
        refitting, self._misplaced = changed.keys() | self._misplaced, set()
        if not refitting:
            return None, rewirings
        rows, part = refit = self._refit(refitting)
        before = present.take(rows)
        same = not (differing(part.settings, before.settings) | changed_relays(before, part)).any()
        if part.regulating is not None and before.regulating is not None:
            same &= not differing(part.regulating, before.regulating).any()
        return None if same else refit, rewirings

    def without_strays(self, tick: int, heard: Delivery, differing: Array) -> Delivery:
        """Frames of those who lack its news hold claims for other wires.

        Once that has had time to spread, it only ignores those who have left, such as a box that was dark.
        """
        alike, kept = defaultdict(list), np.ones(len(heard.rows), bool)
        for at, device in zip(differing.tolist(), self._ids[heard.rows[differing]].tolist(), strict=True):
            alike[device].append(at)
        for device, own in alike.items():
            if self._is_wary(tick, device):
                kept[own] = False
            elif (moved := self.assumed(device).moved) and (wires := self.map_of(device)):
                frames = heard.sent[heard.index[own]]
                kept[own] = ~wires.have_left(moved, frames["sender"], frames["zone"])
        return heard._replace(rows=heard.rows[kept], index=heard.index[kept])

    def grow(self, commissioned: Fleet) -> Fleet:
        """Go on with more rows or links. Returns their present settings."""
        self.commissioned, self._ids = commissioned, np.ascontiguousarray(commissioned.settings["id"])
        return with_rows(commissioned, *self._refit(self._told)) if self._told else commissioned

    def _row(self, device: int) -> int:
        return int(self._ids.searchsorted(np.uint32(device)))

    def _take_news(self, tick: int, device: int, wires: WireMap, facts: Mapping[Key, Fact], told: Wiring) -> None:
        self._told[device] = told
        (self._unvouched.add if told.idle and wires.vouchers(facts, device) else self._unvouched.discard)(device)
        self.unfed.watched.pop(device, None)
        if tie := wires.only_tie_for(facts, device):
            own, neighbors = self.commissioned.settings[row := self._row(device)], self.commissioned.neighbors[row]
            stayed = neighbors[~wires.have_left(told.moved, neighbors, own["zone"])].tolist()
            witnesses = [each for each in stayed if wires.zone_of(told.moved, each) == own["zone"]]
            sure_tick = tick + round(own["poll_s"] * TICKS_PER_S) + 1
            self.unfed.watched[device] = Watch(told._replace(moved=told.moved | {tie}), sure_tick, witnesses)

    def _rewirings(self, tick: int, before: Mapping[int, Wiring]) -> list[Rewiring]:
        alike, found = defaultdict(list), []
        for device, old in before.items():
            new, is_wary = self.assumed(device), self._is_wary(tick, device)
            # A voucher that trails its tie's report is part of that news. A later one comes with no shock.
            trailing = old.idle - new.idle if old.moved == new.moved and is_wary else frozenset()
            alike[self.map_of(device), old.moved - trailing, new.moved, is_wary].append(device)
        for (wires, was_moved, moved, is_wary), ids in alike.items():
            if wires and len(zones := wires.rewired_zones(was_moved, moved)):
                # Between the two reports of a transfer its section only seems dead.
                restored = zones[:0] if is_wary else wires.restored_zones(was_moved, moved)
                found.append(Rewiring(rows := self._ids.searchsorted(ids), zones, restored))
                own = self.commissioned.settings[rows]
                until = tick + ((own["hops"] * own["hop_s"] + _STRAGGLING_S) * TICKS_PER_S).astype(int)
                self._wary_until |= zip(ids, until.tolist(), strict=True)
        return found

    def _is_wary(self, tick: int, device: int) -> bool:
        return tick < self._wary_until.get(device, 0)

    def _rewired(self, own: Fleet, wires: WireMap, wiring: Wiring) -> Fleet:
        """An installed device takes the settings of another, unless a switch has parted the two."""
        fleet = wires.refitted(own, *wiring)
        for row in np.flatnonzero(own.settings["id"] != own.settings["mapped_as"]).tolist():
            device, like = own.settings[["id", "mapped_as"]][row].tolist()
            if not (find_zone := self._zone_finders.get(device)):  # 0.2.0 installed it, and no amendment has come yet
                continue
            if (zone := find_zone(wires, wiring.moved, like)) != fleet.settings["zone"][row]:
                fleet.settings[row] = own.settings[row]
                fleet.settings["zone"][row] = zone
                fleet.relays[row, fleet.relays[row] == zone] = NOBODY
        return fleet

    def _refit(self, devices: Iterable[int]) -> Refit:
        alike, in_order = defaultdict(list), sorted(devices)
        part = self.commissioned.take(rows := self._ids.searchsorted(np.array(in_order, np.uint32)))
        for at, device in enumerate(in_order):
            alike[self.map_of(device), self.assumed(device)].append(at)
        for (wires, wiring), own in alike.items():
            if wires and wiring.moved:
                places = np.array(own)
                part = with_rows(part, places, self._rewired(part.take(places), wires, wiring), overwrites=True)
        return Refit(rows, part)


def _wiring(wires: WireMap, held: Holding) -> Wiring:
    """Most controllers of a zone share their holding, and so this work."""
    return wires.wiring(held.unsigned)
