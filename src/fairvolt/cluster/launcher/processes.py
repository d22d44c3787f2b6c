"""The child processes of a run on one machine: starting, watching, hurting and ending them."""

import json
import math
import os
import selectors
import shutil
import signal
import time
from collections.abc import Iterator
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path
from typing import IO, Any

from fairvolt.cluster.children import Child, Nursery, Words
from fairvolt.wire.folder import ClusterFolder
from fairvolt.workers import job_count

_GRID_WAIT_S = 600  # a host that cannot start exits, and that ends the run sooner
_STOP_S = 10.0
_LOG_BYTES = 256_000
_LONGEST_BACKOFF_S = 5.0
_SETTLED_S = 10.0
_CROWD_PER_CORE = 8
_CROWD_NICENESS = 12


@dataclass
class _Host:
    process: Child | None = None
    started_s: float = 0.0
    start_at_s: float = 0.0
    thaw_at_s: float = math.inf
    backoff_s: float = 0.0


@dataclass(frozen=True)
class Death:
    host: int
    code: int
    down_s: float


class Processes:
    """Use it from the main thread only: on Linux a child dies with the thread that started it."""

    def __init__(self, folder: ClusterFolder, out: Path) -> None:
        plan = folder.plan()
        self._folder, self._out = folder, out
        self.logs = folder.path / "logs"
        self.logs.mkdir()
        self.hosts = [_Host() for _ in range(plan["hosts"])]
        # Among hundreds of equals the physics would get too little time, and hosts can skip ticks while it cannot.
        self._crowded = plan["hosts"] > _CROWD_PER_CORE * job_count(None)
        self.grids: list[Child] = []
        self._nurseries = {role: Nursery(f"{__package__}.warm_up:{role}s", folder.path) for role in ("host", "grid")}
        self._leash, self._leash_end = os.pipe()
        self._selector = selectors.DefaultSelector()
        self._unfinished_lines: dict[int, bytes] = {}

    def log_path(self, role: str, index: int) -> Path:
        return self.logs / f"{role}-{index}.jsonl"

    def start_grid(self, index: int, watch_fd: int | None) -> None:
        """The next one, or one that has died."""
        options: list[str | int] = ["--out", str(self._out), "--wait-s", str(_GRID_WAIT_S)]
        options += ["--watch-fd", watch_fd] if watch_fd else []
        news_fd, its_end = os.pipe()
        with open(its_end, "wb") as output:
            self.grids[index : index + 1] = [self._spawn("grid", index, options, output)]
        self._selector.register(news_fd, selectors.EVENT_READ, index)

    def roll_logs(self) -> None:
        """Each keeps its last part beside it. It is copied, since a host holds its log open."""
        for path in self.logs.glob("*.jsonl"):
            with suppress(OSError):
                if path.stat().st_size > _LOG_BYTES:
                    shutil.copyfile(path, path.with_suffix(".jsonl.1"))
                    os.truncate(path, 0)

    def tend_hosts(self, now_s: float) -> list[Death]:
        """Start and thaw those whose time has come. Returns those that have died unbidden."""
        deaths = []
        for index, host in enumerate(self.hosts):
            if host.process and (code := host.process.poll()) is not None:
                quick = now_s - host.started_s < _SETTLED_S and code >= 0
                host.backoff_s = min(2 * host.backoff_s + 0.25, _LONGEST_BACKOFF_S) if quick else 0.0
                host.process, host.start_at_s, host.thaw_at_s = None, now_s + host.backoff_s, math.inf
                deaths.append(Death(index, code, host.backoff_s))
            if host.process is None and now_s >= host.start_at_s:
                with self.log_path("host", index).open("ab", buffering=0) as log:
                    launched = {"time": round(time.time(), 3), "level": "info", "host": index, "event": "launched"}
                    log.write(json.dumps(launched).encode() + b"\n")
                    host.process, host.started_s = self._spawn("host", index, [], log), now_s
                if self._crowded:
                    with suppress(OSError):
                        os.setpriority(os.PRIO_PROCESS, host.process.pid, min(os.nice(0) + _CROWD_NICENESS, 19))
            elif host.process and now_s >= host.thaw_at_s:
                host.process.send_signal(signal.SIGCONT)
                host.thaw_at_s = math.inf
        return deaths

    def hurt(self, kind: str, indexes: list[int], until_s: float) -> None:
        """kill, wipe or freeze."""
        hosts = {index: self.hosts[index] for index in indexes}
        for host in hosts.values():
            if host.process:
                host.process.send_signal(signal.SIGSTOP if kind == "freeze" else signal.SIGKILL)
        for index, host in hosts.items():
            frozen_until_s = host.thaw_at_s if math.isfinite(host.thaw_at_s) else 0.0
            if kind == "freeze" and host.process:
                host.thaw_at_s = max(until_s, frozen_until_s)
                continue
            if host.process:
                host.process.wait()
            host.process, host.thaw_at_s = None, math.inf
            host.start_at_s = max(host.start_at_s, until_s, frozen_until_s)
            if kind == "wipe":
                shutil.rmtree(self._folder.data_path("host", index), ignore_errors=True)

    @property
    def hosts_up(self) -> int:
        return sum(host.process is not None and math.isinf(host.thaw_at_s) for host in self.hosts)

    def grid_news(self, timeout_s: float) -> Iterator[dict[str, Any]]:
        """What the grid processes and their recorders have logged."""
        for key, _ in self._selector.select(timeout_s):
            text = os.read(key.fd, 1 << 16)
            if not text:
                self._selector.unregister(key.fd)
                os.close(key.fd)
            with suppress(OSError), self.log_path("grid", key.data).open("ab") as log:
                log.write(text)
            *lines, self._unfinished_lines[key.fd] = (self._unfinished_lines.get(key.fd, b"") + text).split(b"\n")
            if not text:  # its number will be used again
                del self._unfinished_lines[key.fd]
            yield from _entries(lines)

    def last_words(self, role: str, index: int) -> str:
        """The end of what a process printed outside its log lines, such as why it could not start."""
        with suppress(OSError):
            lines = self.log_path(role, index).read_text(errors="replace").splitlines()
            return next((line for line in reversed(lines) if not line.startswith("{")), "")
        return ""

    def close(self) -> None:
        """Returns once every child has gone, and the recorders, which hold the grids' output open, have too."""
        deadline_s = _ask_to_stop(self.grids)  # first, or their last ticks would show every controller dead
        while self._selector.get_map() and time.monotonic() < deadline_s:
            list(self.grid_news(0.1))
        for key in self._selector.get_map().values():
            with suppress(ProcessLookupError, PermissionError):
                os.killpg(self.grids[key.data].pid, signal.SIGKILL)
            os.close(key.fd)
        deadline_s = _ask_to_stop(hosts := [host.process for host in self.hosts if host.process])
        for child in (*self.grids, *hosts):
            while child.poll() is None and time.monotonic() < deadline_s:
                time.sleep(0.01)
            child.send_signal(signal.SIGKILL)
            child.wait()
        for nursery in self._nurseries.values():
            nursery.close()
        self._selector.close()
        os.close(self._leash)
        os.close(self._leash_end)

    def _spawn(self, role: str, index: int, options: Words, output: IO[bytes]) -> Child:
        """In a group of its own, so that Ctrl-C reaches only the launcher, which then stops things in order."""
        words = ["-m", "fairvolt", role, str(self._folder.path), "--index", str(index), "--die-with-parent", *options]
        return self._nurseries[role].start(words, {0: self._leash, 1: output.fileno(), 2: output.fileno()})


def _ask_to_stop(children: list[Child]) -> float:
    """Returns the deadline."""
    for child in children:
        child.send_signal(signal.SIGTERM)
        child.send_signal(signal.SIGCONT)
    return time.monotonic() + _STOP_S


def read_log(path: Path) -> list[dict[str, Any]]:
    return list(_entries(path.read_bytes().splitlines()))


def _entries(lines: list[bytes]) -> Iterator[dict[str, Any]]:
    for line in lines:
        if line.startswith(b"{"):
            with suppress(ValueError):
                yield json.loads(line)
