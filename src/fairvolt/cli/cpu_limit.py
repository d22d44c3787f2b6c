"""For work that is safe to cut short anywhere. Processor time, so that a busy machine gets as much of it done."""

import signal
import threading
import time
from collections.abc import Callable
from contextlib import suppress

_LOOK_EVERY_S = 0.05


class _GivenUp(BaseException):
    pass


def run_briefly(work: Callable[[], object], cpu_s: float, wall_s: float, is_in_the_way: Callable[[], bool]) -> None:
    """On the main thread. `wall_s` ends a wait for somebody else's lock."""
    is_over = threading.Event()
    until_cpu_s, until_s = time.process_time() + cpu_s, time.monotonic() + wall_s

    def give_up(*_: object) -> None:
        if not is_over.is_set():
            raise _GivenUp

    def watch(worker: int) -> None:
        while not is_over.wait(_LOOK_EVERY_S):
            if time.process_time() > until_cpu_s or time.monotonic() > until_s or is_in_the_way():
                signal.pthread_kill(worker, signal.SIGVTALRM)
                return

    signal.signal(signal.SIGVTALRM, give_up)
    watcher = threading.Thread(target=watch, args=[threading.get_ident()], name="limit")
    with suppress(_GivenUp):
        try:
            watcher.start()
            work()
        finally:
            is_over.set()
            watcher.join()
