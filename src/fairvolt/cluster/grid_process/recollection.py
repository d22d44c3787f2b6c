"""Gets back from the hosts whatever this process has shown them, and its own disk has lost.

A device's own host knows exactly what that was. But one that has restarted may have shared the lost disk, so then the
copies of the record on other hosts count too: the last acknowledged change, or a later one that was never answered.
"""

import math
from collections.abc import Sequence

import numpy as np

from fairvolt.cluster.grid_process.backing import Backing, Send
from fairvolt.cluster.grid_process.copies import later_copies, newest_on, without
from fairvolt.cluster.grid_process.part import Part
from fairvolt.control.registry.placement import OTHER_COPIES, Placement
from fairvolt.control.registry.records import VERSIONS_PER_EPOCH
from fairvolt.grid.lasting import Memory
from fairvolt.grid.nameplates import Saved
from fairvolt.host.shown import SAVING_GAP_TICKS
from fairvolt.units import TICKS_PER_S, Array
from fairvolt.wire.datagram import Datagram, Kind
from fairvolt.wire.endpoint import rows_of
from fairvolt.wire.recall import RECALL, RECALLED, Source

_ORDINARY_LOSS_TICKS = 2 * TICKS_PER_S  # a crash takes back the second that was being saved, and the present one
_SLACK_TICKS = SAVING_GAP_TICKS + _ORDINARY_LOSS_TICKS  # between the disks of two that stopped together
_SPARE_EPOCHS = 10
_SURE_UNTIL, _GONE_BACK, _CLEARED = "sure_until_tick", "gone_back", "cleared_hosts"  # in the saved memory


def whole_second_from(tick: int) -> int:
    return math.ceil(tick / TICKS_PER_S) * TICKS_PER_S


def first_tick_after(found: Saved | None) -> int:
    return whole_second_from(found.tick + 1) if found else 0


def keepers_of(hosts: Sequence[int], count: int) -> list[int]:
    """The hosts of other grid processes that hold copies for these, in a cluster of `count`."""
    cluster = Placement(np.zeros(0), np.zeros(0), count)
    return sorted({backup for host in hosts for backup in cluster.backup_hosts(host)}.difference(hosts))


