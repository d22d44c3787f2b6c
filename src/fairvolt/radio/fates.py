"""What each link does to each message: loses it, or delivers it once or twice after a delay."""

from collections.abc import Iterable
from itertools import pairwise
from typing import Any, NamedTuple

import numpy as np

from fairvolt import chance
from fairvolt.array_types import GivenUint32s, IndexTable, Uint32s, Uint64s
from fairvolt.compiled import Flags, Indices, clip, compiled, inlined, kernel
from fairvolt.control.settings import NOBODY
from fairvolt.grid.addressing import UNKNOWN, row_of
from fairvolt.radio.links import LinkSettings, LinkStates, RadioEvent, both_ways_names, link_names
from fairvolt.scenario.model import RadioSettings
from fairvolt.units import TICK_S, TICKS_PER_S, Array

_DIE_FACES = 2**16  # one hash gives four dice: loss, duplication and two delays
_TICK_MS = 1000 // TICKS_PER_S
_LONGEST_DELAY_TICKS = 2**16 - 1
# A fading link's time is cut into eras, and each era into one of these numbers of equal slots.
# That spreads the lengths of outages about as widely as a two-state Markov chain does, yet needs no state.
_SLOTS_IN_ERA = np.array([2, 3, 3, 3, 4, 4, 5, 5, 6, 7, 8, 9, 11, 14, 20, 36])
_MEAN_SLOTS = float(_SLOTS_IN_ERA.mean())


class _Links(NamedTuple):
    """Links are in the order of their senders, and then of their hearers."""

    senders: Uint32s
    first: Indices  # for each sender, and one more for the end
    hearer: Uint32s
    keys: Uint64s
    fade_keys: Uint64s


class Copies(NamedTuple):
    """Those that get through: first each one's own, and then the duplicates."""

    message: Array
    link: Array
    die: Array  # for its delay
    strangers: int  # messages with no link into the batch


class Fates:
    """The links into a batch of rows. A message's fate depends only on the seed, the link, the tick and its tag."""

    def __init__(
        self, ids: Array, neighbors: Array, radio: RadioSettings, events: Iterable[RadioEvent], seed: int
    ) -> None:
        row, slot = np.nonzero(neighbors != NOBODY)
        self.names, first = np.unique(link_names(neighbors[row, slot], ids[row]), return_index=True)
        self.row: Array = row[first].astype(np.uint32)  # that hears each link
        src, dst = neighbors[self.row, slot[first]], ids[self.row]
        senders, first = np.unique(src.astype(np.uint32), return_index=True)
        self.states = LinkStates(src, dst, radio, events, seed)
        keys = chance.keys(seed, "message", self.names), chance.keys(seed, "fade", both_ways_names(src, dst))
        self._links = _Links(senders, np.append(first, len(src)), dst.astype(np.uint32), *keys)

    def copies(self, tick: int, sender: Array, to: Array, tag: Array) -> Copies:
        """Of messages with these headers, all uint32. Tags tell messages apart."""
        up, spans = self.states.up(tick), np.empty((len(sender), 2), np.intp)
        crossings, strangers = _find_links(self._links, np.ascontiguousarray(sender), to, spans)
        room = np.empty((3, 2 * crossings + 1), np.intp)
        count = _toss(self._links, self.states.settings(), up, tick, spans, tag, crossings, room)
        return Copies(room[0, :count], room[1, :count], room[2, :count], strangers)

    def by_delay(self, copies: Copies) -> list[tuple[int, Array, Array]]:
        """Each delay in ticks, with its copies' links and messages."""
        count = len(copies.link)
        if not count:
            return []
        least, most = _to_delays(self.states.settings(), copies.link, copies.die)
        link, message, stops = np.empty(count, np.intp), np.empty(count, np.intp), np.zeros(most - least + 2, np.intp)
        _group(copies.die, least, copies.link, copies.message, stops, link, message)
        spans = enumerate(pairwise([0, *stops[:-1].tolist()]), least)
        return [(ticks, link[start:stop], message[start:stop]) for ticks, (start, stop) in spans if start < stop]


