"""The radio's log for each row: when it last heard anything, and what it sent this tick."""

from collections.abc import Sequence

import numpy as np

from fairvolt.control.frames import MAIL_BODY_LIMIT_BYTES, Mail, addressees
from fairvolt.control.settings import NOBODY
from fairvolt.radio.framing import PLAIN
from fairvolt.signals import REPORT
from fairvolt.units import Array

_COLUMNS = ("silent_ticks", "messages", "sent_bytes", "transmissions")
_MOST = np.array([[np.iinfo(REPORT[name]).max] for name in _COLUMNS], np.int32)
_LONGEST_SILENCE_TICKS = int(_MOST[0, 0])


class RadioLog:
    def __init__(self, ids: Array, neighbors: Array) -> None:
        self._columns = np.zeros((len(_COLUMNS), len(ids)), np.int32)
        self._most = _MOST.repeat(len(ids), axis=1)  # NumPy's minimum is several times slower when it broadcasts
        self.silent_ticks, self.messages, self.sent_bytes, self.transmissions = self._columns
        self._ids, self._degree = ids, (neighbors != NOBODY).sum(axis=1, dtype=np.int32)
        self._tick: int | None = None
        self.size_bytes = PLAIN.size_bytes

    def relinked(self, ids: Array, neighbors: Array) -> "RadioLog":
        log = RadioLog(ids, neighbors)
        _, old_rows, rows = np.intersect1d(self._ids, ids, return_indices=True)
        log._columns[:, rows], log._tick = self._columns[:, old_rows], self._tick
        log.size_bytes = self.size_bytes
        return log

    def restart(self, rows: Array) -> None:
        """These rows have just started, so their silence counts from now."""
        self.silent_ticks[rows] = 0

    def begin_tick(self, tick: int) -> None:
        if tick != self._tick:
            self.silent_ticks += 0 if self._tick is None else min(max(tick - self._tick, 0), _LONGEST_SILENCE_TICKS)
            self._columns[1:] = 0
            self._tick = tick

    def hear(self, hearing: Array) -> None:
        self.silent_ticks *= ~hearing

    def count(self, rows: Array, frames: Array, mail: Sequence[Mail] = ()) -> None:
        """What `rows[i]` sending `frames[i]` costs, and the mail."""
        if len(frames):
            # Values of the column's own type keep `add.at` on its fast path.
            np.add.at(self.messages, rows, np.where(addressees(frames) == NOBODY, self._degree[rows], np.int32(1)))
            np.add.at(self.sent_bytes, rows, self.size_bytes(frames).astype(np.int32, copy=False))
            np.add.at(self.transmissions, rows, np.int32(1))
        if not mail:
            return
        if any(len(letter.body) > MAIL_BODY_LIMIT_BYTES for letter in mail):
            raise ValueError(f"a mail's body holds at most {MAIL_BODY_LIMIT_BYTES} bytes")
        for row, letter in zip(self._ids.searchsorted([letter.sender for letter in mail]).tolist(), mail, strict=True):
            self.messages[row] += self._degree[row] if letter.to == NOBODY else 1
            self.sent_bytes[row] += letter.size_bytes
            self.transmissions[row] += 1

    def fill(self, reports: Array, rows: Array | slice = slice(None)) -> None:
        """Write the radio's columns into `reports`, which has a REPORT for each of `rows`."""
        bounded = np.minimum(self._columns, self._most, out=self._columns)[:, rows]
        for at, name in enumerate(_COLUMNS):
            reports[name] = bounded[at]
