"""The latest answer to a slow question, which is asked again only while a page wants it."""

import threading
import time
from collections.abc import Callable
from contextlib import AbstractContextManager, nullcontext

from fairvolt.errors import InputError
from fairvolt.operator.log import Json

_REST = 10  # times as long as an answer took, so that a page never fills a radio


class Watched:
    def __init__(
        self, ask: Callable[[], Json], least_gap_s: float = 2.0, turn: AbstractContextManager[object] | None = None
    ) -> None:
        """Questions that share a lock as their `turn` are asked one at a time."""
        self._ask, self._least_gap_s, self._turn, self._lock = ask, least_gap_s, turn or nullcontext(), threading.Lock()
        self._answer: Json = {}
        self._asked_s = self._due_s = self._outdated_s = 0.0
        self._is_asking = False

    def latest(self) -> Json:
        with self._lock:
            if not self._is_asking and (time.monotonic() >= self._due_s or self._outdated_s > self._asked_s):
                self._is_asking = True
                threading.Thread(target=self._renew, daemon=True).start()
            return self._answer and self._answer | {"age_s": time.monotonic() - self._asked_s}

    def outdate(self) -> None:
        self._outdated_s = time.monotonic()

    def _renew(self) -> None:
        with self._turn:
            began_s, answer = time.monotonic(), {"status": "retry", "reason": "the page's server has failed to ask"}
            try:
                answer = self._ask()
            except InputError as error:  # as while `prepare` replaces the files
                answer = {"status": "retry", "reason": str(error)}
            finally:
                with self._lock:
                    self._answer, self._asked_s, self._is_asking = answer, began_s, False
                    self._due_s = time.monotonic() + max(_REST * (time.monotonic() - began_s), self._least_gap_s)
