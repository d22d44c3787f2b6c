"""When the driver may ask nothing of an inverter whose timers any message restarts, since a command must lapse."""

import time
from collections.abc import Callable, Collection

from fairvolt.agent.pace import LAPSE_MARGIN_S
from fairvolt.agent.points import Point
from fairvolt.agent.registers import Fenced, Registers
from fairvolt.agent.settings import AgentSettings

_LATE_SHARE = 0.2  # of a poll, and at least of a second


class Hushed(Fenced):
    pass


class Silence:
    """It checks each request, since a box may stall between any two, and never come to its next write."""

    def __init__(self, settings: AgentSettings, registers: Registers, is_needed: Callable[[], bool]) -> None:
        self._registers, self._is_needed = registers, is_needed
        self._lapse_s = settings.inverter.revert_s + LAPSE_MARGIN_S
        self._patience_s = settings.poll_s + _LATE_SHARE * max(settings.poll_s, 1)
        self._points: Collection[Point] = ()
        self._since_s = 0.0

    def guard(self, points: Collection[Point]) -> None:
        """Before each command. From now on, each of these must be written at every poll."""
        if not self._points:
            self._points, self._since_s = points, time.monotonic()

    def forget(self) -> None:
        """No command of its own is in force."""
        self._points = ()

    def check(self) -> None:
        now_s, registers = time.monotonic(), self._registers
        if now_s - registers.sent_s >= self._lapse_s:
            self.forget()
        if self._points and self._is_needed():
            written_s = max(min(registers.stored_s.get(point, 0) for point in self._points), self._since_s)
            if now_s - written_s > self._patience_s:
                raise Hushed(
                    "its command was not renewed in time, and is left to lapse; if that repeats, raise `poll_s`"
                )
