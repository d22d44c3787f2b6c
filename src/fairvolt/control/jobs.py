"""A battery's own job, which no inverter reports: it is what is left of the output once the commands are taken out."""

import numpy as np

from fairvolt.control.exact_lag import ExactLag
from fairvolt.control.rows import RowState, whole
from fairvolt.control.selection import which
from fairvolt.units import TICK_S, TICKS_PER_S, Array

_SETTLED_KW = 1e-7
_LONGEST_GAP_TICKS = TICKS_PER_S


class Jobs(RowState):
    """It follows its commands through the inverter's poll, dead time and lag. An output that changes marks a poll.

    A wrong lag would pass for a job that moves. So it learns the lag from the vars, which no job touches.
    """

    def __init__(self, settings: Array) -> None:
        rows = len(settings)
        self.kw = np.zeros(rows, np.float32)  # as of the last poll
        self._has_job = settings["has_job"].copy()
        self._poll_ticks = np.maximum(np.rint(settings["poll_s"] * TICKS_PER_S), 1)
        self._dead_ticks = np.rint(settings["dead_s"] * TICKS_PER_S).astype(int) * self._has_job
        self._recorded_lag_s, self._of_vars = settings["lag_s"].copy(), ExactLag(settings)
        self._taken_kw = np.zeros((rows, self._dead_ticks.max(initial=0) + 1), np.float32)  # by age in ticks
        self._added_kw, self._shown_kw, self._read_kw = np.zeros((3, rows), np.float32)
        self._tick, self._polled_tick = np.full((2, rows), -np.inf)
        self._widest_tail_kw = 2 * settings["kw"] * ~settings["vars_only"]
        self.tail_kw = np.zeros(rows, np.float32)  # the most that is left of commands that it did not see
        self._faded_kw = np.full(rows, np.inf, np.float32)  # between the last two polls
        self._watched_from = np.full(rows, np.inf)  # the tick by which all that came before has begun to show

    @property
    def lag_s(self) -> Array:
        return np.where(self._of_vars.lag_s > 0, self._of_vars.lag_s, self._recorded_lag_s)

    def taken_out(self, measured: Array) -> Array:
        """The measurements, with only the commands' part in each such battery's `p_kw`."""
        at = which(self._has_job & (measured["tick"] != self._tick))
        tick, read_kw, asked_kw = (measured[name][at] for name in ("tick", "p_kw", "cmd_kw"))
        if len(lost := which(abs(tick - self._tick[at]) > _LONGEST_GAP_TICKS)):
            self._added_kw[at[lost]], self._taken_kw[at[lost]] = asked_kw[lost], asked_kw[lost, None]
            self.tail_kw[at[lost]], self._faded_kw[at[lost]] = self._widest_tail_kw[at[lost]], np.inf
            self._watched_from[at[lost]] = tick[lost] + (self._poll_ticks + self._dead_ticks - 1)[at[lost]]
        if len(unknown := at[np.isnan(self._of_vars.lag_s[at])]):
            self._of_vars.step(measured, unknown, "cmd_kvar", "q_kvar")
        polled = (read_kw != self._read_kw[at]) | (abs(tick - self._polled_tick[at]) >= self._poll_ticks[at])
        taken_kw = self._taken_kw[at]
        taken_kw = self._taken_kw[at] = np.column_stack([np.where(polled, asked_kw, taken_kw[:, 0]), taken_kw[:, :-1]])
        followed_kw = taken_kw[np.arange(len(at)), self._dead_ticks[at]]
        gap_kw = (self._added_kw[at] - followed_kw) * np.exp(-TICK_S / np.maximum(self.lag_s[at], 1e-9))
        self._added_kw[at] = followed_kw + gap_kw * (abs(gap_kw) > _SETTLED_KW)
        if self.tail_kw.any():
            self._narrow_tails(at[polled], tick[polled], read_kw[polled])
        self._tick[at], self._read_kw[at], self._polled_tick[at[polled]] = tick, read_kw, tick[polled]
        self._shown_kw[at[polled]] = self._added_kw[at[polled]]
        self.kw = self._read_kw - self._shown_kw
        measured = whole(measured).copy().view(measured.dtype)
        np.copyto(measured["p_kw"], self._shown_kw, where=self._has_job)
        return measured

    def _narrow_tails(self, at: Array, tick: Array, read_kw: Array) -> None:
        """What is left of an earlier start's commands passes for a job that fades, so its pace tells its size."""
        watched = (self._watched_from[at] <= self._polled_tick[at]) & (self._polled_tick[at] < tick)
        at, tick, read_kw = at[watched], tick[watched], read_kw[watched]
        left = np.exp(-abs(tick - self._polled_tick[at]) * TICK_S / np.maximum(self.lag_s[at], 1e-9))
        faded_kw = abs(read_kw - self._added_kw[at] - self.kw[at])
        tail_kw = left * np.minimum(self.tail_kw[at], faded_kw / (1 - left))
        # A job that moves hides the tail for as long as it does, and the voltage cannot wait for that.
        job_moves = faded_kw > self._faded_kw[at] * (1 + left) / 2
        self.tail_kw[at], self._faded_kw[at] = tail_kw * ((tail_kw > _SETTLED_KW) & ~job_moves), faded_kw
