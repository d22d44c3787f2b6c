"""Independent pieces of work on several cores, in processes that never outlive their parent."""

import multiprocessing
import os
import signal
import sys
import threading
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ProcessPoolExecutor
from concurrent.futures.process import BrokenProcessPool
from multiprocessing.connection import Connection
from typing import TypeVar

from fairvolt.errors import CutShort, InputError

Task = TypeVar("Task")
Result = TypeVar("Result")


def job_count(jobs: int | None) -> int:
    """None means every core that this process may use."""
    if jobs is None:
        return len(os.sched_getaffinity(0)) if sys.platform == "linux" else os.cpu_count() or 1
    if jobs < 1:
        raise InputError(f"jobs: need at least 1, not {jobs}")
    return jobs


def in_parallel(work: Callable[[Task], Result], tasks: Sequence[Task], jobs: int | None) -> Iterator[Result]:
    """The results in the order of the tasks. With one job or one task, no process is started."""
    jobs = min(job_count(jobs), len(tasks))
    if jobs <= 1:
        yield from map(work, tasks)
        return
    # A forked worker starts at once, and needs no `if __name__ == "__main__"` in a user's script.
    context = multiprocessing.get_context("fork" if sys.platform == "linux" else None)
    lifeline, held = context.Pipe(duplex=False)
    with lifeline, held, ProcessPoolExecutor(jobs, context, _follow_parent, (lifeline, held)) as pool:
        try:
            futures = [pool.submit(work, task) for task in tasks][::-1]
            while futures:
                yield futures.pop().result()
        except BrokenProcessPool as error:
            raise CutShort("a worker process was killed, perhaps for lack of memory; fewer --jobs need less") from error
        except BaseException:
            held.close()
            raise


def _follow_parent(lifeline: Connection, held: Connection) -> None:
    def exit_when_let_go() -> None:
        lifeline.poll(None)
        os._exit(1)

    signal.signal(signal.SIGINT, signal.SIG_IGN)
    held.close()
    threading.Thread(target=exit_when_let_go, daemon=True).start()
