"""Follows a server's schedule. While the server is away, the last schedule goes on, and then the default."""

import asyncio
import math
import threading
import time
from collections import Counter, defaultdict
from collections.abc import Awaitable, Callable, Hashable
from concurrent.futures import ThreadPoolExecutor
from functools import partial

from fairvolt.gateway.desk import Desk
from fairvolt.gateway.ieee2030_5.responses import Account, Accounts
from fairvolt.gateway.ieee2030_5.schedule import Schedule
from fairvolt.gateway.ieee2030_5.server import RETRY_S, Refusal, Server
from fairvolt.gateway.ieee2030_5.steering import Steering
from fairvolt.gateway.ownership import Source
from fairvolt.gateway.readings import Quality, Readings
from fairvolt.gateway.settings import Ieee2030Settings
from fairvolt.logs import log

_TURN_S, _POLL_AGAIN_S, _CONFIRMING_S = 0.25, 1.0, 3.0
_ZONES_AT_ONCE, _RESPONSES_AT_ONCE = 1024, 8  # the desk gathers the zones' calls
_MOST_REFUSALS = 3  # of one response


class Client:
    """Each zone and each control has a task of its own, so none holds up another."""

    def __init__(self, settings: Ieee2030Settings, readings: Readings, desk: Desk | None) -> None:
        self._settings, self._readings, self._server = settings, readings, Server(settings)
        self._latest = readings.latest()
        self._zones = [*dict.fromkeys(zone for program in settings.program for zone in program.zones)]
        self._schedule = Schedule([], -math.inf)
        self._steerings = {
            zone: Steering(desk, zone, _source_for(settings, zone), lambda: self._schedule)
            for zone in self._zones
            if desk and settings.controls
        }
        self._desk, self._accounts = desk, Accounts()
        self._pools = defaultdict[Hashable, ThreadPoolExecutor](partial(ThreadPoolExecutor, _ZONES_AT_ONCE))  # by cell
        self._turns = Counter[Hashable]()  # that each of those has, running or waiting
        self._senders: dict[str, asyncio.Task[None]] = {}  # by mRID
        self._sending, self._has_polled = asyncio.Semaphore(_RESPONSES_AT_ONCE), asyncio.Event()
        self._problems: dict[Hashable, str] = {}  # by job
        self._closed = threading.Event()
        self._thread = threading.Thread(target=asyncio.run, args=[self._run()], name="ieee2030_5", daemon=True)
        self._thread.start()
        log("following", protocol="ieee2030_5", lfdi=self._server.lfdi, controls=settings.controls)

    def publish(self) -> None:
        """It posts readings at its own pace."""
        self._latest = self._readings.latest()

    def close(self) -> None:
        self._closed.set()
        self._thread.join(1)

    async def _run(self) -> None:
        polling = asyncio.create_task(self._repeat("poll", self._poll, self._poll_s))
        await self._has_polled.wait()  # until then, no zone's orders are touched
        await asyncio.gather(
            polling,
            *(self._follow(zone, steering) for zone, steering in self._steerings.items()),
            self._repeat("respond", self._respond, lambda: _TURN_S),
            self._repeat("post", self._post, lambda: self._settings.post_s),
        )
        await self._server.close()

    async def _repeat(self, name: str, job: Callable[[], Awaitable[None]], every_s: Callable[[], float]) -> None:
        while not self._closed.is_set():
            began_s, has_worked = time.monotonic(), await self._attempt(name, job)
            while (left_s := began_s + (every_s() if has_worked else self._retry_s) - time.monotonic()) > 0:
                if self._closed.is_set():
                    return
                await asyncio.sleep(min(left_s, _TURN_S))
            await asyncio.sleep(0)

    async def _attempt(self, name: str, job: Callable[[], Awaitable[None]], **about: str) -> bool:
        key, problem = (name, *about.values()), ""
        try:
            await job()
        except Exception as error:  # whatever a server sends, the next turn must come
            problem = str(error) or repr(error)
        if problem != self._problems.pop(key, ""):
            log(f"{name}_failed" if problem else f"{name}_works", level="warning", problem=problem, **about)
        self._problems |= {key: problem} if problem else {}
        return not problem

    @property
    def _retry_s(self) -> float:
        return min(self._settings.poll_s or self._server.poll_s or RETRY_S, RETRY_S)

    @property
    def _now_s(self) -> float:
        return time.time() + self._schedule.lead_s

    def _poll_s(self) -> float:
        usual_s = self._settings.poll_s or max(self._server.poll_s, 1)
        if any(each.needs_a_poll for each in self._steerings.values()):
            return min(usual_s, _POLL_AGAIN_S)
        return min(usual_s, _CONFIRMING_S) if self._server.may_have_lost_a_default else usual_s

    async def _poll(self) -> None:
        self._schedule = await self._server.schedule()
        self._accounts.take(self._schedule, {*filter(self._has_devices, self._steerings)}, self._now_s)
        self._server.keep_only({*self._accounts.by_mrid})
        self._has_polled.set()

    async def _follow(self, zone: str, steering: Steering) -> None:
        async def turn() -> None:
            while self._desk and self._has_devices(zone) and steering.is_due(self._latest[zone]):
                if self._closed.is_set():
                    return
                self._turns[cell := self._desk.cell_of(zone)] += 1
                try:
                    do_others_wait = partial(self._has_a_queue, cell)
                    await asyncio.wrap_future(self._pools[cell].submit(steering.take_turn, do_others_wait))
                finally:
                    self._turns[cell] -= 1

        while not self._closed.is_set():
            await asyncio.sleep(_TURN_S if await self._attempt("follow", turn, zone=zone) else self._retry_s)

    def _has_devices(self, zone: str) -> bool:
        """Its figures also show those that a switching has put there."""
        return bool(self._desk and self._desk.has_devices(zone)) or self._latest[zone].quality != Quality.UNREAD

    def _has_a_queue(self, cell: Hashable) -> bool:
        return self._turns[cell] > _ZONES_AT_ONCE

    async def _respond(self) -> None:
        agreements = {zone: agreement for zone, each in self._steerings.items() if (agreement := each.agreement)}
        self._accounts.update(self._schedule, agreements, self._now_s)
        self._senders = {mrid: task for mrid, task in self._senders.items() if not task.done()}
        for mrid, account in self._accounts.by_mrid.items():
            if account.unsent and mrid not in self._senders:
                self._senders[mrid] = asyncio.create_task(self._send_all(mrid, account))

    async def _send_all(self, mrid: str, account: Account) -> None:
        refusals = 0

        async def send() -> None:
            nonlocal refusals
            try:
                async with self._sending:
                    await self._server.respond(mrid, *account.unsent[0])
            except Refusal:
                refusals += 1
                raise

        while account.unsent and self._accounts.by_mrid.get(mrid) is account and not self._closed.is_set():
            if await self._attempt("respond", send, control=mrid) or refusals >= _MOST_REFUSALS:
                account.unsent.popleft()
                refusals = 0
            else:
                await asyncio.sleep(self._retry_s)
        self._problems.pop(("respond", mrid), None)

    async def _post(self) -> None:
        for zone in self._zones:
            await self._attempt("post", partial(self._server.post_reading, zone, self._latest[zone]), zone=zone)


def _source_for(settings: Ieee2030Settings, zone: str) -> Source:
    names = sorted({program.name.casefold() for program in settings.program if zone in program.zones})
    return Source("gateway:sep", "sep", repr((settings.url.hostname, names)))
