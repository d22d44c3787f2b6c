"""OpenDER inverters behind Modbus servers on a thread, at ten times their own speed, each on a stiff source."""

import asyncio
import threading
from contextlib import contextmanager
from dataclasses import replace

import numpy as np
import pytest
from rigs.waiting import until

for package in ("pymodbus", "sunspec2", "opender"):
    pytest.importorskip(package, reason="needs fairvolt[pilot]")

from fairvolt.launch.pilot.der import Der  # noqa: E402
from fairvolt.launch.pilot.quirks import MAKES, Quirks  # noqa: E402
from fairvolt.launch.pilot.server import InverterServer  # noqa: E402
from fairvolt.scenario.generate import harrowmere  # noqa: E402
from fairvolt.scenario.model import InverterSettings  # noqa: E402
from fairvolt.units import BATTERY, SOLAR  # noqa: E402

__all__ = ["MAKES", "Bench", "Quirks", "bench", "eventually", "street"]


def street(devices=4):
    """Its last device is a battery, and the others are solar."""
    world = harrowmere(devices, seed=1, feeders=1)
    numbers = {"kva": 5.6, "kw": 5, "kwh": 10, "soc": 0.6, "soc_min": 0.2, "soc_max": 0.9, "ramp_kw_s": 3}
    kind = np.where(np.arange(devices) == devices - 1, BATTERY, SOLAR).astype(np.int8)
    columns = {name: np.full(devices, float(value)) for name, value in numbers.items()}
    inverters = InverterSettings(lag_s=0.2, poll_s=0.3, step_pu=0.0004)
    return replace(world, devices=replace(world.devices, kind=kind, **columns), inverters=inverters)


def eventually(reached, limit_s=20):
    until(reached, limit_s)


class Bench:
    def __init__(self, servers):
        self.servers, self.source_pu, self.sun, self.pu_per_kvar, self.running = servers, 1.0, 0.8, 0.003, True

    async def run(self, addresses, ready):
        for server, address in zip(self.servers, addresses, strict=True):
            await server.listen(address)
        while self.running:
            for server in self.servers * 2:
                der = server.der
                server.step(self.source_pu + self.pu_per_kvar * der.var / 1000, self.sun * der.most_w)
            ready.set()
            await asyncio.sleep(0.02)
        for server in self.servers:
            await server.close()


@contextmanager
def bench(world, rows, quirks, addresses):
    running = Bench([InverterServer(Der(world, row), each, str(row)) for row, each in zip(rows, quirks, strict=True)])
    ready = threading.Event()
    thread = threading.Thread(target=asyncio.run, args=[running.run(addresses, ready)])
    thread.start()
    try:
        assert ready.wait(20)
        yield running
    finally:
        running.running = False
        thread.join()
