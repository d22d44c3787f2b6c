"""At each start an agent asks its neighbors which version of its record they hold, as its disk may be old or new."""

from collections.abc import Iterator

import numpy as np

from fairvolt.agent.settings import AgentSettings
from fairvolt.host.store import Disk
from fairvolt.units import TICKS_PER_S, Array

HELD = np.dtype([("asks", "u1"), ("version", "<u4")])  # the newest that the sender holds of the receiver's record

_PATIENCE_TICKS = 3 * TICKS_PER_S
START_S = 8  # it keeps talking this long, so that its neighbors turn an earlier start of it away

_EARLY_GAP_TICKS, _LATE_GAP_TICKS = 3, 30


class HeldVersions:
    def __init__(self, settings: AgentSettings, disk: Disk) -> None:
        self.newest = 0
        self._id, self._disk = settings.id, disk
        self._neighbors = {neighbor.id for neighbor in settings.neighbors}
        self._silent = self._neighbors.copy()
        self._may_be_silent = min(max(settings.placement().other_copies - 1, 0), max(len(self._silent) - 1, 0))
        self._asking: set[int] = set()
        self._age_ticks = 0

    @property
    def vouched(self) -> bool:
        """An acknowledged version is with two neighbors, so one that has answered has it."""
        return len(self._silent) <= self._may_be_silent

    @property
    def waiting(self) -> bool:
        return not self.vouched and self._age_ticks < _PATIENCE_TICKS

    def hear(self, neighbor: int, rows: Array) -> None:
        if neighbor in self._silent:
            self._silent.discard(neighbor)
            self.newest = max(self.newest, int(rows["version"].max()))
        if rows["asks"].any():
            self._asking.add(neighbor)

    def step(self) -> Iterator[tuple[int, Array]]:
        """What to send to whom."""
        due, self._asking = self._asking, set()
        if self._age_ticks < START_S * TICKS_PER_S and self._age_ticks % _EARLY_GAP_TICKS == 0:
            due |= self._neighbors
        elif not self.vouched and self._age_ticks % _LATE_GAP_TICKS == 0:
            due |= self._silent
        self._age_ticks += 1
        for neighbor in due:
            versions = [entry.version for entry in self._disk.load([self._id]) if entry.device == neighbor]
            yield neighbor, np.array([(neighbor in self._silent, max(versions, default=0))], HELD)
