"""Which devices may be shown to their hosts. A controller commands nothing while it gets no measurements."""

from collections.abc import Iterable
from enum import IntEnum

import numpy as np

from fairvolt.cluster.grid_process.part import Part
from fairvolt.cluster.grid_process.reservation import Reservation
from fairvolt.units import Array

_NO_EPOCH = -1


class Gate(IntEnum):
    """A gate moves down this list, and may skip to OPEN. It goes back only when its host must be decided again.

    After another crash, a host that has seen a measurement is believed. So a version that came from copies must be on
    this process's disk before any measurement names it.
    """

    UNDECIDED = 0  # a change may be missing
    COPY_TAKEN = 1  # it has taken a later version from the copies, and no tick has run since
    SAVING = 2  # a tick has run with that version, and has yet to be saved
    OPEN = 3  # it is shown whenever its next epoch is reserved


class Gates:
    """Each array has a row for each device of the part."""

    def __init__(self, part: Part, reservation: Reservation) -> None:
        self._part, self._reservation = part, reservation
        self.ids = part.ids
        self.epochs = np.zeros(len(part), np.int64)  # as last measured
        self._gates = np.full(len(part), Gate.UNDECIDED)
        self._tick_to_save = np.zeros(len(part), np.int64)  # has a meaning only while SAVING
        self._believed_epochs = np.full(len(part), _NO_EPOCH)  # seen by a host that is believed, so reserved back then
        self._run_on_epochs = np.full(len(part), _NO_EPOCH)  # in this one epoch it is shown, although UNDECIDED

    @property
    def is_undecided(self) -> Array:
        return self._gates == Gate.UNDECIDED

    @property
    def is_reserved(self) -> Array:
        """A controller asks for the epoch after the one that it is shown, so that next epoch must be reserved."""
        return (self.epochs <= self._believed_epochs) | self._reservation.covers(self.epochs + 1)

    @property
    def may_run_on(self) -> Array:
        return self._run_on_epochs != _NO_EPOCH

    @property
    def runs_on(self) -> Array:
        return self.epochs == self._run_on_epochs

    def undecided(self, host: int) -> Array:
        return self.undecided_among(self._part.host_rows[host])

    def undecided_among(self, rows: Array) -> Array:
        return rows[self._gates[rows] == Gate.UNDECIDED]

    def decided_among(self, rows: Array) -> Array:
        return rows[self._gates[rows] != Gate.UNDECIDED]

    def has_gone_on(self, host: int) -> bool:
        """Whether any of its devices is decided."""
        return host in self._part.host_rows and len(self.decided_among(self._part.host_rows[host])) > 0

    def open(self, rows: Array) -> None:
        self._gates[rows] = Gate.OPEN

    def open_as_seen(self, rows: Array, seen_epochs: Array) -> None:
        self._gates[rows], self._believed_epochs[rows] = Gate.OPEN, seen_epochs

    def open_once_saved(self, rows: Array) -> None:
        self._gates[rows] = Gate.COPY_TAKEN

    def close(self, host: int) -> None:
        self._gates[self._part.host_rows[host]] = Gate.UNDECIDED

    def let_run_on(self, rows_and_epochs: Iterable[tuple[Array, Array]]) -> None:
        """No other device runs on any longer."""
        run_on_epochs = np.full(len(self.ids), _NO_EPOCH)
        for rows, epochs in rows_and_epochs:
            run_on_epochs[rows] = epochs
        self._run_on_epochs = run_on_epochs

    def step(self, epochs: Array, tick: int, saved_tick: int) -> Array:
        """Takes this tick's epochs, and says for each device whether its measurement may be shown."""
        self.epochs, gates = epochs, self._gates
        is_taken = gates == Gate.COPY_TAKEN
        gates[is_taken], self._tick_to_save[is_taken] = Gate.SAVING, tick
        gates[(gates == Gate.SAVING) & (self._tick_to_save <= saved_tick)] = Gate.OPEN
        return ((gates == Gate.OPEN) & self.is_reserved) | self.runs_on

    def grow(self) -> None:
        """After the part has gained devices."""
        is_new = ~np.isin(self._part.ids, self.ids)
        at = np.flatnonzero(is_new) - np.arange(is_new.sum())
        self.ids, self._gates = self._part.ids, np.insert(self._gates, at, Gate.UNDECIDED)
        self.epochs, self._tick_to_save = np.insert(self.epochs, at, 0), np.insert(self._tick_to_save, at, 0)
        self._believed_epochs = np.insert(self._believed_epochs, at, _NO_EPOCH)
        self._run_on_epochs = np.insert(self._run_on_epochs, at, _NO_EPOCH)
