"""Each second a host compares its book with that of the next in its cell, and copies what it lacks.

That refills a lost disk, and one that the operator did not reach. A lost letter is made up for by a later turn.
"""

import struct
from collections import defaultdict, deque
from collections.abc import Callable, Collection, Iterator, Sequence
from functools import reduce
from operator import xor

from fairvolt.control.facts.fact import Fact, decoded
from fairvolt.control.facts.host_letters import Binder, pages, whole_rows
from fairvolt.control.facts.letters import BUCKETS, bucket_of
from fairvolt.control.orders.books import Books
from fairvolt.control.registry.transport import HostMail, Message, MessageType
from fairvolt.units import TICKS_PER_S

_LINE, _MARKS = struct.Struct("<HI"), struct.Struct(f"<{BUCKETS}I")
_ZONES_PER_TURN, _ENOUGH_BYTES = 16, 16_000  # of one zone, so that a turn's letters fit in a tick's mail
_SIGNATURES_PER_TICK = 25
_KINDS = MessageType.COMPARE_BOOKS, MessageType.BOOK_INDEX, MessageType.FETCH_ORDERS, MessageType.ORDERS


def is_about_books(mail: HostMail) -> bool:
    return mail.message.kind in _KINDS


class ComparingBooks:
    def __init__(self, books: Books, admits: Callable[[Fact], bool]) -> None:
        self._books, self._admits, self._tick = books, admits, 0
        self._binders: dict[tuple[int, int, int, int], Binder] = defaultdict(Binder)  # by both hosts, kind and zone
        self._unchecked: dict[int, deque[Fact]] = defaultdict(deque)  # by host

    def step(self, arrived: Sequence[HostMail], hosts: Collection[int], cell_hosts: Sequence[int]) -> list[HostMail]:
        """For those `hosts` that are up."""
        self._tick += 1
        mail = [reply for host, letter in arrived if host in hosts for reply in self._read(host, letter)]
        for host, unchecked in [*self._unchecked.items()]:
            some = [unchecked.popleft() for _ in range(min(len(unchecked), _SIGNATURES_PER_TICK))]
            self._books.file(host, filter(self._admits, some))
            if not unchecked:
                del self._unchecked[host]
        turn, within = divmod(self._tick, TICKS_PER_S)
        for host in () if within or len(cell_hosts) < 2 else hosts:
            if host not in self._unchecked:
                others = [other for other in cell_hosts if other != host]
                letter = Message(MessageType.COMPARE_BOOKS, 0, turn, self._digest(host), host)
                mail.append(HostMail(others[(host + turn) % len(others)], letter))
        return mail

    def _read(self, host: int, letter: Message) -> Iterator[HostMail]:
        if letter.kind == MessageType.COMPARE_BOOKS:
            if self._digest(host) not in (0, letter.committed):
                index = b"".join(_LINE.pack(zone, own.contents) for zone, own in self._books.zones_on(host).items())
                yield from pages(letter.host, letter.answer(MessageType.BOOK_INDEX, host), index)
        elif letter.kind == MessageType.FETCH_ORDERS:
            yield from pages(letter.host, letter.answer(MessageType.ORDERS, host), self._differing(host, letter))
        elif whole := self._binders[key := (host, letter.host, letter.kind, letter.device)].whole_with(letter):
            del self._binders[key]
            if letter.kind == MessageType.BOOK_INDEX:
                yield from self._fetch(host, letter, whole)
            elif news := [fact for fact in decoded(whole) if self._books.lacks(host, fact)]:
                self._unchecked[host] += news

    def _digest(self, host: int) -> int:
        return reduce(xor, (holder.contents for holder in self._books.zones_on(host).values()), 0)

    def _fetch(self, host: int, letter: Message, index: bytes) -> Iterator[HostMail]:
        book = self._books.zones_on(host)
        differing = [
            zone for zone, contents in whole_rows(_LINE, index) if zone not in book or book[zone].contents != contents
        ]
        for zone in _turned(differing, letter.version * _ZONES_PER_TURN)[:_ZONES_PER_TURN]:
            marks = _MARKS.pack(*book[zone].marks(zone)) if zone in book else bytes(_MARKS.size)
            yield HostMail(letter.host, Message(MessageType.FETCH_ORDERS, zone, letter.version, 0, host, body=marks))

    def _differing(self, host: int, letter: Message) -> bytes:
        holder, whole = self._books.zones_on(host).get(zone := letter.device), b""
        if holder and len(letter.body) == _MARKS.size:
            pairs = zip(holder.marks(zone), _MARKS.unpack(letter.body), strict=True)
            for bucket in _turned([at for at, (own, theirs) in enumerate(pairs) if own != theirs], letter.version):
                if len(whole) < _ENOUGH_BYTES:
                    whole += b"".join(fact.encode() for fact in holder.facts.values() if bucket_of(fact) == bucket)
        return whole


def _turned(items: list[int], by: int) -> list[int]:
    """The first few may differ only because the other host is behind, so each turn begins elsewhere."""
    at = by % max(len(items), 1)
    return items[at:] + items[:at]
