"""How well a grid process and its hosts keep real time."""

from collections import deque
from typing import Any

import numpy as np

from fairvolt.units import COMMAND_LIFE_TICKS, TICK_S

LATE_S = TICK_S / 2  # a tick that begins this long after its time is late
_BIN_MS = 0.25
_BINS = round(COMMAND_LIFE_TICKS * TICK_S * 1000 / _BIN_MS)


class Timing:
    def __init__(self) -> None:
        self.ticks = self.late_ticks = self.commands = self.late_commands = 0
        self._worst_lag_s = 0.0
        self._began: deque[tuple[int, float]] = deque(maxlen=COMMAND_LIFE_TICKS)
        self._latencies = [0] * _BINS

    def tick(self, tick: int, due_s: float, now_s: float) -> None:
        self.ticks += 1
        self.late_ticks += now_s - due_s > LATE_S
        self._worst_lag_s = max(self._worst_lag_s, now_s - due_s)
        self._began.append((tick, now_s))

    def answered(self, tick: int, commands: int, now_s: float) -> None:
        """Counts from before the physics of the tick that the commands cite, to when they have been read."""
        back = self._began[-1][0] - tick if self._began else -1
        if back < 0:
            return
        self.commands += commands
        self.late_commands += commands * (back > 0)
        taken_ms = (now_s - self._began[-1 - back][1]) * 1000 if back < len(self._began) else _BINS * _BIN_MS
        self._latencies[min(int(taken_ms / _BIN_MS), _BINS - 1)] += commands

    def counts(self) -> dict[str, int]:
        return {name: getattr(self, name) for name in ("ticks", "late_ticks", "commands", "late_commands")}

    def figures(self) -> dict[str, Any]:
        so_far = np.cumsum(self._latencies)
        shares = {"p50": 0.5, "p99": 0.99, "max": 1.0}
        latency_ms = {
            name: float(so_far.searchsorted(share * so_far[-1]) + 1) * _BIN_MS for name, share in shares.items()
        }
        return self.counts() | {"worst_lag_ms": round(self._worst_lag_s * 1000, 1), "latency_ms": latency_ms}
