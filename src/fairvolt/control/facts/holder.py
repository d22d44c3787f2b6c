"""One controller's facts, and which of them it has yet to save or to send."""

from collections.abc import Iterable
from functools import reduce
from operator import xor

from fairvolt.control.facts.fact import Fact, Key
from fairvolt.control.facts.letters import Reader, bucket_digests, first_letters
from fairvolt.control.registry.records import Entry

_DIGESTS = 2**16 - 1


class Holder:
    def __init__(self, device: int) -> None:
        self.device = device
        self.facts: dict[Key, Fact] = {}
        self.reader = Reader()
        self._unsynced: dict[tuple[int, int], Entry] = {}  # the latest write to each place on the disk
        self._outbox: dict[Key, bool] = {}  # True for news, and False for an answer
        self._parts: list[bytes] = []

    def of_zone(self, zone: int) -> list[Fact]:
        return [fact for fact in self.facts.values() if fact.concerns({zone})]

    def buckets(self, zone: int) -> tuple[int, ...]:
        return bucket_digests(self.of_zone(zone))

    def digest(self, zone: int) -> int:
        """0 only if it has no facts."""
        marks = [int.from_bytes(fact.mark) for fact in self.of_zone(zone)]
        return reduce(xor, marks) % _DIGESTS + 1 if marks else 0

    def keep(self, fact: Fact) -> Entry:
        self.facts[fact.key] = fact
        return self._written(fact.entry(self.device))

    def drop(self, fact: Fact) -> Entry:
        del self.facts[fact.key]
        self._outbox.pop(fact.key, None)
        return self._written(fact.entry(self.device)._replace(body=None))

    def awaits(self, entry: Entry) -> bool:
        return self._unsynced.get((entry.device, entry.version)) == entry

    def note_synced(self, entry: Entry) -> None:
        if self.awaits(entry):
            del self._unsynced[entry.device, entry.version]

    def has_saved(self, fact: Fact) -> bool:
        """That one, or one that outranks it."""
        held = self.facts.get(fact.key)
        return held is not None and held >= fact and not self.awaits(held.entry(self.device))

    def tell(self, keys: Iterable[Key], is_news: bool) -> None:
        for key in keys:
            if key in self.facts:
                self._outbox[key] = is_news or self._outbox.get(key, False)

    def note_told(self, key: Key) -> None:
        """Another radio has given the answer."""
        if not self._outbox.get(key, True):
            del self._outbox[key]

    @property
    def has_letters(self) -> bool:
        return bool(self._parts or self._outbox)

    def next_letter(self) -> bytes:
        """News goes before answers, and the latest first."""
        if not self._parts:
            keys = sorted(self._outbox, key=lambda key: (self._outbox[key], self.facts[key].version, key), reverse=True)
            self._parts, taken = first_letters(self.facts[key] for key in keys)
            for fact in taken:
                del self._outbox[fact.key]
        return self._parts.pop(0)

    def _written(self, entry: Entry) -> Entry:
        self._unsynced[entry.device, entry.version] = entry
        return entry
