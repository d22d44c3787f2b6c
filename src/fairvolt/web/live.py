"""The dashboard of a run in progress. While no browser is watching it only keeps the history."""

import json
import logging
import math
import secrets
import threading
import time
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import contextmanager
from dataclasses import replace
from functools import cache
from typing import Any

import numpy as np

from fairvolt.audit.findings import Findings
from fairvolt.audit.summary import summarize
from fairvolt.errors import InputError
from fairvolt.grid.block import Block
from fairvolt.scenario.model import Event, Scenario
from fairvolt.units import TICKS_PER_S, Array
from fairvolt.web.bus_history import BusHistory
from fairvolt.web.buttons import event_for
from fairvolt.web.events import events_for_page
from fairvolt.web.film import Camera, Frame, film_for_page
from fairvolt.web.page import dashboard_page
from fairvolt.web.server import Routes, Server
from fairvolt.web.standing import standing_for_page
from fairvolt.web.switches import Moves, moves_for_page
from fairvolt.web.trends import trends_for_page
from fairvolt.web.world import World

_WATCHED_FOR_S = 10.0
_TICKS_BETWEEN_FRAMES = 10
_PRESENT_FOR_S = 3.0  # a page asks more often than this, even while it reloads
_HIDDEN_WAIT_S = 1.0  # a hidden tab's timers are throttled, so it waits here instead
_MOST_NAMES = 8
_LAST_PRESS_S = 2.0  # before the end

