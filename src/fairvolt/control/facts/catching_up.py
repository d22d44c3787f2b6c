"""A host fetches a zone's facts from the other hosts, over their network, for controllers that may lack some.

benchmarks/models/order_quorum.m checks the quorum, and host_orders.m who must wait for it.
"""

import zlib
from collections import Counter, defaultdict
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass, field
from functools import cache

from fairvolt.control.facts.backlog import Backlog
from fairvolt.control.facts.fact import Fact, decoded
from fairvolt.control.facts.gossip import Facts
from fairvolt.control.orders.doubts import Grounds
from fairvolt.control.registry.placement import OTHER_COPIES, Placement
from fairvolt.control.registry.records import RECORD_LIMIT_BYTES
from fairvolt.control.registry.transport import HostMail, Message, MessageType
from fairvolt.units import Array

_REPEAT_TICKS = 5
_NEWS_TICKS = 10  # by when the operator has told all hosts that it can reach
_IS_HOME, _LACKS_A_PAUSE, _IS_BLANK = 1, 2, 4  # bits of the byte that begins a question or an answer


def is_about_catching_up(mail: HostMail) -> bool:
    return mail.message.kind in (MessageType.FETCH_FACTS, MessageType.FACTS)


def is_quorum(silent: int, has_heard_home: bool) -> bool:
    """An acknowledged order is on three hosts, or on all that its zone's own devices have."""
    return not silent or (silent < OTHER_COPIES and has_heard_home)


@dataclass
class _Round:
    """One host's question about one zone."""

    question: Message
    silent: set[int]
    devices: set[int]
    handed: set[Fact]  # to those
    answers: int = 0
    has_heard_home: bool = False
    is_warned: bool = False  # by a host that has lost a pause of that zone
    pages: dict[int, tuple[int, dict[int, bytes]]] = field(default_factory=dict)  # by host, with the whole's CRC
    due_tick: int = 0

    @property
    def has_quorum(self) -> bool:
        return is_quorum(len(self.silent), self.has_heard_home)


class CatchingUp:
    """Implements `orders.doubts.Peers`."""

    share_a_clock = True  # the grid's

    def __init__(self, facts: Facts, backlog: Backlog, nonce: int) -> None:
        self.unreached: Collection[int] = ()  # hosts that do not even answer greetings
        self.given_up = 0  # how many hosts the operator has told it to go on without
        self.is_blank: Callable[[], bool] = bool  # a handover has added it, and has yet to bring it the orders
        self._facts, self._backlog, self._number, self._tick = facts, backlog, nonce, 0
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
        for round_ in self._rounds.values():
            if round_.silent and round_.due_tick <= self._tick:
                round_.due_tick = self._tick + _REPEAT_TICKS
                mail += (HostMail(other, round_.question) for other in sorted(round_.silent))
        return mail

    def talk(self, arrived: Sequence[HostMail], own: Array, running: Array, placement: Placement) -> list[HostMail]:
        """The part of a step that needs no tick, so that a host answers while its grid process is down."""

        def flags_of(host: int, zone: int) -> bytes:
            is_home = bool(((placement.hosts == host) & (own["zone"] == zone)).any())
            lacks_a_pause = (host, zone) in self._lost_pauses
            return bytes([_IS_HOME * is_home | _LACKS_A_PAUSE * lacks_a_pause | _IS_BLANK * self.is_blank()])

        @cache
        def held_on(host: int, zone: int) -> bytes:
            return b"".join(map(Fact.encode, self._facts.held_among(own["id"][placement.hosts == host].tolist(), zone)))

        for (host, zone), devices in sorted(self._asking.items()):
            self._begin(host, zone, devices, held_on(host, zone), flags_of(host, zone), placement)
        self._asking.clear()
        mail: list[HostMail] = []
        for host, message in arrived:
            if message.kind == MessageType.FACTS:
                self._take_page(host, message)
            elif _has_flag(message.body, _IS_BLANK) and self.is_blank() and not self.given_up:
                continue  # or hosts that never had an order would be each other's quorum
            else:
                held = held_on(host, zone := message.device)
                differs = zlib.crc32(held) != message.committed
                mail += _pages(host, message, flags_of(host, zone) + held * differs)
                if round_ := self._rounds.get((host, zone)):
                    round_.is_warned |= _has_flag(message.body, _LACKS_A_PAUSE)
                if differs and message.committed not in (0, self._told.get((host, zone, message.host))):
                    for device in own["id"][(placement.hosts == host) & running & self._facts.follows(zone)].tolist():
                        self.ask(host, device, [zone])
                self._told[host, zone, message.host] = message.committed
        return mail

    def _will_do(self, round_: _Round, grounds: Grounds) -> bool:
        """Short of a quorum, once every host that can be reached has answered."""
        if grounds == Grounds.MARK or round_.silent.difference(self.unreached):
            return False
        has_heard_some = round_.has_heard_home or round_.answers > len(round_.silent)
        is_waived = self.given_up > 0 and len(round_.silent) - self.given_up < OTHER_COPIES
        return is_waived or (grounds == Grounds.NONE and has_heard_some)

    def _begin(self, host: int, zone: int, devices: set[int], held: bytes, flags: bytes, placement: Placement) -> None:
        """Earlier answers say nothing of what has been acknowledged since."""
        others, handed = set(range(placement.count)) - placement.spare - {host}, [*decoded(held)]
        self._backlog.add(devices, handed if devices else ())
        if (earlier := self._rounds.get((host, zone))) and earlier.silent and earlier.devices:
            self._backlog.add(earlier.devices, [fact for fact in handed if fact not in earlier.handed])
            devices = devices | earlier.devices
        self._number = (self._number + 1) % 2**32
        question = Message(MessageType.FETCH_FACTS, zone, self._number, zlib.crc32(held), host, body=flags)
        self._rounds[host, zone] = _Round(question, others, devices, set(handed))

    def _take_page(self, host: int, page: Message) -> None:
        round_ = self._rounds.get((host, page.device))
        if not round_ or round_.question.version != page.version or page.host not in round_.silent:
            return
        check, parts = round_.pages.pop(page.host, (page.committed, {}))
        parts = (parts if check == page.committed else {}) | {page.served_host: page.body}
        if zlib.crc32(whole := b"".join(parts[at] for at in sorted(parts))) == page.committed:
            round_.silent.remove(page.host)
            round_.answers += 1
            round_.has_heard_home |= _has_flag(whole, _IS_HOME)
            round_.is_warned |= _has_flag(whole, _LACKS_A_PAUSE)
            if round_.has_quorum:
                self._settled[page.device] |= round_.devices
            news = [fact for fact in decoded(whole[1:]) if fact not in round_.handed]
            self._backlog.add(round_.devices, news)
            round_.handed.update(news)
        else:
            round_.pages[page.host] = page.committed, parts


def _has_flag(body: bytes, flag: int) -> bool:
    return bool(int.from_bytes(body[:1]) & flag)


def _pages(host: int, question: Message, whole: bytes) -> Iterator[HostMail]:
    check = zlib.crc32(whole)
    for place, at in enumerate(range(0, len(whole), RECORD_LIMIT_BYTES)):
        page = question.answer(MessageType.FACTS, host, whole[at : at + RECORD_LIMIT_BYTES])
        yield HostMail(question.host, page._replace(committed=check, served_host=place))
