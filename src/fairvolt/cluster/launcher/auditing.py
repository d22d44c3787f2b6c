"""The live audits of some regions, on a thread that gives way to all that keeps real time."""

import logging
import os
import sys
import threading
from collections import deque
from collections.abc import Callable, Mapping, Sequence
from contextlib import suppress
from pathlib import Path
from typing import Any, NamedTuple, Protocol

from fairvolt.audit.results.findings import Findings
from fairvolt.cluster.grid_process.feed import messages
from fairvolt.cluster.launcher.backlog import Backlog
from fairvolt.cluster.launcher.live_audit import LiveAudit, RecordedFleet
from fairvolt.grid.block import Block
from fairvolt.memory import give_memory_back
from fairvolt.record import layout
from fairvolt.record.read import sound_lines
from fairvolt.scenario.limits import MAX_EVENTS
from fairvolt.scenario.model import Event, Scenario
from fairvolt.units import Array
from fairvolt.wire.service import Tail

_NICENESS = 15

_log = logging.getLogger(__name__)


class Assignment(NamedTuple):
    """The regions to audit, and their devices' hosts, by their numbers."""

    out: Path
    rolls: bool
    regions: Mapping[int, Scenario]
    hosts: Mapping[int, Array]


class Screen(Protocol):
    def grow(self, region: int, grown: Scenario, hosts: Array) -> None: ...
    def add(self, region: int, event: Event) -> None: ...
    def show(self, region: int, blocks: Sequence[Block], findings: Callable[[], Findings]) -> None: ...


class Auditing:
    def __init__(
        self, given: Assignment, screen: Screen, hear: Callable[[Sequence[Mapping[str, Any]]], object] = len
    ) -> None:
        """`hear` gets what the operators log."""
        self._screen, self._hear, recorded = screen, hear, RecordedFleet(given.out, given.regions.keys())
        self._audits = {
            part: LiveAudit(given.out, part, region, given.hosts[part], given.rolls, recorded)
            for part, region in given.regions.items()
        }
        self._request_log, self._backlog = Tail(given.out / layout.REQUESTS, given.rolls), Backlog()
        self._events: deque[Mapping[int, Event]] = deque(maxlen=MAX_EVENTS)
        self._drained = False
        self._readers: list[threading.Thread] = []
        self._thread = threading.Thread(target=self._audit, daemon=True)
        self._thread.start()

    def read(self, read_end: int) -> None:
        """Takes over a pipe that a recorder writes its blocks to."""
        self._readers.append(threading.Thread(target=self._read, args=(read_end,), daemon=True))
        self._readers[-1].start()

    def add(self, shares: Mapping[int, Event]) -> None:
        """An event, as each of its regions has it."""
        self._events.append(shares)

    def drain(self) -> None:
        """Nothing is shown after this."""
        while self._readers:
            self._readers.pop().join(timeout=2)
        self._backlog.close()
        self._thread.join(timeout=2)
        self._drained = True
        self._thread.join()

    def _read(self, read_end: int) -> None:
        with os.fdopen(read_end, "rb") as pipe:
            for part, block in messages(pipe):
                self._backlog.put(part, block)

    def _audit(self) -> None:
        if sys.platform == "linux":  # where a thread has its own priority
            with suppress(OSError):
                os.setpriority(os.PRIO_PROCESS, threading.get_native_id(), _NICENESS)
        try:
            for part, blocks in self._backlog:
                if self._drained:
                    return
                self._tell_events()
                self._tell_requests()
                audit = self._audits[part]
                starts, blocks = audit.starts, audit.feed(blocks)
                self._screen.grow(part, audit.region, audit.hosts)
                self._screen.show(part, blocks, audit.findings)
                if audit.starts > starts:
                    give_memory_back()
        except Exception:
            _log.exception("the dashboard has stopped; the run goes on, and is audited at its end")

    def _tell_requests(self) -> None:
        """A client logs a request before it sends it, so the audit hears of it in time."""
        if lines := sound_lines(self._request_log.lines()):
            self._hear(lines)
            for audit in self._audits.values():
                audit.hear(lines)

    def _tell_events(self) -> None:
        while self._events:
            for part, event in self._events.popleft().items():
                self._audits[part].add(event)
                self._screen.add(part, event)
