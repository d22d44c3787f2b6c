"""A box asks its radio neighbors which orders they hold, and what their clocks say."""

import struct
from collections import Counter
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field

from fairvolt.control.facts.gossip import Facts
from fairvolt.control.facts.letters import POLL_ANSWER, POLL_QUESTION
from fairvolt.control.frames import Mail
from fairvolt.control.settings import NOBODY
from fairvolt.units import TICK_S, Array

_QUESTION = struct.Struct("<cHI")  # a zone, and the number of the round
_ANSWER = struct.Struct("<cHI?Id")  # then whether it follows that zone, a digest of those orders, and its clock
_FIRST_GAP_TICKS, _LONGEST_GAP_TICKS = 5, 100
_ROUTINE_TICKS = 30
_FRUITLESS_EXCHANGES = 20


@dataclass
class _Round:
    number: int
    digests: dict[int, int | None] = field(default_factory=dict)  # by neighbor; None if it does not follow the zone
    exchanges: Counter[tuple[int, int | None, int]] = field(default_factory=Counter)  # by neighbor and both digests
    is_over: bool = False
    is_exhausted: bool = False
    due_tick: int = 0
    gap_ticks: int = _FIRST_GAP_TICKS


class NeighborPoll:
    def __init__(self, facts: Facts, device: int, nonce: int, has_frames: bool) -> None:
        self._facts, self._device, self._number, self._has_frames = facts, device, nonce, has_frames
        self._rounds: dict[int, _Round] = {}  # by zone
        self._leads_s: dict[int, float] = {}  # by neighbor
        self._knows_clocks = False

    def ask(self, zones: Iterable[int]) -> None:
        self._number, self._leads_s, self._knows_clocks = (self._number + 1) % 2**32, {}, False
        self._rounds |= {zone: _Round(self._number) for zone in zones}

    def has_caught_up(self, zone: int) -> bool:
        """It asks, if it has not yet."""
        if zone not in self._rounds:
            self.ask([zone])
        return self._rounds[zone].is_over and self._knows_clocks

    def has_all_on_offer(self, zone: int) -> bool:
        """Or those that differ have answered many times, and given it nothing. Earlier releases keep spent orders."""
        return self.has_caught_up(zone) or self._rounds[zone].is_exhausted

    def forget(self) -> None:
        """What it has been told no longer shows that it has caught up."""
        self._rounds.clear()

    def clock_leads_s(self) -> list[float] | None:
        """How far their clocks are ahead of this box's ticks. None until enough have said so."""
        return [*self._leads_s.values()] if self._knows_clocks else None

    def step(self, tick: int, clock_s: float, heard: Sequence[tuple[int, Mail]], links: Array) -> list[Mail]:
        neighbors, mail = set(links[links != NOBODY].tolist()), []
        for letter in dict.fromkeys(letter for _, letter in heard if letter.sender in neighbors):
            if (letter.body[:1], len(letter.body)) == (POLL_QUESTION, _QUESTION.size):
                _, zone, number = _QUESTION.unpack(letter.body)
                held = zone in self._facts.zones_of(self._device), self._digest(zone)
                mail.append(Mail(self._device, letter.sender, _ANSWER.pack(POLL_ANSWER, zone, number, *held, clock_s)))
            elif (letter.body[:1], len(letter.body)) == (POLL_ANSWER, _ANSWER.size) and letter.to == self._device:
                self._take_answer(tick, letter)
        for zone, round_ in self._rounds.items():
            if not round_.is_over and round_.due_tick <= tick:
                mail += self._go_on(tick, zone, round_, neighbors)
        if not self._has_frames and tick % _ROUTINE_TICKS == 0:  # then no digest shows who has missed an order
            for zone in filter(self._digest, self._facts.zones_of(self._device)):
                self._facts.compare_with(self._device, int(NOBODY), zone)
        return mail

    def _take_answer(self, tick: int, letter: Mail) -> None:
        _, zone, number, follows, digest, clock_s = _ANSWER.unpack(letter.body)
        if (round_ := self._rounds.get(zone)) and round_.number == number and abs(clock_s) < 2**40:
            round_.digests[letter.sender] = digest if follows else None
            self._leads_s[letter.sender] = clock_s - tick * TICK_S

    def _go_on(self, tick: int, zone: int, round_: _Round, neighbors: set[int]) -> list[Mail]:
        """It has caught up once none has other orders, and those that agree outnumber the silent."""
        own, silent = self._digest(zone), len(neighbors - round_.digests.keys())
        differing = [neighbor for neighbor, digest in round_.digests.items() if digest not in (own, None)]
        agreeing = [*round_.digests.values()].count(own)
        self._knows_clocks = len(self._leads_s) >= min(2, len(neighbors))  # which outvote one that is wrong
        round_.is_over = self._knows_clocks and not differing and (not silent or agreeing > silent)
        pairs = [(neighbor, round_.digests[neighbor], own) for neighbor in differing]
        round_.exchanges = Counter({key: count for key, count in round_.exchanges.items() if key[2] == own})
        round_.exchanges.update(pairs)
        is_fruitless = all(round_.exchanges[pair] > _FRUITLESS_EXCHANGES for pair in pairs)
        round_.is_exhausted = bool(pairs) and is_fruitless and agreeing + len(pairs) > silent
        for neighbor in differing:
            self._facts.compare_with(self._device, neighbor, zone)
            del round_.digests[neighbor]
        round_.due_tick, round_.gap_ticks = tick + round_.gap_ticks, min(round_.gap_ticks + 1, _LONGEST_GAP_TICKS)
        question = Mail(self._device, int(NOBODY), _QUESTION.pack(POLL_QUESTION, zone, round_.number))
        return [] if round_.is_over else [question]

    def _digest(self, zone: int) -> int:
        return self._facts.holding(self._device).digest_of_orders(zone)
