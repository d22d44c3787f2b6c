"""Lets a host begin changes only as fast as its ticks leave time for them, so that control never waits for one."""

import math
import time
from collections import deque

from fairvolt.control.registry.records import Answer, Request

_LEAST_PER_TICK, _MOST_PER_TICK = 1, 16
_AFTER_A_REST = 8
_IDLE_FADING = 0.05
_PATIENCE_S = 0.8  # the change must still have its time before the API gives up
_NO_TIME = "its host has no time for more changes just now"


class Admission:
    def __init__(self) -> None:
        self._waiting: deque[tuple[Request, float]] = deque()
        self._room, self._per_tick = math.inf, float(_LEAST_PER_TICK)  # there is no limit until a step is noted

    def note_step(self, leeway: float) -> None:
        """A change's cost shows only over the next second, so the rate rises slowly and falls fast, as TCP's does."""
        if leeway < 0:
            self._per_tick *= 1 + leeway / 2
        elif self._waiting:
            self._per_tick += leeway**2
        else:
            self._per_tick += (_MOST_PER_TICK * leeway**3 - self._per_tick) * _IDLE_FADING
        self._per_tick = min(max(self._per_tick, _LEAST_PER_TICK), _MOST_PER_TICK)
        self._room = min(self._room + self._per_tick, max(self._per_tick + 1, _AFTER_A_REST))

    def put(self, request: Request) -> None:
        self._waiting.append((request, time.monotonic() + _PATIENCE_S))

    def take(self) -> tuple[list[Request], list[Answer]]:
        """The requests that may begin, and the answers to those that have waited too long."""
        admitted, turned_away, now_s = [], [], time.monotonic()
        while self._waiting and (self._room >= 1 or self._waiting[0][1] < now_s):
            request, until_s = self._waiting.popleft()
            if until_s < now_s:
                turned_away.append(Answer(request, "retry", _NO_TIME))
            else:
                admitted.append(request)
                self._room -= 1
        return admitted, turned_away
