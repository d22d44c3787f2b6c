"""Decides when a host steps, on which measurements, and whether those are current."""

import math
from dataclasses import dataclass, field

from fairvolt.control.controllers import MEASUREMENT_LIFE_S
from fairvolt.signals import MEASUREMENT
from fairvolt.units import TICKS_PER_S, Array
from fairvolt.wire.datagram import Datagram
from fairvolt.wire.endpoint import rows_of

PATIENCE_S = 0.04  # for the rest of a tick's measurements, once some have come


@dataclass
class _Batch:
    tick: int = -1
    missing_rows: int = 0
    since_s: float = -math.inf  # it came no earlier
    datagrams: list[Datagram] = field(default_factory=list)


class Inbox:
    """Holds only the newest tick of each grid process, so a host that falls behind skips to the present.

    A full socket keeps its oldest datagrams, so after a freeze even the newest may be old. All that a host knows of
    their age is that they came after it last found its sockets empty.
    """

    def __init__(self, grids: list[int]) -> None:
        self.tick = -1  # the last one taken
        self.stale_rows = 0
        self.gone_back: set[int] = set()  # grid processes that have sent a tick of a second that is past
        self.deadline_s: float | None = None
        self._batches = {grid: _Batch() for grid in grids}
        self._emptied_s = self._taken_since_s = -math.inf

    def emptied(self, at_s: float) -> None:
        """Whatever had come by `at_s` has been `put`."""
        self._emptied_s = at_s

    def put(self, datagram: Datagram, now_s: float) -> None:
        batch, rows = self._batches[datagram.sender], len(datagram.rows) // MEASUREMENT.itemsize
        if datagram.tick > batch.tick:
            self._discard(batch)
            batch = self._batches[datagram.sender] = _Batch(datagram.tick, datagram.total_rows, self._emptied_s)
        if datagram.tick < batch.tick or rows > batch.missing_rows:
            self.stale_rows += rows
            if datagram.tick < batch.tick - TICKS_PER_S:
                self.gone_back.add(datagram.sender)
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

    def take(self, now_s: float) -> dict[int, Array]:
        """The current measurements of each grid process that has any.

        A process that lags goes along with the others.
        """
        self.deadline_s = None
        current = {}
        for grid, batch in self._batches.items():
            if now_s - batch.since_s > MEASUREMENT_LIFE_S:
                self._discard(batch)
            elif batch.datagrams:
                current[grid] = batch
        if current:
            self.tick = max(batch.tick for batch in self._batches.values())
            self._taken_since_s = min(batch.since_s for batch in current.values())
        taken = {grid: rows_of(batch.datagrams, MEASUREMENT) for grid, batch in current.items()}
        for batch in current.values():
            batch.datagrams = []
        return taken

    def is_current(self, now_s: float) -> bool:
        """Whether the measurements last taken still show the present."""
        return now_s - self._taken_since_s <= MEASUREMENT_LIFE_S

    def _discard(self, batch: _Batch) -> None:
        self.stale_rows += sum(len(datagram.rows) for datagram in batch.datagrams) // MEASUREMENT.itemsize
        batch.datagrams = []
