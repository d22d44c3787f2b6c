"""One member's items in memory, with the digests by which two members find where they differ."""

import zlib
from collections import defaultdict, deque
from collections.abc import Collection, Iterator, Mapping

from fairvolt.store.items import APART, Item, Key, Meaning

BUCKETS = 64
FIRST_DIGEST = 16  # users of a table's digest may give the numbers below it meanings of their own
_REMEMBERED = 32  # changes of each bucket. An order to every zone of a cell makes about four


class Table:
    """It only grows: an item gives way to a later one of its key, or to one that voids it.

    An item's place, here and on the disk, is its key. One that is spared gets a place apart, which no peer knows.
    """

    def __init__(self, meaning: Meaning) -> None:
        self._meaning = meaning
        self._shelves: dict[int, dict[Key, Item]] = defaultdict(dict)
        self._buckets: list[dict[Key, Item]] = [{} for _ in range(BUCKETS)]
        self._changes = [deque[tuple[int, Key]](maxlen=_REMEMBERED) for _ in range(BUCKETS)]  # with the digest before
        self._apart: dict[int, dict[Key, set[Key]]] = {}  # by shelf and key: the places apart that it has had
        self._last_apart = 0
        self._sum = 0
        self.is_empty = True
        self.bucket_digests = [0] * BUCKETS

    def __iter__(self) -> Iterator[Item]:
        return (item for bucket in self._buckets for item in bucket.values())

    @property
    def digest(self) -> int:
        """32 bits, the same for all tables that have the same items."""
        return max(self._sum, FIRST_DIGEST)

    def get(self, key: Key) -> Item | None:
        return self.shelf(key.shelf).get(key)

    def under(self, key: Key) -> dict[Key, Item]:
        """The items with that key, by their places."""
        shelf, apart = self.shelf(key.shelf), self._apart.get(key.shelf)
        if apart and key in apart:
            return {place: shelf[place] for place in (key, *sorted(apart[key])) if place in shelf}
        return {key: shelf[key]} if key in shelf else {}

    def replacing(self, item: Item) -> dict[Key, Item]:
        """That very item, or those that have taken its place."""
        under = self.under(item.key)
        return under and {place: held for place, held in under.items() if self._replaces(held, item)}

    def shared_keys(self, shelf: int) -> Collection[Key]:
        """Those that have had several items at once."""
        return self._apart.get(shelf, {}).keys()

    def on_any_shelf(self, kind: int, subject: int) -> Iterator[Item]:
        return (item for number in self._shelves for item in self.under(Key(number, kind, subject)).values())

    def shelf(self, number: int) -> Mapping[Key, Item]:
        return self._shelves.get(number, {})

    def bucket(self, number: int) -> Collection[Item]:
        return self._buckets[number].values()

    def taken_since(self, number: int, digest: int) -> list[Item] | None:
        """The items that a bucket has taken since it had that digest. None if it does not remember having had it."""
        keys = set[Key]()
        for before, key in reversed(self._changes[number]):
            keys.add(key)
            if before == digest:
                return sorted(filter(None, map(self._buckets[number].get, keys)))
        return None

    def lacks(self, item: Item) -> bool:
        return not (self.replacing(item) or self._meaning.is_void(item, self.shelf(item.key.shelf)))

    def place_for(self, item: Item) -> Key:
        """For an item that it `lacks`."""
        if replaced := self._replaced_by(item):
            return replaced[0]
        return Key(item.key.shelf, APART, self._last_apart + 1) if self.get(item.key) else item.key

    def take(self, item: Item, place: Key | None = None) -> list[Key]:
        """Stores an item that it `lacks`. Returns the places that this leaves empty."""
        shelf, place = self._shelves[item.key.shelf], place or self.place_for(item)
        for each in (replaced := self._replaced_by(item)):
            self._drop(each)
        if place != item.key:
            self._apart.setdefault(place.shelf, {}).setdefault(item.key, set()).add(place)
            self._last_apart = max(self._last_apart, place.subject)
        shelf[place] = self._buckets[_bucket_of(item.key)][place] = item
        self.is_empty = False
        self._count(item, place)
        void = self._meaning.voided_by(item, shelf)
        for each in void:
            self._drop(each)
        return void + [each for each in replaced if each != place]

    def _replaces(self, item: Item, other: Item) -> bool:
        return item == other or (item > other and not self._meaning.spares(item, other))

    def _replaced_by(self, item: Item) -> list[Key]:
        return [place for place, held in self.under(item.key).items() if self._replaces(item, held)]

    def _drop(self, place: Key) -> None:
        item = self._shelves[place.shelf].pop(place)
        del self._buckets[_bucket_of(item.key)][place]
        self._count(item, place)

    def _count(self, item: Item, place: Key) -> None:
        """Adds the item to the digests, or takes it out again: XOR does both."""
        self._sum ^= (digest := item.digest())
        self._changes[bucket := _bucket_of(item.key)].append((self.bucket_digests[bucket], place))
        self.bucket_digests[bucket] ^= digest


def _bucket_of(key: Key) -> int:
    return zlib.crc32((key.shelf << 40 | key.kind << 32 | key.subject).to_bytes(7)) % BUCKETS
