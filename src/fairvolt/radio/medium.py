"""The air around one batch of controllers. Pure: the caller carries frames between hosts and says what tick it is.

Loss and delay happen at the receiver, so a broadcast travels once to a host however many of its rows hear it.
Call `deliver` each tick, and `arrive` whenever traffic comes, this host's own too.
"""

import zlib
from collections import Counter, defaultdict
from collections.abc import Iterable, Sequence
from typing import Any, NamedTuple

import numpy as np

from fairvolt.array_types import GivenFlags
from fairvolt.compiled import Flags, Indices, kernel
from fairvolt.control.frames import FIRST_BROADCAST, MAIL_BODY_LIMIT_BYTES, Delivery, Mail, Radios, Zones
from fairvolt.control.settings import NOBODY
from fairvolt.radio.fates import Copies, Fates, Headers
from fairvolt.radio.framing import PLAIN, Framing
from fairvolt.radio.links import RadioEvent, radio_event, radio_events
from fairvolt.radio.log import RadioLog
from fairvolt.scenario.model import RadioSettings
from fairvolt.units import Array

__all__ = ["Medium", "RadioEvent", "radio_event", "radio_events"]

SKEW_LIMIT_TICKS = 50  # traffic sent further than this from the present tick is dropped
WAITING_PER_LINK = 16
IN_FLIGHT_PER_LINK = 128
_SPARE_LINKS = 64  # so that a tiny batch has room too
_TICK_LIMIT = 2**32
_MAIL_TAG = 1 << 31

Cargo = Array | list[Mail]


class Flight(NamedTuple):
    """Copies of the cargo's messages that land on one tick."""

    copies: Array
    cargo: Cargo


