"""The medium on a shared channel.

A batch plays through the queues and carriers of all radios within reach of its own, from the frames that it is given.
Every draw is a hash, so batches that get the same frames in time agree on what the air did with them.
"""

from collections.abc import Iterable, Sequence
from dataclasses import dataclass

import numpy as np

from fairvolt import chance
from fairvolt.compiled import Doubles, Flags, Indices, kernel
from fairvolt.control.facts.letters import is_about_facts
from fairvolt.control.frames import Delivery, Mail
from fairvolt.control.registry.transport import calls_in
from fairvolt.control.settings import NOBODY
from fairvolt.grid.addressing import UNKNOWN, count_below
from fairvolt.radio.access import NO_TOPIC, OFFER
from fairvolt.radio.ether import Ether, Outcome
from fairvolt.radio.fates import COPY, Copies, Headers
from fairvolt.radio.framing import PLAIN, Framing
from fairvolt.radio.links import RadioEvent, link_names
from fairvolt.radio.medium import Cargo, Flight, Medium
from fairvolt.radio.queues import Offers
from fairvolt.radio.surroundings import Surroundings
from fairvolt.scenario.model import RadioSettings
from fairvolt.units import TICK_S, Array

_MESSAGE_BITS = 24  # of a ticket; above them is the number of its cargo
_NO_OFFERS = np.empty(0, OFFER)


@dataclass
class _Held:
    cargo: Cargo
    copies: Array
    unfinished: int  # messages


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
        self._cargoes, self._salt = 0, chance.salt(seed, "access")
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
        self._ether, self._aired_tick = Ether(self._channel, self._surroundings.places), 0
        self._held: dict[int, _Held] = {}
        self._offers: list[Array] = []
        self._would_hear = np.zeros(len(self._ids), bool)
        self._calls: list[Array] = []

    def _connect(self, ids: Array, neighbors: Array, events: Iterable[RadioEvent]) -> None:
        self._surroundings.place_by_links(ids, neighbors)
        heard = np.c_[neighbors, self._surroundings.in_range(ids)] if self._framing.overheard else neighbors
        super()._connect(ids, heard, events)
        self._is_listed = np.zeros(len(self._fates.names), bool)
        listed = np.sort(link_names(neighbors, ids[:, None])[neighbors != NOBODY])
        self._is_listed[self._fates.names.searchsorted(listed)] = True
        self._room += len(self._surroundings.places.at_m)

    def _follow_links(self, remains: Array, moved: Array) -> None:
        super()._follow_links(remains, moved)
        for held in self._held.values():
            held.copies = self._fates.relinked(held.copies, remains, moved)

    def _fly(self, sent_tick: int, headers: Headers, cargo: Cargo) -> None:
        offers = self._offered(sent_tick, headers, cargo)
        if len(offers) < len(cargo):
            self.dropped["stranger"] += len(cargo) - len(offers)
        if not len(offers):
            return
        copies, _ = self._fates.copies(sent_tick, headers)
        _await(copies, self._is_listed, not isinstance(cargo, list), self._would_hear)
        self._offers.append(offers)
        self._held[self._cargoes] = _Held(cargo, copies, len(offers))
        self._cargoes += 1

    def _offered(self, sent_tick: int, headers: Headers, cargo: Cargo) -> Array:
        """Those whose senders' places are known."""
        if isinstance(cargo, list):
            size_bytes, has_topics = np.array([letter.size_bytes for letter in cargo]), False
        else:
            size_bytes, has_topics = self._framing.size_bytes(cargo.view(self._frame_type)), self._framing.latest_only
        # What another host has sent too late for its own tick takes this one's air.
        ticks, offers = (sent_tick, max(sent_tick, self._aired_tick)), np.empty(len(cargo), OFFER)
        of_each = self._surroundings.places.of(headers.sender), self._channel.airtime_s(size_bytes)
        return offers[: _offer(headers, *of_each, has_topics, self._salt, *ticks, self._cargoes, offers)]

    def _launch_waiting(self, tick: int) -> None:
        super()._launch_waiting(tick)
        if tick == self._aired_tick:
            return
        self._aired_tick = tick
        if not self._held:
            return
        offers, self._offers = self._offers or [_NO_OFFERS], []
        outcome = self._ether.run(tick * TICK_S, offers[0] if len(offers) == 1 else np.concatenate(offers, dtype=OFFER))
        for number, held in list(self._held.items()):
            most = len(held.copies)
            places, clear, heard = np.empty(most, np.intp), np.empty(most, bool), np.empty(most, COPY)
            finished, count = _receive(outcome, number, held.copies, self._surroundings.of_row, places, clear, heard)
            if finished:
                heard = self._taken(heard[:count], held.cargo) if isinstance(held.cargo, list) else heard[:count]
                self._flights[tick].append(Flight(heard, held.cargo))
                self._flight_count += len(heard)
                held.unfinished -= finished
            if not held.unfinished:
                del self._held[number]

    def _taken(self, heard: Array, mail: list[Mail]) -> Array:
        """Strangers take each other's facts, and only count their calls."""
        calls = np.array([calls_in(letter) for letter in mail], float)
        self._calls.append(np.bincount(heard["row"], calls[heard["message"]], len(self._ids)))
        of_facts = np.array([is_about_facts(letter.body) for letter in mail])
        return heard[self._is_listed[heard["link"]] | of_facts[heard["message"]]]


