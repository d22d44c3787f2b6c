"""The radio's log for each row: when it last heard anything, and what it sent this tick."""

from collections.abc import Sequence
from typing import Annotated

import numpy as np

from fairvolt.array_types import GivenIndices, Int32s, Uint32s
from fairvolt.compiled import array_of, kernel
from fairvolt.control.frames import MAIL_BODY_LIMIT_BYTES, Mail, addressees
from fairvolt.control.settings import NOBODY
from fairvolt.radio.framing import PLAIN
from fairvolt.signals import REPORT
from fairvolt.units import Array

_COLUMNS = ("silent_ticks", "messages", "sent_bytes", "transmissions")
_SILENT_TICKS, _MESSAGES, _SENT_BYTES, _TRANSMISSIONS = range(len(_COLUMNS))
_MOST = tuple(int(np.iinfo(REPORT[name]).max) for name in _COLUMNS)

_Columns = Annotated[Array, array_of(np.int32, 2)]
_Reports = Annotated[Array, array_of(REPORT)]


class RadioLog:
    def __init__(self, ids: Array, neighbors: Array) -> None:
        self._columns = np.zeros((len(_COLUMNS), len(ids)), np.int32)
        self._every_row = np.arange(len(ids), dtype=np.uint32)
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
            self.silent_ticks += 0 if self._tick is None else min(max(tick - self._tick, 0), _MOST[_SILENT_TICKS])
            self._columns[1:] = 0
            self._tick = tick

    def hear(self, hearing: Array) -> None:
        self.silent_ticks *= ~hearing

    def count(self, rows: Array, frames: Array, mail: Sequence[Mail] = ()) -> None:
        """What `rows[i]` sending `frames[i]` costs, and the mail."""
        if len(frames):
            size_bytes = np.ascontiguousarray(self.size_bytes(frames), np.int32)
            _count(self._columns, self._degree, np.ascontiguousarray(rows, np.intp), addressees(frames), size_bytes)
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
        _fill(self._columns, self._every_row[rows], reports)


@kernel
def _count(columns: _Columns, degree: Int32s, rows: GivenIndices, to: Uint32s, size_bytes: Int32s) -> None:
    for frame in range(len(rows)):
        row = rows[frame]
        columns[_MESSAGES, row] += degree[row] if to[frame] == NOBODY else 1
        columns[_SENT_BYTES, row] += size_bytes[frame]
        columns[_TRANSMISSIONS, row] += 1


@kernel
def _fill(columns: _Columns, rows: Uint32s, reports: _Reports) -> None:
    for column in range(len(columns)):
        for row in range(columns.shape[1]):
            columns[column, row] = min(columns[column, row], _MOST[column])
    for at in range(len(rows)):
        report, row = reports[at], rows[at]
        report["silent_ticks"], report["messages"] = columns[_SILENT_TICKS, row], columns[_MESSAGES, row]
        report["sent_bytes"], report["transmissions"] = columns[_SENT_BYTES, row], columns[_TRANSMISSIONS, row]
