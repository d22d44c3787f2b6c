"""Questions that take a host's time. They get what each tick can spare, and orders go before all reading."""

import json
import threading
import time
from collections import deque
from collections.abc import Callable, Iterator
from enum import IntEnum
from typing import Any

_MOST_DEBT_S = 0.2  # a longer step was frozen, not busy
_ORDERS_SHARE, _LONGEST_TICK_S = 0.15, 1.0  # of the time, however long an overloaded host's ticks take
_GATHERING_S = 0.25  # so that a long answer leaves in few parts


class Rank(IntEnum):
    PAUSE = 0
    ORDER = 1
    DRAFTING = 2  # the question that comes before an order is signed
    READING = 3


class Work:
    """Any thread may add a job, which is an iterator. Jobs of one rank take turns, a step each."""

    def __init__(self, clock: Callable[[], float] = time.monotonic) -> None:
        self._jobs, self._clock = [deque[Iterator[None]]() for _ in Rank], clock
        self._orders_debt_s = self._readers_debt_s = 0.0
        self._rested_s = clock()

    def add(self, rank: Rank, job: Iterator[None]) -> None:
        self._jobs[rank].append(job)

    def waiting(self, rank: Rank) -> int:
        return len(self._jobs[rank])

    def do(self, spare_s: float) -> None:
        """A step cannot be cut short, so later ticks pay for one that overruns. Orders never pay for a reader's."""
        more_s = max(_ORDERS_SHARE * min(self._clock() - self._rested_s, _LONGEST_TICK_S) - spare_s, 0)
        left_s = self._do(spare_s + more_s - self._orders_debt_s, Rank.PAUSE, Rank.ORDER, Rank.DRAFTING)
        self._orders_debt_s = _debt_s(left_s)
        self._readers_debt_s = _debt_s(self._do(max(left_s - more_s, 0) - self._readers_debt_s, Rank.READING))
        self._rested_s = self._clock()

    def _do(self, spare_s: float, *ranks: Rank) -> float:
        """Returns the time that is left."""
        until_s = self._clock() + spare_s
        for jobs in (self._jobs[rank] for rank in ranks):
            while jobs and self._clock() < until_s:
                if next(job := jobs.popleft(), True) is None:
                    jobs.append(job)
        return until_s - self._clock()


def _debt_s(left_s: float) -> float:
    return min(max(-left_s, 0), _MOST_DEBT_S)


class Listing:
    """A list of any length. The control loop writes it, while its caller's thread sends what there is so far."""

    def __init__(self, key: str) -> None:
        self._opening, self._items = f"{{{json.dumps(key)}: [", deque[str]()
        self._is_done, self._is_wanted = threading.Event(), True

    @property
    def is_under_way(self) -> bool:
        return self._is_wanted and not self._is_done.is_set()

    def job(self, answer: Callable[[Any], Any], questions: list[Any]) -> Iterator[None]:
        for at, question in enumerate(questions):
            if at:
                yield
            if not self._is_wanted:
                return
            self._items.append(", " * bool(at) + json.dumps(answer(question)))
        self._is_done.set()

    def body(self, patience_s: float) -> bytes | Iterator[bytes] | None:
        """All of it, or its parts as they come. None if it has not begun within that time."""
        if not self._gather(patience_s):
            self._is_wanted = False
            return None
        parts = self._parts(patience_s)
        next(parts)  # from here on, it learns when it is dropped
        return b"".join(parts) if self._is_done.is_set() else parts

    def _gather(self, patience_s: float) -> bool:
        until_s = time.monotonic() + patience_s
        while not (self._is_done.wait(_GATHERING_S) or self._items):
            if time.monotonic() > until_s:
                return False
        return True

    def _parts(self, patience_s: float) -> Iterator[bytes]:
        """If the host stands still, the text breaks off, and so is no JSON."""
        try:
            yield b""
            text = self._opening
            while True:
                is_last = self._is_done.is_set()
                text += "".join(self._items.popleft() for _ in range(len(self._items)))
                yield (text + "]}\n" * is_last).encode()
                if is_last or not self._gather(patience_s):
                    return
                text = ""
        finally:
            self._is_wanted = False
