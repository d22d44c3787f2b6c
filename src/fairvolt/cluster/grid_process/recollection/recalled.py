"""What each host has recalled of the inverters, as rows."""

import numpy as np

from fairvolt.units import Array
from fairvolt.wire.recall import RECALLED, Source

NO_ROWS = np.zeros(0, RECALLED)


class Recalled:
    def __init__(self) -> None:
        # By host. A device has three rows at most, each the latest: what was shown, a copy, and its charge counters.
        self.rows: dict[int, Array] = {}
        self.complete: set[int] = set()  # hosts of which no row is missing. It only grows
        self.fresh: set[int] = set()  # hosts that have sent rows since the last tick

    def add(self, host: int, rows: Array, total_rows: int) -> None:
        """Each answer may lose some datagrams, so the rows of all answers add up."""
        rows = np.concatenate([rows, self.rows.get(host, rows[:0])])
        sorts = (rows["source"] == Source.COPY) + 2 * (rows["source"] == Source.COUNTED)
        keys = rows["device"].astype(np.int64) * 3 + sorts
        self.rows[host] = rows = rows[np.unique(keys, return_index=True)[1]]
        self.fresh.add(host)
        if len(rows) >= total_rows:
            self.complete.add(host)

    def of(self, host: int, source: Source) -> Array:
        return self.rows[host][self.rows[host]["source"] == source]

    def seen_by(self, host: int, ids: Array) -> tuple[Array, Array]:
        """The places in `ids` of the devices that the host has seen since its start, and what it last saw of each."""
        seen = self.of(host, Source.SEEN)
        _, ours, theirs = np.intersect1d(ids, seen["device"], return_indices=True)
        return ours, seen[theirs]

    def ran_all(self, host: int, ids: Array) -> bool:
        """By its own word, the host last saw these devices in one tick, and had their records. So none was waiting."""
        rows = self.rows.get(host, NO_ROWS)
        rows = rows[np.isin(rows["source"], (Source.SEEN, Source.STORED)) & np.isin(rows["device"], ids)]
        return len(rows) == len(ids) and bool(rows["epoch"].all()) and len(np.unique(rows["tick"])) == 1

    def holders_beyond(self, last_id: int) -> dict[int, list[int]]:
        """For each later id, the hosts that hold a record of it. It may be an installation of which no ledger knows."""
        holders: dict[int, list[int]] = {}
        for host in self.rows:
            ids = self.of(host, Source.COPY)["device"]
            for id_ in ids[ids > last_id].tolist():
                holders.setdefault(id_, []).append(host)
        return holders

    def forget_copies(self, host: int, ids: Array) -> None:
        rows = self.rows[host]
        self.rows[host] = rows[(rows["source"] != Source.COPY) | ~np.isin(rows["device"], ids)]
