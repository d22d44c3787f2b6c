"""A machine answers about hundreds of zones almost as quickly as about one. So calls that come together go together."""

import threading
import time
from collections.abc import Callable, Iterable, Mapping
from concurrent.futures import Future
from typing import Generic, TypeVar

_WINDOW_S = 0.05
_BATCHES_AT_ONCE = 8

_Request = TypeVar("_Request")
_Answer = TypeVar("_Answer")


class Gathering(Generic[_Request, _Answer]):
    """Each caller waits only for its own answer. A zone has one call at a time."""

    def __init__(self, work: Callable[[Mapping[str, _Request]], Iterable[tuple[str, _Answer]]]) -> None:
        """`work` answers a batch of requests by zone, in any order."""
        self._work, self._lock, self._batches = work, threading.Lock(), threading.Semaphore(_BATCHES_AT_ONCE)
        self._waiting: dict[str, tuple[_Request, Future[_Answer]]] = {}

    def call(self, zone: str, request: _Request) -> _Answer:
        with self._lock:
            if not self._waiting:
                threading.Thread(target=self._run, daemon=True).start()
            self._waiting[zone] = request, (answer := Future[_Answer]())
        return answer.result()

    def _run(self) -> None:
        time.sleep(_WINDOW_S)
        with self._batches:
            with self._lock:
                batch, self._waiting = self._waiting, {}
            try:
                for zone, answer in self._work({zone: request for zone, (request, _) in batch.items()}):
                    batch.pop(zone)[1].set_result(answer)
            except Exception as error:  # each caller deals with it
                for _, future in batch.values():
                    future.set_exception(error)
