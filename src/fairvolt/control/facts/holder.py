"""One controller's facts, and which of them it has yet to save or to send."""

from collections.abc import Iterable
from functools import reduce
from operator import xor

from fairvolt.control.facts.fact import Fact, FactKind, Key
from fairvolt.control.facts.letters import BUCKETS, Reader, bucket_of, first_letters
from fairvolt.control.orders.byline import abridged, badge_on, restored, tag_of
from fairvolt.control.orders.order import may_bind, needs_signature, urgency
from fairvolt.control.registry.records import Entry

_DIGESTS = 2**16 - 1
_MOST_AT_ONCE = 5


class Holder:
    def __init__(self, device: int) -> None:
        self.device = device
        self.facts: dict[Key, Fact] = {}
        self.binding: dict[Key, Fact] = {}  # the orders among them that it may have to act on
        self._checksums: dict[tuple[int, ...], list[int]] = {}  # XORed, by their zones
        self.contents = 0  # the same for all who hold the same facts
        self._reader = Reader()
        self._badges: dict[bytes, bytes] = {}  # of the authors of all its orders so far, by their tags
        self._introductions: set[bytes] = set()  # the checksums of the orders that brought those
        self._unsynced: dict[tuple[int, int], Entry] = {}  # the latest write to each place on the disk
        self._outbox: dict[Key, bool] = {}  # True for news, and False for an answer
        self._parts: list[bytes] = []
        self._is_amid_an_order = False

    def of_zone(self, zone: int) -> list[Fact]:
        return [fact for fact in self.facts.values() if fact.concerns({zone})]

    def has_any_of(self, zone: int) -> bool:
        return any(not zones or zone in zones for zones in self._checksums)

    def buckets(self, zone: int) -> tuple[int, ...]:
        return tuple(checksum >> 16 for checksum in self.checksums(zone))

    def checksums(self, zone: int) -> tuple[int, ...]:
        """For each bucket. They are the same for all who hold the same facts of that zone."""
        parts = [own for zones, own in self._checksums.items() if not zones or zone in zones] or [[0] * BUCKETS]
        return tuple(reduce(lambda one, other: [*map(xor, one, other)], parts))

    def digest(self, zone: int) -> int:
        """0 only if it has no facts."""
        return reduce(xor, checksums) % _DIGESTS + 1 if any(checksums := self.checksums(zone)) else 0

    def hold(self, fact: Fact) -> None:
        """In place of any with its key."""
        if earlier := self.facts.get(key := fact.key):
            self._forget(earlier)
        self.facts[key] = fact
        self._checksums.setdefault(fact.zones, [0] * BUCKETS)[bucket_of(fact)] ^= int.from_bytes(fact.checksum)
        self.contents ^= int.from_bytes(fact.checksum)
        if may_bind(self.device, fact):
            self.binding[key] = fact
        if needs_signature(fact) and (badge := badge_on(fact)) and self._badges.get(tag_of(badge)) != badge:
            self._badges[tag_of(badge)] = badge
            self._introductions.add(fact.checksum)

    def keep(self, fact: Fact) -> Entry:
        self.hold(fact)
        return self._written(fact.entry(self.device))

    def drop(self, fact: Fact) -> Entry:
        self.let_go(fact)
        return self._written(fact.entry(self.device)._replace(body=None))

    def let_go(self, fact: Fact) -> None:
        self._forget(fact)
        self._outbox.pop(fact.key, None)

    def awaits(self, entry: Entry) -> bool:
        return self._unsynced.get((entry.device, entry.version)) == entry

    def note_synced(self, entry: Entry) -> None:
        if self.awaits(entry):
            del self._unsynced[entry.device, entry.version]

    @property
    def is_saving(self) -> bool:
        return bool(self._unsynced)

    def has_saved(self, fact: Fact) -> bool:
        """That one, or one that outranks it."""
        held = self.facts.get(fact.key)
        return held is not None and held >= fact and not (self._unsynced and self.awaits(held.entry(self.device)))

    def tell(self, keys: Iterable[Key], is_news: bool) -> None:
        for key in keys:
            if key in self.facts:
                self._outbox[key] = is_news or self._outbox.get(key, False)

    def facts_in(self, letter: bytes) -> list[Fact]:
        return [
            restored(fact, self._badges) if needs_signature(fact) else fact for fact in self._reader.facts_in(letter)
        ]

    def note_told(self, key: Key) -> None:
        """Another radio has given the answer."""
        if not self._outbox.get(key, True):
            del self._outbox[key]

    @property
    def has_letters(self) -> bool:
        return bool(self._parts or self._outbox)

    def next_letters(self) -> list[bytes]:
        """An order's parts go together, or each hop would wait for the last."""
        letters = [self.next_letter()]
        while self._is_amid_an_order and self._parts and len(letters) < _MOST_AT_ONCE:
            letters.append(self.next_letter())
        return letters

    def next_letter(self) -> bytes:
        if not self._parts:
            keys = sorted(self._outbox, key=self._precedence, reverse=True)
            self._parts, taken = first_letters(map(self._as_told, keys))
            for fact in taken:
                del self._outbox[fact.key]
            self._is_amid_an_order = taken[0].kind == FactKind.ORDER
        return self._parts.pop(0)

    def _as_told(self, key: Key) -> Fact:
        """News leaves out a badge that the zone has seen. Whoever lacks that asks, and an answer is whole."""
        fact = self.facts[key]
        is_known = self._outbox[key] and needs_signature(fact) and fact.checksum not in self._introductions
        return abridged(fact) if is_known else fact

    def _precedence(self, key: Key) -> tuple[bool, int, int, Key]:
        """News goes before answers, and of those as urgent the latest first."""
        return self._outbox[key], urgency(fact := self.facts[key]), fact.version, key

    def _forget(self, fact: Fact) -> None:
        del self.facts[fact.key]
        self.binding.pop(fact.key, None)
        self._checksums[fact.zones][bucket_of(fact)] ^= int.from_bytes(fact.checksum)
        self.contents ^= int.from_bytes(fact.checksum)

    def _written(self, entry: Entry) -> Entry:
        self._unsynced[entry.device, entry.version] = entry
        return entry


def latest_among(holders: Iterable[Holder], zone: int) -> list[Fact]:
    """The latest of each fact of that zone that any of them holds."""
    unlike = {holder.checksums(zone): holder for holder in holders if holder.has_any_of(zone)}
    held = sorted({fact for holder in unlike.values() for fact in holder.of_zone(zone)})
    return [*{fact.key: fact for fact in held}.values()]
