"""Keeps what inverters and switches remember on disk, without a tick ever waiting for the disk."""

from collections.abc import Callable
from pathlib import Path

import numpy as np

from fairvolt.grid import nameplates
from fairvolt.saving import Saver
from fairvolt.units import Array

_PROMISED = ("epoch", "start", "version")


class Keeper:
    """A measurement shows an epoch or a version only once it is saved, so no restart takes one back."""

    def __init__(self, path: Path, plates: Array, commits: int, failed: Callable[[OSError], None]) -> None:
        first = nameplates.Saved(plates, -1, {}), commits
        self._saver = Saver(lambda offered: nameplates.save(path, offered[0]), first, failed)

    def offer(self, state: nameplates.Saved, commits: int) -> None:
        self._saver.offer((state, commits))

    def hold_back(self, measured: Array, commits: int) -> None:
        (plates, _, _), saved_commits = self._saver.saved
        if saved_commits != commits:
            # Both are in one order, but a device that has just joined has no nameplate yet.
            known = slice(None) if len(plates) == len(measured) else np.isin(measured["device"], plates["device"])
            for name in _PROMISED:
                measured[name] = 0
                measured[name][known] = plates[name]

    def close(self) -> None:
        self._saver.close()
