"""When the driver may ask nothing of an inverter whose timers any message restarts, since a command must lapse."""

import math
import time
from collections.abc import Callable, Collection

from fairvolt.agent.pace import lapse_s
from fairvolt.agent.points import Point
from fairvolt.agent.registers import Fenced, Registers
from fairvolt.agent.settings import AgentSettings

_LATE_SHARE = 0.2  # of a poll, and at least of a second
_TRANSIT_S = 0.1  # that a request may take to arrive


class Hushed(Fenced):
    pass


class Silence:
    """It checks each request, since a box may stall between any two, and never come to its next write."""

    def __init__(self, settings: AgentSettings, registers: Registers, is_needed: Callable[[], bool]) -> None:
        self._registers, self._is_needed = registers, is_needed
        self._lapse_s = lapse_s(settings)
        self._patience_s = settings.poll_s + _LATE_SHARE * max(settings.poll_s, 1)
        self._guarded_s: dict[Point, float] = {}  # since when

    @property
    def was_broken(self) -> bool:
        """A request was answered so late that it may have restarted the timers after the silence had begun."""
        return self._registers.asked_s > self._due_s + _TRANSIT_S

    @property
    def _due_s(self) -> float:
        """When it begins, unless the command is renewed."""
        renewed_s = (max(self._registers.stored_s.get(point, 0), at_s) for point, at_s in self._guarded_s.items())
        return min(renewed_s, default=math.inf) + self._patience_s

    def guard(self, points: Collection[Point]) -> None:
        """Before each command. From now on, each of these must be written at every poll."""
        self._guarded_s = {point: self._guarded_s.get(point, time.monotonic()) for point in points}

    def forget(self) -> None:
        """No command of its own is in force."""
        self._guarded_s = {}

    def check(self) -> None:
        now_s = time.monotonic()
        if now_s - self._registers.sent_s >= self._lapse_s:
            self.forget()
        if now_s > self._due_s and self._is_needed():
            raise Hushed("its command was not renewed in time, and is left to lapse; if that repeats, raise `poll_s`")
