"""What every long-running process of a cluster needs: a log, a way to be stopped, and news from a growing file."""

import contextlib
import ctypes
import fcntl
import gc
import os
import resource
import signal
import sys
import threading
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from fairvolt.logs import json_log, log
from fairvolt.wire.disk_faults import restart_on_disk_fault
from fairvolt.wire.generations import Generations

STOP_SIGNALS = signal.SIGTERM, signal.SIGINT, signal.SIGHUP, signal.SIGUSR1
RESTART_EXIT = 1
_FENCED_EXIT = 3
_FILES_AT_FIRST = 1000
_YOUNG_COLLECTIONS_FOR_A_FULL = 2000

_PR_SET_PDEATHSIG = 1


class Tail:
    """The whole lines that a file has gained since the last look. The file need not exist yet."""

    def __init__(self, path: Path, rolls: bool = False) -> None:
        """If it `rolls`, a new file of that name has only new lines."""
        self._path, self._read_bytes, self._rolls = str(path), 0, rolls
        self._inode: int | None = None

    def lines(self) -> list[bytes]:
        try:
            if (found := os.stat(self._path)).st_ino != self._inode and self._rolls:
                self._inode, self._read_bytes = found.st_ino, 0
            if found.st_size <= self._read_bytes:
                return []
            with open(self._path, "rb") as file:
                file.seek(self._read_bytes)
                whole, newline, _ = file.read().rpartition(b"\n")
        except OSError:  # the next look tries again
            return []
        self._read_bytes += len(whole + newline)
        return [line for line in whole.split(b"\n") if line.strip()]


class Stop:
    """`asked` once SIGTERM, SIGINT or SIGHUP has come, or SIGUSR1 from a supervisor that will start it again."""

    def __init__(self) -> None:
        self.asked = self.is_by_hand = self.is_for_a_restart = False
        for number in STOP_SIGNALS:
            if number != signal.SIGHUP or signal.getsignal(number) != signal.SIG_IGN:  # respect nohup
                signal.signal(number, self._ask)

    def _ask(self, number: int, _: object) -> None:
        self.asked, self.is_by_hand = True, number == signal.SIGINT
        self.is_for_a_restart = number == signal.SIGUSR1


def must_restart(error: Exception) -> int:
    """For a process that has been running. To the command line, an `OSError` would be bad input."""
    log("must_restart", level="error", problem=str(error) if isinstance(error, OSError) else error.__doc__)
    return RESTART_EXIT


def give_way(generations: Generations, is_displaced: bool, **figures: Any) -> int:
    """For a process whose place another start has had. It `is_displaced` if that one still holds the place.

    If it does not, it may have been an earlier generation, among peers that had lost all memory of this one.
    """
    if generations.own and not (generations.why_outranked or is_displaced):
        log("must_restart", level="error", problem="another start has had its place, and has left it", **figures)
        return RESTART_EXIT
    log("fenced", level="error", problem=generations.why_outranked or "a later start has taken its place", **figures)
    return _FENCED_EXIT


def die_with_parent() -> None:
    """The parent holds our standard input open. On Linux the kernel also ends us while we are frozen."""
    if sys.platform == "linux":
        ctypes.CDLL(None).prctl(_PR_SET_PDEATHSIG, signal.SIGKILL)

    def wait() -> None:
        os.read(0, 1)
        os._exit(1)

    threading.Thread(target=wait, daemon=True).start()


def usage() -> dict[str, float]:
    """This process's processor time so far, the most memory that it has held, and how often it waited for a page."""
    used = resource.getrusage(resource.RUSAGE_SELF)
    if sys.platform == "linux":  # where ru_maxrss starts at the size of the parent
        peak_bytes = int(Path("/proc/self/status").read_bytes().partition(b"VmHWM:")[2].split()[0]) * 1024
    else:
        peak_bytes = used.ru_maxrss
    cpu_s = round(used.ru_utime + used.ru_stime, 3)
    return {"cpu_s": cpu_s, "peak_mb": round(peak_bytes / 1e6, 1), "disk_page_faults": used.ru_majflt}


@contextlib.contextmanager
def service(leashed: bool, **identity: int) -> Iterator[Stop]:
    if leashed:
        die_with_parent()
    allow_many_sockets()
    with json_log(**identity), restart_on_disk_fault():
        yield Stop()


@contextlib.contextmanager
def short_collections(is_brief: bool = False) -> Iterator[None]:
    """A full collection of garbage takes a tick or more. So it leaves out what start-up made, and is made rare.

    Not for a start that `is_brief`: to free what that made, the next would have to search all imports again.
    """
    usual = gc.get_threshold()
    if not is_brief:
        gc.freeze()
    gc.set_threshold(*usual[:2], _YOUNG_COLLECTIONS_FOR_A_FULL)
    try:
        yield
    finally:
        gc.set_threshold(*usual)
        if not is_brief:
            gc.unfreeze()


def allow_many_sockets() -> None:
    most = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    with contextlib.suppress(ValueError, OSError):
        resource.setrlimit(resource.RLIMIT_NOFILE, (min(most, 65536) if most > 0 else 10240, most))
        # Once there are threads, each growth of the kernel's table of files stalls its caller for 40 ms or more.
        os.close(fcntl.fcntl(0, fcntl.F_DUPFD, _FILES_AT_FIRST))
