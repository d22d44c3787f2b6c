"""The controllers' clock. It stands still with the grid, or a restart of the grid would pass for a silent radio."""

from fairvolt.units import TICK_S


class GridClock:
    def __init__(self, offset_s: float) -> None:
        self._offset_s, self._starts = offset_s, dict[int, int]()
        self._stepped_s, self._tick = 0.0, 0

    def at_step(self, now_s: float, tick: int, starts: dict[int, int]) -> float:
        """`starts` counts the starts of each grid process that has measured this tick."""
        if all(count > self._starts.get(grid, count) for grid, count in starts.items()):
            self._offset_s -= max(now_s - self._stepped_s - (tick - self._tick) * TICK_S, 0)
        self._stepped_s, self._tick = now_s, tick
        self._starts |= starts
        return now_s + self._offset_s
