"""Python processes that start at once and share most of their memory, as forks of one that has loaded what they need.

To everyone else they are ordinary children, with command lines of their own. Only Linux allows that, so elsewhere, or
once the nursery has died, each is a new interpreter. journal/decisions/a-utility-on-one-machine.md has the gain.
"""

import ctypes
import gc
import json
import os
import pkgutil
import runpy
import signal
import socket
import subprocess
import sys
import time
from collections.abc import Mapping, Sequence
from contextlib import suppress
from pathlib import Path

from fairvolt.memory import give_memory_back

Words = Sequence[str | int]  # what follows `python -P`. A number is a file descriptor, which the child is given
Streams = Mapping[int, int]  # the descriptors that become the child's 0, 1 and 2

_PYTHON = (sys.executable, "-P")
_NURSERY = "from fairvolt.cluster.children import nurse; nurse()"
_TITLE_BYTES = 4096
_PR_SET_PDEATHSIG, _PR_SET_CHILD_SUBREAPER = 1, 36
_ARGUMENTS_IN_STAT = slice(45, 47)  # after the name

_spare: list[socket.socket] = []  # to a fork of this process that waits to become its next child


class Child:
    def __init__(self, pid: int, process: subprocess.Popen | None = None) -> None:
        self.pid, self._process = pid, process
        self.returncode: int | None = None

    def poll(self) -> int | None:
        return self._reap(os.WNOHANG)

    def wait(self) -> int | None:
        return self._reap(0)

    def send_signal(self, number: int) -> None:
        if self.poll() is None:
            os.kill(self.pid, number)

    def _reap(self, options: int) -> int | None:
        if self.returncode is None and (ended := os.waitpid(self.pid, options))[0]:
            self.returncode = os.waitstatus_to_exitcode(ended[1])
            if self._process:
                self._process.returncode = self.returncode
        return self.returncode


class Nursery:
    """Calls `module:function` with a path, once. Its children get a process group each, and a spare if it says so."""

    def __init__(self, warm_up: str, path: Path) -> None:
        self._own: Child | None = None
        if sys.platform == "linux":
            self._line, theirs = socket.socketpair(type=socket.SOCK_SEQPACKET)
            with theirs:
                words: Words = ["-c", _NURSERY, theirs.fileno(), warm_up, str(path), *[""] * _TITLE_BYTES]
                self._own = _interpreter(words, dict.fromkeys(range(3), subprocess.DEVNULL), process_group=0)

    def start(self, words: Words, streams: Streams) -> Child:
        if self._own:
            _prctl(_PR_SET_CHILD_SUBREAPER, 1)  # for a moment, so as to adopt it
            try:
                if child := _ask(self._line, words, streams):
                    return child
            finally:
                _prctl(_PR_SET_CHILD_SUBREAPER, 0)
        return _interpreter(words, streams, process_group=0)

    def close(self) -> None:
        if self._own:
            self._line.close()
            self._own.send_signal(signal.SIGKILL)
            self._own.wait()


def start_helper(words: Words, streams: Streams) -> Child:
    """In this process's group."""
    if _spare:
        with _spare.pop() as line:
            if child := _ask(line, words, streams):
                return child
    return _interpreter(words, streams)


def nurse() -> None:
    """The nursery's own program. Only its children return from this."""
    _prctl(_PR_SET_PDEATHSIG, signal.SIGKILL)
    os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
    line, wants_spare = socket.socket(fileno=int(sys.argv[1])), False
    with suppress(Exception):  # a child will meet the same problem, and say so in its log
        wants_spare = pkgutil.resolve_name(sys.argv[2])(Path(sys.argv[3]))
    give_memory_back()
    gc.freeze()  # or each child's collector would write to every shared page
    while True:
        request = _Request(line)
        if not (middle := os.fork()):
            break
        request.close()
        os.waitpid(middle, 0)
    line.close()
    _be_adopted()
    os.setpgid(0, 0)
    request.accept()
    if wants_spare:
        ours, theirs = socket.socketpair(type=socket.SOCK_SEQPACKET)
        if os.fork():
            theirs.close()
            _spare.append(ours)
        else:
            ours.close()
            request.close()
            with theirs:
                request = _Request(theirs)
            request.accept()
    request.run()


class _Request:
    def __init__(self, line: socket.socket) -> None:
        text, fds, _, _ = socket.recv_fds(line, 1 << 16, 16)
        if not text:
            os._exit(0)
        self._fds, (self._words, self._targets) = fds, json.loads(text)

    def accept(self) -> None:
        """Takes its streams and its command line, and tells who asked."""
        for target in self._targets:
            os.dup2(fd := self._fds.pop(0), target)
            os.close(fd)
        answer, passed = self._fds.pop(), iter(self._fds)
        self._words = [str(next(passed)) if isinstance(word, int) else word for word in self._words]
        _set_title([*_PYTHON, *self._words])
        try:
            os.write(answer, b"%d" % os.getpid())
        except BrokenPipeError:
            os._exit(1)
        os.close(answer)

    def run(self) -> None:
        if random := sys.modules.get("numpy.random"):
            random.seed()
        # The nursery's would take a pipe for the file that they were opened on.
        sys.stdin, sys.stdout, sys.stderr = (
            open(fd, mode, 1, errors="backslashreplace", closefd=False)  # noqa: SIM115
            for fd, mode in enumerate("rww")
        )
        way, program, *rest = self._words
        sys.argv, sys.orig_argv = [way, *rest], [*_PYTHON, *self._words]
        if way == "-m":
            runpy.run_module(program, run_name="__main__")
        else:
            exec(program, {})

    def close(self) -> None:
        for fd in self._fds:
            os.close(fd)


def _ask(line: socket.socket, words: Words, streams: Streams) -> Child | None:
    """None if nobody is there."""
    answer_fd, their_end = os.pipe()
    with open(answer_fd, "rb") as answer:
        with suppress(OSError), open(their_end, "wb"):
            fds = [*streams.values(), *_passed(words), their_end]
            socket.send_fds(line, [json.dumps([words, list(streams)]).encode()], fds)
        return Child(int(pid)) if (pid := answer.read()) else None


def _interpreter(words: Words, streams: Streams, process_group: int | None = None) -> Child:
    stdin, stdout, stderr = map(streams.get, range(3))
    process = subprocess.Popen(
        [*_PYTHON, *map(str, words)],
        stdin=stdin,
        stdout=stdout,
        stderr=stderr,
        pass_fds=_passed(words),
        process_group=process_group,
    )
    return Child(process.pid, process)


def _passed(words: Words) -> list[int]:
    return [word for word in words if isinstance(word, int)]


def _be_adopted() -> None:
    """Goes on as the orphan of this process."""
    parent = os.getpid()
    if os.fork():
        os._exit(0)
    while os.getppid() == parent:
        time.sleep(0.001)


def _set_title(words: list[str]) -> None:
    """Overwrites the arguments that `ps` shows."""
    start, end = map(int, Path("/proc/self/stat").read_text().rpartition(")")[2].split()[_ARGUMENTS_IN_STAT])
    ctypes.memmove(start, b"\0".join(map(os.fsencode, words))[: end - start - 1].ljust(end - start, b"\0"), end - start)


def _prctl(option: int, value: int) -> None:
    ctypes.CDLL(None).prctl(option, value)
