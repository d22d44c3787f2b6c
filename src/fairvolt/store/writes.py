"""A member's items on their way to its disk. A power cut may keep any of the writes that were not reported."""

from typing import NamedTuple

from fairvolt.store.history import History, packed_digests
from fairvolt.store.items import Item, Key

HISTORY_KEY = Key(0, 0, 0)

_RETRY_STEPS = 10


class Write(NamedTuple):
    key: Key  # the place, as in `Table`
    item: Item | None  # None erases it


class Writes:
    """If an erasure or a history were synced before the items that justify it, the disk would claim too much.

    So both wait until every item is synced.
    """

    def __init__(self, saved_history: tuple[int, ...]) -> None:
        self._unsynced: dict[Key, Write] = {}  # the latest to each key, whether it is due, under way or has failed
        self._due: dict[Key, Write] = {}
        self._failed: list[Write] = []
        self._void: set[Key] = set()  # keys of void items that are still on the disk
        self._history, self._steps = saved_history, 0

    @property
    def are_synced(self) -> bool:
        return not self._unsynced

    def awaits(self, key: Key) -> bool:
        return key in self._unsynced

    def save(self, item: Item, place: Key | None = None) -> None:
        self._void.discard(place := place or item.key)
        self._begin(Write(place, item))

    def erase(self, key: Key) -> None:
        self._void.add(key)

    def note(self, write: Write, is_synced: bool) -> None:
        if not is_synced:
            self._failed.append(write)
        elif self._unsynced.get(write.key) == write:
            del self._unsynced[write.key]

    def take(self, history: History | None) -> list[Write]:
        """Once a step. `history` is None while the table is empty, so that an idle store never writes."""
        self._steps += 1
        if self._failed and self._steps % _RETRY_STEPS == 0:
            self._due |= {each.key: each for each in self._failed if self._unsynced.get(each.key) == each}
            self._failed = []
        if not self._unsynced:
            while self._void:
                self._begin(Write(self._void.pop(), None))
            if history is not None and history.latest is not self._history and history.latest != self._history:
                self._history = history.latest
                self._begin(Write(HISTORY_KEY, Item(HISTORY_KEY, 0, packed_digests(history.latest))))
        due, self._due = [*self._due.values()], {}
        return due

    def _begin(self, write: Write) -> None:
        self._unsynced[write.key] = self._due[write.key] = write