@kernel
def _find_links(links: _Links, sender: GivenUint32s, to: GivenUint32s, spans: IndexTable) -> tuple[int, int]:
    """Gives each message its span of links. Returns their sum, and how many messages have none."""
    crossings, strangers, at = 0, 0, UNKNOWN
    for message in range(len(sender)):
        at = row_of(links.senders, sender[message], at)
        first, stop = (0, 0) if at == UNKNOWN else (links.first[at], links.first[at + 1])
        if to[message] != NOBODY:
            own = row_of(links.hearer[first:stop], to[message], UNKNOWN)
            first, stop = (0, 0) if own == UNKNOWN else (first + own, first + own + 1)
        spans[message, 0], spans[message, 1] = first, stop
        crossings, strangers = crossings + stop - first, strangers + (first == stop)
    return crossings, strangers


@kernel
def _toss(
    links: _Links,
    settings: LinkSettings,
    up: Flags,
    tick: int,
    spans: IndexTable,
    tag: GivenUint32s,
    crossings: int,
    out: IndexTable,
) -> int:
    """Fills `out` with the rows of `Copies`, and returns their number. Duplicates wait in its second half."""
    live = 0
    for message in range(len(spans)):
        for link in range(spans[message, 0], spans[message, 1]):
            out[0, live], out[1, live], out[2, live] = message, link, links.keys[link]
            live += up[link]
    count, end_of_duplicates = 0, crossings
    for at in range(live):
        message, link = out[0, at], out[1, at]
        dice = np.int64(chance.bits_of(np.uint64(out[2, at]), np.int64(tag[message]) << 32 | tick))
        loss, burst_s = _of(settings.loss, link), _of(settings.burst_s, link)
        lost = (
            _is_faded(links.fade_keys[link], tick, loss, burst_s) if burst_s > 0 else _die(dice, 0) < loss * _DIE_FACES
        )
        out[0, count], out[1, count], out[2, count] = message, link, _die(dice, 2)
        count += not lost  # a lost one is written over, since no branch on chance can be foreseen
        if _die(dice, 1) < _of(settings.duplicate, link) * _DIE_FACES and not lost:
            out[0, end_of_duplicates], out[1, end_of_duplicates], out[2, end_of_duplicates] = (
                message,
                link,
                _die(dice, 3),
            )
            end_of_duplicates += 1
    for at in range(crossings, end_of_duplicates):
        out[0, count], out[1, count], out[2, count] = out[0, at], out[1, at], out[2, at]
        count += 1
    return count


@inlined
def _of(setting: Array, link: int) -> float:
    return setting[np.uint64(min(link, len(setting) - 1))]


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
def _to_delays(settings: LinkSettings, link: Indices, die: Indices) -> tuple[int, int]:
    """Each die becomes a delay in ticks. Returns the least and the most."""
    shortest, longest = _LONGEST_DELAY_TICKS, 1
    for copy in range(len(link)):
        least, most = _of(settings.least_delay_ms, link[copy]), _of(settings.most_delay_ms, link[copy])
        ticks = np.ceil((die[copy] + 0.5) * ((most - least) / _TICK_MS / _DIE_FACES) + least / _TICK_MS)
        die[copy] = int(clip(ticks, 1, _LONGEST_DELAY_TICKS))
        shortest, longest = min(shortest, die[copy]), max(longest, die[copy])
    return shortest, longest


@kernel
def _group(
    delay: Indices, least: int, link: Indices, message: Indices, stops: Indices, links: Indices, messages: Indices
) -> None:
    """A stable sort by counting. `stops` comes as zeros."""
    for copy in range(len(delay)):
        stops[delay[copy] - least + 1] += 1
    for group in range(1, len(stops)):
        stops[group] += stops[group - 1]
    for copy in range(len(delay)):
        at = stops[delay[copy] - least]
        links[at], messages[at], stops[delay[copy] - least] = link[copy], message[copy], at + 1
