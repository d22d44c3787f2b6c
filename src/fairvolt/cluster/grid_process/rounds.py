"""Group commit: one of the threads that wait does the work of them all."""

import math
import threading
import time
from collections.abc import Callable, Sequence
from concurrent.futures import Future
from typing import Generic, TypeVar

Item = TypeVar("Item")
Result = TypeVar("Result")

_GAP_S = 1.5


class Rounds(Generic[Item, Result]):
    """A round costs much the same whatever its size. So after a round of several items, the next one waits to fill."""

    def __init__(self, work: Callable[[Sequence[Item]], Result]) -> None:
        self._work, self._items, self._outcome = work, list[Item](), Future[Result]()
        self._joining, self._working = threading.Lock(), threading.Lock()
        self._next_s = -math.inf

    @property
    def waiting(self) -> int:
        return len(self._items)

    def join(self, items: Sequence[Item]) -> Result:
        """Returns the result of the whole round. `items` must not be empty."""
        with self._joining:
            is_first, outcome = not self._items, self._outcome
            self._items += items
        if is_first:
            self._lead()
        return outcome.result()

    def _lead(self) -> None:
        with self._working:
            time.sleep(max(self._next_s - time.monotonic(), 0))
            with self._joining:
                items, outcome, self._items, self._outcome = self._items, self._outcome, [], Future()
            self._next_s = time.monotonic() + _GAP_S * (len(items) > 1)
            try:
                outcome.set_result(self._work(items))
            except BaseException as error:
                outcome.set_exception(error)
