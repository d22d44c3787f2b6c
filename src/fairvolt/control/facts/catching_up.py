"""A host fetches a zone's facts from the other hosts, over their network, for controllers that may lack some.

benchmarks/models/order_quorum.m checks the quorum, and host_orders.m who must wait for it.
"""

import zlib
from collections import Counter, defaultdict
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass, field
from functools import cache
from typing import NamedTuple

import numpy as np

from fairvolt.control.facts.backlog import Backlog
from fairvolt.control.facts.fact import Fact, decoded
from fairvolt.control.facts.gossip import Facts
from fairvolt.control.facts.holder import Holder, latest_among
from fairvolt.control.facts.host_letters import (
    Binder,
    Flag,
    Question,
    no_news_in,
    no_news_letter,
    pages,
    question_letters,
    questions_in,
)
from fairvolt.control.orders.books import Books
from fairvolt.control.orders.doubts import Grounds
from fairvolt.control.registry.placement import Placement
from fairvolt.control.registry.transport import HostMail, Message, MessageType
from fairvolt.store.quorums import OTHER_COPIES
from fairvolt.units import Array

_REPEAT_TICKS = 5
_NEWS_TICKS = 10  # by when the operator has told all hosts that it can reach


def is_about_catching_up(mail: HostMail) -> bool:
    return mail.message.kind in (MessageType.FETCH_FACTS, MessageType.FACTS, MessageType.NO_NEWS)


def is_quorum(silent: int, has_heard_home: bool) -> bool:
    """An acknowledged order is on three hosts. One from 0.3.0 may be only on those of its zone's own devices."""
    return not silent or (silent < OTHER_COPIES and has_heard_home)


@dataclass
class _Round:
    """One host's question about one zone."""

    question: Question
    silent: set[int]
    devices: set[int]
    handed: set[Fact]  # to those
    answers: int = 0
    has_heard_home: bool = False
    is_warned: bool = False  # by a host that has lost a pause of that zone
    binders: dict[int, Binder] = field(default_factory=lambda: defaultdict(Binder))  # by host
    due_tick: int = 0

    @property
    def has_quorum(self) -> bool:
        return is_quorum(len(self.silent), self.has_heard_home)


class _Stand(NamedTuple):
    """What a host has to say of a zone."""

    held: bytes
    check: int
    controllers_check: int  # without its book
    flags: int


class _Holdings:
    """What the hosts of a batch hold just now. Each host's devices are gone through once, however many ask."""

    def __init__(self, facts: Facts, books: Books, own: Array, placement: Placement) -> None:
        self._facts, self._books, self._own, self._hosts = facts, books, own, placement.hosts
        self._homes, self._holders = cache(self._zones_at_home), cache(self._unlike_holders)

    def stand(self, host: int, zone: int, flags: int) -> _Stand:
        holders, book = self._holders(host), self._books.zones_on(host).get(zone)
        held = with_controllers = _encoded(holders, zone)
        if book:
            held = _encoded([*holders, book], zone)
        flags |= Flag.IS_HOME * (zone in self._homes(host))
        return _Stand(held, zlib.crc32(held), zlib.crc32(with_controllers), flags)

    def _zones_at_home(self, host: int) -> set[int]:
        return set(np.flatnonzero(np.bincount(self._own["zone"][self._hosts == host])).tolist())

    def _unlike_holders(self, host: int) -> list[Holder]:
        return self._facts.unlike_holders(self._own["id"][self._hosts == host].tolist())


def _encoded(holders: list[Holder], zone: int) -> bytes:
    return b"".join(map(Fact.encode, latest_among(holders, zone))) if holders else b""


