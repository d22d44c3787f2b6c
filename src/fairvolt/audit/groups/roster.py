"""What the scenario's events and the record say of each controller: down, waiting, misled, or asked to change."""

from bisect import insort
from dataclasses import dataclass, replace
from typing import Any, NamedTuple

import numpy as np

from fairvolt.array_types import Uint32s
from fairvolt.audit.physics.plant import EXCUSE_TICKS
from fairvolt.audit.stream.columns import Bytes, Numbers, Truths
from fairvolt.compiled import Flags, Indices, kernel, minimum, where
from fairvolt.grid.block import Block
from fairvolt.grid.polling import Beats
from fairvolt.scenario.model import Event, Scenario
from fairvolt.scenario.switchgear import power_cuts
from fairvolt.units import TICKS_PER_S, Array

NEVER = 2**40

_REQUESTS = ("retire", "capacity", "enroll")
_KINDS = ("crash", "pause", "sensor", *_REQUESTS, "kill", "freeze", "wipe")
_UNNOTICED_TICKS = 5  # a controller counts as running for this long after its last report


def loses_disks(event: Event) -> bool:
    return event.kind == "wipe" or (event.kind == "crash" and event.fields.get("disk", "kept") != "kept")


@dataclass(frozen=True)
class Standing:
    """A value for each device. The object and each array stay the same for as long as they are equal."""

    faulty: Array  # an event has its sensor; `Stretch.misled` says whether that shows
    asked_at: Array  # the tick since which it has had a request that is not committed, or -1
    back_at: Array  # the tick at which it last started, after a stop of any length
    struck_at: Array  # beside a job: when an event, or a stop of the grid process, may last have restarted it


class _Presence(NamedTuple):
    epoch: Uint32s
    waiting: Flags
    lost_disk: Flags
    last_down: Indices
    back_at: Indices
    member: Flags


class Roster:
    def __init__(self, scenario: Scenario) -> None:
        count = len(scenario.devices)
        self.standing = Standing(np.zeros(count, bool), np.full(count, -1), *np.full((2, count), -NEVER))
        self._poll_ticks, self._has_job = Beats(scenario).period_ticks, scenario.has_job
        self._coming: list[Event] = []
        self._asked: list[tuple[int, int, int]] = []
        self._asked_until, self._down_until, self._faulty_until = np.zeros((3, count), np.int64)
        self._last_end = self._last_commit = 0
        self._down = np.zeros(count, bool)
        self._requests = np.zeros(count, np.int64)
        self._version: Array | None = None
        self._has_requests, self._member = False, np.zeros(count, bool)
        flags, ticks = (np.full(count, each) for each in (True, False)), (np.full(count, each) for each in (-1, -NEVER))
        self._presence = _Presence._make([np.zeros(count, np.uint32), *flags, *ticks, self._member.copy()])
        for event in (*scenario.events, *power_cuts(scenario)):
            self.add(event)

    def add(self, event: Event) -> None:
        if event.kind in _KINDS:
            insort(self._coming, event, key=lambda queued: queued.tick)

    def begin_at(self, tick: int) -> None:
        """The scenario's earlier requests were committed unseen."""
        self._coming = [event for event in self._coming if event.tick >= tick or event.kind not in _REQUESTS]

    def note_struck(self, rows: Array | slice, tick: int) -> None:
        struck_at = self.standing.struck_at.copy()
        struck_at[rows] = tick
        self._note("struck_at", np.where(self._has_job, struck_at, -NEVER))

    def note_restore(self, tick: int) -> None:
        """Every controller has started again. Its epoch cannot show that, since the backup had an earlier one."""
        self._presence.back_at[:] = tick
        self._note("back_at", self._presence.back_at.copy())

    def ask(self, row: int, tick: int, commit_tick: int = 0) -> None:
        """An operator's request that is no event of the scenario. Without its `commit_tick`, any commit ends it."""
        insort(self._asked, (tick, row, commit_tick))

    def step(self, block: Block, at: int) -> Array:
        """Which devices are in a group at this tick. The same array comes back until that changes."""
        tick, presence = block.first_tick + at, self._presence
        while self._coming and self._coming[0].tick <= tick:
            self._begin(self._coming.pop(0))
        if tick <= self._last_end:
            self._down = tick < self._down_until
            self._note("faulty", tick < self._faulty_until)
        self._follow_requests(tick, block.version[at])
        if _follow(presence, block.epoch, block.running, block.command_age_ticks, block.enrolled, self._down, at, tick):
            self._note("back_at", presence.back_at.copy())
            self._member = presence.member.copy()
        return self._member

    def _follow_requests(self, tick: int, version: Array) -> None:
        while self._asked and self._asked[0][0] <= tick:
            _, row, commit_tick = self._asked.pop(0)
            self._requests[row] += not commit_tick
            self._has_requests |= not commit_tick
            self._asked_until[row] = max(self._asked_until[row], commit_tick)
            self._last_commit = max(self._last_commit, commit_tick)
        if self._version is not None and (self._has_requests or tick <= self._last_commit):
            committed, since = version > self._version, self.standing.asked_at
            self._requests = np.maximum(self._requests - committed, 0)
            self._has_requests = bool(self._requests.any())
            pending = (self._requests > 0) | (tick < self._asked_until)
            self._note("asked_at", np.where(pending, np.where(committed | (since < 0), tick, since), -1))
        self._version = version.copy()

    def _note(self, name: str, new: Any) -> None:
        if not np.array_equal(getattr(self.standing, name), new):
            self.standing = replace(self.standing, **{name: new})

    def _begin(self, event: Event) -> None:
        rows, down_s = event.devices, event.fields.get("down_s")
        until = NEVER if down_s is None else event.tick + max(round(down_s * TICKS_PER_S), 1)
        if event.kind in _REQUESTS:
            self._requests[rows] += 1
            self._has_requests |= bool(len(rows))
            return
        if event.kind == "sensor":
            # A polled device shows a spike only at its next poll.
            ends = event.tick + self._poll_ticks[rows] if event.fields["fault"] == "spike" else until
            self._faulty_until[rows] = np.maximum(self._faulty_until[rows], ends)
            until = int(self._faulty_until.max(initial=0))
        else:
            self._presence.lost_disk[rows] |= loses_disks(event)
            self.note_struck(slice(None) if "hosts" in event.fields else rows, event.tick)
            if event.kind in ("crash", "pause") and (until - event.tick >= _UNNOTICED_TICKS or loses_disks(event)):
                self._down_until[rows] = np.maximum(self._down_until[rows], until)
        self._last_end = max(self._last_end, until)


