"""Gets back from the hosts whatever this process has shown them, and its own disk has lost.

A host that has run on knows exactly what that was, unless another has taken its place meanwhile. One that has
restarted may have shared the lost disk, and nothing can show that it did not. So the devices of either go by the
copies of their records, and skip every epoch that was reserved.
"""

import math
from collections.abc import Collection, Mapping

import numpy as np

from fairvolt.cluster.grid_process.backing import Backing, Send
from fairvolt.cluster.grid_process.copies import choose, later_copies
from fairvolt.cluster.grid_process.holders import Holders, keepers_of
from fairvolt.cluster.grid_process.part import Part
from fairvolt.control.registry.placement import OTHER_COPIES
from fairvolt.grid.nameplates import Saved
from fairvolt.logs import log
from fairvolt.units import TICKS_PER_S, Array
from fairvolt.wire.datagram import Datagram, Kind
from fairvolt.wire.endpoint import rows_of
from fairvolt.wire.recall import AWAITED, RECALL, RECALLED, Source, advice

# In place of the tick that must have been saved before a device is measured.
_AT_ONCE, _NEXT_TICK, _UNDECIDED = -1, 2**62, 2**62 + 1
_MOST_NAMED = 100
_MOST_MISSED_TICKS = TICKS_PER_S  # a host that was away for longer may have been replaced


def whole_second_from(tick: int) -> int:
    return math.ceil(tick / TICKS_PER_S) * TICKS_PER_S


def first_tick_after(found: Saved | None) -> int:
    return whole_second_from(found.tick + 1) if found else 0


