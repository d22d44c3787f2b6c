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

    def tune(self, key: bytes, frame_type: np.dtype) -> None:
        """Before any agent starts. Only a shared channel looks into the datagrams."""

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
            is_lost = self._random.random() < self._radio.loss
            self.lost += is_lost
            self._cross(sender, receiver, data, is_lost)

    def _cross(self, sender: int, receiver: int, data: bytes, is_lost: bool) -> None:
        radio, pick = self._radio, self._random
        if not is_lost:
            for _ in range(1 + (pick.random() < radio.duplicate)):
                self._loop.call_later(pick.uniform(*radio.delay_ms) / 1000, self._deliver, sender, receiver, data)

    def _deliver(self, sender: int, receiver: int, data: bytes) -> None:
        with contextlib.suppress(OSError):
            self._ports[receiver, sender].sendto(data, self._agents[receiver])


def corrected(columns: dict[str, Array]) -> dict[str, Array]:
    """A tick of the record, with the silences of an idle channel and the airtime of greetings."""
    if "unlogged_bytes" in columns:
        sent_bytes, silent_ticks = columns["sent_bytes"], columns["silent_ticks"]
        columns["sent_bytes"] = (sent_bytes + columns.pop("unlogged_bytes")).astype(sent_bytes.dtype)
        columns["silent_ticks"] = np.minimum(silent_ticks, columns.pop("idle_silent_ticks")).astype(silent_ticks.dtype)
    return columns
