"""The agents' radio as one shared channel.

An agent sends each neighbor a datagram of its own. Here a frame that several of those hold goes on the air once, as a
broadcast would, and each datagram is passed on with those of its frames that were understood.
"""

from collections import Counter
from collections.abc import Mapping
from dataclasses import dataclass, field
from typing import NamedTuple

import numpy as np

from fairvolt.host.routes import LETTER, mail_of
from fairvolt.launch.pilot.air import Air
from fairvolt.radio.access import NO_TOPIC, OFFER
from fairvolt.radio.ether import Ether
from fairvolt.radio.places import Places
from fairvolt.scenario.model import Scenario
from fairvolt.units import TICK_S, Array
from fairvolt.wire.addresses import Address
from fairvolt.wire.datagram import Datagram, Kind, Seal

_TURN_S = 0.025
_REMEMBERED_S = 1.0  # for the last datagrams of an agent that was held up


@dataclass
class _Message:
    name: tuple[object, ...]
    hearers: set[int] = field(default_factory=set)
    over_s: float = np.inf


class _Crossing(NamedTuple):
    sender: int
    receiver: int
    datagram: Datagram
    rows: list[tuple[bytes, _Message]]


class SharedAir(Air):
    def __init__(self, scenario: Scenario, agents: Mapping[int, Address]) -> None:
        super().__init__(scenario, agents)
        assert scenario.radio.shared
        self._channel, rows = scenario.radio.shared, np.arange(len(scenario.devices))
        places = Places(rows, scenario.device_places_m @ [1, 1j])
        self._ether, self._place = Ether(self._channel, places), places.of(rows).tolist()
        self._tickets: dict[tuple[object, ...], int] = {}
        self._messages: dict[int, _Message] = {}
        self._last_ticket = 0
        self._offers: list[tuple[float, ...]] = []
        self._copies: list[tuple[int, int, int]] = []
        self._crossings: list[_Crossing] = []
        self._unlogged_bytes = Counter[int]()
        self._would_hear: set[int] = set()
        self._idle_silent_ticks = np.zeros(len(rows), int)
        self._timer = self._loop.call_later(_TURN_S, self._turn)

    def tune(self, key: bytes, frame_type: np.dtype) -> None:
        self._seal, self._frame_bytes = Seal(key), frame_type.itemsize

    def corrections(self) -> dict[str, Array]:
        unlogged_bytes = np.array([self._unlogged_bytes.pop(row, 0) for row in range(len(self._place))])
        self._idle_silent_ticks += 1
        if self._channel.has_been_open(self._loop.time()):
            self._idle_silent_ticks[list(self._would_hear)] = 0
            self._would_hear.clear()
        return {"unlogged_bytes": unlogged_bytes, "idle_silent_ticks": self._idle_silent_ticks.copy()}

    def close(self) -> None:
        self._timer.cancel()
        super().close()

    def _cross(self, sender: int, receiver: int, data: bytes, is_lost: bool) -> None:
        datagram = next(self._seal.open(data, len(data)))
        if not isinstance(datagram, Datagram):
            return
        rows, is_logged = datagram.rows, datagram.kind in (Kind.FRAMES, Kind.MAIL)
        if datagram.kind == Kind.FRAMES:
            sizes = [self._frame_bytes] * (len(rows) // self._frame_bytes)
        elif datagram.kind == Kind.MAIL:
            sizes = [letter.size_bytes for letter in mail_of(np.frombuffer(rows, LETTER))]
        else:  # such as a greeting, which is for one neighbor alone
            sizes = [len(data)]
            self._unlogged_bytes[sender] += len(data) + self._channel.added_bytes
        batch = (sender, datagram.kind, datagram.tick) if is_logged else (data,)
        crossing, row_bytes = _Crossing(sender, receiver, datagram, []), len(rows) // len(sizes)
        for number, size in enumerate(sizes):
            row = rows[number * row_bytes : (number + 1) * row_bytes]
            crossing.rows.append((row, self._offered((*batch, row), sender, size)))
        if not is_lost:
            self._crossings.append(crossing)
            self._would_hear |= {receiver} if is_logged else set()

    def _offered(self, name: tuple[object, ...], sender: int, size_bytes: int) -> _Message:
        if name not in self._tickets:
            ticket = self._tickets[name] = self._last_ticket = self._last_ticket + 1
            self._messages[ticket] = _Message(name)
            at_s = self._loop.time() + self._random.uniform(0, TICK_S)  # real boxes do not tick together, as these do
            airtime_s, dice = self._channel.airtime_s(size_bytes), self._random.getrandbits(64)
            self._offers.append((at_s, sender, ticket, self._place[sender], airtime_s, NO_TOPIC, dice))
            self._copies += [(ticket, self._place[end], end) for start, end in self._ports if start == sender]
        return self._messages[self._tickets[name]]

    def _turn(self) -> None:
        self._timer, now_s = self._loop.call_later(_TURN_S, self._turn), self._loop.time()
        offers, copies = np.array(self._offers, OFFER), np.array(self._copies, np.int64).reshape(-1, 3).T
        self._offers, self._copies = [], []
        tickets, hearers, over = self._ether.run(now_s, offers, copies)
        for ticket, hearer in zip(tickets.tolist(), hearers.tolist(), strict=True):
            self._messages[ticket].hearers.add(hearer)
        for ticket in over.tolist():
            self._messages[ticket].over_s = now_s
        waiting, self._crossings = self._crossings, []
        for crossing in waiting:
            if all(message.over_s <= now_s for _, message in crossing.rows):
                self._pass_on(crossing)
            else:
                self._crossings.append(crossing)
        for message in [each for each in self._messages.values() if now_s - each.over_s > _REMEMBERED_S]:
            del self._messages[self._tickets.pop(message.name)]

    def _pass_on(self, crossing: _Crossing) -> None:
        sender, receiver, datagram, rows = crossing
        if heard := [row for row, message in rows if receiver in message.hearers]:
            self._deliver(sender, receiver, self._seal.close(datagram._replace(rows=b"".join(heard)))[0])
        else:
            self.lost += 1
