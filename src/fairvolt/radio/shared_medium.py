"""The medium on a shared channel.

A batch plays through the queues and carriers of all radios within reach of its own, from the frames that it is given.
Every draw is a hash, so batches that get the same frames in time agree on what the air did with them.
"""

from collections.abc import Iterable, Sequence
from dataclasses import dataclass

import numpy as np

from fairvolt import chance
from fairvolt.array_types import IndexTable, Uint32s
from fairvolt.compiled import Flags, Indices, kernel
from fairvolt.control.facts.letters import is_about_facts
from fairvolt.control.frames import Delivery
from fairvolt.control.registry.transport import calls_in
from fairvolt.grid.addressing import UNKNOWN
from fairvolt.radio.access import NO_TOPIC, OFFER
from fairvolt.radio.ether import Ether
from fairvolt.radio.framing import PLAIN, Framing
from fairvolt.radio.links import RadioEvent, link_names
from fairvolt.radio.medium import Cargo, Flight, Medium
from fairvolt.radio.surroundings import Surroundings
from fairvolt.scenario.model import RadioSettings
from fairvolt.units import TICK_S, Array

_MESSAGE_BITS = 24  # of a ticket; above them is the number of its cargo


@dataclass
class _Held:
    cargo: Cargo
    unfinished: int


class SharedMedium(Medium):
    _would_hear: Array  # for each row: an idle channel would have brought it something since the last opening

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
        super().__init__(ids, neighbors, radio, events, seed, frame_type, framing)
        self._clear_the_air()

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
        if self._channel.has_been_open(tick * TICK_S):
            self.log.hear(self._would_hear & listening)
            self._would_hear[:] = False
        if self._calls:
            delivery = delivery._replace(calls=np.sum(self._calls, axis=0))
            self._calls.clear()
        return delivery

    def relink(self, ids: Array, neighbors: Array) -> None:
        self._would_hear = np.isin(ids, self._ids[self._would_hear])
        super().relink(ids, neighbors)

    def _clear_the_air(self) -> None:
        self.ether, self._aired_tick = Ether(self._channel, self._surroundings.places), 0
        self._held: dict[int, _Held] = {}
        self._offers: list[Array] = []
        self._copies: list[Array] = []
        self._would_hear = np.zeros(len(self._ids), bool)
        self._calls: list[Array] = []

    def _connect(self, ids: Array, neighbors: Array, events: Iterable[RadioEvent]) -> None:
        self._surroundings.place_by_links(ids, neighbors)
        heard = np.c_[neighbors, self._surroundings.in_range(ids)] if self._framing.overheard else neighbors
        super()._connect(ids, heard, events)
        self._is_listed = np.ones(len(self._fates.names), bool)
        if self._framing.overheard:
            self._is_listed = np.isin(self._fates.names, link_names(neighbors, ids[:, None]))
        self._room += len(self._surroundings.places.at_m)

    def _follow_links(self, remains: Array, moved: Array) -> None:
        super()._follow_links(remains, moved)
        self.ether.relabel(remains, moved)
        for at, (tickets, places, links) in enumerate(self._copies):
            self._copies[at] = np.array([tickets, places, moved[links]])[:, remains[links]]

    def _fly(self, sent_tick: int, sender: Array, to: Array, tag: Array, cargo: Cargo) -> None:
        offers = self._offered(sent_tick, sender, to, tag, cargo)
        placed = offers["place"] != UNKNOWN
        if strangers := len(placed) - int(np.count_nonzero(placed)):
            self.dropped["stranger"] += strangers
        if strangers == len(placed):
            return
        message, link, *_ = self._fates.copies(sent_tick, sender, to, tag)
        self._offers.append(offers[placed])
        self._copies.append(copies := np.empty((3, len(link)), np.intp))
        hearers = self._fates.row, self._surroundings.of_row, self._is_listed, not isinstance(cargo, list)
        _await(message, link, self._cargoes << _MESSAGE_BITS, *hearers, self._would_hear, copies)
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
        offers["ticket"] = (self._cargoes << _MESSAGE_BITS) + np.arange(len(sender))
        offers["airtime_s"] = self._channel.airtime_s(size_bytes)
        return offers

    def _launch_waiting(self, tick: int) -> None:
        super()._launch_waiting(tick)
        if tick == self._aired_tick:
            return
        self._aired_tick = tick
        if not self._held:
            return
        offers, copies = np.concatenate([np.empty(0, OFFER), *self._offers]), self._copies
        self._offers, self._copies = [], []
        tickets, links, over = self.ether.run(tick * TICK_S, offers, *copies)
        cargoes = tickets >> _MESSAGE_BITS
        self._flight_count += len(links)
        for each, count in zip(*np.unique(over >> _MESSAGE_BITS, return_counts=True), strict=True):
            held, own = self._held[each], np.flatnonzero(cargoes == each)
            link, message = links.take(own), tickets.take(own) - (each << _MESSAGE_BITS)
            if isinstance(held.cargo, list):  # strangers take each other's facts, and only count their calls
                calls = np.array([calls_in(letter) for letter in held.cargo], float)
                self._calls.append(np.bincount(self._fates.row[link], calls[message], len(self._ids)))
                of_facts = np.array([is_about_facts(letter.body) for letter in held.cargo])
                taken = self._is_listed[link] | of_facts[message]
                link, message = link[taken], message[taken]
            self._flights[tick].append(Flight(link, message, held.cargo))
            held.unfinished -= count
            if not held.unfinished:
                del self._held[each]


@kernel
def _await(
    message: Indices,
    link: Indices,
    first_ticket: int,
    row_of_link: Uint32s,
    place_of_row: Indices,
    is_listed: Flags,
    of_frames: bool,
    would_hear: Flags,
    copies: IndexTable,
) -> None:
    """Fills `copies` for the ether, with links as their labels."""
    for copy in range(len(link)):
        row = row_of_link[link[copy]]
        copies[0, copy], copies[1, copy], copies[2, copy] = first_ticket + message[copy], place_of_row[row], link[copy]
        if of_frames or is_listed[link[copy]]:
            would_hear[row] = True


def medium_for(radio: RadioSettings) -> type[Medium]:
    return SharedMedium if radio.channel else Medium