RUNNING, AUDITING, FINISHED, CUT_SHORT = "running", "auditing", "finished", "cut short"
_TOO_LATE = {AUDITING: "The run is over, and is being audited.", CUT_SHORT: "The run was cut short."}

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
        hosts: Array | None = None,
    ) -> None:
        self._regions, self._info, self._inject = regions, info, inject
        self._world = cache(lambda: World(regions, hosts))
        self._events = [list(region.events) for region in regions]
        self._grown = list(regions)
        self._cameras: dict[int, Camera] = {}
        self._latest: list[tuple[Frame, Findings] | None] = [None] * len(regions)
        self._unseen: dict[int, tuple[Block, Callable[[], Findings]]] = {}
        self._summary: Mapping[str, Any] | None = None
        self._moves = [Moves(region) for region in regions]
        self._first_bus = np.cumsum([0, *(len(region.buses) for region in regions)])
        self._histories = [BusHistory(region, self._first_bus[-1]) for region in regions]
        self._phase, self._now_s, self._run = RUNNING, 0.0, secrets.token_hex(4)
        self._asked_s = self._present_s = -math.inf
        self._broken = False
        self._building = threading.Lock()
        self._state = ("", b"")
        self._ended = threading.Event()
        world = cache(lambda: _json(self._world().for_page(info) | {"run": self._run}))
        routes = Routes(dashboard_page(scenario.name), world, self._answer_state, self._answer_history, self._press)
        self._server = Server(port, routes)
        self.url = self._server.url

    def show(self, region: int, block: Block, findings: Callable[[], Findings], grown: Scenario | None = None) -> None:
        """Offers the block that this region's auditor has just been fed. `grown` has any devices installed since."""
        if grown and len(grown.devices) > len(self._grown[region].devices):
            self._grown[region] = grown
            self._cameras.pop(region, None)
        self._unseen[region] = block, findings
        self._now_s = (block.first_tick + len(block)) / TICKS_PER_S
        self._moves[region].note(block)
        if not self._broken:
            with self._drawing():
                self._histories[region].note(block, self._camera(region))
        latest = self._latest[region]
        if self._watched() and (not latest or block.first_tick + len(block) > latest[0].tick + _TICKS_BETWEEN_FRAMES):
            self._take_frame(region)

    def add(self, region: int, event: Event) -> None:
        self._events[region].append(event)
        if region in self._cameras:
            self._cameras[region].add(event)

    def begin_audit(self) -> None:
        """Call it after the last `show`."""
        self._phase = AUDITING

    def finish(self, summary: Mapping[str, Any] | None) -> None:
        """With the final audit, or None for a run that was cut short. Call it after the last `show`."""
        if not self._ended.is_set():
            self._summary, self._phase = summary, FINISHED if summary else CUT_SHORT
            self._ended.set()

    @property
    def has_viewer(self) -> bool:
        return time.monotonic() - self._present_s < _PRESENT_FOR_S

    def stay_while_viewed(self, longest_s: float) -> None:
        until_s = time.monotonic() + longest_s
        while self.has_viewer and time.monotonic() < until_s:
            time.sleep(0.1)

    def close(self) -> None:
        self._server.close()

    def _watched(self) -> bool:
        return time.monotonic() - self._asked_s < _WATCHED_FOR_S and not self._broken

    @contextmanager
    def _drawing(self) -> Iterator[None]:
        try:
            yield
        except Exception:
            self._broken = True
            _log.exception("the dashboard has stopped drawing; the run and its audit go on")

    def _camera(self, region: int) -> Camera:
        if region not in self._cameras:
            first, grown = self._regions[region], self._grown[region]
            self._cameras[region] = Camera(replace(grown, events=first.events), len(first.devices))
            for event in self._events[region][len(first.events) :]:
                self._cameras[region].add(event)
        return self._cameras[region]

    def _take_frame(self, region: int) -> None:
        block, findings = self._unseen.pop(region)
        with self._drawing():
            found = findings()
            self._latest[region] = self._camera(region).take(block, len(block) - 1, found.now.device_group), found

    def _answer_history(self, asked: str) -> bytes:
        if not (asked.isdecimal() and len(asked) < 10 and int(asked) < self._first_bus[-1]):
            raise InputError(f"The bus must be a whole number from 0 to {self._first_bus[-1] - 1}.")
        region = int(np.searchsorted(self._first_bus, int(asked), side="right")) - 1
        return _json(self._histories[region].for_page(int(asked) - self._first_bus[region]))

    def _answer_state(self, after: str) -> bytes:
        self._present_s = time.monotonic()
        if after == "hidden":
            self._ended.wait(_HIDDEN_WAIT_S)
            return _json({"run": self._run, "phase": self._phase})
        self._asked_s = time.monotonic()
        with self._building:
            phase = self._phase
            if phase != RUNNING:  # no `show` will come to take them
                for region in list(self._unseen):
                    self._take_frame(region)
            latest = [shot for shot in self._latest if shot]
            latest = latest if len(latest) == len(self._regions) else []
            news = {"run": self._run, "phase": phase, "broken": self._broken}
            serial = f"{min((frame.tick for frame, _ in latest), default='')}{f'-{phase}' * (phase != RUNNING)}"
            if serial == after or not serial:
                return _json(news)
            if serial != self._state[0]:
                self._state = serial, _json({**news, "serial": serial, **self._describe(latest, phase)})
            return self._state[1]

    def _describe(self, latest: Sequence[tuple[Frame, Findings]], phase: str) -> dict[str, Any]:
        """The final verdict needs no picture."""
        told: dict[str, Any] = {"events": events_for_page(self._regions, self._events)}
        findings, summary = [found for _, found in latest], self._summary if phase == FINISHED else None
        shown_s = min((frame.tick + 1 for frame, _ in latest), default=0) / TICKS_PER_S
        if summary or findings:
            told["standing"] = standing_for_page(summary or self._summary_so_far(findings))
            for verdict in told["standing"]["verdicts"]:
                verdict["buses"] = verdict["buses"][:_MOST_NAMES]
        if summary and shown_s < self._regions[0].duration_s - 1:
            remark = f"The pictures stopped at {shown_s:g} s. The verdict is of the whole run, as is the report."
            told["standing"]["remarks"].append(remark)
        if findings:
            told["film"] = film_for_page([[frame] for frame, _ in latest])
            told["trends"] = trends_for_page(self._world(), [found.series for found in findings])
            told["moves"] = moves_for_page(self._moves)
        return told

    def _summary_so_far(self, findings: Sequence[Findings]) -> dict[str, Any]:
        summary = summarize(findings, [], {**self._info, "live": True})
        detail = f"{summary['restarts']:,} restarts; operator requests are judged when the run ends"
        summary["promises"]["durability"]["detail"] = detail
        return summary

    def _press(self, request: Any) -> str:
        if self._phase != RUNNING:
            raise InputError(_TOO_LATE.get(self._phase, "The run has finished."))
        if self._now_s + _LAST_PRESS_S >= self._regions[0].duration_s:
            raise InputError("The run ends before that could happen.")
        table, answer = event_for(request, self._world(), self._info.get("hosts", 0), self._events, self._now_s)
        self._inject(table)
        return answer


def _json(data: Mapping[str, Any]) -> bytes:
    return json.dumps(data, allow_nan=False, separators=(",", ":")).encode()
