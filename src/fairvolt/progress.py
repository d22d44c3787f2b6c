"""How far a long command has come and how long it has left, on standard error.

Work calls `advance`, also in forked workers, and whoever does so when a line is due draws it: there is no thread.
"""

import mmap
import os
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from typing import Self

_STDERR = 2
_FIRST_LINE_S, _REDRAW_S = 1.0, 0.5
_LOG_LINE_S = 10.0  # where standard error is not a terminal; later lines come ever more rarely
_LOG_GROWTH = 0.1

_shown = False
_open: list["Progress"] = []
_said: set[str] = set()


@contextmanager
def shown(wanted: bool = True) -> Iterator[None]:
    """Progress is silent outside this, as in the Python API."""
    global _shown
    before, _shown = _shown, wanted
    try:
        yield
    finally:
        _shown = before


def advance(amount: float) -> None:
    """Counts toward the innermost Progress, if there is one."""
    if _open:
        _open[-1].advance(amount)


def say_once(text: str) -> None:
    """Why work may seem to stand still. Forked workers say it too, unless their parent already has."""
    if _shown and text not in _said:
        _said.add(text)
        _write(f"\r{text}\x1b[K\n" if os.isatty(_STDERR) else text + "\n")


class Progress:
    """Only the outermost shows."""

    def __init__(self, label: str, total: float) -> None:
        self._label, self._total = label, max(total, 1e-9)
        self._draws, self._redraws = _shown and not _open, os.isatty(_STDERR)
        if self._draws:
            import multiprocessing  # late, since every host would pay for it

            self._began_s, self._turn = time.monotonic(), multiprocessing.Lock()
            self._shared = memoryview(mmap.mmap(-1, 16)).cast("d")  # what is done; when the next line is due
            self._shared[1] = _FIRST_LINE_S if self._redraws else _LOG_LINE_S

    def __enter__(self) -> Self:
        _open.append(self)
        return self

    def __exit__(self, *_: object) -> None:
        _open.remove(self)
        self.clear()

    def advance(self, amount: float = 1) -> None:
        if not self._draws or not self._turn.acquire(timeout=1):  # a worker may have been killed in its turn
            return
        try:
            self._shared[0] += amount
            if (taken_s := time.monotonic() - self._began_s) >= self._shared[1]:
                self._shared[1] = taken_s + (_REDRAW_S if self._redraws else max(_LOG_LINE_S, _LOG_GROWTH * taken_s))
                text = line(self._label, self._shared[0] / self._total, taken_s)
                _write(f"\r{text}\x1b[K" if self._redraws else text + "\n")
        finally:
            self._turn.release()

    def clear(self) -> None:
        """Before printing anything else to the terminal."""
        if self._draws and self._redraws:
            _write("\r\x1b[K")


def line(label: str, share: float, taken_s: float) -> str:
    share = min(share, 0.999)
    left = f", about {duration(taken_s * (1 - share) / share)} left" if share > 0 else ""
    return f"{label}: {int(100 * share)}% in {duration(taken_s)}{left}"


def duration(seconds: float) -> str:
    if seconds < 100:
        return f"{max(round(seconds), 1)} s"
    minutes = round(seconds / 60)
    return f"{minutes} min" if minutes < 100 else f"{minutes // 60} h {minutes % 60:02} min"


def _write(text: str) -> None:
    with suppress(OSError):  # a reader that has gone must not end the work
        os.write(_STDERR, text.encode())
