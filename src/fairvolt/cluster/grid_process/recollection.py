"""Gets back from the hosts whatever this process has shown them, and its own disk has lost.

A host that has run on knows exactly what that was. One that has restarted may have shared the lost disk, and nothing
can show that it did not. So its devices go by the copies of their records, and skip every epoch that was reserved.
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
        told = [host for host in self._holders.keys() - self._lacking if len(self._undecided(host))]
        for host in told:
            self._believe(host)
        if restarted := [host for host in told if len(self._undecided(host)) and self._has_enough_holders(host)]:
            copies = {host: rows[rows["source"] == Source.COPY] for host, rows in self._rows.items()}
            later = later_copies(copies, self._part.state(0).nameplates)
            for host in restarted:
                self._take_copies(host, later)
        self._reservation.stay_ahead_of(int(self._part.state(0).nameplates["epoch"].max()))

    def _has_enough_holders(self, host: int) -> bool:
        """The silent ones can have neither all copies of a change, nor all of a reservation."""
        silent = len(self._holders[host] & self._lacking)
        return silent < max(self._other_copies, 1) and silent <= self._reservation.most_silent(self._holders[host])

    def _believe(self, host: int) -> None:
        """What it has seen since its own start. The epoch after that was reserved then."""
        rows, seen = self._undecided(host), self._rows[host][self._rows[host]["source"] == Source.SEEN]
        _, ours, theirs = np.intersect1d(self._ids[rows], seen["device"], return_indices=True)
        self._since_tick[rows[ours]] = self._since_tick[rows[np.isin(self._ids[rows], self._new)]] = _AT_ONCE
        self._reserve(rows[ours], seen["epoch"][theirs] + 1)

    def _take_copies(self, host: int, later: dict[int, Array]) -> None:
        rows = self._undecided(host)
        ids, silent = self._ids[rows], len(self._holders[host] & self._lacking)
        held = {holder: copies[np.isin(copies["device"], ids)] for holder, copies in later.items()}
        own = held.pop(host, np.zeros(0, RECALLED))
        taken, unsure = choose(own, list(held.values()), self._other_copies, silent)
        rows = rows[~np.isin(ids, unsure)]
        spent = np.zeros(len(rows), RECALLED)
        spent["device"], spent["epoch"] = self._ids[rows], self._reservation.earlier
        self._take(taken)
        self._part.catch_up(spent)
        self._since_tick[rows] = np.where(np.isin(self._ids[rows], taken["device"]), _NEXT_TICK, _AT_ONCE)
