"""When to try again what an inverter has not taken. Each try may wear its flash, or hold up its polls."""

import math
import time

_FIRST_GAP_S, _LONGEST_GAP_S = 2.0, 3600.0


class BackOff:
    def __init__(self) -> None:
        self.reset()

    @property
    def is_due(self) -> bool:
        return time.monotonic() >= self._due_s

    def reset(self) -> None:
        self._due_s, self._gap_s = -math.inf, _FIRST_GAP_S

    def make_due(self) -> None:
        self._due_s = -math.inf

    def put_off(self) -> None:
        self._due_s, self._gap_s = time.monotonic() + self._gap_s, min(2 * self._gap_s, _LONGEST_GAP_S)
