"""The names that the whole fleet's tables have taken. Only an installation needs them, so only that reads them."""

import threading
from collections.abc import Callable, Iterable, Iterator
from itertools import islice

import numpy as np

from fairvolt.units import Array
from fairvolt.wire.cell_names import CellNames

_AT_ONCE = 10_000  # some milliseconds of work


class TableNames:
    """It keeps only their hashes, of 64 bits and keyed anew by each start. A tagged name takes its plain one too."""

    def __init__(self, names: Iterable[str], cell_names: CellNames, await_idle: Callable[[], object]) -> None:
        self._unread, self._cell_names, self._await_idle = iter(names), cell_names, await_idle
        self._hashes: Array | None = None
        self._reading = threading.Lock()

    def __contains__(self, name: str) -> bool:
        with self._reading:
            if self._hashes is None:
                self._hashes = np.sort(np.concatenate([*self._hashed()]))
        return hash(name) in self._hashes[(at := self._hashes.searchsorted(hash(name))) : at + 1]

    def _hashed(self) -> Iterator[Array]:
        while True:
            names = [*islice(self._unread, _AT_ONCE)]
            yield np.array([*map(hash, names), *map(hash, self._cell_names.tagged_among(names))], np.int64)
            if len(names) < _AT_ONCE:
                return
            self._await_idle()
