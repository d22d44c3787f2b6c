"""`Auditing` in a process of its own, which knows only its own regions. One interpreter cannot audit a large fleet.

It ends when its input does.
"""

import gc
import logging
import os
import signal
import socket
import sys
import threading
from collections.abc import Callable, Mapping
from contextlib import suppress

from fairvolt.cluster.children import start_helper
from fairvolt.cluster.grid_process.feed import Feed, messages
from fairvolt.cluster.launcher.auditing import Assignment, Auditing
from fairvolt.compiled import load_kernels
from fairvolt.memory import give_memory_back
from fairvolt.scenario.model import Event
from fairvolt.web.viewfinders import Sighting, Viewfinders

_MAIN = "from fairvolt.cluster.launcher.auditor_process import main; main()"
_MOST_WAITING = 200  # sightings
_PATIENCE_S = 15.0

_log = logging.getLogger(__name__)


class AuditorProcess:
    """As the launcher sees it. No call but `drain` waits for it."""

    def __init__(
        self, given: Assignment, tell: Callable[[int, Sighting], None], is_watched: Callable[[], bool]
    ) -> None:
        (its_input, input_fd), (output_fd, its_output) = os.pipe(), os.pipe()
        self._pipes, its_pipes = socket.socketpair()
        self._child = start_helper(["-c", _MAIN, its_output, its_pipes.fileno()], {0: its_input})
        for fd in (its_input, its_output, its_pipes.detach()):
            os.close(fd)
        self._feed, self._is_ending = Feed(os.fdopen(input_fd, "wb"), 0, waits=False), False
        self._feed.put(given)
        self._listener = threading.Thread(target=self._listen, args=(output_fd, tell, is_watched), daemon=True)
        self._listener.start()

    def read(self, read_end: int) -> None:
        with suppress(OSError):  # a recorder does without a watcher that has died
            socket.send_fds(self._pipes, [b"."], [read_end])
        os.close(read_end)

    def add(self, shares: Mapping[int, Event]) -> None:
        self._feed.put("event", shares)

    def drain(self) -> None:
        if not self._is_ending:
            self._is_ending = True
            self._pipes.close()
            self._feed.close(0)
            self._listener.join(_PATIENCE_S)
            self._child.send_signal(signal.SIGKILL)
            self._child.wait()
            self._listener.join()

    def _listen(self, output_fd: int, tell: Callable[[int, Sighting], None], is_watched: Callable[[], bool]) -> None:
        was_watched = False
        with os.fdopen(output_fd, "rb") as pipe:
            for region, sighting in messages(pipe):
                tell(region, sighting)
                if is_watched() != was_watched:
                    self._feed.put("watched", was_watched := not was_watched)
        if not self._is_ending:
            _log.error("a live audit has died, and the dashboard stands still; the run is audited at its end")


def main() -> None:
    for number in (signal.SIGTERM, signal.SIGINT, signal.SIGHUP):
        signal.signal(number, signal.SIG_IGN)
    output_fd, pipes_fd = map(int, sys.argv[1:])
    inbox, output, is_watched = messages(sys.stdin.buffer), Feed(os.fdopen(output_fd, "wb"), _MOST_WAITING), False
    for (given,) in inbox:
        load_kernels()
        viewfinders = Viewfinders(given.regions, given.rolls, output.put, lambda: is_watched)  # noqa: B023
        auditing = Auditing(given, viewfinders)
        give_memory_back()
        gc.freeze()
        (taker := threading.Thread(target=_take_pipes, args=(pipes_fd, auditing), daemon=True)).start()
        for kind, news in inbox:
            if kind == "event":
                auditing.add(news)
            else:
                is_watched = news
        taker.join()
        auditing.drain()
        viewfinders.take_last_pictures()
        output.close()
    os._exit(0)


def _take_pipes(pipes_fd: int, auditing: Auditing) -> None:
    with socket.socket(fileno=pipes_fd) as line:
        while fds := socket.recv_fds(line, 1, 1)[1]:
            auditing.read(*fds)
