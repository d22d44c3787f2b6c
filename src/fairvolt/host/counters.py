"""A host may lose its disk together with its grid process. So other hosts keep its batteries' charge counters too."""

from pathlib import Path

import numpy as np

from fairvolt.grid import nameplates
from fairvolt.grid.addressing import UNKNOWN, rows_of
from fairvolt.host.shown import SAVING_GAP_TICKS
from fairvolt.saving import Saver, log_failure
from fairvolt.units import Array
from fairvolt.wire.recall import COUNTED, RECALLED, Source

FILE_NAME = "counters.npz"


class Counters:
    def __init__(self, path: Path) -> None:
        found = nameplates.recover(path)
        self._rows = found.nameplates if found else np.zeros(0, COUNTED)  # ascending by device
        self._saver = Saver(
            lambda rows: nameplates.save(path, nameplates.Saved(rows, 0, {})), self._rows.copy(), log_failure
        )
        self._offered_tick, self._has_news = 0, False

    def keep(self, rows: Array, tick: int) -> None:
        at = rows_of(self._rows["device"], rows["device"])
        if len(new := rows[at == UNKNOWN]):
            both = np.concatenate([self._rows, new])
            self._rows = both[both["device"].argsort()]
            at = rows_of(self._rows["device"], rows["device"])
        for name in ("tick", "in_kwh", "out_kwh"):
            self._rows[name][at] = np.maximum(self._rows[name][at], rows[name])
        self._has_news = True
        if abs(tick - self._offered_tick) >= SAVING_GAP_TICKS:
            self._offered_tick, self._has_news = tick, False
            self._saver.offer(self._rows.copy())

    def recalled(self) -> Array:
        rows = np.zeros(len(self._rows), RECALLED)
        rows[list(COUNTED.names or ())], rows["source"] = self._rows, Source.COUNTED
        return rows

    def close(self) -> None:
        if self._has_news:
            self._saver.offer(self._rows)
        self._saver.close()
