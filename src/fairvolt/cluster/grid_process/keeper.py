"""Keeps what inverters and switches remember on disk, without a tick ever waiting for the disk."""

import threading
from collections.abc import Callable
from pathlib import Path

import numpy as np

from fairvolt.grid import nameplates
from fairvolt.units import Array

_PROMISED = ("epoch", "start", "version")


class Keeper:
    """A measurement shows an epoch or a version only once it is saved, so no restart takes one back."""

    def __init__(self, path: Path, plates: Array, commits: int, failed: Callable[[OSError], None]) -> None:
        self._path, self._failed = path, failed
        self._saved = (plates, commits)
        self._waiting: tuple[nameplates.Saved, int] | None = None  # only the newest
        self._closing = False
        self._change = threading.Condition()
        self._writer = threading.Thread(target=self._write, daemon=True)
        self._writer.start()

    def offer(self, state: nameplates.Saved, commits: int) -> None:
        with self._change:
            self._waiting = (state, commits)
            self._change.notify()

    def hold_back(self, measured: Array, commits: int) -> None:
        plates, saved_commits = self._saved
        if saved_commits != commits:
            # Both are in one order, but a device that has just joined has no nameplate yet.
            known = slice(None) if len(plates) == len(measured) else np.isin(measured["device"], plates["device"])
            for name in _PROMISED:
                measured[name] = 0
                measured[name][known] = plates[name]

    def close(self) -> None:
        with self._change:
            self._closing = True
            self._change.notify()
        self._writer.join()

    def _write(self) -> None:
        while True:
            with self._change:
                self._change.wait_for(lambda: self._waiting or self._closing)
                waiting, self._waiting = self._waiting, None
            if waiting is None:
                return
            state, commits = waiting
            try:
                nameplates.save(self._path, state)
                self._saved = (state.nameplates, commits)
            except OSError as error:
                self._failed(error)
