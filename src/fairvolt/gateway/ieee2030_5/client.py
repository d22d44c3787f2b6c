"""Follows a server's schedule. While the server is away, the last schedule goes on, and then the default."""

import asyncio
import math
import threading
import time
from collections.abc import Awaitable, Callable, Mapping
from concurrent.futures import ThreadPoolExecutor

from fairvolt.gateway.desk import Desk
from fairvolt.gateway.ieee2030_5.following import Agreement, Follower, Wanted
from fairvolt.gateway.ieee2030_5.responses import Response, responses_to
from fairvolt.gateway.ieee2030_5.schedule import Control, Piece, Program, Standing, default_of, due_among, pieces_of
from fairvolt.gateway.ieee2030_5.server import Server
from fairvolt.gateway.readings import Readings
from fairvolt.gateway.settings import Ieee2030Settings
from fairvolt.logs import log

_TURN_S, _RETRY_S, _LOOK_AGAIN_S = 0.5, 10.0, 60.0
_REMEMBERED_S = 3600.0  # after its end, for a response that has not got through
_ZONES_AT_ONCE = 16


class Client:
    def __init__(self, settings: Ieee2030Settings, readings: Readings, desk: Desk | None) -> None:
        self._settings, self._readings, self._server = settings, readings, Server(settings)
        self._zones = [*dict.fromkeys(zone for program in settings.program for zone in program.zones)]
        self._followers = {zone: Follower(desk, zone) for zone in self._zones} if desk and settings.controls else {}
        self._programs: list[Program] | None = None  # until the server has answered, no zone's orders are touched
        self._controls: dict[str, tuple[Control, tuple[str, ...]]] = {}  # by mRID, with their zones
        self._started = set[str]()
        self._agreements: dict[str, tuple[float, Agreement]] = {}  # by zone, with when each was reached
        self._problems: dict[str, str] = {}  # by job
        self._pool, self._closed = ThreadPoolExecutor(_ZONES_AT_ONCE, "zones"), threading.Event()
        self._thread = threading.Thread(target=asyncio.run, args=[self._run()], name="ieee2030_5", daemon=True)
        self._thread.start()
        log("following", protocol="ieee2030_5", lfdi=self._server.lfdi, controls=settings.controls)

    def publish(self) -> None:
        """It posts readings at its own pace."""

    def close(self) -> None:
        self._closed.set()
        self._thread.join(2 * _TURN_S)

    async def _run(self) -> None:
        settings, server = self._settings, self._server
        await asyncio.gather(
            self._repeat("poll", self._poll, lambda: settings.poll_s or max(server.poll_s, 1)),
            self._repeat("follow", self._follow, lambda: _TURN_S),
            self._repeat("respond", self._respond, lambda: _TURN_S),
            self._repeat("post", self._post, lambda: settings.post_s if self._programs is not None else _TURN_S),
        )
        await server.close()

    async def _repeat(self, name: str, job: Callable[[], Awaitable[None]], every_s: Callable[[], float]) -> None:
        while not self._closed.is_set():
            began_s, problem = time.monotonic(), ""
            try:
                await job()
            except Exception as error:  # whatever a server sends, the next turn must come
                problem = str(error) or repr(error)
            if problem != self._problems.get(name, ""):
                log(f"{name}_failed" if problem else f"{name}_works", level="warning", problem=problem)
            self._problems[name] = problem
            due_s = began_s + (min(self._settings.poll_s or math.inf, _RETRY_S) if problem else every_s())
            while time.monotonic() < due_s and not self._closed.is_set():
                await asyncio.sleep(min(due_s - time.monotonic(), _TURN_S))

    async def _poll(self) -> None:
        programs, now_s = await self._server.programs(), time.time()
        # A server may cancel a control by taking it off its list.
        self._controls = {
            mrid: (control._replace(standing=Standing.CANCELLED), zones)
            for mrid, (control, zones) in self._controls.items()
            if now_s < control.end_s + _REMEMBERED_S
        } | {control.mrid: (control, program.zones) for program in programs for control in program.controls}
        self._started &= self._controls.keys()
        self._server.keep_only(set(self._controls))
        self._programs = programs

    def _schedule(self) -> tuple[dict[str, list[Piece]], dict[str, Wanted]]:
        """By zone."""
        programs, now_s = self._programs or [], time.time()
        pieces = {zone: pieces_of(programs, zone, now_s) for zone in self._followers}
        due = {zone: Wanted(tuple(due_among(own, now_s)), default_of(programs, zone)) for zone, own in pieces.items()}
        return pieces, due

    async def _follow(self) -> None:
        def follow(zone: str, wanted: Wanted) -> None:
            at_s, last = self._agreements.get(zone, (0.0, None))
            if not (last and last.wanted == wanted and last.is_whole and time.monotonic() < at_s + _LOOK_AGAIN_S):
                self._agreements[zone] = time.monotonic(), self._followers[zone].follow(wanted)

        if self._programs is not None:
            turns = (self._pool.submit(follow, *each) for each in self._schedule()[1].items())
            await asyncio.gather(*map(asyncio.wrap_future, turns))

    async def _respond(self) -> None:
        pieces, wanted = self._schedule()
        agreed = {zone: each for zone, (_, each) in [*self._agreements.items()] if each.wanted == wanted[zone]}
        now_s, due = time.time(), list[tuple[str, Response]]()
        for mrid, (control, zones) in self._controls.items():
            own: Mapping[str, list[Piece]] = {zone: pieces[zone] for zone in zones if zone in pieces}
            responses = responses_to(control, own, agreed, mrid in self._started, now_s)
            if Response.STARTED in responses:
                self._started.add(mrid)
            elif not {Response.CANCELLED, Response.SUPERSEDED, Response.OVERRIDDEN}.isdisjoint(responses):
                self._started.discard(mrid)
            due += [(mrid, response) for response in responses]
        for mrid, response in due:
            if mrid in self._controls and not await self._server.respond(mrid, response):
                raise ConnectionError("the server has not taken a response")

    async def _post(self) -> None:
        latest = self._readings.latest()
        await self._server.post_readings({zone: latest[zone] for zone in self._zones})
