"""The medium on a shared channel.

A batch plays through the queues and carriers of all radios within reach of its own, from the frames that it is given.
Every draw is a hash, so batches that get the same frames in time agree on what the air did with them.
"""

from collections.abc import Iterable, Sequence
from dataclasses import dataclass

import numpy as np

from fairvolt import chance
from fairvolt.control.facts.letters import is_about_facts
from fairvolt.control.frames import Delivery
from fairvolt.control.registry.transport import calls_in
from fairvolt.radio.access import NO_TOPIC, OFFER
from fairvolt.radio.ether import NO_COPIES, Ether
from fairvolt.radio.framing import PLAIN, Framing
from fairvolt.radio.links import RadioEvent, link_names
from fairvolt.radio.medium import Cargo, Flight, Medium
from fairvolt.radio.places import UNKNOWN
from fairvolt.radio.surroundings import Surroundings
from fairvolt.scenario.model import RadioSettings
from fairvolt.units import TICK_S, Array

_TICKETS_PER_CARGO = 2**24


@dataclass
class _Held:
    cargo: Cargo
    unfinished: int


class SharedMedium(Medium):
    def __init__(
        self,
        ids: Array,
        neighbors: Array,
        radio: RadioSettings,
        events: Sequence[RadioEvent],
        seed: int,
        frame_type: np.dtype,
        framing: Framing = PLAIN,
    ) -> None:
        assert radio.shared
        self._channel, self._framing = radio.shared, framing
        self._surroundings = Surroundings(events, self._channel)
        self._cargoes = 0
        self._clear_the_air()
        super().__init__(ids, neighbors, radio, events, seed, frame_type, framing)

    def note_newcomer(self, radio: int, neighbors: Sequence[int]) -> None:
        for neighbor in neighbors:
            self._surroundings.places.add(radio, beside=neighbor)

    def hosts_in_reach(self) -> Array:
        return self._surroundings.hosts_in_reach()

    def deliver(self, tick: int, listening: Array) -> Delivery:
        """The log's silences are those of an idle channel: they also end at a frame that only congestion kept away."""
        if tick < self._aired_tick:  # the simulator began again
            self._clear_the_air()
        delivery = super().deliver(tick, listening)
        if self._would_hear and self._channel.has_been_open(tick * TICK_S):
            hearing = np.zeros(len(self._ids), bool)
            hearing[np.concatenate(self._would_hear)] = True
            self.log.hear(hearing & listening)
            self._would_hear.clear()
        if self._calls:
            delivery = delivery._replace(calls=np.sum(self._calls, axis=0))
            self._calls.clear()
        return delivery

    def relink(self, ids: Array, neighbors: Array) -> None:
        self._would_hear[:] = [np.flatnonzero(np.isin(ids, self._ids[rows])) for rows in self._would_hear]
        super().relink(ids, neighbors)

    def _clear_the_air(self) -> None:
        self.ether, self._aired_tick = Ether(self._channel, self._surroundings.places), 0
        self._held: dict[int, _Held] = {}
        self._offers: list[Array] = []
        self._copies: list[Array] = []
        self._would_hear: list[Array] = []
        self._calls: list[Array] = []

    def _connect(self, ids: Array, neighbors: Array, events: Iterable[RadioEvent]) -> None:
        self._surroundings.place_by_links(ids, neighbors)
        heard = np.c_[neighbors, self._surroundings.in_range(ids)] if self._framing.overheard else neighbors
        super()._connect(ids, heard, events)
        self._is_listed = np.ones(len(self._fates.names), bool)
        if self._framing.overheard:
            self._is_listed = np.isin(self._fates.names, link_names(neighbors, ids[:, None]))
        self._room += len(self._surroundings.places.at_m)

    def _fly(self, sent_tick: int, sender: Array, to: Array, tag: Array, cargo: Cargo) -> None:
        offers = self._offered(sent_tick, sender, to, tag, cargo)
        placed = offers["place"] != UNKNOWN
        if strangers := len(placed) - int(np.count_nonzero(placed)):
            self.dropped["stranger"] += strangers
        if strangers == len(placed):
            return
        message, link, _ = self._fates.copies(sent_tick, *self._fates.links_of(sender, to), tag)
        rows, names = self._fates.row[link], self._fates.names[link].view(np.int64)
        self._offers.append(offers[placed])
        self._copies.append(np.stack([offers["ticket"][message], self._surroundings.of_row[rows], names]))
        self._would_hear.append(rows[self._is_listed[link]] if isinstance(cargo, list) else rows)
        self._held[self._cargoes] = _Held(cargo, len(placed) - strangers)
        self._cargoes += 1

    def _offered(self, sent_tick: int, sender: Array, to: Array, tag: Array, cargo: Cargo) -> Array:
        offers, topic = np.empty(len(sender), OFFER), link_names(tag, to)
        if isinstance(cargo, list):
            size_bytes, offers["topic"] = np.array([letter.size_bytes for letter in cargo]), NO_TOPIC
        else:
            size_bytes = self._framing.size_bytes(cargo.view(self._frame_type))
            offers["topic"] = topic if self._framing.latest_only else NO_TOPIC
        # Real boxes do not tick together. What another host has sent too late for its own tick takes this one's air.
        streams = chance.keys(self._seed, "access", sender)
        offers["at_s"] = (max(sent_tick, self._aired_tick) + chance.uniform(streams, sent_tick)) * TICK_S
        offers["dice"] = chance.bits(chance.bits(streams, sent_tick), topic)
        offers["radio"], offers["place"] = sender, self._surroundings.places.of(sender)
        offers["ticket"] = self._cargoes * _TICKETS_PER_CARGO + np.arange(len(sender))
        offers["airtime_s"] = self._channel.airtime_s(size_bytes)
        return offers

    def _launch_waiting(self, tick: int) -> None:
        super()._launch_waiting(tick)
        if tick == self._aired_tick:
            return
        self._aired_tick = tick
        if not self._held:
            return
        offers, copies = np.concatenate([np.empty(0, OFFER), *self._offers]), np.hstack([NO_COPIES, *self._copies])
        self._offers, self._copies = [], []
        tickets, names, over = self.ether.run(tick * TICK_S, offers, copies)
        link, remains = self._fates.named(names.view(np.uint64))
        number, message = np.divmod(tickets[remains], _TICKETS_PER_CARGO)
        link = link[remains]
        self._flight_count += len(link)
        for each, count in zip(*np.unique(over // _TICKETS_PER_CARGO, return_counts=True), strict=True):
            held, own = self._held[each], number == each
            if isinstance(held.cargo, list):  # strangers take each other's facts, and only count their calls
                calls = np.array([calls_in(letter) for letter in held.cargo], float)
                self._calls.append(np.bincount(self._fates.row[link[own]], calls[message[own]], len(self._ids)))
                of_facts = np.flatnonzero([is_about_facts(letter.body) for letter in held.cargo])
                own &= self._is_listed[link] | np.isin(message, of_facts)
            self._flights[tick].append(Flight(link[own], message[own], held.cargo))
            held.unfinished -= count
            if not held.unfinished:
                del self._held[each]


def medium_for(radio: RadioSettings) -> type[Medium]:
    return SharedMedium if radio.channel else Medium
