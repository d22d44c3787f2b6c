"""Whether the machines kept real time. If they did not, a run shows nothing about the rule's deadlines."""

from collections import deque
from collections.abc import Mapping
from typing import Any

import numpy as np

from fairvolt.audit.groups.grouping import DEADLINE_TICKS
from fairvolt.audit.groups.roster import NEVER
from fairvolt.audit.physics.plant import Plant
from fairvolt.audit.results.tally import Breach, Tally
from fairvolt.audit.stream.stretch import NO_COMMAND_AGE, Stretch
from fairvolt.signals import Why
from fairvolt.units import COMMAND_LIFE_TICKS, TICK_S, TICKS_PER_S, Array

NOT_REAL_TIME = "not real time"

_MOST_LATE_SHARE = 0.1  # of the commands of any 10 s. A host that dies is late for half a second: 4% if it has them all
_LONGEST_LAG_S = COMMAND_LIFE_TICKS * TICK_S
_ONE_REPORT_TICKS = 5  # a controller counts as running for this long after each
_TAKEOVER_TICKS, _TAKEOVER_LAGS = 26, 3  # 2.5 s, and the tick that a command takes to show


def fell_behind(tally: Tally, info: Mapping[str, Any]) -> list[Breach]:
    """`info` is run.json. A pilot's rig times itself, and in virtual time nothing falls behind."""
    if info.get("fell_behind"):
        return [Breach(NOT_REAL_TIME, 0.0, str(info["fell_behind"]))]
    return tally.breaches if info.get("mode") == "run" else []


class RealTime:
    def __init__(self, plant: Plant) -> None:
        self.tally = Tally()
        self.commands_due = self.commands_late = self.late_ticks = 0
        self.lost_at = -NEVER  # the latest tick at which real time was
        self._plant = plant
        self._recent: deque[tuple[int, int]] = deque()  # each stretch's first tick, and its late commands
        self._back_at = np.full(len(plant.kind), NEVER)  # for one that has given no command in time since
        self._waited_at = np.full(len(plant.kind), -NEVER)  # for an epoch in which it has given none
        self._silent_at = np.full(len(plant.kind), -NEVER)  # the last tick at which it was not running
        lag_s = plant.own_lag_s * max(plant.scenario.inverters.lag_error, 1)  # its controller goes by the recorded one
        self._takeover_ticks = plant.beats.period_ticks + plant.beats.dead_ticks + _TAKEOVER_TICKS
        self._takeover_ticks = self._takeover_ticks + np.ceil(_TAKEOVER_LAGS * lag_s * TICKS_PER_S)

    def feed(self, stretch: Stretch, grid_start_tick: int) -> None:
        block, member, tick = stretch.block, stretch.groups.member, stretch.first_tick
        late = starting = np.zeros((1, 1), bool)
        if stretch.oldest_command_ticks > 1:
            starting = self._starting(stretch)
            late = (block.command_age_ticks > 1) & member & ~(starting & (block.curve != 0))
            if self._plant.has_own_curves:  # a rule may leave it to them, as `none` does
                late &= ~(stretch.on_own_settings & (block.command_age_ticks == NO_COMMAND_AGE))
        else:
            self._waited_at[:] = -NEVER
        stalled = self._stalled_ticks(stretch, grid_start_tick, starting)
        count = int(np.count_nonzero(late)) + stalled
        self.commands_due += int(np.count_nonzero(member)) * len(stretch) + stalled
        self.commands_late += count
        self._recent.append((tick, count))
        while self._recent[0][0] <= tick - DEADLINE_TICKS:
            self._recent.popleft()
        if count:
            self.late_ticks += len(stretch) if stalled else int(np.count_nonzero(late.any(axis=1)))
            expected = max(int(np.count_nonzero(block.enrolled[0] & ~self._plant.is_stepper)), 1) * DEADLINE_TICKS
            if sum(each for _, each in self._recent) > _MOST_LATE_SHARE * expected:
                self._flag(tick, "hosts", f"over {_MOST_LATE_SHARE:.0%} of the commands of 10 s were late")
        if block.lag_s.max() > _LONGEST_LAG_S:
            self._flag(tick, "grid", f"the grid simulator was over {_LONGEST_LAG_S:g} s behind the clock")

    def _starting(self, stretch: Stretch) -> Array:
        """No command is due while a controller waits for its record, and then lets its inverter reach its curve."""
        block = stretch.block
        waiting = block.why == Why.WAITING.value
        if not (starting := waiting.any(axis=0) | (self._waited_at > -NEVER)).any():
            return starting
        ticks = stretch.ticks[:, None]
        waited_at = np.maximum.accumulate(np.where(waiting, ticks, self._waited_at))
        lapsed = block.command_age_ticks > COMMAND_LIFE_TICKS
        self._waited_at = np.where(lapsed[-1], waited_at[-1], -NEVER)
        return (ticks <= waited_at + self._takeover_ticks) & lapsed

    def _stalled_ticks(self, stretch: Stretch, grid_start_tick: int, starting: Array) -> int:
        """A host whose step takes seconds is in no group. It shows as one that keeps coming back, never in time."""
        block = stretch.block
        waits_in_time = self._reports_steadily(stretch, starting)
        self._back_at[(block.command_age_ticks == 1).any(axis=0) | waits_in_time] = NEVER
        if stretch.first_tick == grid_start_tick:  # at which all count as running, dead ones too
            return 0
        if block.running.all() and stretch.earlier.running[-1].all():
            return 0
        back = (block.running & ~stretch.before("running")).any(axis=0) & block.enrolled[0] & ~stretch.groups.member
        back &= ~waits_in_time
        stalled = np.clip(stretch.first_tick - self._back_at[back], 0, DEADLINE_TICKS)
        self._back_at[back] = stretch.first_tick
        return int(stalled.sum())

    def _reports_steadily(self, stretch: Stretch, starting: Array) -> Array:
        """A controller that has no command to give shows by its reports that its host keeps time."""
        running, ticks = stretch.block.running, stretch.ticks[:, None]
        silent_at = self._silent_at
        if not running.all():
            silent_at = np.maximum.accumulate(np.where(running, silent_at, ticks))
            self._silent_at = silent_at[-1]
        if not starting.any():
            return np.zeros(len(self._silent_at), bool)
        return (starting & (ticks - silent_at > _ONE_REPORT_TICKS)).any(axis=0)

    def _flag(self, tick: int, machines: str, detail: str) -> None:
        self.lost_at = tick
        self.tally.add(Breach(NOT_REAL_TIME, tick / TICKS_PER_S, detail, group=machines))
