"""The agents' radio as one shared channel. Each has a multicast group on loopback, in which only the air listens."""

from collections.abc import Mapping

import numpy as np

from fairvolt.control.settings import NOBODY
from fairvolt.host.broadcast_link import letter_in
from fairvolt.launch.pilot.air import Air
from fairvolt.radio.access import NO_TOPIC, OFFER
from fairvolt.radio.ether import Ether
from fairvolt.radio.places import Places
from fairvolt.scenario.earshot import pairs_in_range
from fairvolt.scenario.model import Scenario
from fairvolt.units import TICK_S, Array
from fairvolt.wire.addresses import LOOPBACK, Address
from fairvolt.wire.broadcast import Cargo, Cast, peek
from fairvolt.wire.group import Group

_TURN_S = 0.025
_GROUP = "239.255.74.1"


class SharedAir(Air):
    def __init__(self, scenario: Scenario, agents: Mapping[int, Address], overhears: bool) -> None:
        """`overhears` if their rule takes frames of radios that are no neighbors."""
        super().__init__(scenario, {})
        assert scenario.radio.shared
        self._channel, rows = scenario.radio.shared, np.arange(len(scenario.devices))
        places = Places(rows, scenario.device_places_m @ [1, 1j])
        self._ether, self._place = Ether(self._channel, places), places.of(rows)
        self._linked = _ends(scenario.links, agents)
        self._hearers = _ends(np.r_[scenario.links, pairs_in_range(scenario, self._channel.range_m)], agents)
        self._takers = self._hearers if overhears else self._linked  # of each one's frames
        self.groups = {row: (_GROUP, port) for row, (_, port) in agents.items()}
        self._sockets = {row: Group(address, LOOPBACK) for row, address in self.groups.items()}
        for row, group in self._sockets.items():
            self._loop.add_reader(group.socket, self._take, row)
        self._datagrams: dict[int, tuple[bytes, Array]] = {}  # by ticket, with the rows that await it
        self._last_ticket = 0
        self._offers: list[tuple[float, ...]] = []
        self._would_hear: set[int] = set()
        self._sent = np.zeros((2, len(rows)), int)  # bytes and datagrams, in this tick
        self._idle_silent_ticks = np.zeros(len(rows), int)
        self._timer = self._loop.call_later(_TURN_S, self._turn)

    def corrections(self) -> dict[str, Array]:
        (sent_bytes, transmissions), self._sent = self._sent, np.zeros_like(self._sent)
        self._idle_silent_ticks = self._idle_silent_ticks + 1
        if self._channel.has_been_open(self._loop.time()):
            self._idle_silent_ticks[list(self._would_hear)] = 0
            self._would_hear.clear()
        return {"aired_bytes": sent_bytes, "aired": transmissions, "idle_silent_ticks": self._idle_silent_ticks}

    def close(self) -> None:
        self._timer.cancel()
        for group in self._sockets.values():
            self._loop.remove_reader(group.socket)
            group.close()

    def _take(self, sender: int) -> None:
        for data in self._sockets[sender].receive(64):
            if (cast := peek(data)).sender == sender and sender not in self.silenced:  # the rest are the air's own
                self._offer(cast, data)

    def _offer(self, cast: Cast, data: bytes) -> None:
        ticket = self._last_ticket = self._last_ticket + 1
        sender = cast.sender
        self._sent[:, sender] += len(data), 1
        at_s = self._loop.time() + self._random.uniform(0, TICK_S)  # real boxes do not tick together, as these do
        airtime_s, dice = self._channel.airtime_s(len(data)), self._random.getrandbits(64)
        self._offers.append((at_s, sender, ticket, self._place[sender], airtime_s, NO_TOPIC, dice))
        hearers = self._hearers[sender] - self.silenced
        self.sent, self.lost = self.sent + len(hearers), self.lost + len(hearers)  # until they are delivered
        reached = {row for row in hearers if self._random.random() >= self._radio.loss}
        self._datagrams[ticket] = data, np.fromiter(reached, int)
        self._would_hear |= reached & self._meant_for(cast)

    def _meant_for(self, cast: Cast) -> set[int]:
        if cast.kind in (Cargo.LETTER, Cargo.NEWS):
            return self._linked[cast.sender] if (to := letter_in(cast).to) == NOBODY else {to}
        return self._takers[cast.sender] if cast.kind == Cargo.FRAME else set()

    def _turn(self) -> None:
        self._timer = self._loop.call_later(_TURN_S, self._turn)
        offers, self._offers = np.array(self._offers, OFFER), []
        outcome = self._ether.run(self._loop.time(), offers)
        for ended, ticket in zip(outcome.ended, outcome.tickets.tolist(), strict=True):
            data, rows = self._datagrams.pop(ticket)
            for hearer in rows[outcome.senders.understood(np.full(len(rows), ended), self._place[rows])].tolist():
                self.lost -= self._sockets[hearer].send(data)
        for ticket in outcome.dropped.tolist():
            del self._datagrams[ticket]


def _ends(pairs: Array, agents: Mapping[int, Address]) -> dict[int, set[int]]:
    pairs = np.r_[pairs, pairs[:, ::-1]]
    return {row: agents.keys() & pairs[pairs[:, 0] == row, 1].tolist() for row in agents}
