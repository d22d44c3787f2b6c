"""Agents, air and plant together in real time. An operator's calls run on threads, so that the plant never waits."""

import asyncio
import contextlib
import logging
import time
from collections.abc import AsyncIterator, Callable
from dataclasses import replace
from pathlib import Path
from typing import Any, TypeVar

import numpy as np

from fairvolt.agent.process import present_tick
from fairvolt.cluster.prepare_agents import prepare_agents, site
from fairvolt.control.rules import find_rule
from fairvolt.launch.pilot.agents import Agents
from fairvolt.launch.pilot.air import Air
from fairvolt.launch.pilot.plant import Plant
from fairvolt.launch.pilot.recording import Traces
from fairvolt.launch.pilot.shared_air import SharedAir
from fairvolt.launch.pilot.street import Case
from fairvolt.operator.client import Client
from fairvolt.scenario.model import Scenario
from fairvolt.units import TICK_S, Array
from fairvolt.wire.addresses import Addresses
from fairvolt.wire.service import allow_many_sockets

T = TypeVar("T")


class Rig:
    def __init__(
        self, scenario: Scenario, plant: Plant, agents: Agents, air: Air, traces: Traces, client: Client
    ) -> None:
        self.scenario, self.plant, self.agents, self.air, self.traces = scenario, plant, agents, air, traces
        self.client = client
        self.tick = present_tick()  # the machine's, as last stepped

    async def step(self, weather_tick: int = 0) -> dict[str, Array]:
        self.tick += 1
        await asyncio.sleep(max(self.tick * TICK_S - time.monotonic(), 0.001))
        lag_s = np.array(max(time.monotonic() - self.tick * TICK_S, 0), np.float32)
        self.traces.read()
        self.agents.tend(weather_tick)
        return self.plant.step(weather_tick, self.tick * TICK_S) | {"lag_s": lag_s} | self.air.corrections()

    async def during(self, work: Callable[..., T], *arguments: Any) -> T:
        """Steps in the first tick's weather until the work is done."""
        task = asyncio.ensure_future(asyncio.to_thread(work, *arguments))
        while not task.done():
            await self.step()
        return task.result()


@contextlib.asynccontextmanager
async def running_rig(case: Case, control: str, folder: Path, free: Addresses) -> AsyncIterator[Rig]:
    """`folder` is new, and gets what `prepare` writes. The inverters take the grid addresses of `free`."""
    logging.getLogger("pymodbus").setLevel(logging.CRITICAL)
    allow_many_sockets()
    scenario, plant = case.scenario, Plant(case)
    boxes, inverters = (dict(zip(case.boxes, addresses, strict=True)) for addresses in (free.hosts, free.grids))
    async with contextlib.AsyncExitStack() as held:
        for row, server in plant.servers.items():
            await server.listen(inverters[row])
            held.push_async_callback(server.close)
        overhears, traces = find_rule(control).overhears, Traces()
        air = SharedAir(scenario, boxes, overhears) if scenario.radio.shared else Air(scenario, boxes)
        held.callback(air.close)
        held.enter_context(traces.socket)
        sites = {row: site(scenario, row, boxes[row], inverters[row]) for row in boxes}
        sites = {row: (at, replace(own, only_client=True, no_export_limit=True)) for row, (at, own) in sites.items()}
        cluster = prepare_agents(scenario, folder, control, sites, air.addresses(), case.wake_s, groups=air.groups)
        agents = held.enter_context(contextlib.closing(Agents(cluster, list(boxes), traces.port)))
        for device in boxes:
            agents.start(device)
        yield Rig(scenario, plant, agents, air, traces, Client(cluster))