@kernel
def _follow(
    own: _Presence, epoch: Numbers, running: Truths, age_ticks: Bytes, enrolled: Truths, down: Flags, at: int, tick: int
) -> bool:
    """Returns whether `back_at` or `member` may have changed."""
    any_unusual = any_restarted = changed = False
    for d in range(len(down)):
        is_usual = running[at, d] & ~down[d] & ~own.waiting[d] & (own.member[d] == enrolled[at, d])
        any_unusual |= ~is_usual | (epoch[at, d] > own.epoch[d])
    for d in range(len(down) if any_unusual else 0):
        waiting, age, restarted = own.waiting[d], np.int64(age_ticks[at, d]), epoch[at, d] > own.epoch[d]
        up = (running[at, d] | (age == 1)) & ~down[d]
        own.last_down[d] = last_down = where(up, own.last_down[d], tick)
        # Only a controller that lost its record may wait longer than any excuse before its first command.
        back = up & ((age <= minimum(tick - last_down, 2)) | (tick - last_down > EXCUSE_TICKS) & ~own.lost_disk[d])
        # A restart too quick to miss a report is no change of its group. It excuses that device alone.
        back_at = where(restarted & (own.epoch[d] > 0) & ~waiting, tick, own.back_at[d])
        own.back_at[d] = where(
            waiting & back & (tick > EXCUSE_TICKS), where(own.lost_disk[d], tick, last_down), back_at
        )
        own.lost_disk[d] &= ~(waiting & back)
        own.waiting[d] = (waiting | ~up) & ~back
        member = enrolled[at, d] & ~own.waiting[d]
        changed |= waiting & back | (member != own.member[d])
        own.member[d], any_restarted = member, any_restarted | restarted
    for d in range(len(down) if any_restarted else 0):
        own.epoch[d] = epoch[at, d]
    return changed | any_restarted


class RequestExcuse:
    """Nobody knows when a request arrives, so its excuse is a number of ticks that the device may use at any time."""

    def __init__(self, count: int) -> None:
        self._asked_at = np.full(count, -1)
        self.used_ticks = np.zeros(count, np.int64)

    def pending(self, standing: Standing) -> Array:
        if standing.asked_at is not self._asked_at:
            self.used_ticks[standing.asked_at != self._asked_at] = 0
            self._asked_at = standing.asked_at
        return standing.asked_at >= 0
