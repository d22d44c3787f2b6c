"""The radio's log for each row: when it last heard anything, and what it sent this tick."""

from collections.abc import Sequence

import numpy as np

from fairvolt.control.frames import Mail
from fairvolt.control.rows import RowState
from fairvolt.control.settings import NOBODY
from fairvolt.signals import REPORT
from fairvolt.units import Array

_COLUMNS = ("silent_ticks", "messages", "sent_bytes", "transmissions")
_MOST = {name: np.iinfo(REPORT[name]).max for name in _COLUMNS}


class RadioLog(RowState):
    def __init__(self, rows: int) -> None:
        self.silent_ticks = np.zeros(rows, np.int32)
        self.messages = np.zeros(rows, np.int32)
        self.sent_bytes = np.zeros(rows, np.int32)
        self.transmissions = np.zeros(rows, np.int32)

    def begin_tick(self, passed_ticks: int) -> None:
        self.silent_ticks += min(passed_ticks, _MOST["silent_ticks"])
        for cost in self.messages, self.sent_bytes, self.transmissions:
            cost.fill(0)

    def count_frames(self, rows: Array, frames: Array, degree: Array) -> None:
        # Values of the column's own type keep `add.at` on its fast path.
        np.add.at(self.messages, rows, np.where(frames["to"] == NOBODY, degree[rows], np.int32(1)))
        np.add.at(self.sent_bytes, rows, np.int32(frames.itemsize))
        np.add.at(self.transmissions, rows, np.int32(1))

    def count_mail(self, rows: Array, mail: Sequence[Mail], degree: Array) -> None:
        for row, letter in zip(rows.tolist(), mail, strict=True):
            self.messages[row] += degree[row] if letter.to == NOBODY else 1
            self.sent_bytes[row] += letter.size_bytes
            self.transmissions[row] += 1

    def fill(self, reports: Array, rows: Array | slice) -> None:
        for name in _COLUMNS:
            reports[name] = np.minimum(getattr(self, name)[rows], _MOST[name])
