"""For change_drill.py: OpenDER inverters on a rural line, in real time, whose wires can be changed."""

import asyncio
import logging
import threading
import time
from collections import defaultdict
from dataclasses import replace
from itertools import combinations

import numpy as np
from rigs.boxes.inverter_bench import Quirks, street
from rigs.processes.changing_fleet import clouds
from rigs.processes.changing_street import Boxes

from fairvolt.grid.live_network import LiveNetwork
from fairvolt.grid.weather import Weather
from fairvolt.launch.pilot.plant import Plant
from fairvolt.launch.pilot.street import Case
from fairvolt.scenario.events import with_events
from fairvolt.scenario.model import InverterSettings
from fairvolt.units import TICK_S

UNCONTROLLED_PU = 1.06  # at the worst home, in full sun


def cloudy_street(homes):
    meters = InverterSettings(lag_s=2.2, step_pu=0.1 / 240, poll_s=1.0, dead_s=0.1, vars_fade=True)
    links = np.array([pair for pair in combinations(range(homes), 2) if pair[1] - pair[0] <= 4])
    world = replace(street(homes), inverters=meters, links=links, source_pu=1.03, solar=0.4, load=0.25, duration_s=900)
    world = replace(world, devices=replace(world.devices, efficiency=np.ones(homes)))
    network, sun_kw = LiveNetwork(world).network, world.devices.sun_kw(1.0)
    v_pu = network.at_devices(network.voltages(sun_kw, 0 * sun_kw, *Weather(world).at(0)[1:]))
    weaker = (UNCONTROLLED_PU - 1.03) / (v_pu.max() - 1.03)
    buses = replace(world.buses, r_ohm=world.buses.r_ohm * weaker, x_ohm=world.buses.x_ohm * weaker)
    return with_events(replace(world, buses=buses), clouds())


class EngagedBoxes(Boxes):
    def is_whole(self, state):
        return super().is_whole(state) and state["mode"] == "engaged"

    def engage_new(self, *names):
        self.ask("engage", *names, "--at-once", len(names), "--replace-curve", "--timeout", 110)


class LivePlant(Plant):
    def __init__(self, scenario, addresses):
        logging.getLogger("pymodbus").setLevel(logging.CRITICAL)
        super().__init__(Case(scenario, {row: Quirks(legacy=row % 3 == 1) for row in range(len(addresses))}, False))
        self.times_out_s, self._addresses = defaultdict(list), addresses
        self._tick, self._has_clouds, self._is_over = 0, False, False
        self._thread = threading.Thread(target=asyncio.run, args=[self._run()])

    def __enter__(self):
        self._thread.start()
        return self

    def __exit__(self, *_):
        self._is_over = True
        self._thread.join()

    def begin_clouds(self):
        self._has_clouds = True

    def rewire(self, scenario):
        self._live = LiveNetwork(scenario)

    async def _run(self):
        for server, address in zip(self.servers.values(), self._addresses, strict=True):
            await server.listen(address)
        due_s = time.monotonic()
        while not self._is_over:
            self._tick += self._has_clouds
            for row in np.flatnonzero(abs(self.step(self._tick, due_s)["v_pu"] - 1) > 0.05):
                self.times_out_s[row].append(due_s)
            due_s += TICK_S
            await asyncio.sleep(max(due_s - time.monotonic(), 0.001))
        for server in self.servers.values():
            await server.close()
