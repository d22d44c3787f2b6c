"""What each link does to each message: loses it, or delivers it once or twice after a delay."""

from collections.abc import Iterable
from itertools import pairwise
from typing import Annotated, Any, NamedTuple

import numpy as np

from fairvolt import chance
from fairvolt.array_types import IndexTable, Uint32s, Uint64s
from fairvolt.compiled import Flags, Indices, array_of, clip, compiled, double, inlined, kernel
from fairvolt.control.settings import NOBODY
from fairvolt.grid.addressing import UNKNOWN, count_below, row_of
from fairvolt.radio.links import LinkSettings, LinkStates, RadioEvent, link_names
from fairvolt.scenario.model import RadioSettings
from fairvolt.units import TICK_S, TICKS_PER_S, Array

_DIE_FACES = 2**16  # one hash gives four dice: loss, duplication and two delays
_SHELVES_PER_SENDER = 4
_TICK_MS = 1000 // TICKS_PER_S
_LONGEST_DELAY_TICKS = 2**16 - 1
# A fading link's time is cut into eras, and each era into one of these numbers of equal slots.
# That spreads the lengths of outages about as widely as a two-state Markov chain does, yet needs no state.
_SLOTS_IN_ERA = np.array([2, 3, 3, 3, 4, 4, 5, 5, 6, 7, 8, 9, 11, 14, 20, 36])
_MEAN_SLOTS = float(_SLOTS_IN_ERA.mean())

# A message on its way over one link, to that link's row. The die is for its delay.
COPY = np.dtype([(name, "u4") for name in ("message", "link", "row", "die")], align=True)
Copies = Annotated[Array, array_of(COPY)]


class Headers(NamedTuple):
    sender: Uint32s
    to: Uint32s
    tag: Uint32s  # tells messages apart


class _Links(NamedTuple):
    """Links are in the order of their senders, and then of their hearers."""

    senders: Uint32s
    shelves: Uint32s  # for each run of ids from the least, the senders before it. A search of all took 16 cache misses
    shift: int  # the bits of a run
    first: Uint32s  # for each sender, and one more for the end
    hearer: Uint32s
    keys: Uint64s


class Fates:
    """The links into a batch of rows. A message's fate depends only on the seed, the link, the tick and its tag."""

    def __init__(
        self, ids: Array, neighbors: Array, radio: RadioSettings, events: Iterable[RadioEvent], seed: int
    ) -> None:
        is_link = neighbors != NOBODY
        # Rows ascend with their ids, so these sort as the links' names do.
        pairs = np.sort(link_names(neighbors[is_link], np.arange(len(ids)).repeat(is_link.sum(axis=1))))
        pairs = np.delete(pairs, np.flatnonzero(pairs[1:] == pairs[:-1]))
        self.row: Array = pairs.astype(np.uint32)  # that hears each link
        src, dst = (pairs >> np.uint64(32)).astype(np.uint32), ids.astype(np.uint32).take(self.row)
        self.names, self.states = link_names(src, dst), LinkStates(src, dst, radio, events, seed)
        first = np.flatnonzero(np.r_[len(src) > 0, src[1:] != src[:-1]])
        senders, keys = src[first], chance.keys(seed, "message", self.names)
        self._links = _Links(senders, *_shelved(senders), np.append(first, len(src)).astype(np.uint32), dst, keys)

    def copies(self, tick: int, headers: Headers) -> tuple[Array, int]:
        """Those that get through, by message and with the duplicates last; and how many messages have no link."""
        up, spans = self.states.up(tick), np.empty((len(headers.to), 2), np.intp)
        crossings, strangers = _find_links(self._links, headers, spans)
        copies, dice, rows = np.empty(2 * crossings, COPY), np.empty(crossings, np.intp), np.empty(crossings, np.uint32)
        _roll(self._links.keys, self.row, tick, spans, headers.tag, dice, rows)
        count = _toss(self.states.settings(), self.states.all_up, up, tick, spans, dice, rows, copies)
        return copies[:count], strangers

    def by_delay(self, copies: Array) -> list[tuple[int, Array]]:
        """Each delay in ticks, with its copies."""
        if not len(copies):
            return []
        least, most = _find_delays(self.states.settings(), copies, delays := np.empty(len(copies), np.intp))
        grouped, stops = np.empty(len(copies), COPY), np.zeros(most - least + 2, np.intp)
        _group(copies, delays, least, stops, grouped)
        spans = enumerate(pairwise([0, *stops[:-1].tolist()]), least)
        return [(ticks, grouped[start:stop]) for ticks, (start, stop) in spans if start < stop]

    def relinked(self, copies: Array, remains: Array, moved: Array) -> Array:
        """Copies from before a change. For each link of then: whether it is still there, and where."""
        copies = copies[remains[copies["link"]]]
        copies["link"] = moved[copies["link"]]
        copies["row"] = self.row[copies["link"]]
        return copies


