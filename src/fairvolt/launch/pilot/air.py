"""The radio between agents: each link is a pair of UDP ports, and what crosses is lost, delayed and repeated."""

import asyncio
import contextlib
import random
import socket
from collections.abc import Mapping

import numpy as np

from fairvolt.scenario.model import Scenario
from fairvolt.units import Array
from fairvolt.wire.addresses import LOOPBACK, Address
from fairvolt.wire.datagram import MOST_BYTES


class Air:
    def __init__(self, scenario: Scenario, agents: Mapping[int, Address]) -> None:
        self.sent = self.lost = 0
        self.groups: dict[int, Address] = {}  # to which agents broadcast, on a shared channel
        self.silenced: set[int] = set()  # these agents hear and reach nobody
        self._radio, self._random, self._agents = scenario.radio, random.Random(scenario.seed), agents
        self._loop = asyncio.get_running_loop()
        self._ports: dict[tuple[int, int], socket.socket] = {}  # where the first reaches the second
        for a, b in (link for link in scenario.links.tolist() if agents.keys() >= set(link)):
            for link in ((a, b), (b, a)):
                port = self._ports[link] = socket.socket(type=socket.SOCK_DGRAM)
                port.bind((LOOPBACK, 0))
                port.setblocking(False)
                self._loop.add_reader(port, self._carry, *link)

    def addresses(self) -> dict[tuple[int, int], Address]:
        return {link: port.getsockname() for link, port in self._ports.items()}

    def corrections(self) -> dict[str, Array]:
        """Call it each tick. What the agents' logs cannot know of a shared channel, for `corrected`."""
        return {}

    def close(self) -> None:
        for port in self._ports.values():
            self._loop.remove_reader(port)
            port.close()

    def _carry(self, sender: int, receiver: int) -> None:
        with contextlib.suppress(OSError):
            data = self._ports[sender, receiver].recv(MOST_BYTES)
            if self.silenced & {sender, receiver}:
                return
            self.sent += 1
            radio, pick = self._radio, self._random
            if pick.random() < radio.loss:
                self.lost += 1
                return
            for _ in range(1 + (pick.random() < radio.duplicate)):
                self._loop.call_later(pick.uniform(*radio.delay_ms) / 1000, self._deliver, sender, receiver, data)

    def _deliver(self, sender: int, receiver: int, data: bytes) -> None:
        with contextlib.suppress(OSError):
            self._ports[receiver, sender].sendto(data, self._agents[receiver])


def corrected(columns: dict[str, Array]) -> dict[str, Array]:
    """A tick of the record, with the silences of an idle channel and the datagrams as they went on the air."""
    if "aired" in columns:
        for logged, aired in (("sent_bytes", "aired_bytes"), ("transmissions", "aired")):
            columns[logged] = columns.pop(aired).astype(columns[logged].dtype)
        silent_ticks = columns["silent_ticks"]
        columns["silent_ticks"] = np.minimum(silent_ticks, columns.pop("idle_silent_ticks")).astype(silent_ticks.dtype)
    return columns
