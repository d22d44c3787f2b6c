"""Independent pieces of work on several cores, in processes that never outlive their parent."""

import multiprocessing
import os
import pickle
import queue
import signal
import socket
import sys
import threading
import traceback
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ProcessPoolExecutor
from concurrent.futures.process import BrokenProcessPool
from contextlib import suppress
from multiprocessing.connection import Connection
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
    context = _context()
    lifeline, held = context.Pipe(duplex=False)
    with lifeline, held, ProcessPoolExecutor(jobs, context, _follow_parent, (lifeline, held)) as pool:
        try:
            futures = [pool.submit(work, task) for task in tasks][::-1]
            while futures:
                yield futures.pop().result()
        except BrokenProcessPool as error:
            raise CutShort(_KILLED) from error
        except BaseException:
            held.close()
            raise


def piped(
    produce: Callable[[Callable[[Item], None]], Task], consume: Callable[[Iterator[Item]], Result]
) -> tuple[Task, Result]:
    """Both results. `produce` runs here and hands each item to the function it is given; `consume` on another core."""
    ours, theirs = socket.socketpair()
    consumer = _context().Process(target=_consume, args=(consume, theirs, ours))
    with ours:
        with theirs:
            consumer.start()
        try:
            try:
                produced = produce(lambda item: _send(ours, (item,)))
                _send(ours, ())
            except _Hangup:
                produced = None  # its answer says why
            try:
                consumed, error = _receive(ours)
            except _Hangup:
                raise CutShort(_KILLED) from None
        finally:
            consumer.kill()
            consumer.join()
    if error:
        raise error
    return produced, consumed  # type: ignore[return-value]


class _Hangup(Exception):
    pass


def _consume(consume: Callable[[Iterator[Any]], Any], line: socket.socket, other_end: socket.socket) -> None:
    def take_items() -> None:
        try:
            while True:
                waiting.put(_receive(line))
        finally:
            os._exit(1)  # the producer has gone

    signal.signal(signal.SIGINT, signal.SIG_IGN)
    other_end.close()
    waiting: queue.Queue[tuple] = queue.Queue(_ITEMS_AHEAD)
    threading.Thread(target=take_items, daemon=True).start()
    answer: tuple[Any, Exception | None]
    try:
        answer = consume(item for (item,) in iter(waiting.get, ())), None
    except Exception as error:
        error.add_note(traceback.format_exc())
        answer = None, error
    with suppress(_Hangup):
        _send(line, answer)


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


def _context() -> Any:
    # A forked worker starts at once, and needs no `if __name__ == "__main__"` in a user's script.
    return multiprocessing.get_context("fork" if sys.platform == "linux" else None)


def _follow_parent(lifeline: Connection, held: Connection) -> None:
    def exit_when_let_go() -> None:
        lifeline.poll(None)
        os._exit(1)

    signal.signal(signal.SIGINT, signal.SIG_IGN)
    held.close()
    threading.Thread(target=exit_when_let_go, daemon=True).start()
