"""Boxes' relays alone, in virtual time, on a shared channel that also carries other traffic."""

import random

import numpy as np

from fairvolt.commissioning.commission import commission
from fairvolt.radio.access import NO_TOPIC, OFFER
from fairvolt.radio.ether import Ether
from fairvolt.radio.places import Places
from fairvolt.scenario.earshot import pairs_in_range
from fairvolt.units import TICK_S
from fairvolt.wire.relay.pace import Pace
from fairvolt.wire.relay.relay import Relay

_LINK_BYTES, _OTHER_BYTES = 20, 50


class RelayStreet:
    def __init__(self, scenario, loss=0.2, other_load=0.07, seed=1):
        self.loss, self.dead, self.now_s, self._random = loss, set(), 1000.0, random.Random(seed)
        self._channel, rows = scenario.radio.shared, np.arange(len(scenario.devices))
        places = Places(rows, scenario.device_places_m @ [1, 1j])
        self._ether, self._place = Ether(self._channel, places), places.of(rows)
        self._in_range = np.eye(len(rows), dtype=bool)
        a, b = np.r_[scenario.links, pairs_in_range(scenario, self._channel.range_m)].T
        self._in_range[a, b] = self._in_range[b, a] = True
        self.relays = [Relay(row, random.Random(seed << 20 | row)) for row in rows.tolist()]
        for relay, own in zip(self.relays, commission(scenario).settings, strict=True):
            relay.pace = Pace.of(own, len(rows))
        others_s = other_load * self._channel.open_share * TICK_S / self._in_range.sum(axis=1)
        self._other_odds = others_s / self._channel.airtime_s(_OTHER_BYTES)
        self.on_question = lambda box, text: None
        self.airtime_s = np.zeros(len(rows))  # of the relays, at each place
        self._aired, self._tickets = {}, 0

    def run(self, seconds, until=lambda: False):
        """Returns how long it ran."""
        began_s = self.now_s
        while self.now_s - began_s < seconds and not until():
            self._step()
        return self.now_s - began_s

    def _step(self):
        offers = []
        for box, relay in enumerate(self.relays):
            for text in relay.take_questions():
                self.on_question(box, text)
            packets = [] if box in self.dead else [packet.encode() for packet in relay.step(self.now_s)]
            others = [None] * int(self._random.random() < self._other_odds[box])
            at_s = self.now_s + self._random.uniform(0, TICK_S)
            for data in packets + others:
                self._tickets += 1
                self._aired[self._tickets] = box, data
                airtime_s = self._channel.airtime_s(len(data) + _LINK_BYTES if data else _OTHER_BYTES)
                self.airtime_s += self._in_range[box] * airtime_s * bool(data)
                dice = self._random.getrandbits(64)
                offers.append((at_s, box, self._tickets, self._place[box], airtime_s, NO_TOPIC, dice))
        self.now_s += TICK_S
        outcome = self._ether.run(self.now_s, np.array(offers, OFFER))
        for ended, ticket in zip(outcome.ended, outcome.tickets.tolist(), strict=True):
            sender, data = self._aired.pop(ticket)
            rows = np.flatnonzero(self._in_range[sender] & bool(data))
            for box in rows[outcome.senders.understood(np.full(len(rows), ended), self._place[rows])].tolist():
                if box != sender and box not in self.dead and self._random.random() >= self.loss:
                    self.relays[box].hear(self.now_s, sender, data)
