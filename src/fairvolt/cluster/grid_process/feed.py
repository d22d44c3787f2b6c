"""A pipe of Python objects between processes of one machine, written by a thread of its own."""

import contextlib
import fcntl
import os
import pickle
import queue
import threading
from collections.abc import Iterator
from typing import IO, Any

import numpy as np

from fairvolt.units import Array

_PIPE_BYTES = 1 << 20
_MOST_PARTS = os.sysconf("SC_IOV_MAX")


class Feed:
    def __init__(self, pipe: IO[bytes], most_waiting: int, waits: bool = True) -> None:
        self.broken = False  # the reader has gone
        self._pipe, self._most_waiting = pipe, most_waiting
        self._waiting: queue.Queue[tuple | None] = queue.Queue(most_waiting if waits else 0)
        with contextlib.suppress(AttributeError, OSError):
            fcntl.fcntl(pipe, fcntl.F_SETPIPE_SZ, _PIPE_BYTES)
        self._writer = threading.Thread(target=self._write, daemon=True)
        self._writer.start()

    @property
    def full(self) -> bool:
        return self._waiting.qsize() >= self._most_waiting

    def put(self, *message: Any) -> None:
        """If the feed `waits`, this blocks while the feed is full."""
        self._waiting.put(message)

    def close(self, timeout_s: float | None = None) -> None:
        """Waits for the reader to take what is left."""
        with contextlib.suppress(queue.Full):
            self._waiting.put(None, timeout=timeout_s)
            self._writer.join(timeout_s)

    def _write(self) -> None:
        while (message := self._waiting.get()) is not None:
            try:
                send(self._pipe, *message)
            except (OSError, MemoryError):  # a dead thread would leave `put` waiting for good
                self.broken = True
        with contextlib.suppress(OSError):
            self._pipe.close()


def messages(pipe: IO[bytes]) -> Iterator[tuple]:
    """Until the writer closes the pipe or dies."""
    with contextlib.suppress(EOFError):
        while True:
            (count,) = _read(pipe, 1, np.int64)
            text, *arrays = [_read(pipe, size, np.uint8) for size in _read(pipe, count, np.int64).tolist()]
            yield pickle.loads(text.data, buffers=arrays)


def send(pipe: IO[bytes], *message: Any) -> None:
    """Arrays are sent apart from the pickle, since unpickling from a pipe would copy each several times."""
    arrays: list[pickle.PickleBuffer] = []
    parts = [memoryview(pickle.dumps(message, 5, buffer_callback=arrays.append)), *(each.raw() for each in arrays)]
    parts.insert(0, np.array([len(parts), *map(len, parts)], np.int64).data.cast("B"))
    # In one call, since this thread would take the interpreter from the tick's after each.
    while parts:
        written = os.writev(pipe.fileno(), parts[:_MOST_PARTS])
        while parts and written >= len(parts[0]):
            written -= len(parts.pop(0))
        parts[:1] = [part[written:] for part in parts[:1]]


def _read(pipe: Any, count: int, kind: type) -> Array:
    values: Array = np.empty(count, kind)
    if pipe.readinto(values.data) < values.nbytes:
        raise EOFError
    return values