@kernel
def _offer(
    headers: Headers,
    place: Indices,
    airtime_s: Doubles,
    has_topics: bool,
    salt: int,
    sent_tick: int,
    ready_tick: int,
    cargo: int,
    offers: Offers,
) -> int:
    count = 0
    for message in range(len(place)):
        if place[message] != UNKNOWN:
            offer, stream, count = offers[count], chance.key_of(salt, headers.sender[message]), count + 1
            topic = np.int64(headers.tag[message]) << 32 | np.int64(headers.to[message])
            offer["at_s"] = (ready_tick + chance.uniform_of(stream, sent_tick)) * TICK_S  # no two boxes tick together
            offer["dice"] = chance.bits_of(chance.bits_of(stream, sent_tick), topic)
            offer["radio"], offer["ticket"] = headers.sender[message], (cargo << _MESSAGE_BITS) + message
            offer["place"], offer["airtime_s"] = place[message], airtime_s[message]
            offer["topic"] = topic if has_topics else NO_TOPIC
    return count


@kernel
def _await(copies: Copies, is_listed: Flags, of_frames: bool, would_hear: Flags) -> None:
    for at in range(len(copies)):
        if of_frames or is_listed[copies[at]["link"]]:
            would_hear[copies[at]["row"]] = True


@kernel
def _receive(
    outcome: Outcome, cargo: int, copies: Copies, place_of_row: Indices, places: Indices, clear: Flags, heard: Copies
) -> tuple[int, int]:
    """Returns how many of that cargo's messages are finished, and how many of their copies were `heard`."""
    finished = count = 0
    for ticket in outcome.dropped:
        finished += ticket >> _MESSAGE_BITS == cargo
    for own in outcome.ended:
        ticket = outcome.senders.aired[own]["ticket"]
        if ticket >> _MESSAGE_BITS != cargo:
            continue
        message, hearers, finished = ticket - (cargo << _MESSAGE_BITS), 0, finished + 1
        awaited = copies[count_below(copies["message"], message) :]  # in order, since a channel duplicates nothing
        while hearers < len(awaited) and awaited[hearers]["message"] == message:
            places[hearers], hearers = place_of_row[awaited[hearers]["row"]], hearers + 1
        outcome.senders.listen(own, places[:hearers], clear)
        for hearer in range(hearers):
            heard[count], count = awaited[hearer], count + clear[hearer]
    return finished, count


def medium_for(radio: RadioSettings) -> type[Medium]:
    return SharedMedium if radio.channel else Medium
