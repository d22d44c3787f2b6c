"""Audits a run as it goes, for the dashboard alone. The verdict comes from the record, afterwards."""

import logging
import os
import sys
import threading
from collections import deque
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import Any

from fairvolt.cluster.grid_process.feed import messages
from fairvolt.cluster.launcher.backlog import Backlog
from fairvolt.cluster.launcher.live_audit import LiveAudit, RecordedFleet
from fairvolt.memory import give_memory_back
from fairvolt.record import layout
from fairvolt.record.read import sound_lines
from fairvolt.scenario.limits import MAX_EVENTS
from fairvolt.scenario.model import Event, Scenario
from fairvolt.scenario.regions import Regions
from fairvolt.units import Array
from fairvolt.web.live import Dashboard
from fairvolt.wire.service import Tail

_NICENESS = 10
_LAST_LOOK_S = 3.0

_log = logging.getLogger(__name__)


class Watch:
    def __init__(
        self,
        scenario: Scenario,
        out: Path,
        info: dict[str, Any],
        inject: Callable[[dict[str, Any]], None],
        port: int,
        hosts: Array,
    ) -> None:
        self._regions = Regions(scenario)
        regions = list(self._regions)
        self.dashboard = Dashboard(scenario, regions, info, inject, port, hosts)
        rolls, recorded = "budget_bytes" in info, RecordedFleet(out)
        self._audits = [
            LiveAudit(out, part, region, hosts[self._regions.device_rows[part]], rolls, recorded)
            for part, region in enumerate(regions)
        ]
        self._request_log, self._backlog = Tail(out / layout.REQUESTS, rolls), Backlog()
        self._events: deque[Event] = deque(maxlen=MAX_EVENTS)
        self._drained = False
        self._readers: list[threading.Thread] = []
        self._auditing = threading.Thread(target=self._audit, daemon=True)
        self._auditing.start()

    def new_pipe(self) -> int:
        """The end that one grid process's recorder writes its blocks to. The caller closes it."""
        read_end, write_end = os.pipe()
        self._readers.append(threading.Thread(target=self._read, args=(read_end,), daemon=True))
        self._readers[-1].start()
        return write_end

    def add(self, event: Event) -> None:
        self._events.append(event)

    def drain(self) -> None:
        """Nothing is shown after this."""
        while self._readers:
            self._readers.pop().join(timeout=2)
        self._backlog.close()
        self._auditing.join(timeout=2)
        self._drained = True
        self._auditing.join()

    def close(self) -> None:
        """Tells whoever watches a run that has no verdict that it was cut short."""
        try:
            self.drain()
            self.dashboard.finish(None)
            self.dashboard.stay_while_viewed(_LAST_LOOK_S)
        finally:
            self.dashboard.close()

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
                self.dashboard.grow(part, audit.region, audit.hosts)
                self.dashboard.show(part, blocks, audit.findings)
                if audit.starts > starts:
                    give_memory_back()
        except Exception:
            _log.exception("the dashboard has stopped; the run goes on, and is audited at its end")

    def _tell_requests(self) -> None:
        """A client logs a request before it sends it, so the audit hears of it in time."""
        if lines := sound_lines(self._request_log.lines()):
            self.dashboard.hear(lines)
            for audit in self._audits:
                audit.hear(lines)

    def _tell_events(self) -> None:
        while self._events:
            for part, event in enumerate(self._regions.share_out(self._events.popleft())):
                self._audits[part].add(event)
                self.dashboard.add(part, event)