def _shelved(senders: Array) -> tuple[Array, int]:
    places = senders.astype(np.int64) - senders[:1]
    shift = (int(places.max(initial=0)) // (_SHELVES_PER_SENDER * len(senders) + 1)).bit_length()
    return np.r_[0, np.bincount(places >> shift).cumsum()].astype(np.uint32), shift


@inlined
def _sender_at(links: _Links, sender: int) -> Any:
    if not len(links.senders):
        return UNKNOWN
    shelf = np.uint64(np.int64(sender) - np.int64(links.senders[0])) >> np.uint64(links.shift)
    if shelf >= np.uint64(len(links.shelves) - 1):
        return UNKNOWN
    start, stop = np.int64(links.shelves[shelf]), np.int64(links.shelves[shelf + np.uint64(1)])
    at = start + (count_below(links.senders[start:stop], sender) if stop - start > 1 else 0)
    return at if at < stop and links.senders[at] == sender else UNKNOWN


@kernel
def _find_links(links: _Links, headers: Headers, spans: IndexTable) -> tuple[int, int]:
    """Gives each message its span of links. Returns their sum, and how many messages have none."""
    crossings: Any = 0
    strangers = 0
    for message in range(len(spans)):
        at = _sender_at(links, headers.sender[message])
        first, stop = (0, 0) if at == UNKNOWN else (np.int64(links.first[at]), np.int64(links.first[at + 1]))
        if headers.to[message] != NOBODY:
            own = row_of(links.hearer[first:stop], headers.to[message], UNKNOWN)
            first, stop = (0, 0) if own == UNKNOWN else (first + own, first + own + 1)
        spans[message, 0], spans[message, 1] = first, stop
        crossings, strangers = crossings + stop - first, strangers + (first == stop)
    return crossings, strangers


@kernel
def _roll(
    keys: Uint64s, row_of_link: Uint32s, tick: int, spans: IndexTable, tag: Uint32s, dice: Indices, rows: Uint32s
) -> None:
    """Fills the last two, for each crossing. The loop is short, so that many cache misses overlap."""
    crossing = np.uint64(0)
    for message in range(len(spans)):
        draw = np.int64(tag[message]) << 32 | tick
        for link in range(np.uint64(spans[message, 0]), np.uint64(spans[message, 1])):
            dice[crossing], rows[crossing] = chance.bits_of(keys[link], draw), row_of_link[link]
            crossing += np.uint64(1)


@kernel
def _toss(
    settings: LinkSettings,
    all_up: bool,
    up: Flags,
    tick: int,
    spans: IndexTable,
    rolled: Indices,
    rows: Uint32s,
    copies: Copies,
) -> int:
    """Returns how many `copies` get through. Duplicates wait in its second half."""
    crossing, count, end_of_duplicates = np.uint64(0), np.uint64(0), len(rolled)
    for message in range(len(spans)):
        for link in range(np.uint64(spans[message, 0]), np.uint64(spans[message, 1])):
            dice, row, loss = rolled[crossing], rows[crossing], _of(settings.loss, link)
            lost = _die(dice, 0) < loss * _DIE_FACES
            if len(settings.fade_keys) and _of(settings.burst_s, link) > 0:
                lost = _is_faded(settings.fade_keys[link], tick, loss, _of(settings.burst_s, link))
            passes = (all_up or up[link]) & (not lost)
            if (_die(dice, 1) < _of(settings.duplicate, link) * _DIE_FACES) & passes:
                _put(copies[end_of_duplicates], message, link, row, _die(dice, 3))
                end_of_duplicates += 1
            # A lost one is written over, since no branch on chance can be foreseen.
            _put(copies[count], message, link, row, _die(dice, 2))
            count, crossing = count + np.uint64(passes), crossing + np.uint64(1)
    for at in range(len(rolled), end_of_duplicates):
        copies[count], count = copies[at], count + np.uint64(1)
    return int(count)


@inlined
def _put(copy: Any, message: int, link: int, row: int, die: int) -> None:
    copy["message"], copy["link"], copy["row"], copy["die"] = message, link, row, die


@inlined
def _of(setting: Array, link: int) -> float:
    return setting[link] if len(setting) > 1 else setting[0]


@inlined
def _die(dice: Any, number: int) -> int:
    return dice >> 16 * number & _DIE_FACES - 1


@compiled
def _is_faded(key: Any, tick: int, loss: float, burst_s: float) -> bool:
    """Each slot is out with probability `loss`, so an outage runs for 1 / (1 - loss) slots."""
    era_s = max(_MEAN_SLOTS * burst_s * (1 - loss), 1e-6)
    eras = tick * TICK_S / era_s + np.uint32(key) * 2.0**-32
    era_key = chance.bits_of(key, int(eras))
    slot = (eras - int(eras)) * _SLOTS_IN_ERA[np.int64(era_key) & len(_SLOTS_IN_ERA) - 1]
    return chance.uniform_of(era_key, int(slot)) < loss


@kernel
def _find_delays(settings: LinkSettings, copies: Copies, delays: Indices) -> tuple[int, int]:
    """In ticks. Returns the least and the most."""
    shortest, longest = _LONGEST_DELAY_TICKS, 1
    for at in range(len(copies)):
        link, die = copies[at]["link"], double(copies[at]["die"])
        least, most = _of(settings.least_delay_ms, link), _of(settings.most_delay_ms, link)
        ticks = np.ceil((die + 0.5) * ((most - least) / _TICK_MS / _DIE_FACES) + least / _TICK_MS)
        delays[at] = int(clip(ticks, 1, _LONGEST_DELAY_TICKS))
        shortest, longest = min(shortest, delays[at]), max(longest, delays[at])
    return shortest, longest


@kernel
def _group(copies: Copies, delays: Indices, least: int, stops: Indices, grouped: Copies) -> None:
    """A stable sort by counting. `stops` comes as zeros."""
    for delay in delays:
        stops[delay - least + 1] += 1
    for group in range(1, len(stops)):
        stops[group] += stops[group - 1]
    for at, delay in enumerate(delays):
        grouped[stops[delay - least]] = copies[at]
        stops[delay - least] += 1