class Recollection:
    def __init__(self, part: Part, backing: Backing, send: Send, holders: Holders, given_up: Collection[int]) -> None:
        """Nothing waits for the hosts that are `given_up`."""
        self._part, self._backing, self._send, self._reservation = part, backing, send, backing.reservation
        self._holders = {host: others.difference(given_up) for host, others in holders.items()}
        self._given_up = given_up
        self._lacking = {*holders, *keepers_of(holders)}  # have yet to tell all
        self._other_copies = min(OTHER_COPIES, len(self._lacking) - 1)
        self._rows: dict[int, Array] = {}  # by host: the latest for each device and source
        self._whole: set[int] = set()
        self._news: set[int] = set()
        self._new: list[int] = []
        self._reached_tick = self._ticks = 0
        self._logged: set[int] = set()
        # For each device of the part.
        self._ids = part.ids
        self._since_tick = np.full(len(part), _UNDECIDED)
        self._epochs, self._reserved = np.zeros((2, len(part)), np.int64)

    @property
    def silent(self) -> list[int]:
        return sorted(self._lacking.difference(self._given_up))

    @property
    def has_reserved(self) -> bool:
        return bool(self._reserved.min() >= self._reservation.wanted)

    def may_show(self, measured: Array, tick: int, saved_tick: int) -> Array:
        """For each of this tick's measurements. A controller asks for the epoch after the one that it is shown.

        What came from copies is saved first. After another crash, a host that had seen a measurement would be believed.
        """
        self._reservation.stay_ahead_of(int(measured["epoch"].max()))
        self._since_tick[self._since_tick == _NEXT_TICK] = tick
        self._epochs = measured["epoch"]
        return (self._since_tick <= saved_tick) & (self._epochs < self._reserved)

    def ask(self) -> None:
        """Once a tick."""
        for host in self._lacking:
            self._send(host, Kind.RECALL, 0, np.zeros(1, RECALL))
        for host in self._reservation.behind:
            self._backing.tell(host)
        self._ticks += 1
        if self._ticks % TICKS_PER_S == 0:
            self._say_who_is_awaited()

    def hear(self, datagram: Datagram) -> None:
        """The rows of several answers add up, since each may lose some datagrams."""
        host, rows = datagram.sender, rows_of([datagram], RECALLED)
        rows = np.concatenate([rows, self._rows.get(host, rows[:0])])
        keys = rows["device"].astype(np.int64) * 2 + (rows["source"] == Source.COPY)
        self._rows[host] = rows = rows[np.unique(keys, return_index=True)[1]]
        self._news.add(host)
        if len(rows) >= datagram.total_rows:
            self._whole.add(host)

    def catch_up(self, added: Mapping[int, bool]) -> int:
        """Once a tick. Returns the latest tick that a host has seen.

        `added` has the ids that the part has just gained, and whether each is new to all earlier starts too.
        """
        if grown := bool(added):
            self._grow()
            self._new += [id_ for id_, is_new in added.items() if is_new]
        for host in self._rows.keys() if grown else self._news:
            self._take(self._rows[host][self._rows[host]["source"] != Source.COPY])
        self._news = set()
        told = {host for host in self._lacking & self._whole if self._backing.has_all_of(host)}
        self._lacking -= told
        if told or grown:
            self._decide()
        if self._reservation.has_news or grown:
            self._reservation.has_news = False
            for host, rows in self._part.host_rows.items():
                self._reserve(rows, self._reservation.safe_for(host, self._holders[host]))
        return self._reached_tick

    def _say_who_is_awaited(self) -> None:
        waiting, all_awaited = (self._since_tick == _UNDECIDED) | (self._epochs >= self._reserved), set[int]()
        behind = set(self._reservation.behind)
        for host in self._holders.keys() - self._lacking if waiting.any() else ():
            holders = self._holders[host]
            awaited = holders & self._lacking or holders & behind
            if awaited and waiting[self._part.host_rows[host]].any():
                self._send(host, Kind.AWAITED, 0, np.array(sorted(awaited)[:_MOST_NAMED], AWAITED))
                all_awaited |= awaited
        if all_awaited and all_awaited != self._logged:
            level = "warning" if self._reservation.earlier else "info"  # at a first start, hosts come one by one
            log("waiting_for_hosts", level=level, advice=advice(sorted(all_awaited)[:_MOST_NAMED]))
        self._logged = all_awaited

    def _take(self, rows: Array) -> None:
        commits = self._part.commits
        self._reached_tick = max(self._reached_tick, self._part.catch_up(rows))
        if self._part.commits > commits:
            log("caught_up", level="warning", devices=self._part.commits - commits)

    def _grow(self) -> None:
        is_new = ~np.isin(self._part.ids, self._ids)
        at = np.flatnonzero(is_new) - np.arange(is_new.sum())
        self._ids, self._since_tick = self._part.ids, np.insert(self._since_tick, at, _UNDECIDED)
        self._epochs, self._reserved = np.insert(self._epochs, at, 0), np.insert(self._reserved, at, 0)

    def _undecided(self, host: int) -> Array:
        rows = self._part.host_rows[host]
        return rows[self._since_tick[rows] == _UNDECIDED]

    def _reserve(self, rows: Array, epoch: Array | int) -> None:
        self._reserved[rows] = np.maximum(self._reserved[rows], epoch)

    def _decide(self) -> None:
        silent = {host: len(self._holders[host] & self._lacking) for host in self._holders.keys() - self._lacking}
        for host in silent if self._new else ():
            self._since_tick[(rows := self._undecided(host))[np.isin(self._ids[rows], self._new)]] = _AT_ONCE
        # Otherwise the silent ones may have all copies of a change.
        ready = [host for host in silent if silent[host] < max(self._other_copies, 1) and len(self._undecided(host))]
        plates = self._part.state(0).nameplates
        copies = {host: rows[rows["source"] == Source.COPY] for host, rows in self._rows.items()} if ready else {}
        later = later_copies(copies, plates)
        for host in ready:
            ids = self._ids[self._undecided(host)]
            held = {holder: rows[np.isin(rows["device"], ids)] for holder, rows in later.items()}
            self._believe(host, np.concatenate([np.zeros(0, RECALLED), *held.values()]))
            if len(rows := self._undecided(host)) and silent[host] <= self._reservation.most_silent(
                self._holders[host]
            ):
                self._take_copies(host, rows, held, silent[host], plates["start"][rows])
        self._reservation.stay_ahead_of(int(self._part.state(0).nameplates["epoch"].max()))

    def _believe(self, host: int, later: Array) -> None:
        """What it has seen since its own start. The epoch after that was reserved then."""
        rows, seen = self._undecided(host), self._rows[host][self._rows[host]["source"] == Source.SEEN]
        _, ours, theirs = np.intersect1d(self._ids[rows], seen["device"], return_indices=True)
        rows, seen = rows[ours], seen[theirs]
        later = later[np.isin(later["device"], seen["device"])]
        has_successor = (later["epoch"] > seen["epoch"][seen["device"].searchsorted(later["device"])]).any()
        if not has_successor and seen["tick"].max(initial=0) + _MOST_MISSED_TICKS >= self._reached_tick:
            self._since_tick[rows] = _AT_ONCE
            self._reserve(rows, seen["epoch"] + 1)

    def _take_copies(self, host: int, rows: Array, later: dict[int, Array], silent: int, starts: Array) -> None:
        """The skipped epochs go to the latest of the known `starts`. If that is still running, it asks for the next."""
        spent = np.zeros(len(rows), RECALLED)
        spent["device"], spent["epoch"], spent["start"] = (ids := self._ids[rows]), self._reservation.earlier, starts
        held = {holder: copies[np.isin(copies["device"], ids)] for holder, copies in later.items()}
        own = held.pop(host, spent[:0])
        taken, unsure = choose(own, list(held.values()), self._other_copies, silent)
        is_sure = ~np.isin(ids, unsure)
        self._part.catch_up(spent[is_sure])
        self._take(taken)
        self._since_tick[rows[is_sure]] = np.where(np.isin(ids[is_sure], taken["device"]), _NEXT_TICK, _AT_ONCE)
