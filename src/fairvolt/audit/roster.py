"""What the scenario's events and the record say of each controller: down, waiting, misled, or asked to change."""

from bisect import insort

import numpy as np

from fairvolt.audit.groups import DEADLINE_TICKS
from fairvolt.audit.recovery import loses_disks
from fairvolt.scenario.model import Event, Scenario
from fairvolt.units import TICKS_PER_S, Array

NEVER = 2**30
_KINDS = ("crash", "pause", "sensor", "retire", "capacity", "enroll", "kill", "freeze", "wipe")


class Roster:
    """Arrays are replaced, never written to, so whoever holds one keeps the state of that tick."""

    def __init__(self, scenario: Scenario) -> None:
        count = len(scenario.devices)
        self.faulty = np.zeros(count, bool)  # its sensor
        self.changing = np.zeros(count, bool)  # it may be ramping for a request that is not yet committed
        self.struck = np.zeros(count, bool)  # an event stopped it, and it is not yet back
        self._coming: list[Event] = []
        self._asked: list[tuple[int, int, int]] = []
        self._changing_until = np.zeros(count, np.int64)
        self._down_until = np.zeros(count, np.int64)
        self._faulty_until = np.zeros(count, np.int64)
        self._struck_until = np.zeros(count, np.int64)
        self._last_end = self._last_commit = 0
        self._down = np.zeros(count, bool)
        self._requests = np.zeros(count, np.int64)
        self._epoch: Array = np.zeros(count, np.uint32)
        self._was_member = np.zeros(count, bool)
        self._version: Array | None = None
        self._lost_disk = np.zeros(count, bool)
        self._waiting = np.ones(count, bool)
        self._last_down = np.full(count, -1, np.int64)
        for event in scenario.events:
            self.add(event)

    def add(self, event: Event) -> None:
        if event.kind in _KINDS:
            insort(self._coming, event, key=lambda queued: queued.tick)

    def ask(self, row: int, tick: int, commit_tick: int = 0) -> None:
        """An operator's request that is no event of the scenario. Without its `commit_tick`, any commit ends it."""
        insort(self._asked, (tick, row, commit_tick))

    def step(self, tick: int, running: Array, enrolled: Array, age_ticks: Array, version: Array, epoch: Array) -> Array:
        """Which devices are members of a group at this tick."""
        while self._coming and self._coming[0].tick <= tick:
            self._begin(self._coming.pop(0))
        while self._asked and self._asked[0][0] <= tick:
            _, row, commit_tick = self._asked.pop(0)
            self._requests[row] += not commit_tick
            self._changing_until[row] = max(self._changing_until[row], commit_tick)
            self._last_commit = max(self._last_commit, commit_tick)
        if tick <= self._last_end:
            self._down = tick < self._down_until
            self.faulty = _kept_if_equal(self.faulty, tick < self._faulty_until)
        if self._version is not None and (self._requests.any() or tick <= self._last_commit):
            self._requests = np.maximum(self._requests - (version > self._version), 0)
            self.changing = _kept_if_equal(self.changing, (self._requests > 0) | (tick < self._changing_until))
        self._version = version

        up = running & ~self._down
        if not up.all() or self._waiting.any():
            self._last_down[~up] = tick
            back_ticks = tick - self._last_down
            # Only a controller that lost its record may take longer than the deadline to give its first command.
            back = up & ((age_ticks <= back_ticks) & (age_ticks < 3) | (back_ticks > DEADLINE_TICKS) & ~self._lost_disk)
            self._lost_disk &= ~(self._waiting & back)
            self._waiting = (self._waiting | ~up) & ~back
            self.struck = _kept_if_equal(self.struck, self._waiting & (self._lost_disk | (tick < self._struck_until)))
        # A restart can be too quick to miss a report. It is a change of members all the same.
        restarted = (epoch > self._epoch) & (self._epoch > 0) & self._was_member
        self._epoch, self._was_member = epoch, enrolled & ~self._waiting
        return self._was_member & ~restarted

    def _begin(self, event: Event) -> None:
        rows, down_s = event.devices, event.fields.get("down_s")
        until = NEVER if down_s is None else event.tick + max(round(down_s * TICKS_PER_S), 1)
        if event.kind in ("retire", "capacity", "enroll"):
            self._requests[rows] += 1
            return
        if event.kind == "sensor":
            self._faulty_until[rows] = until = event.tick + 1 if event.fields["fault"] == "spike" else until
        else:
            # Which devices a host held shows only in the record.
            self._struck_until[rows] = np.maximum(self._struck_until[rows], until + DEADLINE_TICKS)
            self._lost_disk[rows] |= loses_disks(event)
            if event.kind in ("crash", "pause"):
                self._down_until[rows] = np.maximum(self._down_until[rows], until)
        self._last_end = max(self._last_end, until)


def _kept_if_equal(old: Array, new: Array) -> Array:
    return old if np.array_equal(old, new) else new
