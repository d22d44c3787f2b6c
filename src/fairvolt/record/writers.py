"""Whoever writes in a record keeps it from being shelved meanwhile, and gives way when a new edition knocks."""

import fcntl
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

from fairvolt.record import layout, rolling


@contextmanager
def writing(out: Path, how: int = fcntl.LOCK_SH) -> Iterator[None]:
    """Meanwhile no other grid process shelves this record. Its readers have no such say."""
    with ExitStack() as held:
        with suppress(FileNotFoundError):
            held.enter_context(rolling.locked(out / layout.SCENARIO, how))
        yield


def listen_for_a_knock(out: Path) -> Callable[[], bool]:
    """Tells whether a start has since waited to shelve this record. Nobody commands meanwhile."""

    def knocked_ns() -> int | None:
        with suppress(OSError):
            return (out / layout.SCENARIO).stat().st_mtime_ns
        return None

    before_ns = knocked_ns()
    return lambda: knocked_ns() != before_ns
