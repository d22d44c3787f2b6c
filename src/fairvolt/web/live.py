"""The dashboard of a run in progress. While no browser is watching it only keeps the history."""

import json
import math
import secrets
import threading
import time
from collections.abc import Callable, Mapping, Sequence
from dataclasses import replace
from functools import cache, lru_cache
from typing import Any, NamedTuple

import numpy as np

from fairvolt.audit.durability.requests import Request, parse
from fairvolt.audit.results.findings import Findings
from fairvolt.audit.results.series_window import between, messages_by_tick
from fairvolt.audit.results.summary import request_figures, summarize
from fairvolt.audit.results.table import headline
from fairvolt.errors import InputError
from fairvolt.grid.block import Block
from fairvolt.record.rolling import LEAD_IN_TICKS, SHOWN_TICKS
from fairvolt.scenario.model import Event, Scenario
from fairvolt.units import TICKS_PER_S, Array
from fairvolt.web.bus_history import BusHistory
from fairvolt.web.buttons import event_for
from fairvolt.web.events import events_for_page
from fairvolt.web.film import Frame, film_for_page
from fairvolt.web.limit_spans import limit_spans
from fairvolt.web.page import dashboard_page
from fairvolt.web.requests import requests_for_page
from fairvolt.web.server import Routes, Server
from fairvolt.web.standing import standing_for_page
from fairvolt.web.steppers import Moves, moves_for_page
from fairvolt.web.trends import trends_for_page
from fairvolt.web.viewfinders import Broken, Grown, Passed, Picture, Sighting, Viewfinders
from fairvolt.web.world import World

_WATCHED_FOR_S = 10.0
_SHOWN_LIMITS = 500  # their latest events, besides those of the limits that still stand
_PRESENT_FOR_S = 3.0  # a page asks more often than this, even while it reloads
_HIDDEN_WAIT_S = 1.0  # a hidden tab's timers are throttled, so it waits here instead
_MOST_NAMES = 8
_LAST_PRESS_S = 2.0  # before the end

RUNNING, AUDITING, FINISHED, CUT_SHORT = "running", "auditing", "finished", "cut short"
_TOO_LATE = {AUDITING: "The run is over, and is being audited.", CUT_SHORT: "The run was cut short."}
_OF_THE_HOUR = "This page begins afresh each hour. `fairvolt check` judges all the time."
_BEGUN_AGAIN = "A region is judged here only from {:.0f} s, since a device was installed or this page fell behind."


class _Shot(NamedTuple):
    frame: Frame
    findings: Findings
    region: Scenario  # with the devices that the frame has


