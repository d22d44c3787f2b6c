"""Independent pieces of work on several cores, in processes that never outlive their parent."""

import atexit
import multiprocessing
import os
import pickle
import queue
import signal
import socket
import sys
import threading
import traceback
import warnings
from collections.abc import Callable, Generator, Iterator, Sequence
from contextlib import ExitStack, closing, contextmanager, suppress
from functools import partial
from multiprocessing.connection import wait
from multiprocessing.process import BaseProcess
from typing import Any, TypeVar

from fairvolt.errors import CutShort, InputError

Task = TypeVar("Task")
Result = TypeVar("Result")
Item = TypeVar("Item")

_KILLED = "a worker process was killed, perhaps for lack of memory; fewer --jobs need less"
_ITEMS_AHEAD = 8
_LENGTH_BYTES = 8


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
    unbegun = iter(range(len(tasks)))
    done: dict[int, Result] = {}
    with closing(on_demand(partial(_numbered, work, tasks), lambda: next(unbegun, None), jobs)) as finished:
        for wanted in range(len(tasks)):
            while wanted not in done:
                done.update([next(finished)])
            yield done.pop(wanted)


def on_demand(
    work: Callable[[Task], Result], next_task: Callable[[], Task | None], jobs: int | None
) -> Generator[tuple[Task, Result], None, None]:
    """Each task with its result, as it finishes. `next_task` is asked whenever a core is free, so that it may depend
    on the results so far; None means nothing for now. Closing the iterator ends the work that is under way.
    """
    if (jobs := job_count(jobs)) == 1:
        while (task := next_task()) is not None:
            yield task, work(task)
        return
    idle: list[socket.socket] = []
    busy: dict[socket.socket, Task] = {}
    with ExitStack() as held:
        while True:
            while len(busy) < jobs and (task := next_task()) is not None:
                line = idle.pop() if idle else held.enter_context(_worker(partial(map, work)))
                busy[line] = task
                with suppress(_Hangup):  # its missing answer says so
                    _send(line, (task,))
            if not busy:
                return
            for line in [line for line in wait(list(busy)) if isinstance(line, socket.socket)]:
                idle.append(line)
                yield busy.pop(line), _answer(line)


def piped(
    produce: Callable[[Callable[[Item], None]], Task], consume: Callable[[Iterator[Item]], Result]
) -> tuple[Task, Result]:
    """Both results. `produce` runs here and hands each item to the function it is given; `consume` on another core."""
    with _worker(partial(_once, consume)) as line:
        try:
            produced = produce(lambda item: _send(line, (item,)))
            _send(line, ())
        except _Hangup:
            _answer(line)  # which raises the reason
            raise
        return produced, _answer(line)


def start_beside_threads(process: BaseProcess) -> None:
    """Python warns of any thread at a fork, and Arrow always has some. journal/bugs/forks-beside-threads.md"""
    with warnings.catch_warnings():
        warnings.filterwarnings("ignore", "This process .* is multi-threaded", DeprecationWarning)
        process.start()


def _numbered(work: Callable[[Task], Result], tasks: Sequence[Task], index: int) -> Result:
    return work(tasks[index])


def _once(consume: Callable[[Iterator[Item]], Result], items: Iterator[Item]) -> Iterator[Result]:
    yield consume(items)


class _Hangup(Exception):
    pass


@contextmanager
def _worker(answers: Callable[[Iterator[Any]], Iterator[Any]]) -> Iterator[Any]:
    """A socket to a new process. With a line of its own, it cannot die halfway through a message and block others."""
    # A forked worker starts at once, and needs no `if __name__ == "__main__"` in a user's script.
    context: Any = multiprocessing.get_context("fork" if sys.platform == "linux" else None)
    ours, theirs = socket.socketpair()
    with ours:
        with theirs:
            process = context.Process(target=_serve, args=(answers, theirs, ours))
            start_beside_threads(process)
        atexit.register(process.kill)  # or a script that leaves results unread would wait for it for ever
        try:
            yield ours
        finally:
            atexit.unregister(process.kill)
            process.kill()
            process.join()


def _serve(answers: Callable[[Iterator[Any]], Iterator[Any]], line: socket.socket, other_end: socket.socket) -> None:
    def take_items() -> None:
        try:
            while True:
                waiting.put(_receive(line))
        finally:
            os._exit(1)  # the parent has gone

    signal.signal(signal.SIGINT, signal.SIG_IGN)
    other_end.close()
    waiting: queue.Queue[tuple] = queue.Queue(_ITEMS_AHEAD)
    threading.Thread(target=take_items, daemon=True).start()
    with suppress(_Hangup):
        try:
            for answer in answers(item for (item,) in iter(waiting.get, ())):
                with suppress(OSError):
                    sys.stdout.flush()  # a user's rule may print, and this process ends by a kill
                _send(line, (answer, None))
        except Exception as error:
            error.add_note(traceback.format_exc())
            _send(line, (None, error))


def _answer(line: socket.socket) -> Any:
    try:
        answer, error = _receive(line)
    except _Hangup:
        raise CutShort(_KILLED) from None
    if error:
        raise error
    return answer


def _send(line: socket.socket, message: tuple) -> None:
    data = pickle.dumps(message, protocol=5)
    try:
        line.sendall(len(data).to_bytes(_LENGTH_BYTES))
        line.sendall(data)
    except ConnectionError:
        raise _Hangup from None


def _receive(line: socket.socket) -> tuple:
    """Whole messages in one system call: a thread that read in pieces would wait for the interpreter after each."""

    def exactly(size: int) -> bytes:
        data = b""
        with suppress(ConnectionError):
            while len(data) < size and (more := line.recv(size - len(data), socket.MSG_WAITALL)):
                data += more
        if len(data) < size:
            raise _Hangup
        return data

    return pickle.loads(exactly(int.from_bytes(exactly(_LENGTH_BYTES))))
