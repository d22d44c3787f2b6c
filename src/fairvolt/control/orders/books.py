"""Each host keeps a book of the signed orders of its whole cell, so that no order rests on its zone's disks alone.

journal/decisions/order-books.md
"""

from collections import defaultdict, deque
from collections.abc import Collection, Iterable, Mapping, Sequence

from fairvolt.control.facts.fact import Fact, stored_fact
from fairvolt.control.facts.holder import Holder
from fairvolt.control.facts.saving import Saving
from fairvolt.control.orders.order import is_swept, needs_signature
from fairvolt.control.registry.records import Entry

_FIRST_HOLDER, _ZONES, _HOSTS = 0x8000_0000, 2**16, 2**14
_MOST_NEWS, _NEWS_TICKS = 2000, 100


def book_holder(host: int, zone: int) -> int:
    """The id under which a host stores a zone's orders. Keys are hashes, too short to keep a whole cell's apart."""
    return _FIRST_HOLDER + int(host) * _ZONES + zone


def host_of_book(holder: int) -> int | None:
    return host if 0 <= (host := (holder - _FIRST_HOLDER) // _ZONES) < _HOSTS else None


class Books:
    def __init__(self, hosts: Collection[int]) -> None:
        self.hosts = hosts  # whose books these are: one in a host's process, and all in a simulation
        self._books: dict[int, dict[int, Holder]] = defaultdict(dict)  # by host and zone
        self._saving, self._tick = Saving(), 0
        self._news: deque[tuple[int, Fact]] = deque(maxlen=_MOST_NEWS)  # with the tick at which each was filed

    def start(self, host: int, stored: Iterable[Entry]) -> None:
        """With what that host finds on its disk, and nothing else."""
        self._saving.cancel(self.holders_on(host))
        self._books.pop(host, None)
        for fact in filter(None, map(stored_fact, stored)):
            self._holder(host, fact).hold(fact)

    def holders_on(self, host: int) -> set[int]:
        return {holder.device for holder in self.zones_on(host).values()}

    def zones_on(self, host: int) -> Mapping[int, Holder]:
        return self._books.get(host, {})

    def lacks(self, host: int, fact: Fact) -> bool:
        if not needs_signature(fact) or len(fact.zones) != 1:
            return False
        held = holder.facts if (holder := self.zones_on(host).get(fact.zones[0])) else {}
        return (fact.key not in held or held[fact.key] < fact) and not is_swept(held, fact)

    def file(self, host: int, facts: Iterable[Fact]) -> None:
        """Their signatures must have been checked."""
        for fact in facts:
            if self.lacks(host, fact):
                self._saving.keep(self._holder(host, fact), fact)
                self._news.append((self._tick, fact))

    def news(self) -> set[Fact]:
        """What was filed in the last ten seconds."""
        return {fact for tick, fact in self._news if tick > self._tick - _NEWS_TICKS}

    def has_saved(self, host: int, fact: Fact) -> bool:
        return any(zone in (book := self.zones_on(host)) and book[zone].has_saved(fact) for zone in fact.zones)

    def step(self, written: Sequence[tuple[Entry, bool]]) -> None:
        def holder_of(id_: int) -> Holder | None:
            host, zone = divmod(id_ - _FIRST_HOLDER, _ZONES)
            return self.zones_on(host).get(zone)

        self._tick += 1
        own = (each for each in written if host_of_book(each[0].holder) is not None)
        self._saving.note(self._tick, own, holder_of)

    def take_writes(self) -> list[Entry]:
        return self._saving.take()

    def _holder(self, host: int, fact: Fact) -> Holder:
        if (zone := fact.zones[0]) not in (book := self._books[host]):
            book[zone] = Holder(book_holder(host, zone))
        return book[zone]
