"""Facts as items of a cell's store, and those as rows of a host's disk."""

import struct
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Mapping
from functools import lru_cache
from itertools import chain
from typing import NamedTuple

from fairvolt.control.facts.fact import FIRST_ON_DISK, NEVER_PASSED_ON, NO_ZONE, Fact, FactKind
from fairvolt.control.orders.focus import Life, life_of
from fairvolt.control.orders.namesakes import replaces
from fairvolt.control.orders.order import needs_signature
from fairvolt.control.orders.voiding import Voiding
from fairvolt.control.registry.records import Entry
from fairvolt.store.items import APART, Item, Key, decoded_items
from fairvolt.store.table import Table
from fairvolt.store.writes import Write

_FIRST_HOLDER, _SHELVES, _HOSTS = 0x8000_0000, 2**16, 2**14  # `prepare` refuses more hosts
_ROW_FORMAT, _CHECK_BYTES = b"\xf1", 4  # no record begins so, and no controller's fact
_CACHED = 2**15


class Kept(NamedTuple):
    fact: Fact
    is_for_radio: bool  # one controller was told or has heard it, so running ones are to get it by radio alone

    @property
    def item(self) -> Item:
        return _item_of(self)


class FactMeaning:
    """Implements `store.items.Meaning`, for one table."""

    def __init__(self, admits: Callable[[Fact], bool], may_undo: Callable[[Fact, Fact], bool] | None = None) -> None:
        self._admits, self._may_undo = admits, may_undo
        self.table: Table | None = None  # once that has read its disk
        self._voiding = defaultdict[int, Voiding](Voiding)  # by shelf
        self.lives = defaultdict[int, dict[int, Life]](dict)  # of the table's orders, by shelf and subject

    def admits(self, item: Item) -> bool:
        return (kept := kept_in(item)) is not None and self._admits(kept.fact)

    def spares(self, item: Item, lesser: Item) -> bool:
        return spares(item, lesser)

    def is_void(self, item: Item, shelf: Mapping[Key, Item]) -> bool:
        if not (voiding := self._voiding.get(item.key.shelf)) or not (kept := kept_in(item)):
            return False
        return voiding.voids(kept.fact) or self._is_barred(kept.fact, item.key, voiding, shelf)

    def _is_barred(self, fact: Fact, key: Key, voiding: Voiding, shelf: Mapping[Key, Item]) -> bool:
        """It counts as void and not as refused, or a peer that has taken it could hold up this host's start."""
        if not (self.table and self._may_undo and needs_signature(fact)):
            return False
        namesakes = facts_in(self.table.under(key).values())
        undone = [each for each in namesakes if replaces(fact, each)] + voiding.voided_by(
            fact, facts_in(shelf.values())
        )
        return not all(self._may_undo(fact, each) for each in undone)

    def voided_by(self, item: Item, shelf: Mapping[Key, Item]) -> list[Key]:
        if not (kept := kept_in(item)) or not needs_signature(kept.fact):
            return []
        voiding = self._voiding[item.key.shelf]
        void = voiding.voided_by(kept.fact, facts_in(shelf.values()))
        voiding.add(kept.fact)
        if kept.fact.kind == FactKind.ORDER:
            self.lives[item.key.shelf][kept.fact.subject] = life_of(kept.fact)
        for old in void:
            voiding.remove(old)
            self.lives[item.key.shelf].pop(old.subject, None)
        return [_place_of(old, shelf) for old in void]


def facts_in(items: Iterable[Item]) -> Iterator[Fact]:
    return (kept.fact for kept in map(kept_in, items) if kept)


def spares(item: Item, lesser: Item) -> bool:
    is_one_fact = item.stamp == lesser.stamp and item.value[:-1] == lesser.value[:-1]
    if is_one_fact or item.key.kind != FactKind.ORDER or not ((kept := kept_in(item)) and (other := kept_in(lesser))):
        return False
    return kept.fact.key != other.fact.key or (kept.fact > other.fact and not replaces(kept.fact, other.fact))


def _place_of(fact: Fact, shelf: Mapping[Key, Item]) -> Key:
    places = chain(filter(shelf.get, [key_of(fact)]), shelf)
    return next(place for place in places if (kept := kept_in(shelf[place])) and kept.fact == fact)


def key_of(fact: Fact) -> Key:
    """A subject is a hash, too short to keep a whole cell's facts apart. So each zone has a shelf."""
    return Key(fact.zones[0] if fact.zones else NO_ZONE, fact.kind, fact.subject)


@lru_cache(maxsize=_CACHED)
def kept_in(item: Item) -> Kept | None:
    """None if it is malformed."""
    count = int.from_bytes(item.value[:2])
    if len(item.value) <= (value_at := 2 + 2 * count) or item.value[-1] > 1 or item.key.kind == APART:
        return None
    zones = struct.unpack_from(f">{count}H", item.value, 2)
    fact = Fact(item.key.kind, item.key.subject, item.stamp, zones, item.value[value_at:-1])
    is_sound = key_of(fact) == item.key and (len(zones) == 1 or not needs_signature(fact))
    return Kept(fact, not item.value[-1]) if is_sound else None


@lru_cache(maxsize=_CACHED)
def _item_of(kept: Kept) -> Item:
    """Of two that are otherwise alike, the one for all controllers is the greater."""
    fact = kept.fact
    zones = struct.pack(f">{1 + len(fact.zones)}H", len(fact.zones), *fact.zones)
    return Item(key_of(fact), fact.version, zones + fact.value + bytes([not kept.is_for_radio]))


def is_for_store(fact: Fact) -> bool:
    """The others are one controller's own notes, which stay under its id."""
    return fact.kind not in NEVER_PASSED_ON


def store_holder(host: int, shelf: int) -> int:
    """The id under which a host's disk has a shelf."""
    return _FIRST_HOLDER + int(host) * _SHELVES + shelf


def host_of_store(holder: int) -> int | None:
    return host if 0 <= (host := (holder - _FIRST_HOLDER) // _SHELVES) < _HOSTS else None


def row_of(host: int, write: Write) -> Entry:
    key, item = write
    body = item and _ROW_FORMAT + item.encode() + item.digest().to_bytes(_CHECK_BYTES)
    return Entry(store_holder(host, key.shelf), FIRST_ON_DISK + key.kind, key.subject, body or None)


def write_in(row: Entry) -> Write:
    """Of a row that `row_of` has made."""
    return Write(Key(row.holder % _SHELVES, row.device - FIRST_ON_DISK, row.version), stored_item(row))


def stored_item(row: Entry) -> Item | None:
    """None unless the row is an undamaged one."""
    if not (row.body or b"").startswith(_ROW_FORMAT) or (host := host_of_store(row.holder)) is None:
        return None
    try:
        (item,) = decoded_items((row.body or b"")[len(_ROW_FORMAT) : -_CHECK_BYTES])
    except ValueError:
        return None
    place = Key(item.key.shelf, APART, row.version) if is_apart(row) else item.key
    return item if row_of(host, Write(place, item)) == row else None


def is_apart(row: Entry) -> bool:
    return row.device == FIRST_ON_DISK + APART
