"""Gets back from the hosts whatever this process has shown them, and its own disk has lost.

A device's own host knows exactly what that was. But one that has restarted may have shared the lost disk, so then the
newest copy of the record on any host counts too: the last acknowledged change, or a later one that was never answered.
"""

import numpy as np

from fairvolt.cluster.grid_process.backing import Backing, Send
from fairvolt.cluster.grid_process.part import Part
from fairvolt.control.registry.placement import OTHER_COPIES
from fairvolt.control.registry.records import VERSIONS_PER_EPOCH
from fairvolt.host.shown import SAVING_GAP_TICKS
from fairvolt.units import TICKS_PER_S, Array
from fairvolt.wire.datagram import Datagram, Kind
from fairvolt.wire.endpoint import rows_of
from fairvolt.wire.recall import RECALL, RECALLED, Source

_ORDINARY_LOSS_TICKS = 2 * TICKS_PER_S  # a crash takes back the second that was being saved, and the present one
_SPARE_EPOCHS = 10


class Recollection:
    def __init__(self, part: Part, backing: Backing, send: Send, sure_until_tick: int, reached_tick: int) -> None:
        """This disk knows all that happened before the first tick. Earlier lives came at least to the second."""
        self._ready, self._served = set[int](), set[int]()
        self._part, self._backing, self._send = part, backing, send
        self._sure_until_tick, self._reached_tick = sure_until_tick, reached_tick
        self._earlier_tick = reached_tick  # how far earlier lives came
        self._gone_back = reached_tick >= sure_until_tick + _ORDINARY_LOSS_TICKS
        self._lacking = set(part.host_rows)  # have yet to tell all
        self._restarted: dict[int, int] = {}  # those with only their disks to go by, and the last tick there
        self._rows: dict[int, Array] = {}  # by host: the latest for each device and source
        self._from_copies: set[int] = set()
        self._saving_since: dict[int, int] = {}  # by host, a tick
        self._whole: set[int] = set()
        self._news: set[int] = set()

    @property
    def silent(self) -> list[int]:
        return sorted(self._lacking)

    @property
    def sure_until_tick(self) -> int | None:
        """To be saved while it is still catching up, or a second crash would end that."""
        maybe_gone_back = self._gone_back or not (self._sure_until_tick or self._backing.settled)
        return self._sure_until_tick if maybe_gone_back and (self._lacking or self._restarted) else None

    def serve(self, tick: int, saved_tick: int) -> set[int]:
        """The hosts that get this tick's measurements: those whose inverters have caught up.

        What came from copies is saved first. After another crash, a host that had seen a measurement would be believed.
        """
        for host in self._ready - self._served:
            if host not in self._from_copies or self._saving_since.setdefault(host, tick) <= saved_tick:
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
            self._reached_tick = max(self._reached_tick, self._part.catch_up(_shown(self._rows[host])))
        self._news = set()
        if told := [host for host in self._lacking & self._whole if self._backing.has_all_of(host)]:
            for host in told:
                self._weigh(host)
            self._decide()
        return self._reached_tick

    def _weigh(self, host: int) -> None:
        rows = self._rows[host][np.isin(self._rows[host]["device"], self._part.ids)]
        self._lacking.remove(host)
        tick = int(rows["tick"].max(initial=0))
        self._earlier_tick = max(self._earlier_tick, tick)
        self._gone_back |= tick >= self._sure_until_tick + _ORDINARY_LOSS_TICKS
        self._gone_back |= not self._sure_until_tick and bool(rows["version"].any())
        if not (rows["source"] == Source.SEEN).any():
            self._restarted[host] = tick

    def _decide(self) -> None:
        hosts = self._part.host_rows.keys()
        # Whoever has been served has gone on from there, and the copies of its records may be gone.
        self._restarted = {host: tick for host, tick in self._restarted.items() if host not in self._served}
        # A host that is surely behind waits. Any other might be, and is treated alike if that makes nobody wait.
        least_tick = max(self._sure_until_tick, self._earlier_tick - SAVING_GAP_TICKS - _ORDINARY_LOSS_TICKS) + 1
        waiting = {host for host, tick in self._restarted.items() if self._gone_back and tick < least_tick}
        if len(hosts) - len(self._lacking) < min(2, len(hosts)):  # it and this process may have gone back together
            waiting = set(self._restarted)
        self._backing.settle(len(hosts) - len(self._lacking) - (len(waiting) if self._lacking else 0))
        holders_told = len(self._lacking) < max(min(OTHER_COPIES, len(hosts) - 1), 1)  # one of each acknowledged record
        if self._gone_back and holders_told and self._backing.settled:  # and every installed device is here
            self._take_copies()
            self._restarted, waiting = {}, set()
        elif not self._lacking:
            self._restarted = {}
        self._ready = hosts - self._lacking - waiting

    def _take_copies(self) -> None:
        part, rows = self._part, np.concatenate(list(self._rows.values()))
        copies = np.sort(rows[rows["source"] == Source.COPY], order="version")
        for host in self._restarted.keys() | self._lacking:
            own = copies[np.isin(copies["device"], ids := part.ids[part.host_rows[host]])]
            if host in self._restarted:  # a silent one may still hold its epochs
                self._from_copies.add(host)
                own["epoch"] = own["version"] // VERSIONS_PER_EPOCH + 1
                # Nobody knows its last epochs, but a controller cannot keep up a start a second.
                spent = np.zeros(len(ids), RECALLED)
                spent["device"], spent["epoch"] = ids, self._reached_tick // TICKS_PER_S + _SPARE_EPOCHS
                own = np.concatenate([own, spent])
            part.catch_up(own)


def _shown(rows: Array) -> Array:
    return rows[rows["source"] != Source.COPY]
