"""An inverter's lag, where its readings are exact enough to give the same one twice in a row."""

import numpy as np

from fairvolt.control.rows import RowState
from fairvolt.units import TICK_S, TICKS_PER_S, Array

SAME_LAG = 0.005

_ROUNDING = 3e-7  # of a power
_TELLING_MOVE = 300  # roundings
_TELLING_GAP = 0.01  # of the rating: nearer its command, a coarse meter's steps may look like a lag
_BRIEF_POLLS = 0.2  # a shorter lag is over before the next reading, and within what is allowed for the poll
_BISECTIONS = 26


class ExactLag(RowState):
    """A reading that has changed marks a poll, which tells what commands the inverter took since the one before.

    A trip, a cap on its power or a noisy meter gives another lag each time.
    """

    def __init__(self, settings: Array) -> None:
        rows = len(settings)
        self.lag_s = np.full(rows, np.nan, np.float32)  # until it is known
        self._telling_kw = _TELLING_GAP * settings["kw"]
        self._poll_ticks = np.maximum(np.rint(settings["poll_s"] * TICKS_PER_S), 1).astype(int)
        # Between two polls the output follows an older command for some ticks, and then a newer one.
        dead_ticks = np.rint(settings["dead_s"] * TICKS_PER_S).astype(int)
        polls, self._older_ticks = np.divmod(dead_ticks - 1, self._poll_ticks)
        self._older_age = (polls + 2) * self._poll_ticks
        depth = int(self._older_age.max(initial=0)) + 1
        self._asked_kw, self._asked_tick = np.zeros((rows, depth), np.float32), np.full((rows, depth), -np.inf)
        self._output_kw, self._last_move_kw, self._last_lag_s = np.full((3, rows), np.nan)

    def step(self, measured: Array, at: Array, asked: str = "cmd_kw", given: str = "p_kw") -> None:
        """`at` are rows whose lag is not known yet. Its vars can tell it too."""
        tick, output_kw, before_kw = measured["tick"][at].astype(int), measured[given][at], self._output_kw[at]
        slot = tick % self._asked_kw.shape[1]
        self._asked_kw[at, slot], self._asked_tick[at, slot] = measured[asked][at], tick
        self._output_kw[at] = output_kw
        moved = (abs(output_kw - before_kw) > _TELLING_MOVE * _ROUNDING * abs(output_kw)) & (output_kw != 0)
        if np.count_nonzero(moved):
            self._compare(at[moved], tick[moved], before_kw[moved])

    def _compare(self, at: Array, tick: Array, before_kw: Array) -> None:
        ticks = np.stack([tick - self._older_age[at], tick - self._older_age[at] + self._poll_ticks[at], tick - 1])
        slots, output_kw = ticks % self._asked_kw.shape[1], self._output_kw[at]
        (older_kw, newer_kw, _), move_kw = self._asked_kw[at, slots], output_kw - before_kw
        rounding_kw = _ROUNDING * (abs(output_kw) + abs(newer_kw))
        reached_kw = output_kw - np.sign(move_kw) * rounding_kw
        solvable = (self._asked_tick[at, slots] == ticks).all(axis=0) & ((newer_kw - reached_kw) * move_kw > 0)
        solvable &= abs(newer_kw - before_kw) > self._telling_kw[at]
        lag_s = np.full(len(at), np.nan)
        if np.count_nonzero(solvable):
            lag_s[solvable] = self._solved(
                *(each[solvable] for each in (at, before_kw, older_kw, newer_kw, reached_kw))
            )
        lag_s[lag_s < _BRIEF_POLLS * self._poll_ticks[at] * TICK_S] = 0
        like_a_cap = (abs(move_kw - self._last_move_kw[at]) <= 4 * rounding_kw) & (lag_s > 0)  # which rises evenly
        same = (abs(lag_s - self._last_lag_s[at]) <= SAME_LAG * lag_s) & ~like_a_cap
        self.lag_s[at[same]], self._last_lag_s[at], self._last_move_kw[at] = lag_s[same], lag_s, move_kw

    def _solved(self, at: Array, before_kw: Array, older_kw: Array, newer_kw: Array, reached_kw: Array) -> Array:
        older_ticks, newer_ticks = self._older_ticks[at], self._poll_ticks[at] - self._older_ticks[at]
        decay, way = np.full(len(at), 0.5), np.sign(reached_kw - before_kw)
        for halvings in range(2, _BISECTIONS):
            midway_kw = older_kw + (before_kw - older_kw) * decay**older_ticks
            expected_kw = newer_kw + (midway_kw - newer_kw) * decay**newer_ticks
            decay += np.sign(expected_kw - reached_kw) * way / 2**halvings
        return -TICK_S / np.log(decay)
