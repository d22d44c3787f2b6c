"""The pilot's shared channel, with plain sockets in the agents' place."""

import asyncio
import socket
from contextlib import ExitStack, closing
from dataclasses import replace

import numpy as np
from tiny_grids import tiny

from fairvolt.launch.pilot.air import corrected
from fairvolt.launch.pilot.shared_air import SharedAir
from fairvolt.scenario.model import RadioSettings
from fairvolt.wire.addresses import LOOPBACK
from fairvolt.wire.datagram import KEY_BYTES, Datagram, Kind, Seal

KEY, FRAME = bytes(KEY_BYTES), np.dtype("V20")


async def passed_on(kind, rows):
    """What two neighbors get of a datagram to each, and the tick's corrections."""
    scenario = tiny([-1, 0], [{"bus": 1}] * 3, links=[(0, 1), (0, 2)])
    scenario, seal = replace(scenario, radio=RadioSettings(loss=0, channel="fsk150")), Seal(KEY)
    with ExitStack() as held:
        agents = [held.enter_context(socket.socket(type=socket.SOCK_DGRAM)) for _ in range(3)]
        for agent in agents:
            agent.bind((LOOPBACK, 0))
            agent.setblocking(False)
        air = SharedAir(scenario, {row: agent.getsockname() for row, agent in enumerate(agents)})
        held.enter_context(closing(air)).tune(KEY, FRAME)
        for to in (1, 2):
            agents[0].sendto(seal.close(Datagram(kind, 0, to, 1, 7, 0, to, rows))[0], air.addresses()[0, to])
        got = [await asyncio.wait_for(asyncio.get_running_loop().sock_recv(each, 2000), 60) for each in agents[1:]]
        return [next(seal.open(data, len(data))).rows for data in got], air.corrections()


def logged():
    return {"sent_bytes": np.zeros(3, np.uint16), "silent_ticks": np.full(3, 30, np.uint16)}


def test_a_broadcast_takes_one_place_in_the_queue_for_all_neighbors():
    frames = b"".join(bytes([number]) * FRAME.itemsize for number in range(20))
    got, corrections = asyncio.run(passed_on(Kind.FRAMES, frames))
    assert got == [frames[: 16 * FRAME.itemsize]] * 2
    assert corrected(logged() | corrections)["silent_ticks"].tolist() == [1, 0, 0]


def test_greetings_count_as_airtime():
    got, corrections = asyncio.run(passed_on(Kind.HELLO, b""))
    assert got == [b"", b""]
    assert corrected(logged() | corrections)["sent_bytes"].tolist() == [2 * (46 + 40), 0, 0]
