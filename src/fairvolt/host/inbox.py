"""Decides when a host steps, on which measurements, and whether those are current."""

import math
from dataclasses import dataclass, field

from fairvolt.control.controllers import MEASUREMENT_LIFE_S
from fairvolt.signals import MEASUREMENT
from fairvolt.units import Array
from fairvolt.wire.datagram import Datagram
from fairvolt.wire.endpoint import rows_of

PATIENCE_S = 0.04  # for the rest of a tick's measurements, once some have come
_BACKLOG_S = 0.3


@dataclass
class _Batch:
    tick: int = -1
    missing_rows: int = 0
    datagrams: list[Datagram] = field(default_factory=list)


class Inbox:
    """Holds only the newest tick of each grid process, so a host that falls behind skips to the present."""

    def __init__(self, grids: list[int]) -> None:
        self.tick = -1  # the last one taken
        self.stale_rows = 0
        self.deadline_s: float | None = None
        self._batches = {grid: _Batch() for grid in grids}

    def put(self, datagram: Datagram, now_s: float) -> None:
        batch, rows = self._batches[datagram.sender], len(datagram.rows) // MEASUREMENT.itemsize
        if datagram.tick > batch.tick:
            self.stale_rows += sum(len(old.rows) for old in batch.datagrams) // MEASUREMENT.itemsize
            batch = self._batches[datagram.sender] = _Batch(datagram.tick, datagram.total_rows)
        if datagram.tick < batch.tick or rows > batch.missing_rows:
            self.stale_rows += rows
            return
        batch.datagrams.append(datagram)
        batch.missing_rows -= rows
        if self.deadline_s is None and datagram.tick > self.tick:
            self.deadline_s = now_s + PATIENCE_S

    def due(self, now_s: float) -> bool:
        if self.deadline_s is None:
            return False
        whole = all(batch.tick > self.tick and not batch.missing_rows for batch in self._batches.values())
        return whole or now_s >= self.deadline_s

    def take(self) -> dict[int, Array]:
        """The measurements from each grid process that has sent any. One that lags goes along with the others."""
        self.tick, self.deadline_s = max(batch.tick for batch in self._batches.values()), None
        taken = {
            grid: rows_of(batch.datagrams, MEASUREMENT) for grid, batch in self._batches.items() if batch.datagrams
        }
        for batch in self._batches.values():
            batch.datagrams = []
        return taken


class Freshness:
    """Whether the last measurements show the present. Those read just after a freeze may have waited for any time."""

    def __init__(self) -> None:
        self._stepped_s: float | None = None
        self._doubted_until_s = -math.inf

    def step(self, now_s: float) -> None:
        if self._stepped_s is not None and now_s - self._stepped_s > MEASUREMENT_LIFE_S:
            self._doubted_until_s = now_s + _BACKLOG_S
        self._stepped_s = now_s

    def is_current(self, now_s: float) -> bool:
        stepped_s = self._stepped_s
        return stepped_s is not None and stepped_s >= self._doubted_until_s and now_s - stepped_s <= MEASUREMENT_LIFE_S
