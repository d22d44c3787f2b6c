"""The first use of an installation compiles its kernels. That is a minute or two of work, so cores share it."""

from contextlib import closing

from fairvolt.compiled import load_kernels, uncompiled_kernels
from fairvolt.progress import Progress
from fairvolt.workers import job_count, on_demand

_MOST_JOBS = 8  # each takes up to 400 MB


def precompile(jobs: int | None = None) -> None:
    """Those of every module imported so far, for any process to load. It forks, so call it before threads begin."""
    if missing := uncompiled_kernels():
        unbegun, jobs = iter(range(len(missing))), min(job_count(jobs), _MOST_JOBS)
        done = on_demand(lambda at: missing[at].load(), lambda: next(unbegun, None), jobs)
        with Progress("Compiling, only this once", len(missing)) as progress, closing(done):
            for _ in done:
                progress.advance()


def ready_kernels() -> None:
    """For a process that is about to keep real time."""
    precompile()
    load_kernels()
