"""Finds peers' addresses away from the tick. A name may be slow to resolve, or do so only later, or never."""

import socket
import threading
from collections import deque
from collections.abc import Callable, Iterator

from fairvolt.errors import InputError
from fairvolt.logs import log
from fairvolt.wire.addresses import Address, resolve

RETRY_S = 2.0


class Lookups:
    def __init__(self, family: socket.AddressFamily, wake: Callable[[], None]) -> None:
        self._family, self._wake = family, wake
        self._found: deque[tuple[int, Address]] = deque()
        self._closed = threading.Event()

    def begin(self, number: int, address: Address, wanted: Callable[[], bool]) -> None:
        """Again and again while it is `wanted`. Each name has its own thread, so that a slow one delays no other."""
        threading.Thread(target=self._look, args=(number, address, wanted), daemon=True).start()

    def found(self) -> Iterator[tuple[int, Address]]:
        while self._found:
            yield self._found.popleft()

    def close(self) -> None:
        self._closed.set()

    def _look(self, number: int, address: Address, wanted: Callable[[], bool]) -> None:
        warned = False
        while wanted() and not self._closed.is_set():
            try:
                self._found.append((number, resolve(address, self._family)))
                self._wake()
            except InputError as error:
                if not warned:
                    log("peer_not_found", level="warning", peer=number, problem=str(error))
                warned = True
            self._closed.wait(RETRY_S)
