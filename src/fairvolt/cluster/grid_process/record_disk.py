"""What a failed write does to a record. Control goes on in any case."""

import math
import threading
import time
from collections import deque
from collections.abc import Callable
from contextlib import suppress
from functools import partial

from fairvolt.errors import InputError
from fairvolt.logs import log
from fairvolt.record.write import Recorder

_PAUSE_S = 30.0


class RecordDisk:
    """A full record ends at the failure, since one with holes proves nothing.

    A rolling one `goes_on`, and loses ticks.
    """

    def __init__(self, goes_on: bool = False, count_failure: Callable[[], None] = lambda: None) -> None:
        self._count_failure = count_failure
        self.has_failed, self._lock = False, threading.Lock()
        self._goes_on, self._paused_until_s = goes_on, -math.inf
        self._owed: deque[Callable[[], None]] = deque()  # later ticks cannot be read without these

    def give_up(self) -> None:
        self.has_failed, self._paused_until_s = True, math.inf

    def write(self, writer: Callable[..., None], *content: object) -> None:
        with self._lock:  # the scenario's operator has threads of its own
            self._write(writer, *content)

    def _write(self, writer: Callable[..., None], *content: object) -> None:
        if is_owed := self._goes_on and not isinstance(writer, Recorder):
            self._owed.append(partial(writer, *content))
        if time.monotonic() < self._paused_until_s:
            self._count_failure()
            return
        try:
            while self._owed:
                self._owed[0]()
                self._owed.popleft()
            if not is_owed:
                writer(*content)
        except (OSError, InputError) as error:
            self.has_failed, self._paused_until_s = True, time.monotonic() + _PAUSE_S if self._goes_on else math.inf
            if isinstance(writer, Recorder):
                with suppress(OSError):
                    writer.abandon()
            self._count_failure()
            log("record_failed", level="error", problem=str(error))
