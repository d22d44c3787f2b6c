"""Lets probes run side by side wherever none could mislead another. journal/decisions/one-home-at-a-time.md"""

import threading
from collections.abc import Callable, Collection, Iterator, Mapping
from concurrent.futures import FIRST_COMPLETED, Future, ThreadPoolExecutor, wait
from contextlib import ExitStack, contextmanager
from typing import NamedTuple

import numpy as np

from fairvolt.operator.log import Json
from fairvolt.units import Array

_UNNOTICED_PU = 0.0005  # a probe takes twice this for a clear answer of the voltage


class Reach(NamedTuple):
    """Boxes stand in the order of a walk along the wires. Any two share the least that neighbors between them share."""

    kva: float
    shared_pu_per_kva: float  # by which its probe moves the box before it


class Turns:
    def __init__(self, reaches: Mapping[str, Reach], names: Collection[str]) -> None:
        """Those `names` are to be probed. Without the reach of each, they go one at a time."""
        if not reaches.keys() >= {*names}:
            reaches = dict.fromkeys(names, Reach(1, 1))
        self._names, (self._kva, self._shared) = [*reaches], np.array([*reaches.values()], float).reshape(-1, 2).T
        self._is_left = np.isin(self._names, [*names])
        self._running: dict[int, Array] = {}  # what each shares with every box

    def begin_next(self) -> str | None:
        """None while every box that is left would feel the others too much, or they would feel it."""
        felt_pu = sum((self._kva[at] * shared for at, shared in self._running.items()), np.zeros(len(self._kva)))
        may_join = self._is_left & (felt_pu <= _UNNOTICED_PU)
        for at, shared in self._running.items():
            may_join &= felt_pu[at] + self._kva * shared <= _UNNOTICED_PU
        if not may_join.any():
            return None
        at = int(np.where(may_join, felt_pu, np.inf).argmin())
        before, after = np.minimum.accumulate(self._shared[at:0:-1]), np.minimum.accumulate(self._shared[at + 1 :])
        self._running[at], self._is_left[at] = np.r_[before[::-1], 0, after], False
        return self._names[at]

    def end(self, name: str) -> None:
        del self._running[self._names.index(name)]


class Wires:
    """`Turns` has the wires as they were prepared. A box that a switching may have moved is probed alone."""

    def __init__(self) -> None:
        self._door, self._left, self._probes = threading.Lock(), threading.Condition(), 0

    @contextmanager
    def probing(self, is_alone: bool) -> Iterator[None]:
        with ExitStack() as held:
            held.enter_context(self._door)
            with self._left:
                self._left.wait_for(lambda: not (is_alone and self._probes))
                self._probes += 1
            if not is_alone:
                held.close()
            try:
                yield
            finally:
                with self._left:
                    self._probes -= 1
                    self._left.notify()


def in_turns(turns: Turns, ask: Callable[[str], Json], most: int) -> Iterator[tuple[str, Json]]:
    """Each device's answer, as it comes."""
    running, pool = dict[Future[Json], str](), ThreadPoolExecutor(most)
    try:
        while True:
            while len(running) < most and (name := turns.begin_next()) is not None:
                running[pool.submit(ask, name)] = name
            if not running:
                return
            for done in wait(running, return_when=FIRST_COMPLETED).done:
                turns.end(running[done])
                yield running.pop(done), done.result()
    finally:
        pool.shutdown(wait=False, cancel_futures=True)
