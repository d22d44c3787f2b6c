"""Finds peers' addresses away from the tick. A name may be slow to resolve, or do so only later, or never."""

import socket
import threading
import time
from collections import deque
from collections.abc import Callable, Iterator
from typing import NamedTuple

from fairvolt.errors import InputError
from fairvolt.logs import log
from fairvolt.wire.addresses import Address, resolve

RETRY_S = 2.0
MOST_THREADS = 16  # so that a few slow names delay no other, and a thousand peers do not use up the machine's threads


class _Lookup(NamedTuple):
    number: int
    address: Address
    wanted: Callable[[], bool]


class Lookups:
    def __init__(self, family: socket.AddressFamily, wake: Callable[[], None]) -> None:
        self._family, self._wake = family, wake
        self._found: deque[tuple[int, Address]] = deque()
        self._waiting: deque[_Lookup] = deque()
        self._resting: deque[tuple[float, _Lookup]] = deque()  # each with the time of its next try
        self._warned: set[int] = set()
        self._threads, self._lock = 0, threading.Lock()

    def begin(self, number: int, address: Address, wanted: Callable[[], bool]) -> None:
        """Again and again while it is `wanted`, as long as `found` is called."""
        with self._lock:
            self._waiting.append(_Lookup(number, address, wanted))
            if self._threads < MOST_THREADS:
                self._threads += 1
                threading.Thread(target=self._work, daemon=True).start()

    def found(self) -> Iterator[tuple[int, Address]]:
        while self._found:
            yield self._found.popleft()
        while self._resting and self._resting[0][0] <= time.monotonic():
            if (lookup := self._resting.popleft()[1]).wanted():
                self.begin(*lookup)

    def close(self) -> None:
        with self._lock:
            self._waiting.clear()

    def _work(self) -> None:
        while lookup := self._next():
            try:
                self._found.append((lookup.number, resolve(lookup.address, self._family)))
                self._wake()
            except InputError as error:
                if lookup.number not in self._warned:
                    log("peer_not_found", level="warning", peer=lookup.number, problem=str(error))
                self._warned.add(lookup.number)
            self._resting.append((time.monotonic() + RETRY_S, lookup))

    def _next(self) -> _Lookup | None:
        with self._lock:
            self._threads -= not self._waiting
            return self._waiting.popleft() if self._waiting else None
