"""When each controller does its background work, spread out so that a host's restart is not a storm."""

import heapq
import math
import zlib
from collections import deque
from collections.abc import Callable

_FIRST_CHECK_TICKS = 30
_LAST_CHECK_TICKS = 600
_ANNOUNCE_TICKS = 30
_CHECKS_PER_TICK = 15  # of those that fall due together, as at a start


class BackgroundTimers:
    """Copies are checked soon after a change, a start or a neighbor's loss, then ever more rarely."""

    def __init__(self, seed: int) -> None:
        self._seed = seed
        self._checks: list[tuple[int, int]] = []  # a heap of (tick, device); `_due` tells which still count
        self._due: dict[int, tuple[int, int]] = {}  # the tick, and the gap before it
        self._announcements: list[tuple[int, int]] = []
        self.refills: deque[tuple[int, int]] = deque()  # the host that gets a copy, and the device

    def check_soon(self, tick: int, device: int, among: int = 1) -> None:
        """The more of a host's devices it is `among`, the longer they take."""
        gap = min(max(among // _CHECKS_PER_TICK, _FIRST_CHECK_TICKS), _LAST_CHECK_TICKS)
        due, planned_gap = self._due.get(device, (math.inf, math.inf))
        if planned_gap > gap if gap == _FIRST_CHECK_TICKS else due > tick + gap * 3 // 2:
            self._plan(tick, device, gap)

    def announce_soon(self, tick: int, device: int) -> None:
        heapq.heappush(self._announcements, (tick + self._spread(tick, device, _ANNOUNCE_TICKS), device))

    def checks(self, tick: int, affordable_gap_ticks: Callable[[int], int], ahead_ticks: int = 0) -> list[int]:
        """`affordable_gap_ticks(device)` is how often the air has room for its checks, in the long run."""
        devices = []
        while self._checks and self._checks[0][0] <= tick + ahead_ticks:
            due, device = heapq.heappop(self._checks)
            if self._due[device][0] == due:
                devices.append(device)
                longest_ticks = max(_LAST_CHECK_TICKS, affordable_gap_ticks(device))
                self._plan(tick, device, min(2 * self._due[device][1], longest_ticks))
        return devices

    def announcements(self, tick: int) -> list[int]:
        devices = []
        while self._announcements and self._announcements[0][0] <= tick:
            devices.append(heapq.heappop(self._announcements)[1])
        return devices

    def _plan(self, tick: int, device: int, gap: int) -> None:
        due = tick + gap // 2 + self._spread(tick, device, gap)
        self._due[device] = due, gap
        heapq.heappush(self._checks, (due, device))

    def _spread(self, tick: int, device: int, span: int) -> int:
        return zlib.crc32(f"{self._seed} {device} {tick}".encode()) % span
