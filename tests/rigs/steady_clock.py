"""A clock that counts only the time for which all threads wait, so a busy machine cannot change what a test sees.

The test's thread and those that it starts take turns. A turn ends at a sleep, a join, a select, or a wait for an event
or a future. So a test that wants a thread to be late says where, with `time.sleep`. Sockets are real, and the clock
never runs faster than real time, so the kernel has as long as ever for its own timers.
"""

import math
import threading
import time
from collections.abc import Callable
from concurrent.futures import Future
from contextlib import contextmanager
from selectors import DefaultSelector
from typing import NamedTuple

import pytest

_LOOK_S = 1e-5  # that each look at the clock takes, so that no two agree
_LONGEST_STEP_S = 0.02  # then it looks at the sockets again
_LONGEST_TURN_S = 300  # of real time
_real_monotonic, _real_sleep = time.monotonic, time.sleep


class _Wait(NamedTuple):
    turn: threading.Lock
    is_over: Callable[[], object]
    until_s: float


class _Clock:
    def __init__(self):
        self._now_s, self._stepped_s = 1000.0, _real_monotonic()
        self._turns, self._waits, self._ended = {threading.current_thread(): _held_lock()}, [], set()

    @property
    def _turn(self):
        """None for a thread that keeps real time."""
        return self._turns.get(threading.current_thread())

    def monotonic(self):
        if not self._turn:
            return _real_monotonic()
        self._now_s += _LOOK_S
        return self._now_s

    def waiting(self, real, is_over):
        """The stand-in for a method that blocks until `is_over(owner)`, or for `timeout`."""

        def wait(owner, timeout=None):
            return real(owner, 0 if self._await(lambda: is_over(owner), timeout) else timeout)

        return wait

    def sleep(self, seconds):
        if not self._await(lambda: False, seconds):
            _real_sleep(seconds)

    def freeze(self, seconds):
        """Only the kernel goes on, so a timer of its own that is this long has fired before any thread's next turn."""
        _real_sleep(seconds)
        self._now_s += seconds

    def starting(self, real):
        def start(thread):
            if not (own := self._turn):
                return real(thread)
            turn, run = _held_lock(), thread.run

            def run_in_turns():
                turn.acquire()
                try:
                    run()
                finally:
                    self._ended.add(thread)
                    if self._turns.pop(thread, None):
                        self._pass_turn()

            thread.run = run_in_turns
            del self._turns[threading.current_thread()]  # `start` waits for the thread to exist, which takes no turn
            real(thread)
            self._turns |= {threading.current_thread(): own, thread: turn}
            self._waits.append(_Wait(turn, lambda: True, self._now_s))

        return start

    def joining(self, real):
        def join(thread, timeout=None):
            if thread in self._turns and self._await(lambda: thread in self._ended, timeout):
                timeout = None if thread in self._ended else 0
            real(thread, timeout)

        return join

    def stop(self):
        """Threads that are still busy may finish first. Any others go on in real time."""
        try:
            self._await(lambda: sum(wait.until_s < math.inf for wait in self._waits) == 1, 30)
        finally:
            self._turns.clear()
            for wait in self._waits:
                wait.turn.release()

    def _await(self, is_over, timeout_s):
        """False if the caller must wait in real time."""
        if not (turn := self._turn):
            return False
        self._waits.append(_Wait(turn, is_over, math.inf if timeout_s is None else self._now_s + timeout_s))
        self._pass_turn()
        while True:
            then_s = self._now_s
            if turn.acquire(timeout=_LONGEST_TURN_S):
                return bool(self._turn)
            assert self._now_s > then_s, "a thread waits in a way that this clock does not know"

    def _pass_turn(self):
        while not (due := next((wait for wait in self._waits if wait.until_s <= self._now_s or wait.is_over()), None)):
            next_s = min(self._now_s + _LONGEST_STEP_S, *(wait.until_s for wait in self._waits))
            _real_sleep(max(self._stepped_s + next_s - self._now_s - _real_monotonic(), 0))
            self._now_s, self._stepped_s = next_s, _real_monotonic()
        self._waits.remove(due)
        due.turn.release()


def _held_lock():
    (lock := threading.Lock()).acquire()
    return lock


@contextmanager
def steady_clock():
    clock, select = _Clock(), DefaultSelector.select
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(time, "monotonic", clock.monotonic)
        patch.setattr(time, "sleep", clock.sleep)
        patch.setattr(threading.Thread, "start", clock.starting(threading.Thread.start))
        patch.setattr(threading.Thread, "join", clock.joining(threading.Thread.join))
        patch.setattr(threading.Event, "wait", clock.waiting(threading.Event.wait, threading.Event.is_set))
        patch.setattr(Future, "result", clock.waiting(Future.result, Future.done))
        patch.setattr(DefaultSelector, "select", clock.waiting(select, lambda selector: select(selector, 0)))
        try:
            yield clock
        finally:
            clock.stop()
