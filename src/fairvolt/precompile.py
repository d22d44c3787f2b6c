"""The first use of an installation compiles its kernels. That is a minute or two of work, so cores share it."""

import multiprocessing
import os
import resource
import signal
import sys
import threading
from collections.abc import Iterator
from contextlib import ExitStack, closing, contextmanager

from fairvolt.compiled import load_kernels, uncompiled_kernels
from fairvolt.logs import log
from fairvolt.progress import Progress
from fairvolt.workers import job_count, on_demand, start_beside_threads

_MOST_JOBS = 8  # each takes up to 400 MB
_MOST_GROWTH_KB = 100_000  # the compiler gives nothing back


def precompile(jobs: int | None = None) -> None:
    """Those of every module imported so far, for any process to load."""
    if missing := uncompiled_kernels():
        unbegun, jobs = iter(range(len(missing))), min(job_count(jobs), _MOST_JOBS)
        done = on_demand(lambda at: missing[at].load(), lambda: next(unbegun, None), jobs)
        with Progress("Compiling, only this once", len(missing)) as progress, closing(done):
            for _ in done:
                progress.advance()


def ready_kernels() -> None:
    """For a process that is about to keep real time."""
    with _compiling():
        precompile()
        load_kernels()


def ready_kernels_frugally() -> None:
    """The same on a small box: one process at a time compiles, and makes way for another once it has grown."""
    left = None
    with _compiling():
        while sys.platform == "linux" and (missing := len(uncompiled_kernels())) and missing != left:
            left, compiler = missing, multiprocessing.get_context("fork").Process(target=_compile_some, daemon=True)
            start_beside_threads(compiler)
            compiler.join()
        load_kernels()


@contextmanager
def _compiling() -> Iterator[None]:
    """A service says why it is slow to start. It holds nothing yet, so a signal may end it at once."""
    with ExitStack() as held:
        if missing := uncompiled_kernels():
            for number in (signal.SIGTERM, signal.SIGINT) * (threading.current_thread() is threading.main_thread()):
                held.callback(signal.signal, number, signal.signal(number, signal.SIG_DFL))
            log("compiling", kernels=len(missing), advice="only this once, for a minute or two")
        yield


def _compile_some() -> None:
    most_kb, parent = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss + _MOST_GROWTH_KB, os.getppid()
    for each in uncompiled_kernels():
        each.load()
        if resource.getrusage(resource.RUSAGE_SELF).ru_maxrss > most_kb or os.getppid() != parent:
            return
