"""Lets a host begin changes only as fast as its ticks leave time for them, so that control never waits for one."""

import math
import time
from collections import deque

from fairvolt.control.registry.records import Answer, Request

_LONGEST_STEP_S = 0.05
_STEP_S_PER_CHANGE = 0.003  # about what one costs a host, with its neighbors' copies and its first checks
_LEAST_PER_TICK, _MOST_AT_ONCE = 1, 16
_SMOOTHING = 0.3
_PATIENCE_S = 0.8  # the change must still have its time before the API gives up
_NO_TIME = "its host has no time for more changes just now"


class Admission:
    def __init__(self) -> None:
        self._waiting: deque[tuple[Request, float]] = deque()
        self._room, self._step_s = math.inf, 0.0  # there is no limit until a step is noted

    def note_step(self, step_s: float) -> None:
        """By the clock on the wall, so a wait for a core counts too."""
        self._step_s += (step_s - self._step_s) * _SMOOTHING
        affordable = max((_LONGEST_STEP_S - self._step_s) / _STEP_S_PER_CHANGE, _LEAST_PER_TICK)
        self._room = min(self._room + affordable, _MOST_AT_ONCE)

    def put(self, request: Request) -> None:
        self._waiting.append((request, time.monotonic() + _PATIENCE_S))

    def take(self) -> tuple[list[Request], list[Answer]]:
        """Those that may begin, and the answers to those that have waited too long."""
        admitted, turned_away, now_s = [], [], time.monotonic()
        while self._waiting and (self._room >= 1 or self._waiting[0][1] < now_s):
            request, until_s = self._waiting.popleft()
            if until_s < now_s:
                turned_away.append(Answer(request, "retry", _NO_TIME))
            else:
                admitted.append(request)
                self._room -= 1
        return admitted, turned_away
