"""A host fetches a zone's facts from the other hosts, over their network, for controllers that may lack some.

An acknowledged order is on three of the hosts, unless its zone has fewer. So if one disk is lost,
all the others but one include a host that has it.
"""

import zlib
from collections import defaultdict
from collections.abc import Collection, Iterable, Iterator, Sequence
from dataclasses import dataclass, field

from fairvolt.control.facts.backlog import Backlog
from fairvolt.control.facts.fact import Fact, decoded
from fairvolt.control.facts.gossip import Facts
from fairvolt.control.registry.placement import OTHER_COPIES, Placement
from fairvolt.control.registry.records import RECORD_LIMIT_BYTES
from fairvolt.control.registry.transport import HostMail, Message, MessageType
from fairvolt.units import Array

_REPEAT_TICKS = 5


def is_about_catching_up(mail: HostMail) -> bool:
    return mail.message.kind in (MessageType.FETCH_FACTS, MessageType.FACTS)


def is_quorum(others: int, silent: int) -> bool:
    """Of the hosts besides the one that asks."""
    return not silent or silent < min(OTHER_COPIES, others)


@dataclass
class _Round:
    """One host's question about one zone."""

    number: int
    others: int
    silent: set[int]
    devices: set[int]
    pages: dict[int, tuple[int, dict[int, bytes]]] = field(default_factory=dict)  # by host, with the whole's CRC
    due_tick: int = 0


class CatchingUp:
    def __init__(self, facts: Facts, backlog: Backlog, nonce: int) -> None:
        self._facts, self._backlog, self._number, self._tick = facts, backlog, nonce, 0
        self._rounds: dict[tuple[int, int], _Round] = {}  # by host and zone
        self._asking: dict[tuple[int, int], set[int]] = defaultdict(set)

    def ask(self, host: int, device: int, zones: Iterable[int]) -> None:
        for zone in zones:
            self._asking[host, zone].add(device)

    def has_caught_up(self, host: int, device: int, zone: int) -> bool:
        """It asks, if it has not yet."""
        round_ = self._rounds.get((host, zone))
        if not round_ or device not in round_.devices:
            self.ask(host, device, [zone])
            return False
        return is_quorum(round_.others, len(round_.silent)) and not self._backlog.binds

    def forget(self, devices: Collection[int]) -> None:
        for each in (*self._asking.values(), *(round_.devices for round_ in self._rounds.values())):
            each.difference_update(devices)

    def step(self, arrived: Sequence[HostMail], ids: Array, running: Array, placement: Placement) -> list[HostMail]:
        def held_on(host: int, zone: int) -> list[Fact] | None:
            """None while all that have it on their disk are down."""
            own = (is_here := placement.hosts == host) & self._facts.follows(zone)
            if own.any() and not running[own].any():
                return None
            return self._facts.held_among(ids[is_here & running].tolist(), zone)

        self._tick += 1
        mail: list[HostMail] = []
        for (host, zone), devices in sorted(self._asking.items()):
            self._begin(host, zone, devices, placement)
            self._backlog.add(devices, held_on(host, zone) or ())
        self._asking.clear()
        for host, message in arrived:
            if message.kind == MessageType.FACTS:
                self._take_page(host, message)
            elif (held := held_on(host, message.device)) is not None:
                mail += _pages(host, message, held)
        for (host, zone), round_ in self._rounds.items():
            if round_.silent and round_.devices and round_.due_tick <= self._tick:
                round_.due_tick = self._tick + _REPEAT_TICKS
                question = Message(MessageType.FETCH_FACTS, zone, round_.number, host=host)
                mail += (HostMail(other, question) for other in sorted(round_.silent))
        return mail

    def _begin(self, host: int, zone: int, devices: set[int], placement: Placement) -> None:
        """Earlier answers say nothing of what has been acknowledged since."""
        others = set(range(placement.count)) - placement.spare - {host}
        if earlier := self._rounds.get((host, zone)):
            devices = devices | earlier.devices
        self._number = (self._number + 1) % 2**32
        self._rounds[host, zone] = _Round(self._number, len(others), others, devices)

    def _take_page(self, host: int, page: Message) -> None:
        round_ = self._rounds.get((host, page.device))
        if not round_ or round_.number != page.version or page.host not in round_.silent:
            return
        check, parts = round_.pages.pop(page.host, (page.committed, {}))
        parts = (parts if check == page.committed else {}) | {page.served_host: page.body}
        if zlib.crc32(whole := b"".join(parts[at] for at in sorted(parts))) == page.committed:
            round_.silent.remove(page.host)
            self._backlog.add(round_.devices, decoded(whole))
        else:
            round_.pages[page.host] = page.committed, parts


def _pages(host: int, question: Message, held: Iterable[Fact]) -> Iterator[HostMail]:
    check = zlib.crc32(whole := b"".join(fact.encode() for fact in held))
    for place, at in enumerate(range(0, len(whole) or 1, RECORD_LIMIT_BYTES)):
        page = question.answer(MessageType.FACTS, host, whole[at : at + RECORD_LIMIT_BYTES])
        yield HostMail(question.host, page._replace(committed=check, served_host=place))
