"""The dashboard of a run in progress. It does no work while no browser is watching."""

import json
import logging
import math
import threading
import time
from collections.abc import Callable, Mapping, Sequence
from functools import cache
from typing import Any

from fairvolt.audit.findings import Findings
from fairvolt.audit.summary import summarize
from fairvolt.errors import InputError
from fairvolt.grid.block import Block
from fairvolt.scenario.model import Event, Scenario
from fairvolt.web.buttons import event_for
from fairvolt.web.film import Camera, Frame, film_for_page
from fairvolt.web.page import dashboard_page
from fairvolt.web.server import Routes, Server
from fairvolt.web.standing import standing_for_page
from fairvolt.web.trends import trends_for_page
from fairvolt.web.world import World

_WATCHED_FOR_S = 10.0
_TICKS_BETWEEN_FRAMES = 10
_LAST_LOOK_S = 2.0
_FINAL = "-final"  # ends the serial of the last state

_log = logging.getLogger(__name__)


class Dashboard:
    """`show` and `add` are called from one thread, which they never make wait for a browser.

    `inject` gets the table of an event, without its time, from another thread. It may raise InputError.
    """

    def __init__(
        self,
        scenario: Scenario,
        regions: Sequence[Scenario],
        info: Mapping[str, Any],
        inject: Callable[[dict[str, Any]], None],
        port: int = 0,
    ) -> None:
        self._regions, self._info, self._inject = regions, info, inject
        self._world = cache(lambda: World(regions))
        self._events = [list(region.events) for region in regions]
        self._cameras: dict[int, Camera] = {}
        self._latest: list[tuple[Frame, Findings] | None] = [None] * len(regions)
        self._unseen: dict[int, tuple[Block, Callable[[], Findings]]] = {}
        self._summary: Mapping[str, Any] | None = None
        self._asked_s = -math.inf
        self._broken = False
        self._building = threading.Lock()
        self._state = ("", b"")
        self._end_seen = threading.Event()
        world = cache(lambda: _json(self._world().for_page(info)))
        self._server = Server(port, Routes(dashboard_page(scenario.name), world, self._answer_state, self._press))
        self.url = self._server.url

    def show(self, region: int, block: Block, findings: Callable[[], Findings]) -> None:
        """Offers the block that this region's auditor has just been fed."""
        self._unseen[region] = block, findings
        latest = self._latest[region]
        if self._watched() and (not latest or block.first_tick + len(block) > latest[0].tick + _TICKS_BETWEEN_FRAMES):
            self._take_frame(region)

    def add(self, region: int, event: Event) -> None:
        self._events[region].append(event)
        if region in self._cameras:
            self._cameras[region].add(event)

    def finish(self, summary: Mapping[str, Any]) -> None:
        """Shows the run's last tick and its final audit. Call it after the last `show`."""
        if self._watched():
            for region in list(self._unseen):
                self._take_frame(region)
        self._summary = summary

    def close(self) -> None:
        if self._summary is not None and self._watched():
            self._end_seen.wait(_LAST_LOOK_S)
        self._server.close()

    def _watched(self) -> bool:
        return time.monotonic() - self._asked_s < _WATCHED_FOR_S and not self._broken

    def _take_frame(self, region: int) -> None:
        block, findings = self._unseen.pop(region)
        try:
            if region not in self._cameras:
                self._cameras[region] = Camera(self._regions[region])
                for event in self._events[region][len(self._regions[region].events) :]:
                    self._cameras[region].add(event)
            found = findings()
            self._latest[region] = self._cameras[region].take(block, len(block) - 1, found.now.device_group), found
        except Exception:
            self._broken = True
            _log.exception("the dashboard has stopped drawing; the run and its audit go on")

    def _answer_state(self, after: str) -> bytes:
        self._asked_s = time.monotonic()
        if after.endswith(_FINAL):
            self._end_seen.set()
        with self._building:
            summary = self._summary
            latest = [shot for shot in self._latest if shot]
            finished = summary is not None
            news = {"finished": finished, "broken": self._broken}
            if len(latest) < len(self._regions):
                return _json(news)
            serial = f"{min(frame.tick for frame, _ in latest)}{_FINAL * finished}"
            if serial == after:
                return _json(news)
            if serial != self._state[0]:
                self._state = serial, _json({**news, "serial": serial, **self._describe(latest, summary)})
            return self._state[1]

    def _describe(self, latest: Sequence[tuple[Frame, Findings]], summary: Mapping[str, Any] | None) -> dict[str, Any]:
        findings = [found for _, found in latest]
        return {
            "film": film_for_page([[frame] for frame, _ in latest]),
            "trends": trends_for_page(self._world(), [found.series for found in findings]),
            "standing": standing_for_page(summary or self._summary_so_far(findings)),
            "events": self._world().events_for_page(self._events),
        }

    def _summary_so_far(self, findings: Sequence[Findings]) -> dict[str, Any]:
        summary = summarize(findings, [], {**self._info, "live": True})
        detail = f"{summary['restarts']:,} restarts; operator requests are judged when the run ends"
        summary["promises"]["durability"]["detail"] = detail
        return summary

    def _press(self, request: Any) -> str:
        if self._summary is not None:
            raise InputError("The run has finished.")
        table, answer = event_for(request, self._world(), self._info.get("hosts", 0))
        self._inject(table)
        return answer


def _json(data: Mapping[str, Any]) -> bytes:
    return json.dumps(data, allow_nan=False, separators=(",", ":")).encode()
