"""The pilot's inverters and Modbus servers, with a tap between each start of an agent and its inverter.

They stand for hardware, and are all that the independent check takes from the package.
"""

import asyncio
import logging
import struct
import threading
import time
from contextlib import suppress
from functools import partial

import numpy as np

from fairvolt.launch.pilot.der import Der
from fairvolt.launch.pilot.quirks import MAKES, Quirks
from fairvolt.launch.pilot.server import InverterServer
from fairvolt.scenario.load import load_scenario

from ..cluster import spare_port
from ..relay import LOOPBACK
from ..world import TICK_S
from .street import HOP_OHM

QUIRKS = MAKES | {"700 series": Quirks(), "legacy": Quirks(legacy=True)}
BASE, WRITE_REGISTERS, SUN = 40_000, 16, 0.9


async def read_frame(reader):
    header = await reader.readexactly(6)
    return header + await reader.readexactly(int.from_bytes(header[4:]))


class Server(InverterServer):
    def _take_write(self, *write):
        self.written_s = time.monotonic()  # on a busy machine its answer reaches the tap much later
        return super()._take_write(*write)


class Plant:
    def __init__(self, folder, homes, pace):
        logging.getLogger("pymodbus").setLevel(logging.CRITICAL)
        scenario, self._pace = load_scenario(folder), pace
        self.servers = [Server(Der(scenario, n), QUIRKS[home.make], home.name) for n, home in enumerate(homes)]
        self._turns = [asyncio.Lock() for _ in homes]  # or a twin's write could be booked to the other start
        self.as_found = [self.settings(row) for row in range(len(homes))]
        self.source_pu, self.writes, self.samples, self.worst_lag_s = 1.0, [], [], 0.0
        self.traps = {}  # by start: called before its next write, which then waits for the event that it returns
        self.trapped_point = None  # if set, only a write of that point springs a trap
        self._ports, self._taps, self._closing = [spare_port() for _ in homes], [], False
        self.loop, ready = asyncio.new_event_loop(), threading.Event()
        self._thread = threading.Thread(target=self.loop.run_until_complete, args=[self._run(ready)], daemon=True)
        self._thread.start()
        assert ready.wait(60)

    def settings(self, row):
        return {point: value for (_, point), value in self.servers[row].settings().items()}

    def tap(self, row, start):
        """A new port that leads to this inverter."""
        opening = asyncio.start_server(partial(self._carry, row, start), LOOPBACK, 0)
        self._taps.append(asyncio.run_coroutine_threadsafe(opening, self.loop).result())
        return self._taps[-1].sockets[0].getsockname()[1]

    def close(self):
        self._closing = True
        self._thread.join()
        self.loop.close()

    async def _carry(self, row, start, reader, writer):
        from_inverter, to_inverter = await asyncio.open_connection(LOOPBACK, self._ports[row])
        with suppress(OSError, EOFError, asyncio.CancelledError):
            while True:
                frame = await read_frame(reader)
                is_write = frame[7] == WRITE_REGISTERS
                points = self._points(row, *struct.unpack(">HH", frame[8:12])) if is_write else []
                if trap := is_write and self.trapped_point in (None, *points) and self.traps.pop(start, None):
                    let_go = trap()
                    while not let_go.is_set():
                        await asyncio.sleep(0.01)
                async with self._turns[row]:
                    to_inverter.write(frame)
                    answer = await read_frame(from_inverter)
                    if is_write:
                        facts = {"taken": answer[7] == WRITE_REGISTERS, "held": bool(trap)}
                        self._note(row, start, points, facts)
                writer.write(answer)
        writer.close()
        to_inverter.close()

    def _points(self, row, address, count):
        names = self.servers[row].map.writable
        return sorted({names.get(at - BASE, str(at)) for at in range(address, address + count)})

    def _note(self, row, start, points, facts):
        write = {"t_s": self.servers[row].written_s, "row": row, "start": start, "points": points} | facts
        self.writes.append(write | {"after": self.settings(row)})

    async def _run(self, ready):
        for server, port in zip(self.servers, self._ports, strict=True):
            await server.listen((LOOPBACK, port))
        due_s = time.monotonic()
        while not self._closing:
            self._step()
            ready.set()
            self.worst_lag_s = max(self.worst_lag_s, time.monotonic() - due_s)
            due_s = max(due_s + TICK_S, time.monotonic())
            await asyncio.sleep(due_s - time.monotonic())
        for tap in self._taps:
            tap.close()
        for task in asyncio.all_tasks() - {asyncio.current_task()}:
            task.cancel()
        await asyncio.sleep(TICK_S)
        for server in self.servers:
            await server.close()

    def _step(self):
        ders = [server.der for server in self.servers]
        drops = np.array([der.w * HOP_OHM[0] + der.var * HOP_OHM[1] for der in ders]) / 240**2
        voltages_pu = self.source_pu + drops[::-1].cumsum()[::-1].cumsum()
        for row, (server, der, v_pu) in enumerate(zip(self.servers, ders, voltages_pu.tolist(), strict=True)):
            for _ in range(self._pace.speed):
                server.step(v_pu, SUN * der.most_w * (not der.is_battery))
            on = [point for point, value in self.settings(row).items() if value and is_enable(point)]
            output = {"kw": float(der.w) / 1000, "kvar": float(der.var) / 1000, "soc": float(der.soc)}
            self.samples.append({"t_s": time.monotonic(), "row": row, "v_pu": v_pu, "on": on} | output)


def is_enable(point):
    return point.endswith("Ena") or point == "StorCtl_Mod"
