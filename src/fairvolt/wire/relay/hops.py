"""Packets that are repeated until a radio has taken them. Repeats wait their turn, so loss adds no load.

Several may hear one that is for anybody nearer the root. The first to say so takes it, and the others let it go.
"""

import math
import random
import struct
from collections import deque
from dataclasses import dataclass
from typing import NamedTuple

from fairvolt.wire.relay.pace import Pace
from fairvolt.wire.relay.packets import TO_ALL, Packet, Way

_TAKEN = struct.Struct("<HB")
_AIR_SHARE = 0.1  # for one box. Only a few in any range relay
_ANSWERING_S = 0.3  # so that one packet answers many, and one radio answers first
_OFF_THE_BACKBONE = 3  # times as long before a repeat, since those are many
_MOST_ANSWERED, _SAID_AGAIN, _REMEMBERED = 100, 6, 1024


@dataclass
class _UnderWay:
    packet: Packet
    tries_left: int
    due_s: float


class Turn(NamedTuple):
    to_send: list[Packet]
    taken: list[tuple[int, Packet]]  # with their senders, each once
    given_up: list[Packet]


class Hops:
    def __init__(self, number: int, dice: random.Random) -> None:
        self.pace = Pace()
        self._number, self._dice = number, dice
        self._serial, self._free_s, self._answer_s = dice.randrange(256), 0.0, math.inf
        self._under_way: list[_UnderWay] = []  # the longest waiting first
        self._offers: dict[tuple[int, int], Packet] = {}  # by sender and serial number
        self._lately: deque[tuple[int, int]] = deque(maxlen=_SAID_AGAIN)
        self._settled: deque[int] = deque(maxlen=_REMEMBERED)

    @property
    def is_busy(self) -> bool:
        return bool(self._under_way or self._offers)

    def has_room(self, now_s: float, question: bytes) -> bool:
        """One at a time for each question, so that whatever comes meanwhile is merged."""
        return now_s >= self._free_s and all(each.packet.question != question for each in self._under_way)

    def send(self, now_s: float, packet: Packet, tries: int) -> None:
        self._serial = (self._serial + 1) % 256
        self._under_way.append(_UnderWay(packet._replace(serial=self._serial), tries, now_s))

    def offer(self, now_s: float, sender: int, packet: Packet, keenness: float) -> None:
        """One that this box could take. The keener answers sooner."""
        if len(self._offers) < _MOST_ANSWERED:
            self._offers[sender, packet.serial] = packet
        self._answer_s = min(self._answer_s, now_s + _ANSWERING_S * self._dice.random() / keenness)

    def hear_taken(self, packet: Packet) -> None:
        for box, serial in _TAKEN.iter_unpack(packet.body):
            if box == self._number:
                self._under_way = [each for each in self._under_way if each.packet.serial != serial]
            elif (offer := self._offers.get((box, serial))) and offer.to == TO_ALL:
                del self._offers[box, serial]

    def step(self, now_s: float) -> Turn:
        turn = Turn([], [], [])
        if now_s >= self._answer_s:
            self._answer(turn)
        for each in [each for each in self._under_way if each.due_s <= now_s]:
            if not each.tries_left:
                self._under_way.remove(each)
                turn.given_up.append(each.packet)
            elif now_s >= self._free_s:
                turn.to_send.append(each.packet)
                airtime_s = self.pace.airtime_s(len(each.packet.body))
                wait_s = (2 * self.pace.hop_s + airtime_s) * (1 if self.pace.is_backbone else _OFF_THE_BACKBONE)
                each.tries_left, each.due_s = each.tries_left - 1, now_s + wait_s * self._dice.uniform(1, 1.5)
                self._free_s = now_s + airtime_s / _AIR_SHARE
        self._under_way.sort(key=lambda each: each.due_s)
        return turn

    def _answer(self, turn: Turn) -> None:
        for (sender, serial), packet in self._offers.items():
            if (key := hash((sender, serial, packet.question, packet.body))) not in self._settled:
                self._settled.append(key)
                turn.taken.append((sender, packet))
        if self._offers:
            names = dict.fromkeys([*self._lately, *self._offers])
            turn.to_send.append(Packet(Way.TAKEN, body=b"".join(_TAKEN.pack(*name) for name in names)))
            self._lately.extend(self._offers)
        self._offers, self._answer_s = {}, math.inf