class Recollection:
    def __init__(
        self, part: Part, backing: Backing, send: Send, found: Saved | None, reached_tick: int, keepers: Sequence[int]
    ) -> None:
        """`found` is what this disk has. Earlier lives came at least to `reached_tick`."""
        self._ready, self._served = set[int](), set[int]()
        self._part, self._backing, self._send = part, backing, send
        self._first_tick, memory = first_tick_after(found), found.memory if found else {}
        # This disk knows all that happened before this tick, and all of the cleared hosts until its own last one.
        self._sure_until_tick = int(memory.get(_SURE_UNTIL, self._first_tick))
        self._cleared: set[int] = set(map(int, memory.get(_CLEARED, ())))
        self._gone_back = bool(memory.get(_GONE_BACK, False))
        self._reached_tick = self._earlier_tick = reached_tick  # the second is how far earlier lives came
        self._see_earlier(reached_tick, self._first_tick)
        self._asked = {*part.host_rows, *keepers}
        self._other_copies = min(OTHER_COPIES, len(self._asked) - 1)
        self._lacking = set(self._asked)  # have yet to tell all
        self._ticks: dict[int, int] = {}  # the last of each of its own hosts that has
        self._restarted: set[int] = set()  # those with only their disks to go by
        self._rows: dict[int, Array] = {}  # by host: the latest for each device and source
        self._saving_since: dict[int, int | None] = {}  # by host that has had copies put in force, a tick
        self._whole: set[int] = set()
        self._news: set[int] = set()

    @property
    def silent(self) -> list[int]:
        return sorted(self._lacking)

    @property
    def memory(self) -> Memory:
        """To be saved while it is still catching up, or a second crash would end that."""
        maybe_gone_back = self._gone_back or not (self._sure_until_tick or self._backing.settled)
        if not (maybe_gone_back and (self._lacking or self._restarted)):
            return {}
        return {
            _SURE_UNTIL: np.array(self._sure_until_tick),
            _GONE_BACK: np.array(self._gone_back),
            _CLEARED: np.array(sorted(self._cleared | self._served), int),
        }

    def serve(self, tick: int, saved_tick: int) -> set[int]:
        """The hosts that get this tick's measurements: those whose inverters have caught up.

        What came from copies is saved first. After another crash, a host that had seen a measurement would be believed.
        """
        for host in self._ready - self._served:
            if (since_tick := self._saving_since.get(host, saved_tick)) is None:
                self._saving_since[host] = tick
            elif since_tick <= saved_tick:
                self._served.add(host)
        return self._served

    def ask(self) -> None:
        for host in self._lacking:
            self._send(host, Kind.RECALL, 0, np.zeros(1, RECALL))

    def hear(self, datagram: Datagram) -> None:
        """The rows of several answers add up, since each may lose some datagrams."""
        host, rows = datagram.sender, rows_of([datagram], RECALLED)
        rows = np.concatenate([rows, self._rows.get(host, rows[:0])])
        keys = rows["device"].astype(np.int64) * 2 + (rows["source"] == Source.COPY)
        self._rows[host] = rows = rows[np.unique(keys, return_index=True)[1]]
        self._news.add(host)
        if len(rows) >= datagram.total_rows:
            self._whole.add(host)

    def catch_up(self, grown: bool) -> int:
        """Once a tick, after any new devices were added. Returns the latest tick that a host has seen."""
        for host in self._rows.keys() if grown else self._news:
            tick = self._part.catch_up(_shown(self._rows[host]))
            self._reached_tick = max(self._reached_tick, tick)
            if host in self._lacking:
                self._see_earlier(tick, self._sure_of(host))
        self._news = set()
        if told := [host for host in self._lacking & self._whole if self._backing.has_all_of(host)]:
            for host in told:
                self._weigh(host)
            self._decide()
        return self._reached_tick

    def _sure_of(self, host: int) -> int:
        """The tick until which this disk knows all about it."""
        return self._first_tick if host in self._cleared else self._sure_until_tick

    def _see_earlier(self, tick: int, sure_until_tick: int) -> None:
        self._earlier_tick = max(self._earlier_tick, tick)
        self._gone_back |= tick >= sure_until_tick + _ORDINARY_LOSS_TICKS
        if tick >= self._first_tick + _ORDINARY_LOSS_TICKS:  # it has gone back since it cleared them
            self._cleared = set()

    def _weigh(self, host: int) -> None:
        rows = self._rows[host][np.isin(self._rows[host]["device"], self._part.ids)]
        self._lacking.remove(host)
        self._gone_back |= not (self._sure_until_tick or host in self._cleared) and bool(rows["version"].any())
        if host in self._part.host_rows:
            self._ticks[host] = int(rows["tick"].max(initial=0))
            if not (rows["source"] == Source.SEEN).any():
                self._restarted.add(host)

    def _decide(self) -> None:
        # Whoever has been served has gone on from there, and the copies of its records may be gone.
        self._restarted -= self._served
        least_tick = max(self._sure_until_tick, self._earlier_tick - _SLACK_TICKS) + 1
        suspect = self._restarted - self._cleared if self._gone_back else set()
        behind = {host for host in suspect if self._ticks[host] < least_tick}
        unwitnessed = {host for host in self._restarted if not self._has_witness(host)}
        self._backing.settle(self._asked - self._lacking - (behind | unwitnessed if self._lacking else set()))
        if len(self._lacking) >= max(self._other_copies, 1):  # the silent ones may have all copies of a change
            waiting = suspect | unwitnessed
        else:
            waiting = set() if self._backing.settled else behind  # until its installed devices are here
            if self._gone_back:
                self._take_copies(suspect - waiting)
                self._restarted -= suspect - waiting
        self._take_full_copies(self._restarted - waiting, unwitnessed)
        if not self._lacking:
            self._restarted = set()
        self._ready = self._part.host_rows.keys() - self._lacking - waiting

    def _has_witness(self, host: int) -> bool:
        """Another host that ran as long, and so would show that this one has gone back with the grid process."""
        least_tick = min(self._ticks[host], self._sure_of(host)) - _SLACK_TICKS
        return any(other != host and not 0 < tick < least_tick for other, tick in self._ticks.items())

    def _take_full_copies(self, hosts: set[int], unwitnessed: set[int]) -> None:
        """A disk from a moment ago looks like a crash. So a change that has all its copies is committed now."""
        part = self._part
        copies = {host: rows[rows["source"] == Source.COPY] for host, rows in self._rows.items()}
        later = later_copies(copies, part.state(0).nameplates) if hosts else {}
        for host in hosts if later else ():
            others = [rows for holder, rows in later.items() if holder != host]
            # Silent hosts may have the rest. But a change that the host's own disk knows was more likely given up.
            partly = newest_on(max(self._other_copies - len(self._lacking), 1), others)
            if host in later and host not in unwitnessed:
                partly = without(partly, later[host])
            full = np.concatenate([newest_on(max(self._other_copies, 1), others), partly])
            if len(own := full[np.isin(full["device"], part.ids[part.host_rows[host]])]):
                self._saving_since[host] = None
                part.catch_up(own)

    def _take_copies(self, hosts: set[int]) -> None:
        part, rows = self._part, np.concatenate(list(self._rows.values()))
        copies = np.sort(rows[rows["source"] == Source.COPY], order="version")
        for host in hosts | (self._lacking & part.host_rows.keys()):
            own = copies[np.isin(copies["device"], ids := part.ids[part.host_rows[host]])]
            if host in hosts:  # a silent one may still hold its epochs
                self._saving_since[host] = None
                own["epoch"] = own["version"] // VERSIONS_PER_EPOCH + 1
                # Nobody knows its last epochs, but a controller cannot keep up a start a second.
                spent = np.zeros(len(ids), RECALLED)
                spent["device"], spent["epoch"] = ids, self._reached_tick // TICKS_PER_S + _SPARE_EPOCHS
                own = np.concatenate([own, spent])
            part.catch_up(own)


def _shown(rows: Array) -> Array:
    return rows[rows["source"] != Source.COPY]
