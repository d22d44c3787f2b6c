"""The pilot's shared channel, with bare broadcasters in the agents' place."""

import asyncio
from collections import Counter
from contextlib import ExitStack, closing
from dataclasses import replace

import numpy as np
from rigs.grids.tiny_grids import tiny
from rigs.processes.credentials import keyring_of

from fairvolt.launch.pilot.air import corrected
from fairvolt.launch.pilot.shared_air import SharedAir
from fairvolt.scenario.model import RadioSettings
from fairvolt.wire.addresses import LOOPBACK, loopback_addresses
from fairvolt.wire.broadcast import Broadcaster, Cargo, peek
from fairvolt.wire.generations import Generations
from fairvolt.wire.group import Group


async def passed_on(kind, bodies, silenced=()):
    """What a neighbor, a stranger in range and one out of range get; and the record's tick."""
    scenario = tiny([-1, 0, 1], [{"bus": 1}] * 3 + [{"bus": 2}], links=[(0, 1)], x_m=[0, 0, 2000])
    scenario = replace(scenario, radio=RadioSettings(loss=0, channel="fsk150"))
    with ExitStack() as held:
        air = held.enter_context(closing(SharedAir(scenario, dict(enumerate(loopback_addresses(4, 0).hosts)), True)))
        air.silenced = set(silenced)
        own, *others = (held.enter_context(closing(Group(each, LOOPBACK))) for each in air.groups.values())
        sender = Broadcaster(0, own, keyring_of(0, "agent"), Generations(0, 0), Counter(), [], 0)
        for body in bodies:
            sender.send(kind, body)
        while air._last_ticket < len(bodies) or air._datagrams:
            await asyncio.sleep(0.01)
        logged = {name: np.full(4, 30, np.uint16) for name in ("sent_bytes", "transmissions", "silent_ticks")}
        heard = [[peek(data).body for data in group.receive(99)] for group in others]
        return heard, {name: values.tolist() for name, values in corrected(logged | air.corrections()).items()}


def test_a_broadcast_takes_one_place_in_the_queue_for_all_in_range():
    frames = [bytes([number]) * 20 for number in range(20)]
    heard, tick = asyncio.run(passed_on(Cargo.FRAME, frames))
    assert heard == [frames[:16], frames[:16], []]
    assert tick["silent_ticks"] == [1, 0, 0, 1]


def test_greetings_and_signatures_count_as_airtime():
    heard, tick = asyncio.run(passed_on(Cargo.GREETING, [b"!"], silenced=[2]))
    assert heard == [[b"!"], [], []]
    assert tick == {"sent_bytes": [21, 0, 0, 0], "transmissions": [1, 0, 0, 0], "silent_ticks": [1] * 4}
