"""Gets back from the hosts whatever their inverters have shown them, and this process's disk has lost."""

from collections.abc import Sequence

import numpy as np

from fairvolt.cluster.grid_process.backing import Send
from fairvolt.grid.nameplates import SHOWN
from fairvolt.units import Array
from fairvolt.wire.datagram import Datagram, Kind
from fairvolt.wire.endpoint import rows_of

RECALL = np.dtype("u1")


class Recollection:
    def __init__(self, hosts: Sequence[int], send: Send) -> None:
        self._send = send
        self._lacking = set(hosts)
        self._shown: dict[int, Array] = {}  # by host: the latest row for each device
        self._news: set[int] = set()

    def has_all_of(self, host: int) -> bool:
        return host not in self._lacking

    def ask(self) -> None:
        for host in self._lacking:
            self._send(host, Kind.RECALL, 0, np.zeros(1, RECALL))

    def hear(self, datagram: Datagram) -> None:
        """The rows of several answers add up, since each may lose some datagrams."""
        host, rows = datagram.sender, rows_of([datagram], SHOWN)
        rows = np.concatenate([rows, self._shown.get(host, rows[:0])])
        self._shown[host] = rows = rows[np.unique(rows["device"], return_index=True)[1]]
        self._news.add(host)
        if len(rows) >= datagram.total_rows:
            self._lacking.discard(host)

    def take(self, everything: bool = False) -> Array:
        """What has come since the last call."""
        hosts, self._news = self._shown.keys() if everything else self._news, set()
        return np.concatenate([np.zeros(0, SHOWN), *(self._shown[host] for host in hosts)])
