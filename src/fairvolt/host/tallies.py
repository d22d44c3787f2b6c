"""The tallies of changes that a host keeps as a witness for one grid process."""

from collections.abc import Callable
from pathlib import Path

import numpy as np

from fairvolt.saving import Saver, log_failure
from fairvolt.units import Array
from fairvolt.wire.ledger import read_numbers, write_numbers
from fairvolt.wire.recall import TALLY

_NONE = np.zeros(0, TALLY)
_UNCONFIRMED: dict[int, int] = {}


class Tallies:
    def __init__(self, path: Path, saved: Callable[[], None]) -> None:
        self._kept = read_numbers(path)
        self._saver = Saver(lambda tallies: write_numbers(path, tallies), self._kept, log_failure, saved)
        self._saver.confirm(path, _UNCONFIRMED)
        self._answered = self._saver.saved
        self._asked: set[int] = set()

    def keep(self, rows: Array) -> None:
        higher = {host: tally for host, tally in rows.tolist() if tally > self._kept.get(host, 0)}
        self._asked.update(set(rows["host"].tolist()).difference(higher))
        if higher:
            self._kept = self._kept | higher
            self._saver.offer(self._kept)

    def answer(self) -> Array:
        """The synced tallies of the hosts that were named, or whose tallies have risen, since the last answer."""
        if (saved := self._saver.saved) is _UNCONFIRMED:  # a lower tally would vouch for an old disk
            return _NONE
        if saved is not self._answered:
            self._asked.update(host for host, _ in saved.items() - self._answered.items())
        asked, self._asked, self._answered = self._asked, set(), saved
        return np.array([(host, saved.get(host, 0)) for host in sorted(asked)], TALLY) if asked else _NONE

    def close(self) -> None:
        self._saver.close()
