"""For work that is safe to cut short anywhere. Processor time, so that a busy machine gets as much of it done."""

import signal
from collections.abc import Iterator
from contextlib import contextmanager, suppress


class _Spent(BaseException):
    pass


@contextmanager
def given_up_after(cpu_s: float) -> Iterator[None]:
    def give_up(*_: object) -> None:
        raise _Spent

    signal.signal(signal.SIGVTALRM, give_up)
    with suppress(_Spent):
        signal.setitimer(signal.ITIMER_VIRTUAL, cpu_s)
        try:
            yield
        finally:
            signal.setitimer(signal.ITIMER_VIRTUAL, 0)