class Medium:
    def __init__(
        self,
        ids: Array,
        neighbors: Array,
        radio: RadioSettings,
        events: Iterable[RadioEvent],
        seed: int,
        frame_type: np.dtype,
        framing: Framing = PLAIN,
    ) -> None:
        """`ids` ascend; `neighbors` has a row of ids for each, padded with NOBODY."""
        self.dropped: Counter[str] = Counter()  # "stranger", "tick", "oversize", "overflow"; not the modelled losses
        self.log = RadioLog(ids, neighbors)
        self.log.size_bytes = framing.size_bytes
        self._radio, self._seed, self._frame_type = radio, seed, frame_type
        self._raw_type = np.dtype((np.void, frame_type.itemsize))  # NumPy copies these whole, not field by field
        self._tick: int | None = None
        self._waiting: dict[int, tuple[list[Array], list[Mail]]] = defaultdict(_nothing_waiting)
        self._flights: dict[int, list[Flight]] = defaultdict(list)
        self._waiting_count = self._flight_count = 0
        self._connect(ids, neighbors, events)

    def add(self, event: RadioEvent) -> None:
        self._fates.states.add(event)

    def note_newcomer(self, radio: int, neighbors: Sequence[int]) -> None:
        """A radio has been installed, perhaps with no link to this batch. That matters only on a shared channel."""

    def hosts_in_reach(self) -> Array:
        return np.empty((0, 2), int)

    def relink(self, ids: Array, neighbors: Array) -> None:
        """Replace the rows and their links. What is in flight on a link that remains still arrives."""
        old_names = self._fates.names
        self._connect(ids, neighbors, self._fates.states.events)
        self.log = self.log.relinked(ids, neighbors)
        moved, ends = (self._fates.names.searchsorted(old_names, side) for side in ("left", "right"))
        self._follow_links(ends > moved, moved)

    def arrive(self, sent_tick: int, frames: Array, mail: Sequence[Mail] = ()) -> None:
        """Take traffic from any host. `frames` must not be written to afterwards."""
        letters = [letter for letter in mail if len(letter.body) <= MAIL_BODY_LIMIT_BYTES]
        if len(letters) < len(mail):
            self.dropped["oversize"] += len(mail) - len(letters)
        count = len(frames) + len(letters)
        if not count:
            return
        if not 0 <= sent_tick < _TICK_LIMIT or self._too_far(sent_tick):
            self.dropped["tick"] += count
        elif self._waiting_count + count > self._room * WAITING_PER_LINK:
            self.dropped["overflow"] += count
        else:
            self._waiting_count += count
            waiting_frames, waiting_mail = self._waiting[int(sent_tick)]
            waiting_mail += letters
            if len(frames):
                waiting_frames.append(np.ascontiguousarray(frames.view(self._raw_type)))

    def deliver(self, tick: int, listening: Array) -> Delivery:
        """All that is due by this tick, once. A row that is not listening loses its share."""
        self._begin(tick)
        self._launch_waiting(tick)
        up, hearing = self._fates.states.up(tick), np.zeros(len(self._ids), bool)
        flights = [flight for due in sorted(self._flights) if due <= tick for flight in self._flights.pop(due)]
        count = sum([len(flight.copies) for flight in flights])
        self._flight_count -= count
        rows, index, heard = np.empty(count, np.intp), np.empty(count, np.intp), 0
        sent: list[Any] = []
        sent_count = 0
        mail: list[tuple[int, Mail]] = []
        for copies, cargo in flights:
            if isinstance(cargo, list):
                reached = copies[listening[copies["row"]] & up[copies["link"]]]
                mail += zip(reached["row"].tolist(), [cargo[at] for at in reached["message"].tolist()], strict=True)
                hearing[reached["row"]] = True
                continue
            if len(copies) < len(cargo):  # so that a long spread of delays does not hand on each frame many times
                cargo, copies["message"] = cargo.take(copies["message"]), np.arange(len(copies))
            heard += _land(
                copies, sent_count, listening, self._fates.states.all_up, up, rows[heard:], index[heard:], hearing
            )
            sent.append(cargo)
            sent_count += len(cargo)
        self.log.hear(hearing)
        frames = np.frombuffer(bytearray().join(sent), self._frame_type)  # NumPy is slow to join a type of our own
        return Delivery(rows[:heard], frames, index[:heard], sorted(mail), hearing)

    def _connect(self, ids: Array, neighbors: Array, events: Iterable[RadioEvent]) -> None:
        self._ids = ids
        self._fates = Fates(ids, neighbors, self._radio, events, self._seed)
        self._room = len(self._fates.names) + _SPARE_LINKS

    def _follow_links(self, remains: Array, moved: Array) -> None:
        """For each link before a change: whether it is still there, and where."""
        for flights in self._flights.values():
            for index, (copies, cargo) in enumerate(flights):
                flights[index] = Flight(kept := self._fates.relinked(copies, remains, moved), cargo)
                self._flight_count -= len(copies) - len(kept)

    def _begin(self, tick: int) -> None:
        if tick == self._tick:
            return
        self.log.begin_tick(tick)
        if self._tick is not None and tick < self._tick - SKEW_LIMIT_TICKS:  # the simulator began again
            self._flights.clear()
            self._flight_count = 0
        self._tick = tick
        for sent_tick in [sent_tick for sent_tick in self._waiting if self._too_far(sent_tick)]:
            frames, mail = self._waiting.pop(sent_tick)
            count = sum(map(len, frames)) + len(mail)
            self._waiting_count -= count
            self.dropped["tick"] += count

    def _too_far(self, sent_tick: int) -> bool:
        return self._tick is not None and abs(int(sent_tick) - self._tick) > SKEW_LIMIT_TICKS

    def _launch_waiting(self, tick: int) -> None:
        for sent_tick in sorted(sent_tick for sent_tick in self._waiting if sent_tick < tick):
            self._launch(sent_tick, *self._waiting.pop(sent_tick))

    def _launch(self, sent_tick: int, parts: list[Array], mail: list[Mail]) -> None:
        self._waiting_count -= sum(map(len, parts)) + len(mail)
        if parts:
            raw = parts[0] if len(parts) == 1 else np.concatenate(parts)
            frames = raw.view(self._frame_type)
            sender, to, tag = np.empty((3, len(frames)), np.uint32)
            _read_headers(frames["sender"], frames["to"], frames["zone"], headers := Headers(sender, to, tag))
            self._fly(sent_tick, headers, raw)
        if mail:
            of_letters = [(sender, to, zlib.crc32(body) | _MAIL_TAG) for sender, to, body in mail]
            self._fly(sent_tick, Headers(*np.array(of_letters, np.uint32).T.copy()), mail)

    def _fly(self, sent_tick: int, headers: Headers, cargo: Cargo) -> None:
        copies, strangers = self._fates.copies(sent_tick, headers)
        if strangers:
            self.dropped["stranger"] += strangers
        if self._flight_count + len(copies) > self._room * IN_FLIGHT_PER_LINK:
            self.dropped["overflow"] += len(copies)
            return
        self._flight_count += len(copies)
        for ticks, delayed in self._fates.by_delay(copies):
            self._flights[sent_tick + ticks].append(Flight(delayed, cargo))


@kernel
def _read_headers(sender: Radios, to: Radios, zone: Zones, headers: Headers) -> None:
    for at in range(len(sender)):
        is_addressed = to[at] < FIRST_BROADCAST
        headers.sender[at], headers.to[at] = sender[at], to[at] if is_addressed else NOBODY
        headers.tag[at] = np.int64(zone[at]) << 1 | is_addressed


@kernel
def _land(
    copies: Copies,
    first_index: int,
    listening: GivenFlags,
    all_up: bool,
    up: Flags,
    rows: Indices,
    index: Indices,
    hearing: Flags,
) -> int:
    """Begins `rows` and `index` with a flight's deliveries, and returns their number."""
    heard = 0
    for at in range(len(copies)):
        copy, row = copies[at], copies[at]["row"]
        if listening[row] and (all_up or up[copy["link"]]):
            rows[heard], index[heard], hearing[row] = row, first_index + copy["message"], True
            heard += 1
    return heard


def _nothing_waiting() -> tuple[list[Array], list[Mail]]:
    return [], []
