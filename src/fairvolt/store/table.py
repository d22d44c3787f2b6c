"""One member's items in memory, with the digests by which two members find where they differ."""

import zlib
from collections import defaultdict, deque
from collections.abc import Collection, Iterator, Mapping

from fairvolt.store.items import Item, Key, Meaning

BUCKETS = 64
FIRST_DIGEST = 16  # users of a table's digest may give the numbers below it meanings of their own
_REMEMBERED = 32  # changes of each bucket. An order to every zone of a cell makes about four


class Table:
    """It only grows: an item gives way to a later one of its key, or to one that voids it."""

    def __init__(self, meaning: Meaning) -> None:
        self._meaning = meaning
        self._shelves: dict[int, dict[Key, Item]] = defaultdict(dict)
        self._buckets: list[dict[Key, Item]] = [{} for _ in range(BUCKETS)]
        self._changes = [deque[tuple[int, Key]](maxlen=_REMEMBERED) for _ in range(BUCKETS)]  # with the digest before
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

    def on_any_shelf(self, kind: int, subject: int) -> Iterator[Item]:
        return filter(None, (shelf.get(Key(number, kind, subject)) for number, shelf in self._shelves.items()))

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
        held = (shelf := self.shelf(item.key.shelf)).get(item.key)
        return (held is None or held < item) and not self._meaning.is_void(item, shelf)

    def take(self, item: Item) -> list[Key]:
        """Stores an item that it `lacks`. Returns the keys of the items that this one voids."""
        shelf = self._shelves[item.key.shelf]
        if earlier := shelf.get(item.key):
            self._drop(earlier)
        shelf[item.key] = self._buckets[_bucket_of(item.key)][item.key] = item
        self.is_empty = False
        self._count(item)
        void = self._meaning.voided_by(item, shelf)
        for key in void:
            self._drop(shelf[key])
        return void

    def _drop(self, item: Item) -> None:
        del self._shelves[item.key.shelf][item.key], self._buckets[_bucket_of(item.key)][item.key]
        self._count(item)

    def _count(self, item: Item) -> None:
        """Adds the item to the digests, or takes it out again: XOR does both."""
        self._sum ^= (digest := item.digest())
        self._changes[bucket := _bucket_of(item.key)].append((self.bucket_digests[bucket], item.key))
        self.bucket_digests[bucket] ^= digest


def _bucket_of(key: Key) -> int:
    return zlib.crc32((key.shelf << 40 | key.kind << 32 | key.subject).to_bytes(7)) % BUCKETS