class Dashboard:
    """`show`, `grow`, `note`, `hear` and `add` are called by one thread at a time, and never wait for a browser.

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
        self._first_world = cache(lambda: World(regions, hosts))
        self._grown_world: World | None = None  # that of the latest state, once a device has been installed
        ids = np.sort(np.concatenate([region.devices.id for region in regions]))
        self._host_of = {} if hosts is None else dict(zip(ids.tolist(), hosts.tolist(), strict=True))
        self._requests: list[Mapping[str, Any]] = []
        self._events = [list(region.events) for region in regions]
        self._limits = dict[tuple[int, str], Event]()  # once, though each region has them all
        self._most_limits, self._limits_from_s = 2 * _SHOWN_LIMITS, 0.0
        self._grown = list(regions)
        self._latest: list[_Shot | None] = [None] * len(regions)
        self._summary: Mapping[str, Any] | None = None
        self._moves = [Moves(region).made for region in regions]
        self._first_bus = np.cumsum([0, *(len(region.buses) for region in regions)])
        self._rolls = "budget_bytes" in info  # and then it shows only the present hour
        self._viewfinders = Viewfinders(dict(enumerate(regions)), self._rolls, self.note, self.is_watched)
        self._hours = [range(SHOWN_TICKS if self._rolls else 0)] * len(regions)
        self._histories = [BusHistory(region, self._first_bus[-1], len(self._hours[0])) for region in regions]
        self._phase, self._now_s, self._run = RUNNING, 0.0, secrets.token_hex(4)
        self._asked_s = self._present_s = -math.inf
        self._broken = False
        self._building = threading.Lock()
        self._state = ("", b"")
        self._ended = threading.Event()
        self._described = lru_cache(1)(lambda world: _json(world.for_page(info) | {"run": self._run}))
        page = dashboard_page(scenario.name)
        routes = Routes(page, self._answer_world, self._answer_state, self._answer_history, self._press)
        self._server = Server(port, routes)
        self.url = self._server.url

    def grow(self, region: int, grown: Scenario, hosts: Array) -> None:
        self._viewfinders.grow(region, grown, hosts)

    def hear(self, lines: Sequence[Mapping[str, Any]]) -> None:
        """What the operators have logged since the last call."""
        self._requests += lines

    def show(self, region: int, blocks: Sequence[Block], findings: Callable[[], Findings]) -> None:
        self._viewfinders.show(region, blocks, findings)

    def note(self, region: int, sighting: Sighting) -> None:
        """In place of `grow` and `show`, for a region that has its `Viewfinders` elsewhere."""
        match sighting:
            case Grown(grown, hosts):
                self._grown[region] = grown
                self._host_of |= dict(zip(grown.devices.id.tolist(), hosts.tolist(), strict=True))
            case Passed(end_tick, hour_tick, voltages, moves):
                if hour_tick != self._hours[region].start:
                    self._begin_hour(region, hour_tick)
                self._histories[region].note(voltages)
                self._moves[region], self._now_s = moves, end_tick / TICKS_PER_S
            case Picture(frame, findings):
                self._latest[region] = _Shot(frame, findings, self._grown[region])
            case Broken():
                self._broken = True

    def add(self, region: int, event: Event) -> None:
        if event.fields.get("order") == "limit":
            self._limits.setdefault((event.tick, repr(event.fields)), event)
            if len(self._limits) > self._most_limits:
                self._forget_ended_limits()
        else:
            self._events[region].append(event)
        self._viewfinders.add(region, event)

    def is_watched(self) -> bool:
        return time.monotonic() - self._asked_s < _WATCHED_FOR_S and not self._broken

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

    def _forget_ended_limits(self) -> None:
        limits = list(self._limits.values())
        oldest, others = limits[-_SHOWN_LIMITS], [each for own in self._events for each in own if each.kind == "order"]
        spans = (span for own in limit_spans([*others, *limits]).values() for span in own)
        ended = (span for span in spans if max(span.ends_at, span.events[-1].tick) < oldest.tick)
        forgotten = {id(event) for span in ended for event in span.events}
        self._limits = {key: event for key, event in self._limits.items() if id(event) not in forgotten}
        self._limits_from_s = oldest.at_s if len(self._limits) < len(limits) else self._limits_from_s
        self._most_limits = len(self._limits) + _SHOWN_LIMITS

    def _begin_hour(self, region: int, tick: int) -> None:
        self._hours[region] = range(tick, tick + SHOWN_TICKS)
        self._histories[region].begin_at(tick)
        self._requests = [line for line in self._requests if line["t_s"] >= tick / TICKS_PER_S]

    def _world(self) -> World:
        return self._grown_world or self._first_world()

    def _world_of(self, regions: Sequence[Scenario]) -> World:
        if sum(len(region.devices) for region in regions) > len(self._world().device_bus):
            ids = np.sort(np.concatenate([region.devices.id for region in regions])).tolist()
            self._grown_world = World(regions, np.array([self._host_of.get(device, -1) for device in ids]))
        return self._world()

    def _answer_world(self) -> bytes:
        return self._described(self._world())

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
            if phase != RUNNING:
                self._viewfinders.take_last_pictures()
            latest = [shot for shot in self._latest if shot]
            latest = latest if len(latest) == len(self._regions) else []
            news = {"run": self._run, "phase": phase, "broken": self._broken}
            serial = f"{min((shot.frame.tick for shot in latest), default='')}{f'-{phase}' * (phase != RUNNING)}"
            if serial == after or not serial:
                return _json(news)
            if serial != self._state[0]:
                self._state = serial, _json({**news, "serial": serial, **self._describe(latest, phase)})
            return self._state[1]

    def _describe(self, latest: Sequence[_Shot], phase: str) -> dict[str, Any]:
        """The final verdict needs no picture."""
        told: dict[str, Any] = {}
        requests, unlogged = parse(list(self._requests)), []
        findings, summary = [shot.findings for shot in latest], self._summary if phase == FINISHED else None
        shown_s = min((shot.frame.tick + 1 for shot in latest), default=0) / TICKS_PER_S
        if summary or findings:
            judged = summary or self._summary_so_far(findings, requests)
            told["standing"], unlogged = standing_for_page(judged), judged["requests"]["unlogged"]
            for verdict in told["standing"]["verdicts"]:
                verdict["buses"] = verdict["buses"][:_MOST_NAMES]
        if summary and not self._rolls and shown_s < self._regions[0].duration_s - 1:
            remark = f"The pictures stopped at {shown_s:g} s. The verdict is of the whole run, as is the report."
            told["standing"]["remarks"].append(remark)
        if findings:
            told["film"] = film_for_page([[shot.frame] for shot in latest])
            world = self._world_of([shot.region for shot in latest])
            told["devices"] = len(world.device_bus)
            series = [found.series for found in findings]
            if self._rolls:
                ticks = range(
                    max(max(hour.start for hour in self._hours) - LEAD_IN_TICKS, 0),
                    max(found.ticks for found in findings),
                )
                series = [between(each, ticks) for each in series]
                told["standing"]["remarks"] += [] if summary else [_OF_THE_HOUR, *self._late_starts(findings)]
            told["trends"] = trends_for_page(world, series)
            told["moves"] = moves_for_page(self._moves)
        asked = requests_for_page(requests, unlogged)
        reached_s = max(self._now_s, summary["duration_s"] if summary and not self._rolls else 0)
        events = [self._events[0] + list(self._limits.values()), *self._events[1:]]
        return told | {"events": events_for_page(self._regions, events, asked, reached_s, self._limits_from_s)}

    def _late_starts(self, findings: Sequence[Findings]) -> list[str]:
        from_s = max((first_s for found in findings for first_s in found.series.t_s[:1]), default=0)
        return [_BEGUN_AGAIN.format(from_s)] if from_s * TICKS_PER_S > max(hour.start for hour in self._hours) else []

    def _summary_so_far(self, findings: Sequence[Findings], requests: Sequence[Request]) -> dict[str, Any]:
        if self._rolls:
            findings = list(map(_counted_from_its_start, findings))
        summary = summarize(findings, [], {**self._info, "live": True})
        logged = {request.device for request in requests}
        unlogged = [change for change in summary["requests"]["unlogged"] if change["device"] not in logged]
        summary["requests"] = request_figures(requests, unlogged)
        when = "in the record" if self._rolls else "when the run ends"
        detail = f"{headline('durability', summary)}; operator requests are judged {when}"
        summary["promises"]["durability"]["detail"] = detail
        return summary

    def _press(self, request: Any) -> str:
        if self._phase != RUNNING:
            raise InputError(_TOO_LATE.get(self._phase, "The run has finished."))
        if self._now_s + _LAST_PRESS_S >= self._regions[0].duration_s:
            raise InputError("The run ends before that could happen.")
        hosts = self._info.get("hosts", 0)
        table, answer = event_for(request, self._first_world(), hosts, self._events, self._now_s)
        self._inject(table)
        return answer


def _counted_from_its_start(found: Findings) -> Findings:
    messages = messages_by_tick(found.series)
    return replace(found, ticks=len(messages), spent=replace(found.spent, messages=messages))


def _json(data: Mapping[str, Any]) -> bytes:
    return json.dumps(data, allow_nan=False, separators=(",", ":")).encode()
