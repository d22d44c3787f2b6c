"""Has a quorum of hosts witness each change before it is acknowledged, so that the survivors can expose an old disk.

The witnesses keep only a tally for each host, which rises with every change on that host. If this process and that host
still reach the tally, they have lost no acknowledged change, whoever holds the copies.
"""

import math
from collections.abc import Collection

import numpy as np

from fairvolt.cluster.grid_process.backing import Send
from fairvolt.cluster.grid_process.part import Part
from fairvolt.control.registry.records import EPOCHS_AT_ONCE, VERSIONS_PER_EPOCH
from fairvolt.store.quorums import quorum
from fairvolt.units import TICKS_PER_S, Array
from fairvolt.wire.datagram import ROOM_BYTES, Datagram, Kind
from fairvolt.wire.endpoint import rows_of
from fairvolt.wire.recall import COVERED, TALLY, UNCOVERED, UPGRADE, WITNESSED

_UNKNOWN = -1
_SUM_BITS = 47


class Witnesses:
    def __init__(self, part: Part, witnesses: Collection[int], send: Send) -> None:
        self._part, self._send = part, send
        self._hosts, self._witnesses = np.array([*sorted(part.host_rows), UPGRADE]), np.array(sorted(witnesses))
        self._others_needed = quorum(len(witnesses)) - 1
        self._synced = np.full((len(witnesses), len(self._hosts)), _UNKNOWN)
        # For each host.
        self._saved, self._highest = np.zeros((2, len(self._hosts)), np.int64)
        # By host, device and version: the tally to wait for.
        self._questions: dict[int, dict[tuple[int, int], int]] = {}
        self._devices = self._versions = np.zeros(0, np.uint32)  # as saved, by id
        self._reserved_epoch = 0
        self._to_cover: Array | None = None
        self._at_start = self._tallies(part.state(0).nameplates)
        self._ticks, self._turn_ticks = 0, TICKS_PER_S * math.ceil(len(self._hosts) / (ROOM_BYTES // TALLY.itemsize))

    @property
    def may_miss_changes(self) -> bool:
        """Whether the tallies may lack changes that an earlier release acknowledged."""
        return bool(self._highest[-1] == UNCOVERED)

    @property
    def is_covered(self) -> bool:
        """The tallies have every change from before an upgrade or a handover."""
        return bool(self._highest[-1] == COVERED)

    @property
    def unaware(self) -> list[int]:
        """The witnesses that have yet to sync that the tallies are covered."""
        return self._witnesses[self._synced[:, -1] != COVERED].tolist()

    def cover(self, nameplates: Array) -> None:
        """These nameplates have every earlier change.

        The witnesses are told so, once enough have synced the tallies.
        """
        if self._to_cover is None:
            self._to_cover = self._tallies(nameplates)
        if all(tally <= self._witnessed(host) for host, tally in zip(self._hosts[:-1], self._to_cover, strict=False)):
            self._highest[-1] = COVERED

    def has_heard(self, witness: int) -> bool:
        return bool((self._synced[self._witnesses.searchsorted(witness)] != _UNKNOWN).all())

    def judge(self, nameplates: Array) -> tuple[set[int], set[int]]:
        """The hosts for which these nameplates lack no acknowledged change, and those for which they do lack one."""
        silent = ((self._synced == _UNKNOWN) & (self._witnesses[:, None] != self._hosts)).sum(axis=0)
        is_short = self._tallies(nameplates) < self._highest
        is_whole = ~is_short & (silent < self._others_needed)
        return set(self._hosts[is_whole].tolist()) - {UPGRADE}, set(self._hosts[is_short].tolist()) - {UPGRADE}

    def risen(self, nameplates: Array) -> set[int]:
        """The hosts whose tallies in these nameplates are higher than in this process's own data."""
        return set(self._hosts[self._tallies(nameplates) > self._at_start].tolist())

    def take_saved(self, nameplates: Array) -> None:
        """The witnesses hear only of what is saved here. Otherwise a crash would look like an old disk."""
        self._saved = self._tallies(nameplates)
        by_id = nameplates["device"].argsort(kind="stable")
        self._devices, self._versions = nameplates["device"][by_id], nameplates["version"][by_id]

    def tell(self, reserved_epoch: int) -> None:
        """Once a tick. A witness may be on another disk by now, so each hears all tallies again, a datagram a second.

        A later run might not outrank a tally from past the `reserved_epoch`, and would take it for a loss. So such a
        tally is held back.
        """
        self._reserved_epoch = reserved_epoch
        is_reserved = (self._saved >> _SUM_BITS) * EPOCHS_AT_ONCE < reserved_epoch
        self._highest = np.maximum(self._highest, self._saved * is_reserved)
        self._ticks += 1
        is_turn = (self._witnesses + self._ticks) % self._turn_ticks == 0
        due = (self._synced < self._highest) | (is_turn[:, None] & (self._highest > 0))
        rows = np.zeros(len(self._hosts), TALLY)
        rows["host"], rows["tally"] = self._hosts, self._highest
        for at in np.flatnonzero(due.any(axis=1)):
            self._send(int(self._witnesses[at]), Kind.TALLIES, 0, rows[due[at]])

    def hear(self, datagram: Datagram) -> None:
        if datagram.kind == Kind.TALLIES:
            rows = rows_of([datagram], TALLY)
            rows = rows[np.isin(rows["host"], self._hosts)]
            at = self._hosts.searchsorted(rows["host"])
            self._synced[self._witnesses.searchsorted(datagram.sender), at] = rows["tally"]
            self._highest[at] = np.maximum(self._highest[at], rows["tally"])
            for host in self._questions.keys() & rows["host"].tolist():
                self._answer(host)
        elif (host := datagram.sender) in self._part.host_rows:
            tally, earlier = int(self._saved[self._hosts.searchsorted(host)]), self._questions.get(host, {})
            asked = rows_of([datagram], WITNESSED)
            at = np.minimum(self._devices.searchsorted(asked["device"]), len(self._devices) - 1)
            epochs, counts = np.divmod(asked["version"], VERSIONS_PER_EPOCH)
            is_saved = np.where(counts, self._versions[at] >= asked["version"], epochs <= self._reserved_epoch)
            is_saved &= self._devices[at] == asked["device"]
            self._questions[host] = dict.fromkeys(asked[is_saved].tolist(), tally) | earlier
            self._answer(host)

    def _witnessed(self, host: int) -> float:
        """That host's highest tally that enough other hosts have synced."""
        others = np.sort(self._synced[self._witnesses != host, self._hosts.searchsorted(host)])[::-1]
        return min(others[: self._others_needed].tolist(), default=math.inf)

    def _answer(self, host: int) -> None:
        safe, questions = self._witnessed(host), self._questions.pop(host)
        if witnessed := [key for key, tally in questions.items() if tally <= safe]:
            self._send(host, Kind.WITNESSED, 0, np.array(witnessed, WITNESSED))
        if waiting := {key: tally for key, tally in questions.items() if tally > safe}:
            self._questions[host] = waiting

    def _tallies(self, nameplates: Array) -> Array:
        """For each host, the sum of its versions.

        The high bits have their block of epochs, to outrank a forgotten run.
        """
        changed = nameplates[nameplates["version"] > 0]
        at, versions = self._hosts.searchsorted(self._part.hosts_by_id(changed["device"])), changed["version"]
        sums, newest = np.zeros((2, len(self._hosts)), np.int64)
        np.add.at(sums, at, versions)
        np.maximum.at(newest, at, versions)
        return np.maximum(newest // VERSIONS_PER_EPOCH - 1, 0) // EPOCHS_AT_ONCE << _SUM_BITS | sums