class CatchingUp:
    """Implements `orders.doubts.Peers`."""

    share_a_clock = True  # the grid's

    def __init__(self, facts: Facts, books: Books, backlog: Backlog, nonce: int) -> None:
        self.unreached: Collection[int] = ()  # hosts that do not even answer greetings
        self.given_up = 0  # how many hosts the operator has told it to go on without
        self.is_blank: Callable[[], bool] = bool  # a handover has added it, and has yet to bring it the orders
        self._facts, self._books, self._backlog, self._number, self._tick = facts, books, backlog, nonce, 0
        self._rounds: dict[tuple[int, int], _Round] = {}  # by host and zone, as are the next
        self._asking: dict[tuple[int, int], set[int]] = defaultdict(set)
        self._news_ticks: dict[tuple[int, int], int] = {}
        self._told: dict[tuple[int, int, int], int] = {}  # the CRC of what each other host last said that it holds
        self._lost_pauses: set[tuple[int, int]] = set()
        self._settled: dict[int, set[int]] = defaultdict(set)  # by zone, the devices for which a warning is no news

    def ask(self, host: int, device: int, zones: Iterable[int]) -> None:
        for zone in zones:
            self._asking[host, zone].add(device)

    def announce(self, hosts: Iterable[int], zones: Collection[int]) -> None:
        """They have news. A question shows that, and is repeated until each other host has heard it."""
        for key in ((host, zone) for host in hosts for zone in zones):
            self._news_ticks.setdefault(key, self._tick + _NEWS_TICKS)

    def has_caught_up(self, host: int, device: int, zone: int, grounds: Grounds) -> bool:
        round_ = self._rounds.get((host, zone))
        if not round_ or device not in round_.devices:
            self.ask(host, device, [zone])
            return False
        return (round_.has_quorum or self._will_do(round_, grounds)) and not self._backlog.binds

    def warn(self, lost_marks: Mapping[tuple[int, int], list[int]]) -> None:
        """An opt-out gives each device another mark, and a pause gives all the same."""
        commonest = {key: Counter(filter(None, marks)).most_common(1)[0][1] for key, marks in lost_marks.items()}
        lost = {key for key, count in commonest.items() if count > 1}
        for key in lost - self._lost_pauses:
            self._asking.setdefault(key, set())
        self._lost_pauses = lost

    def take_warned(self) -> set[int]:
        """Those that have heard no quorum since their start, and so may have missed a pause that another host lost."""
        warned = set()
        for (_, zone), round_ in self._rounds.items():
            if round_.is_warned and not round_.has_quorum:
                warned |= round_.devices - self._settled[zone]
                self._settled[zone] |= round_.devices
                round_.is_warned = False
        return warned

    def forget(self, devices: Collection[int]) -> None:
        for each in (*self._asking.values(), *self._settled.values(), *(one.devices for one in self._rounds.values())):
            each.difference_update(devices)

    def clock_leads_s(self) -> list[float]:
        return []

    def step(self, arrived: Sequence[HostMail], own: Array, running: Array, placement: Placement) -> list[HostMail]:
        """`own` has the settings as commissioned."""
        self._tick += 1
        for key in [key for key, tick in self._news_ticks.items() if tick <= self._tick]:
            del self._news_ticks[key]
            self._asking.setdefault(key, set())
        mail = self.talk(arrived, own, running, placement) if arrived or self._asking else []
        due = defaultdict[tuple[int, int], list[Question]](list)
        for (host, _), round_ in self._rounds.items():
            if round_.silent and round_.due_tick <= self._tick:
                round_.due_tick = self._tick + _REPEAT_TICKS
                for other in round_.silent:
                    due[host, other].append(round_.question)
        for (host, other), questions in sorted(due.items()):
            mail += (HostMail(other, letter) for letter in question_letters(host, questions))
        return mail

    def talk(self, arrived: Sequence[HostMail], own: Array, running: Array, placement: Placement) -> list[HostMail]:
        """The part of a step that needs no tick, so that a host answers while its grid process is down."""
        holdings, is_blank = _Holdings(self._facts, self._books, own, placement), self.is_blank()

        @cache
        def stand_of(host: int, zone: int) -> _Stand:
            lacks_a_pause = (host, zone) in self._lost_pauses
            return holdings.stand(host, zone, Flag.LACKS_A_PAUSE * lacks_a_pause | Flag.IS_BLANK * is_blank)

        @cache
        def followers(host: int, zone: int) -> list[int]:
            return own["id"][(placement.hosts == host) & running & self._facts.follows(zone)].tolist()

        def answer(host: int, letter: Message) -> Iterator[HostMail]:
            no_news = []
            for zone, number, check, flags in (questions := questions_in(letter)):
                if is_blank and flags & Flag.IS_BLANK and not self.given_up:
                    continue  # or hosts that never had an order would be each other's quorum
                stand = stand_of(host, zone)
                news = stand.held if stand.check != check else b""
                if news or len(questions) == 1:
                    heading = Message(MessageType.FACTS, zone, number, host=host)
                    yield from pages(letter.host, heading, bytes([stand.flags]) + news)
                else:
                    no_news.append((zone, number, stand.flags))
                if flags & Flag.LACKS_A_PAUSE and (round_ := self._rounds.get((host, zone))):
                    round_.is_warned = True
                if check != (told := self._told.get((host, zone, letter.host), 0)):
                    self._told[host, zone, letter.host] = check
                if check not in (0, told, stand.controllers_check):
                    for device in followers(host, zone):
                        self.ask(host, device, [zone])
            if no_news:
                yield HostMail(letter.host, no_news_letter(host, no_news))

        for (host, zone), devices in sorted(self._asking.items()):
            self._begin(host, zone, devices, stand_of(host, zone), placement)
        self._asking.clear()
        mail: list[HostMail] = []
        for host, letter in arrived:
            if letter.kind == MessageType.FETCH_FACTS:
                mail += answer(host, letter)
            else:
                self._take_answers(host, letter)
        return mail

    def _will_do(self, round_: _Round, grounds: Grounds) -> bool:
        """Short of a quorum, once every host that can be reached has answered."""
        if grounds == Grounds.MARK or round_.silent.difference(self.unreached):
            return False
        has_heard_some = round_.has_heard_home or round_.answers > len(round_.silent)
        is_waived = self.given_up > 0 and len(round_.silent) - self.given_up < OTHER_COPIES
        return is_waived or (grounds == Grounds.NONE and has_heard_some)

    def _begin(self, host: int, zone: int, devices: set[int], stand: _Stand, placement: Placement) -> None:
        """Earlier answers say nothing of what has been acknowledged since."""
        others, handed = set(placement.cell_hosts) - {host}, [*decoded(stand.held)]
        self._backlog.add(devices, handed if devices else ())
        if (earlier := self._rounds.get((host, zone))) and earlier.silent and earlier.devices:
            self._backlog.add(earlier.devices, [fact for fact in handed if fact not in earlier.handed])
            devices = devices | earlier.devices
        self._number = (self._number + 1) % 2**32
        question = Question(zone, self._number, stand.check, stand.flags)
        self._rounds[host, zone] = _Round(question, others, devices, set(handed))

    def _take_answers(self, host: int, letter: Message) -> None:
        def awaiting(zone: int, number: int) -> _Round | None:
            round_ = self._rounds.get((host, zone))
            return round_ if round_ and round_.question.number == number and letter.host in round_.silent else None

        if letter.kind == MessageType.NO_NEWS:
            for zone, number, flags in no_news_in(letter):
                if round_ := awaiting(zone, number):
                    self._note_answer(round_, letter.host, flags)
        elif (round_ := awaiting(letter.device, letter.version)) and (
            whole := round_.binders[letter.host].whole_with(letter)
        ):
            self._note_answer(round_, letter.host, whole[0])
            news = [fact for fact in decoded(whole[1:]) if fact not in round_.handed]
            self._backlog.add(round_.devices, news)
            round_.handed.update(news)

    def _note_answer(self, round_: _Round, other: int, flags: int) -> None:
        round_.silent.remove(other)
        round_.binders.pop(other, None)
        round_.answers += 1
        round_.has_heard_home |= bool(flags & Flag.IS_HOME)
        round_.is_warned |= bool(flags & Flag.LACKS_A_PAUSE)
        if round_.has_quorum:
            self._settled[round_.question.zone] |= round_.devices
