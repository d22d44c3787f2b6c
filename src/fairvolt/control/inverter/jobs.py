"""A battery's own job, which no inverter reports: it is what is left of the output once the commands are taken out."""

from typing import Annotated

import numpy as np

from fairvolt.compiled import F32, F64, I32, Flag, Floats, array_of, compiled, inlined, kernel, maximum, minimum
from fairvolt.control.batch.rows import LaneState
from fairvolt.control.inverter.lag_of_vars import LagOfVars
from fairvolt.control.sensing.measured import Measurements
from fairvolt.units import TICK_S, TICKS_PER_S, Array

_SETTLED_KW = 1e-7
_NEARLY_ALL, _ALL_BUT_ROUNDING = 0.999, 0.99999  # of its kVA, which it shares with the vars, and of its kW
_UNKNOWN_KW = 1e9  # finite, since an inverter with no lag multiplies it by 0
_LONGEST_GAP_TICKS = TICKS_PER_S

_Taken = Annotated[Array, array_of(np.float32, 2)]


class Jobs(LaneState):
    """It follows its commands through the inverter's poll, dead time and lag. An output that changes marks a poll.

    A wrong lag would pass for a job that moves. So it goes by the one that its vars show.
    """

    kw: F32  # as of the last poll
    shown_kw: F32  # the commands' part of the output
    tail_kw: F32  # the most that is left of commands that it did not see
    has_job: Flag
    _rated_kw: F32
    _kva: F32
    _is_clipped: Flag  # the output stands at the rating
    _poll_ticks: F32
    _dead_ticks: I32
    _lag_s: F32
    _added_kw: F32
    _read_kw: F32
    _tick: F64
    _polled_tick: F64
    _widest_tail_kw: F32
    _moved_kw: F32  # by job and tail, between the last two polls
    _by_bend_kw: F32  # the tail by the last three
    _watched_from: F64  # the tick by which all that came before has begun to show

    def start(self, settings: Array) -> None:
        self.has_job, self._rated_kw, self._kva = settings["has_job"], settings["kw"], settings["kva"]
        self._poll_ticks = np.maximum(np.rint(settings["poll_s"] * TICKS_PER_S), 1)
        self._dead_ticks = dead_ticks = np.rint(settings["dead_s"] * TICKS_PER_S).astype(int) * settings["has_job"]
        self._taken_kw = np.zeros((len(settings), dead_ticks.max(initial=0) + 1), np.float32)  # by age in ticks
        self._tick = self._polled_tick = -np.inf
        self._widest_tail_kw = 2 * settings["kw"] * ~settings["vars_only"]
        self._moved_kw = self._by_bend_kw = self._watched_from = np.inf

    def step(self, measured: Array, lags: LagOfVars, scale: Array) -> None:
        self._take_lags(lags, log_decay := np.zeros(len(self), np.float32))
        self._follow(measured, self._taken_kw, np.exp(log_decay), scale)

    @kernel
    def _take_lags(self, lags: LagOfVars, log_decay: Floats) -> None:
        for row in range(len(self)):
            self[row]._lag_s = lags[row].lag_s
            log_decay[row] = -TICK_S / maximum(lags[row].lag_s, 1e-9)

    @kernel
    def _follow(self, measured: Measurements, taken_kw: _Taken, decay: Floats, scale: Floats) -> None:
        for row in range(len(self)):
            lane, seen = self[row], measured[row]
            if lane.has_job and seen.tick != lane._tick:
                kvar, share = maximum(abs(seen.q_kvar), abs(seen.cmd_kvar)), _NEARLY_ALL * scale[row]
                is_at_kva = seen.p_kw**2 + kvar**2 >= (lane._kva * share) ** 2
                lane._is_clipped = is_at_kva or abs(seen.p_kw) >= lane._rated_kw * _ALL_BUT_ROUNDING * scale[row]
                lane._follow_one(seen.tick, seen.p_kw, seen.cmd_kw, taken_kw[row], decay[row])

    @inlined
    def _follow_one(self, tick: int, read_kw: float, asked_kw: float, taken_kw: Array, decay: float) -> None:
        is_lost = abs(tick - self._tick) > _LONGEST_GAP_TICKS
        if is_lost:
            self._added_kw = asked_kw
            self._doubt_commands_until(tick + np.float64(self._poll_ticks) - 1)
        moved, is_due = read_kw != self._read_kw, abs(tick - self._polled_tick) >= self._poll_ticks
        if moved and not (is_due or is_lost):  # a steady output hid the polls, and it guessed them wrong
            self._doubt_commands_until(np.float64(tick))
        polled = moved or is_due
        for age in range(len(taken_kw) - 1, 0, -1):
            taken_kw[age] = asked_kw if is_lost else taken_kw[age - 1]
        if polled or is_lost:
            taken_kw[0] = asked_kw
        followed_kw = taken_kw[self._dead_ticks]
        gap_kw = (self._added_kw - followed_kw) * decay
        self._added_kw = followed_kw + gap_kw * (abs(gap_kw) > _SETTLED_KW)
        if polled:
            if self.tail_kw != 0 and self._watched_from <= self._polled_tick < tick:
                self._narrow_tail(tick, read_kw)
            if not moved:  # this poll is a guess, and so is what the commands have done since the last
                self.tail_kw = maximum(self.tail_kw, abs(self._added_kw - self.shown_kw))
            self._polled_tick, self.shown_kw = tick, self._added_kw
        self._tick, self._read_kw, self.kw = tick, read_kw, read_kw - self.shown_kw

    @inlined
    def _doubt_commands_until(self, tick: float) -> None:
        self.tail_kw, self._watched_from = self._widest_tail_kw, tick + self._dead_ticks
        self._moved_kw = self._by_bend_kw = np.inf

    @compiled
    def _narrow_tail(self, tick: int, read_kw: float) -> None:
        """What is left of an earlier start's commands passes for a job that fades, so its bend tells its size.

        A job that moves evenly adds no bend. Any other may cancel the tail's by chance, so it takes two signs.
        """
        left = np.exp(-(tick - self._polled_tick) * TICK_S / maximum(self._lag_s, 1e-9))
        moved_kw = read_kw - self._added_kw - self.kw
        if self._is_clipped:  # which shows neither pace nor bend
            self._moved_kw = np.inf
        by_pace_kw = abs(moved_kw) / (1 - left)
        by_bend_kw = minimum(abs(moved_kw - self._moved_kw), _UNKNOWN_KW) * left / (1 - left) ** 2
        tail_kw = left * minimum(self.tail_kw, maximum(by_bend_kw, minimum(by_pace_kw, self._by_bend_kw)))
        self.tail_kw, self._moved_kw, self._by_bend_kw = tail_kw * (tail_kw > _SETTLED_KW), moved_kw, left * by_bend_kw
