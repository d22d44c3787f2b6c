"""Brings the simulated inverters up to the ticks, epochs and versions that the hosts know of."""

import numpy as np

from fairvolt.cluster.grid_process.part import Part
from fairvolt.logs import log
from fairvolt.units import Array
from fairvolt.wire.recall import RECALLED, Source


class Inverters:
    """Its ticks only rise, and its flags stay set."""

    def __init__(self, part: Part) -> None:
        self._part = part
        self.reached_tick = 0  # the latest that a host has seen from this process
        self.hosts_tick = 0  # the latest that a host has seen from any grid process. A host steps on no earlier one
        self.was_behind = False  # a host has shown a commit that the process's own data lacks
        self.has_taken_copies = False

    def take_shown(self, rows: Array) -> None:
        """An epoch says that no earlier epoch has committed a later version. A recovering host cannot say that."""
        rows = rows[rows["source"] != Source.COPY]
        self.hosts_tick = int(rows["tick"].max(initial=self.hosts_tick))
        rows["epoch"][rows["source"] == Source.RECOVERING] = 0
        self.was_behind |= self._take(rows)

    def take_copies(self, copies: Array) -> None:
        self._take(copies)
        self.has_taken_copies |= len(copies) > 0

    def skip_epochs(self, rows: Array, to_epoch: Array | int) -> None:
        """The skipped epochs go to the controller's latest known start. If that still runs, it asks for the next."""
        spent = np.zeros(len(rows), RECALLED)
        spent["device"], spent["epoch"] = self._part.ids[rows], to_epoch
        spent["start"] = self._part.state(0).nameplates["start"][rows]
        self._part.catch_up(spent)

    def _take(self, rows: Array) -> bool:
        """Whether any row had a later version."""
        commits = self._part.commits
        self.reached_tick = max(self.reached_tick, self._part.catch_up(rows))
        if self._part.commits > commits:
            log("caught_up", level="warning", devices=self._part.commits - commits)
        return self._part.commits > commits
