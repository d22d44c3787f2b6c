"""Getting an epoch, a fencing token, from the inverter at each start, and noticing when a later start has taken it."""

from typing import NamedTuple

import numpy as np

from fairvolt import chance
from fairvolt.compiled import Flags, kernel
from fairvolt.control.batch.rows import RowState
from fairvolt.control.sensing.measured import Measurements, U32s
from fairvolt.units import Array


class EpochChanges(NamedTuple):
    granted: Array  # rows
    lost: Array  # fenced, or forgotten by the inverter


class Epochs(RowState):
    def __init__(self, ids: Array, seed: int) -> None:
        self.epoch = np.zeros(len(ids), np.uint32)  # held, or else asked for
        self.nonce = np.zeros(len(ids), np.uint32)
        self.held = np.zeros(len(ids), bool)
        self.fenced = np.zeros(len(ids), bool)
        self._spent = np.zeros(len(ids), np.uint32)
        self._starts = np.zeros(len(ids), np.uint32)
        self._streams = chance.keys(seed, "start", ids)
        self.ask(np.arange(len(ids)))

    def ask(self, rows: Array) -> None:
        """Give up any epoch, and ask for a higher one."""
        self._starts[rows] += 1
        self._spent[rows] = np.maximum(self._spent[rows], self.epoch[rows] * self.held[rows])
        self.nonce[rows] = chance.bits(self._streams[rows], self._starts[rows]) >> np.uint64(32) | np.uint64(1)
        self.epoch[rows] = 0
        self.held[rows] = self.fenced[rows] = False

    def are_echoed(self, measured: Array, fresh: Array, version: Array) -> bool:
        """The usual case: every fresh measurement shows the epoch held, and no version later than these."""
        return _are_echoed(measured, fresh, self.epoch, self.nonce, self.held, version)

    def observe(self, measured: Array, fresh: Array) -> EpochChanges | None:
        echoed = (measured["epoch"] == self.epoch) & (measured["start"] == self.nonce)
        if not len(rows := np.flatnonzero(fresh & ~(echoed & self.held))):
            return None
        seen, held = measured["epoch"][rows], self.held[rows]
        granted = ~held & echoed[rows] & (seen > self._spent[rows])
        # The inverter has forgotten this start's epoch, or has skipped some without granting any.
        void = held & ((seen < self.epoch[rows]) | (measured["start"][rows] == self.nonce[rows]))
        self.ask(rows[void])
        self.fenced[rows[held & ~void]] = True
        self.held[rows] = granted
        asking = ~granted & (~held | void)
        self.epoch[rows[asking]] = seen[asking] + 1
        assert not (self.held[rows] & self.fenced[rows]).any(), "a fenced controller holds an epoch"
        return EpochChanges(rows[granted], rows[held])


@kernel
def _are_echoed(measured: Measurements, fresh: Flags, epoch: U32s, nonce: U32s, held: Flags, version: U32s) -> bool:
    for row in range(len(fresh)):
        seen = measured[row]
        is_usual = held[row] and seen.epoch == epoch[row] and seen.start == nonce[row] and seen.version <= version[row]
        if fresh[row] and not is_usual:
            return False
    return True
