"""One controller's facts, and which of them it has yet to save or to send."""

from collections.abc import Collection, Iterable, Mapping
from functools import reduce
from operator import xor

from fairvolt.control.facts.fact import Fact, FactKind, Key
from fairvolt.control.facts.holding import Change, Holding, Offer, badges_on
from fairvolt.control.facts.letters import SENT_AT_ONCE, Reader, first_letters
from fairvolt.control.facts.rows import Rows
from fairvolt.control.orders.byline import abridged, restored, tag_of
from fairvolt.control.orders.namesakes import replaces, slot_of
from fairvolt.control.orders.order import needs_signature, urgency
from fairvolt.control.registry.records import Entry

_DIGESTS = 2**16 - 1
_MOST_AT_ONCE = 5


class Holder:
    def __init__(self, device: int, nothing: Holding | None = None) -> None:
        """Holders that begin with the same `nothing` share what they hold alike."""
        self.device, self.holding = device, nothing or Holding()
        self._reader, self._rows = Reader(), Rows(device)
        self._badges: dict[bytes, bytes] = {}  # of the authors of all its orders so far, by their tags
        self._introductions: set[bytes] = set()  # the checksums of the orders that brought those
        self._unsynced: dict[tuple[int, int], Entry] = {}  # the latest write to each place on the disk
        self._outbox: dict[Key, bool] = {}  # by slot: True for news, and False for an answer
        self._parts: list[bytes] = []
        self.told_kind = 0  # of the first fact in its last letter

    @property
    def facts(self) -> Mapping[Key, Fact]:
        return self.holding.facts

    def buckets(self, zone: int) -> tuple[int, ...]:
        return tuple(checksum >> 16 for checksum in self.holding.checksums(zone))

    def digest(self, zone: int) -> int:
        """0 only if it has no facts."""
        return reduce(xor, checksums) % _DIGESTS + 1 if any(checksums := self.holding.checksums(zone)) else 0

    def take(self, offer: Offer) -> Change | None:
        if change := offer.change_to(self.holding):
            self.holding = change.holding
            self._note_badges(change.badges)
            self._tell_none_of(change.dropped)
        return change

    def hold(self, fact: Fact) -> None:
        """In place of any with its key."""
        self.holding = self.holding.changed([fact], ())
        self._note_badges(badges_on([fact]))

    def keep(self, fact: Fact) -> list[Entry]:
        """The same, with its write."""
        self.hold(fact)
        return self.writes([fact], ())

    def let_go(self, facts: Collection[Fact]) -> None:
        self.holding = self.holding.changed((), facts)
        self._tell_none_of(facts)

    def writes(self, taken: Iterable[Fact], dropped: Iterable[Fact]) -> list[Entry]:
        """It awaits them from now on."""
        return self._awaited(self._rows.writes(taken, dropped))

    def note_found(self, found: Collection[tuple[Entry, Fact]]) -> list[Entry]:
        """The rows of its disk, whose facts it was offered. Returns the erasures of those that it has no use for."""
        for entry, fact in found:
            if self.facts.get(slot_of(fact)) == fact:
                self._rows.note(fact, entry[1:3])
        unused = (entry for entry, fact in found if fact.kind == FactKind.ORDER or fact.key not in self.facts)
        return self._awaited([entry._replace(body=None) for entry in unused if not self._rows.is_used(entry[1:3])])

    def _awaited(self, entries: list[Entry]) -> list[Entry]:
        self._unsynced |= {(entry.device, entry.version): entry for entry in entries}
        return entries

    def awaits(self, entry: Entry) -> bool:
        return self._unsynced.get((entry.device, entry.version)) == entry

    def note_synced(self, entry: Entry) -> None:
        if self.awaits(entry):
            del self._unsynced[entry.device, entry.version]

    @property
    def is_saving(self) -> bool:
        return bool(self._unsynced)

    def has_saved(self, fact: Fact) -> bool:
        """That one, or one that outranks or voids it."""
        if not (held := [each for each in self.holding.under(fact.key) if replaces(each, fact)]):
            return not self._unsynced and self.holding.voiding.voids(fact)
        return not (self._unsynced and all(self.awaits(self._rows.entry_of(each)) for each in held))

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
        """The parts of an order or a switch's state go together, or each hop would wait for the last."""
        letters = [self.next_letter()]
        while self.told_kind in SENT_AT_ONCE and self._parts and len(letters) < _MOST_AT_ONCE:
            letters.append(self.next_letter())
        return letters

    def next_letter(self) -> bytes:
        if not self._parts:
            keys = sorted(self._outbox, key=self._precedence, reverse=True)
            self._parts, taken = first_letters(map(self._as_told, keys))
            for fact in taken:
                del self._outbox[slot_of(fact)]
            self.told_kind = taken[0].kind
        return self._parts.pop(0)

    def _as_told(self, key: Key) -> Fact:
        """News leaves out a badge that the zone has seen. Whoever lacks that asks, and an answer is whole."""
        fact = self.facts[key]
        is_known = self._outbox[key] and needs_signature(fact) and fact.checksum not in self._introductions
        return abridged(fact) if is_known else fact

    def _precedence(self, key: Key) -> tuple[bool, int, int, Key]:
        """News goes before answers, and of those as urgent the latest first."""
        return self._outbox[key], urgency(fact := self.facts[key]), fact.version, key

    def _note_badges(self, badges: Mapping[bytes, Fact]) -> None:
        for badge, fact in badges.items():
            if self._badges.get(tag_of(badge)) != badge:
                self._badges[tag_of(badge)] = badge
                self._introductions.add(fact.checksum)

    def _tell_none_of(self, facts: Iterable[Fact]) -> None:
        for fact in facts if self._outbox else ():
            self._outbox.pop(slot_of(fact), None)


def latest_among(holders: Iterable[Holder], zone: int) -> list[Fact]:
    """The latest of each fact of that zone that any of them holds."""
    holdings = (holder.holding for holder in holders)
    unlike = {holding.checksums(zone): holding for holding in holdings if holding.has_any_of(zone)}
    held = sorted({fact for holding in unlike.values() for fact in holding.of_zone(zone)})
    return [*{fact.key: fact for fact in held}.values()]
